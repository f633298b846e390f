package ledger_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/cli/localcluster"
	"capline/internal/proto/layout"
)

func (r *rig) loseDisks(ledgers ...*localcluster.Process) {
	for _, p := range ledgers {
		p.Kill()
	}
	for _, p := range ledgers {
		check(r.t, os.RemoveAll(p.DataDir))
	}
}

// commitEverywhere returns once every group has a mark, and every replica all that it covers.
func (r *rig) commitEverywhere() {
	invite(r.t, r.operator, 2)
	if merged, err := r.operator.Merge(r.t.Context(), "owner-0", "owner-1"); !merged.Acknowledged {
		r.t.Fatal("not every shard has the merge: ", err)
	}
	r.await("the replicas to agree", func() bool {
		health := r.Health(r.t.Context())
		for _, node := range health.Nodes {
			for _, replica := range node.Replicas {
				if lead, _ := health.Replica(health.Leader(replica.Group), replica.Group); replica.Applied != lead.Applied {
					return false
				}
			}
		}
		return true
	})
}

func TestLedgersThatAreBeingReplacedComeBackEmptyToFinishTheMove(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	successors := []*localcluster.Process{r.join("replace", "1"), r.join("replace", "2"), r.join("replace", "3")}
	r.commitEverywhere()
	r.await("the survivor to read the layout, which it does twice a second", func() bool {
		note, _ := os.ReadFile(filepath.Join(r.Ledgers[0].DataDir, "node.json"))
		return strings.Contains(string(note), successors[2].Addr)
	})
	r.loseDisks(r.Ledgers[1:3]...)
	r.await("the status to say what to do", func() bool {
		out, _ := r.try("cluster", "status", "--config", r.Ledgers[0].Config)
		return strings.Contains(out, "ledger 2 is still needed by the directory and shards 1, 2, 3, 4, 5, 6: start it at "+r.Ledgers[1].Addr)
	})
	for _, p := range append(successors, r.Ledgers[1:3]...) {
		check(t, p.Start())
	}
	if ids := nodeIDs(r.whole()); !slices.Equal(ids, []layout.NodeID{4, 5, 6}) {
		t.Errorf("the ledgers are %v", ids)
	}
}

func TestALedgerCannotLeaveShardsThatHaveNoQuorum(t *testing.T) {
	if testing.Short() {
		t.Skip("each refusal first waits for an election")
	}
	r := newRig(t, localcluster.Options{Ledgers: 6})
	r.commitEverywhere()
	lost := r.Ledgers[3:5]
	r.loseDisks(lost...)
	out, code := r.try("cluster", "remove", "5", "--config", r.Ledgers[0].Config)
	if code != 6 || !strings.Contains(out, "ledger 5 at "+lost[1].Addr) || !strings.Contains(out, "empty data folders") {
		t.Fatalf("remove exits with %d:\n%s", code, out)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	if out, code := r.try("backup", backup, "--config", r.Ledgers[0].Config); code != 1 || !strings.Contains(out, "all but shards [2 3 8 9]") {
		t.Errorf("backup exits with %d:\n%s", code, out)
	}
	r.writeRestored(backup)
	r.join("replace", "4") // Its new host never starts, so this changes nothing.
	for _, p := range lost {
		check(t, p.Start())
	}
	if ids := nodeIDs(r.whole()); len(ids) != 6 {
		t.Errorf("the ledgers are %v", ids)
	}
}

func TestAReplacementThatNeverStartedCanBeUndone(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.loseDisks(r.Ledgers[2])
	r.join("replace", "3")
	r.capline("cluster", "replace", "4", r.Ledgers[2].Addr, filepath.Join(t.TempDir(), "again"), "--config", r.Ledgers[0].Config)
	check(t, r.Ledgers[2].Start())
	if ids := nodeIDs(r.whole()); !slices.Equal(ids, []layout.NodeID{1, 2, 3}) {
		t.Errorf("the ledgers are %v", ids)
	}
}
