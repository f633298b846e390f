package cli

import (
	"strings"
	"testing"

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
