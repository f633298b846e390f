package localcluster_test

import (
	"net"
	"path/filepath"
	"sync"
	"testing"

	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/ledger/setup"
)

func TestANewClusterTakesOtherPortsIfOneIsTakenFromIt(t *testing.T) {
	dir, taken := t.TempDir(), ""
	take := sync.OnceFunc(func() {
		taken = must.Get(setup.LoadLedger(filepath.Join(localcluster.Home(dir), setup.LedgerName(3)))).Listen
		other := must.Get(net.Listen("tcp", taken))
		t.Cleanup(func() { _ = other.Close() })
	})
	c := clustertest.Start(t, localcluster.Options{Dir: dir, Env: func(string) []string {
		take()
		return nil
	}})
	if c.Ledgers[2].Addr == taken {
		t.Errorf("it still has %s", taken)
	}
}
