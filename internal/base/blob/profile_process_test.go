//go:build unix

package blob

import (
	"strings"
	"testing"
)

func TestNoErrorRepeatsWhatACredentialProcessPrinted(t *testing.T) {
	for _, more := range []string{`"Version":"1"`, `"Version":1,"Expiration":""`, `oops`} {
		if _, err := runProcess(`echo '{"AccessKeyId":"a","SecretAccessKey":"hush",` + more + `}'`); err == nil || strings.Contains(err.Error(), "hush") {
			t.Errorf("%s: %v", more, err)
		}
	}
}

func TestNoCommentBeginsWithinQuotes(t *testing.T) {
	const command = `sh -c "true ; helper '#1'"`
	p := profile{}
	if p.set("credential_process", command+" ; it's daily"); p.command() != command {
		t.Error(p.command())
	}
}
