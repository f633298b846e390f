package cli

import (
	"fmt"
	"strings"
	"testing"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/api"
)

func TestNoMessageRepeatsAPartOfAToken(t *testing.T) {
	token := api.Token{Role: api.Owner, Secret: api.NewSecret()}.Encode()
	run := func(args ...string) string {
		var said strings.Builder
		Run(t.Context(), args, strings.NewReader(""), &said, &said)
		return said.String()
	}
	const wrap = 54 // Within the secret.
	for _, test := range []struct{ name, said, part string }{
		{"a help topic", run("help", token), token[20:]},
		{"a name that was cut", api.HideTokens(token[:40]), token[20:40]},
		{"a wrapped line", run("worker", "status", token[:wrap]+"\n"+token[wrap:]), token[wrap:]},
	} {
		t.Run(test.name, func(t *testing.T) {
			knownbugs.Expect(t, "help-and-cut-names-still-print-tokens", strings.Contains(test.said, test.part), fmt.Sprintf("%.100s", test.said))
		})
	}
}
