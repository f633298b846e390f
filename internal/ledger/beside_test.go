package ledger_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
)

// startPlacer runs a placer whose config names both clusters' ledgers, and returns an operator's token that names only that placer.
func (b beside) startPlacer() api.Token {
	addr, config := must.Get(b.FreeAddr()), filepath.Join(b.t.TempDir(), setup.ConfigName)
	editConfig(b.t, b.Placers[0].Config, config, map[string]any{"listen": addr, "ledgers": append(b.ledgerConfig().Layout.Addrs(), b.addrs...)})
	token := b.operator.Caller().Token()
	token.Addrs = []string{addr}
	b.serve("placer", config)
	return token
}

// awaitRefusal starts a placer on the real store, and waits until a call through it learns why the restore is closed.
func (b beside) awaitRefusal(words string) (call func() error) {
	caller := api.NewCaller(b.startPlacer())
	b.t.Cleanup(caller.Close)
	caller.Patience = 1
	call = func() error {
		_, err := api.WhoAmI.Call(b.t.Context(), caller, api.None{})
		return err
	}
	b.await("a caller to be told "+words, func() bool {
		said := fmt.Sprint(call())
		return strings.Contains(said, "restored from a backup") && strings.Contains(said, words)
	})
	return call
}

func TestARestoreTellsOfAnAddedPlacerThatIsDown(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	backup, added := r.backUp(), r.Placers[0]
	r.capline("cluster", "add-placer", added.Addr, "--config", r.Ledgers[0].Config)
	added.Kill()
	r.startRestored(r.writeRestored(backup))
	if who := must.Get(api.WhoAmI.Call(t.Context(), r.operator.Caller(), api.None{})); !slices.Contains(who.AddedPlacers, added.Addr) {
		t.Errorf("it tells of %v", who.AddedPlacers)
	}
}

func TestAClosedRestoreKeepsNoPlacerFromTheRealCluster(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.numberOf("xena")
	trial := r.restoreBeside(r.backUp())
	trial.start()
	trial.awaitStatus("are still running")
	var answer func() error
	r.whileDown(func() {
		answer = trial.awaitRefusal("never open")
	})
	r.await("the placer to serve the real cluster", func() bool { return answer() == nil })
}
