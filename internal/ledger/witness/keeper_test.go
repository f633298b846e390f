package witness

import (
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

func TestAClusterOnSeveralHostsIsNotWholeUntilItsWitnessSuitsThem(t *testing.T) {
	one, several := []string{"localhost:1", "localhost:2", "localhost:3"}, []string{"a:1", "b:1", "c:1"}
	folder := setup.WitnessChoice{Number: 1, Location: t.TempDir()}
	for _, c := range []struct {
		ledgers []string
		choice  setup.WitnessChoice
		problem string
	}{
		{one, setup.WitnessChoice{}, ""},
		{one, folder, ""},
		{several, setup.WitnessChoice{}, "has yet to choose a witness"},
		{several, setup.WitnessChoice{Number: 1}, ""},
		{several, setup.WitnessChoice{Number: 1, Location: "s3://witness"}, ""},
		{several, folder, "on a ledger's disk"},
	} {
		config := setup.LedgerConfig{Server: setup.Server{Blobs: "s3://capline"}}
		ledgers := mesh.New(must.Get(config.Vault().Authority().Credential(pki.Ledger)).Client(), must.Get(layout.New(c.ledgers, 3)))
		k := Keeper{Config: Config{Ledger: config, Mesh: ledgers}, choice: c.choice}
		problems := strings.Join(layout.Health{Nodes: []layout.NodeHealth{{Witness: k.Health()}}}.Problems(), "; ")
		if strings.Contains(problems, "witness") != (c.problem != "") || !strings.Contains(problems, c.problem) {
			t.Errorf("%v with %+v has the problems %q, and not %q", c.ledgers, c.choice, problems, c.problem)
		}
	}
}
