package core

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/base/must"
	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

type commands struct {
	Machine[struct{}]
	applied string
}

func (c *commands) Apply(command []byte, _ bool) (none struct{}) {
	c.applied += string(command)
	return none
}

func TestASalvageTellsWhatIsSurelyCommittedFromTheRest(t *testing.T) {
	dir := store.Dir(t.TempDir())
	if err := store.Create(dir, []wire.Member{{Node: 1, Addr: "a"}}, nil); err != nil {
		t.Fatal(err)
	}
	disk := must.Get(store.Load(dir, DefaultLimits.Sizes))
	first, term := disk.Log.Last(), uint64(7)
	must.Get(disk.Writer.Write([]store.Append{{Hard: store.HardState{Term: term, Commit: first.Index + 1}, Prev: first, Entries: []*pb.Entry{
		{Term: &term, Index: new(first.Index + 1), Data: []byte("deal ")}, {Term: &term, Index: new(first.Index + 2), Data: []byte("cancel")},
	}}}))
	if err := disk.Writer.Close(); err != nil {
		t.Fatal(err)
	}
	for committed, want := range map[bool]string{true: "deal ", false: "deal cancel"} {
		var machine commands
		if found, err := Salvage(dir, &machine, committed); err != nil || machine.applied != want || found.Term != term || found.Index != first.Index+2 || found.Damage != "" {
			t.Errorf("the salvage gives %q, %+v and %v, and not %q", machine.applied, found, err, want)
		}
	}
}
