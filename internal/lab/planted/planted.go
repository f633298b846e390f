// Package planted builds a package's tests over source with bugs in it, to show that the tests can fail.
// The bugs exist only in an overlay, so the product has no switch for them.
package planted

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/lab/long"
)

// Variable names the environment variable that switches on one bug, by its name.
const Variable = "PLANTED"

// A Change rewrites the one place in File that reads Sound. In Planted, @ is the code that was there,
// and BUG is true while the named bug is switched on.
type Change struct{ Bug, File, Sound, Planted string }

var packageClause = regexp.MustCompile(`(?m)^package \w+$`)

// Build returns the test binary of the package in the working folder, with every change in it.
func Build(t *testing.T, changes []Change) (binary string) {
	t.Helper()
	long.Test(t)
	changed := map[string]string{}
	for _, c := range changes {
		file := must.Get(filepath.Abs(c.File))
		if changed[file] == "" {
			changed[file] = string(must.Get(os.ReadFile(file)))
			changed[filepath.Join(filepath.Dir(file), "planted.go")] = fmt.Sprintf("%s\nimport \"os\"\nvar planted = os.Getenv(%q)\n",
				packageClause.FindString(changed[file]), Variable)
		}
		if n := strings.Count(changed[file], c.Sound); n != 1 {
			t.Fatalf("%s: %s has %q %d times; plant the bug anew in today's code", c.Bug, c.File, c.Sound, n)
		}
		planted := strings.NewReplacer("@", c.Sound, "BUG", fmt.Sprintf("(planted == %q)", c.Bug)).Replace(c.Planted)
		changed[file] = strings.Replace(changed[file], c.Sound, planted, 1)
	}
	dir, overlay := t.TempDir(), map[string]string{}
	for file, source := range changed {
		overlay[file] = filepath.Join(dir, fmt.Sprint(len(overlay), "-", filepath.Base(file)))
		must.Get(0, os.WriteFile(overlay[file], []byte(source), 0o600))
	}
	list, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "planted.exe")
	must.Get(0, os.WriteFile(list, must.Get(json.Marshal(map[string]any{"Replace": overlay})), 0o600))
	if output, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", list, "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return binary
}
