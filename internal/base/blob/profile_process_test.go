//go:build unix

package blob

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/base/must"
)

// useProcess gives the default profile a command that prints its keys, with more fields, and logs each run's last argument.
func useProcess(t *testing.T, arguments, more string) (log string) {
	program := filepath.Join(t.TempDir(), "my tools")
	script := "#!/bin/sh\necho \"$2\" >>\"$0.log\"\necho '" + `{"AccessKeyId":"a","SecretAccessKey":"hush",` + more + "}'\n"
	must.Get(0, os.WriteFile(program, []byte(script), 0o700))
	useProfile(t, "[default]\ncredential_process = \""+program+`"`+arguments+"\n", "")
	return program + ".log"
}

func TestNoErrorRepeatsWhatACredentialProcessPrinted(t *testing.T) {
	for _, more := range []string{`"Version":"1"`, `"Version":1,"Expiration":""`, `oops`} {
		useProcess(t, "", more)
		if _, err := OpenInput("s3://bkt/key", 0); err == nil || strings.Contains(err.Error(), "hush") {
			t.Errorf("%s: %v", more, err)
		}
	}
}

func TestACredentialProcessRunsOnceForKeysThatDoNotExpire(t *testing.T) {
	log := useProcess(t, ` --for "my team"`, `"Version":1`)
	keys := &profileKeys{files: usersFiles()}
	for range 3 {
		must.Get(keys.Retrieve())
	}
	if runs := string(must.Get(os.ReadFile(log))); runs != "my team\n" {
		t.Errorf("its runs were %q", runs)
	}
}
