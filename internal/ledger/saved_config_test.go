package ledger_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/porttest"
	"capline/internal/ledger/setup"
)

func TestCommandsFindTheLedgersInTheStoreIfAConfigNamesOnlyFormerOnes(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	text, err := os.ReadFile(r.Ledgers[0].Config)
	check(t, err)
	former := string(text)
	for i, addr := range porttest.Clusters.Addrs(t, len(r.Ledgers)) {
		former = strings.ReplaceAll(former, r.Ledgers[i].Addr, addr)
	}
	saved := filepath.Join(t.TempDir(), setup.ConfigName)
	check(t, os.WriteFile(saved, []byte(former), 0o600))
	r.capline("cluster", "add-placer", r.Placers[0].Addr, "--config", r.Ledgers[0].Config) // which makes the cluster's layout the newer
	r.await("the saved config to find the ledgers", func() bool {
		out, _ := r.try("cluster", "status", "--config", saved)
		return strings.Contains(out, r.Ledgers[2].Addr)
	})
	r.capline("backup", filepath.Join(t.TempDir(), "backup"), "--config", saved)
}
