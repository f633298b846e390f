package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func TestSubmitsHelpHasTheUsualFlagsFirstAndEachFlagOnce(t *testing.T) {
	var help strings.Builder
	if code := Run(t.Context(), []string{"submit", "--help"}, nil, &help, &help); code != exitOK {
		t.Fatal(&help)
	}
	if !regexp.MustCompile(`(?s)Usual flags:\n +--model .*\n +--cap .*Further flags:.*\n +--checks .*Dialects.*\n +--separator .*Global Flags`).MatchString(help.String()) {
		t.Errorf("the flags are not in their groups:\n%s", &help)
	}
	s := new(session)
	(&submitCommands{statusIn(s), &inputCommands{s}}).submitCommand().Flags().VisitAll(func(flag *pflag.Flag) {
		if lines := regexp.MustCompile(`(?m)^ +(-\w, )?--`+flag.Name+` `).FindAllString(help.String(), -1); len(lines) != 1 {
			t.Errorf("--%s is listed %d times", flag.Name, len(lines))
		}
	})
}
