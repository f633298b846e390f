package cli

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/api"
)

func TestNoErrorRepeatsAMisplacedToken(t *testing.T) {
	for _, role := range []api.Role{api.Owner, api.Customer, api.Operator, api.Placer} {
		token := api.Token{Role: role, Secret: api.NewSecret()}.Encode()
		for _, line := range []string{"T", "worker status T", "worker status T --json", "worker --cores T", "worker --T", "worker --log-level=T"} {
			var said strings.Builder
			code := Run(t.Context(), strings.Fields(strings.ReplaceAll(line, "T", token)), strings.NewReader(""), &said, &said)
			if code != exitUsage || strings.Contains(said.String(), token[20:40]) || !strings.Contains(said.String(), "["+string(role)+" token]") {
				t.Errorf("%s: exit %d, %s", line, code, &said)
			}
		}
	}
}

func TestNoMessageRepeatsAPartOfAToken(t *testing.T) {
	run := func(args ...string) string {
		var said strings.Builder
		Run(t.Context(), args, strings.NewReader(""), &said, &said)
		return said.String()
	}
	random := rand.NewChaCha8([32]byte{})
	for width := 40; width < 100; width++ {
		whole := api.Token{Role: []api.Role{api.Owner, api.Customer}[width%2], Addrs: []string{"127.0.0.1:7400"}}
		for _, field := range [][]byte{whole.Secret[:], whole.Cluster.CA[:], whole.Cluster.Envelope[:], whole.Cluster.Attest[:], whole.Key[:width%2*len(whole.Key)]} {
			must.Get(random.Read(field))
		}
		token := whole.Encode()
		var lines []string
		for line := range slices.Chunk([]byte(token), width) {
			lines = append(lines, string(line))
		}
		wrapped := strings.Join(lines, "\r\n")
		for name, said := range map[string]string{
			"a help topic":           run("help", token),
			"a wrapped help topic":   run("help", wrapped),
			"lines as arguments":     run(append([]string{"help", "--"}, lines...)...),
			"a wrapped argument":     run("worker", "status", wrapped),
			"a wrapped flag":         run("worker", "--"+wrapped),
			"a name that was cut":    api.HideTokens(fmt.Sprintf("the name %.40q is too long", token)),
			"a cut and wrapped name": api.HideTokens(fmt.Sprintf("the name %.*q is too long", width+9, wrapped)),
			"a wrap at the hyphens":  api.HideTokens(strings.ReplaceAll(token, "-", "-\n")),
		} {
			const part = 10
			for at := len("capline-customer-"); at+part <= len(token); at++ {
				if strings.Contains(said, token[at:at+part]) {
					t.Fatalf("%s, at %d columns: %.400s", name, width, said)
				}
			}
		}
	}
}

func TestOnlyTheTokenIsHidden(t *testing.T) {
	token := api.Token{Role: api.Owner}.Encode()
	for _, text := range []string{
		"open capline-owner-Anna-Maria-Rodriguez.txt: no such file", `no owner is named "capline-owner-ann-and-her-family"`,
		"an invitation starts with capline-owner- and has one line, which is a good deal longer than this", "T looks like a table, whose first", `"T" and "T" are Names`,
	} {
		if got, want := api.HideTokens(strings.ReplaceAll(text, "T", token)), strings.ReplaceAll(text, "T", "[owner token]"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
