package ledger_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
)

// rehearse restores a backup beside the cluster, on a copy of its store.
func (r *rig) rehearse() (trial beside, store string) {
	trial, store = r.restoreBeside(r.backUp()), r.t.TempDir()
	for _, folder := range []string{"clusters", "register"} {
		r.await("a copy of "+folder, func() bool {
			check(r.t, os.RemoveAll(filepath.Join(store, folder)))
			return os.CopyFS(filepath.Join(store, folder), os.DirFS(r.inStore(folder))) == nil
		})
	}
	for _, p := range r.Ledgers {
		config := filepath.Join(trial.dir, p.Name, setup.ConfigName)
		editConfig(r.t, config, config, map[string]any{"blobs": store})
	}
	return trial, store
}

// startPlacer runs a placer whose config names both clusters' ledgers, and returns an operator's token that names only that placer.
func (b beside) startPlacer(store string) (token api.Token, log func() string) {
	addr, config := must.Get(b.FreeAddr()), filepath.Join(b.t.TempDir(), setup.ConfigName)
	editConfig(b.t, b.Placers[0].Config, config, map[string]any{"blobs": store, "listen": addr, "ledgers": append(b.ledgerConfig().Layout.Addrs(), b.addrs...)})
	token = b.operator.Caller().Token()
	token.Addrs = []string{addr}
	return token, b.serve("placer", config)
}

// awaitRefusal starts a placer on the real store, and waits until a call through it learns why the restore is closed.
func (b beside) awaitRefusal(words string) (call func() error) {
	token, _ := b.startPlacer(b.inStore())
	caller := api.NewCaller(token)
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

func TestARehearsalsPlacerNeverReachesTheRealCluster(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.numberOf("xena")
	trial, store := r.rehearse()
	token, log := trial.startPlacer(store)
	r.await("the placer to refuse the real ledgers", func() bool { return strings.Contains(log(), "will not serve it") })
	trial.start()

	check(t, connect(t, token.Encode()).SetStanding(t.Context(), revoking("xena")))
	if standing := r.standingOf("xena"); standing != api.Active {
		t.Errorf("in the real cluster xena is %s", standing)
	}
}

func TestOnlyTheRestoreThatAnAddedPlacerServesTellsOfIt(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	added := r.Placers[0].Addr
	r.capline("cluster", "add-placer", added, "--config", r.Ledgers[0].Config)
	trial, store := r.rehearse()
	trial.start()
	token, _ := trial.startPlacer(store)
	if addrs := must.Get(connect(t, token.Encode()).Invite(t.Context(), client.Owner, "xena"))[0].Token.Addrs; !slices.Equal(addrs, token.Addrs) {
		t.Errorf("the rehearsal's invitation names %v", addrs)
	}
	if out, code := r.try("cluster", "add-placer", token.Addrs[0], "--config", r.Ledgers[0].Config); code != 2 {
		t.Errorf("adding the rehearsal's placer to the real cluster exits with %d: %s", code, out)
	}
	trial.awaitStatus("given to nobody new")
	// This caller's network, unlike the ledgers', leads from the added address to the restore.
	moved := token
	moved.Addrs = []string{added}
	caller := api.NewCallerVia(moved, func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", token.Addrs[0])
	})
	defer caller.Close()
	if who := must.Get(api.WhoAmI.Call(t.Context(), caller, api.None{})); !slices.Contains(who.AddedPlacers, added) {
		t.Errorf("a caller of the last release would forget the placer that it came through, for %v", who.AddedPlacers)
	}

	r.restore(r.backUp())
	r.await("the true restore to tell of the placer", func() bool {
		who, _ := api.WhoAmI.Call(t.Context(), r.operator.Caller(), api.None{})
		return slices.Contains(who.AddedPlacers, added)
	})
}

func TestARefusedRehearsalKeepsNoPlacerFromTheRealCluster(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.numberOf("xena")
	trial := r.restoreBeside(r.backUp())
	r.block("register") // so that it stays closed, however slowly the real ledgers answer
	trial.start()
	trial.awaitStatus("takes no call")
	var answer func() error
	r.whileDown(func() {
		answer = trial.awaitRefusal("register")
	})
	r.await("the placer to serve the real cluster", func() bool { return answer() == nil })
}
