package ledger_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

func nodeIDs(health layout.Health) (ids []layout.NodeID) {
	for _, node := range health.Nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

func TestARollingRestartFailsNoCall(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.underLoad(func() {
		for _, p := range r.Processes() {
			p.Stop()
			check(t, p.Start())
			r.whole()
		}
	})
}

func TestANewLedgerTakesItsShareAndCanLeaveAgainUnderLoad(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.underLoad(func() {
		added := r.join("add")
		check(t, added.Start())
		health := r.whole()
		if shards, held := len(health.Layout.ReadyShards()), len(health.Nodes[3].Replicas); shards != 8 || held < 6 {
			t.Errorf("there are %d shards, and the new ledger holds %d replicas", shards, held)
		}
		r.await("the new ledger to lead a new shard", func() bool { return r.Health(t.Context()).Leader(7) == added.Node })

		r.capline("cluster", "remove", "1", "--config", added.Config)
		if ids := nodeIDs(r.whole()); !slices.Equal(ids, []layout.NodeID{2, 3, 4}) {
			t.Errorf("the ledgers are %v", ids)
		}
		r.await("the removed ledger to exit", func() bool { return r.Ledgers[0].PID() == 0 })
	})
}

func TestEveryLedgerCanBeReplacedUnderLoadDeadOrAlive(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.underLoad(func() {
		r.Ledgers[2].Kill()
		check(t, r.join("replace", "3").Start())
		r.whole()
		// Ledger 1's config is all that the command has, so it goes last.
		for _, old := range []string{"2", "1"} {
			check(t, r.join("replace", old).Start())
			r.whole()
		}
		if ids := nodeIDs(r.whole()); !slices.Equal(ids, []layout.NodeID{4, 5, 6}) {
			t.Errorf("the ledgers are %v", ids)
		}
	})
}

func TestServersWhoseConfigsNameOnlyReplacedLedgersFindTheCluster(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	for _, old := range []string{"3", "2", "1"} {
		check(t, r.join("replace", old).Start())
		r.whole()
	}
	for _, p := range r.Ledgers[:3] {
		p.Kill()
	}
	for _, p := range append(r.Placers, r.Ledgers[3]) {
		if p.Kill(); p.DataDir != "" {
			check(t, os.RemoveAll(p.DataDir))
		}
		check(t, p.Start())
	}
	r.whole()
	r.startFleet()
	_, err := r.runJob()
	check(t, err)
}

func TestALedgerThatWasAddedAndNeverStartedCanBeRemoved(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.underLoad(func() {
		r.join("add")
		r.capline("cluster", "remove", "4", "--config", r.Ledgers[0].Config)
		if health := r.whole(); len(health.Nodes) != 3 || len(health.Layout.ReadyShards()) != 6 {
			t.Errorf("the layout is %+v", health.Layout)
		}
	})
}

func TestFiveReplicasWorkWithTwoDeadAndTakeThemBackEmpty(t *testing.T) {
	r := newRig(t, localcluster.Options{Ledgers: 5, Replicas: 5})
	r.underLoad(func() {
		for _, p := range r.Ledgers[:2] {
			p.Kill()
			check(t, os.RemoveAll(p.DataDir))
		}
		_, err := r.runJob()
		check(t, err)
		for _, p := range r.Ledgers[:2] {
			check(t, p.Start())
		}
		r.whole()
	})
}

func TestStatusSaysWhomARestartedLedgerWaitsForWithoutAQuorum(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	for _, p := range r.Ledgers {
		p.Kill()
	}
	check(t, r.Ledgers[1].Start())
	var out string
	var code int
	r.await("ledger 2 to explain itself", func() bool {
		out, code = r.try("cluster", "status", "--config", r.Ledgers[0].Config)
		return slices.ContainsFunc(strings.Split(out, "\n"), func(line string) bool {
			return strings.Contains(line, "ledger 2 is recovering for the directory") && strings.Contains(line, r.Ledgers[2].Addr)
		})
	})
	if code != 1 || !strings.Contains(out, "ledger 3 does not answer") {
		t.Errorf("the exit code is %d, after:\n%s", code, out)
	}
	check(t, r.Ledgers[0].Start())
	check(t, r.Ledgers[2].Start())
	r.capline("cluster", "status", "--config", r.Ledgers[0].Config, "--wait", patience.String())
}

// A new group may be killed before its first commit. It has then lost nothing, and is not said to be rolled back like the others.
func TestEmptyDataFoldersNeverFoundACluster(t *testing.T) {
	newRig(t, localcluster.Options{}).wipeEveryLedger("no leader for the directory")
}

func TestEmptyDataFoldersAreARollbackOnceEveryGroupHasCommitted(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	invite(t, r.operator, 2)
	if merged, err := r.operator.Merge(t.Context(), "owner-0", "owner-1"); !merged.Acknowledged {
		t.Fatal("not every shard has the merge: ", err)
	}
	r.wipeEveryLedger("no leader for the directory and shards 1, 2, 3, 4, 5, 6: the log has no data, and so was rolled back")
}

// wipeEveryLedger empties the store of its logs too, or the ledgers would catch up from those.
func (r *rig) wipeEveryLedger(wantStatus string) {
	t := r.t
	for _, p := range r.Ledgers {
		p.Kill()
	}
	check(t, os.RemoveAll(filepath.Join(must.Get(setup.LoadLedger(r.Ledgers[0].Config)).Blobs, "logs")))
	for _, p := range r.Ledgers {
		check(t, os.RemoveAll(p.DataDir))
		check(t, p.Start())
	}
	r.await("every ledger to open its replicas", func() bool {
		return !slices.ContainsFunc(r.Health(t.Context()).Nodes, func(n layout.NodeHealth) bool { return len(n.Replicas) < 7 })
	})
	// A cluster that could found itself would have leaders within a tenth of this.
	out, code := r.try("cluster", "status", "--config", r.Ledgers[0].Config, "--wait", "2s")
	if code != 1 || !strings.Contains(out, wantStatus) || !strings.Contains(out, "has no data") {
		t.Errorf("the exit code is %d, after:\n%s", code, out)
	}
	health := r.Health(t.Context())
	if groups := health.Layout.Groups; len(groups) != 7 || slices.ContainsFunc(groups, func(g layout.Group) bool { return health.Leader(g.ID) != 0 }) {
		t.Errorf("a group has a leader, or is not listed: %+v", health)
	}
}
