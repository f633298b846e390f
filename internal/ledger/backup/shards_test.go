package backup

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/lab/knownbugs"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/register"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// founded returns the ledgers of a cluster that has begun its life and has never had a leader, after a change of its layout.
func founded(t *testing.T, ledgers int, change func(layout.Layout) layout.Layout) (disks []setup.LedgerConfig) {
	first, dir := t.TempDir(), t.TempDir()
	plan := setup.Plan{Ledgers: []string{"a:1", "b:1", "c:1", "d:1", "e:1"}[:ledgers], Placers: []string{"p:1"}, Replicas: 3, Blobs: t.TempDir()}
	check(t, setup.Init(first, plan))
	config := must.Get(setup.LoadLedger(filepath.Join(first, "ledger-1")))
	l := change(config.Layout)
	state := directory.Found(l, ident.Hash{1}, ident.Hash{2})
	state.Do(directory.Command{Begin: &directory.Begin{Life: 1}})
	var snapshot bytes.Buffer
	check(t, state.Snapshot()(&snapshot))
	check(t, setup.Refound(dir, config, l, map[ident.Shard][]byte{layout.Directory: snapshot.Bytes()}, true))
	for _, node := range l.Nodes {
		disk := must.Get(setup.LoadLedger(filepath.Join(dir, setup.LedgerName(node.ID))))
		_ = disk.ProveStore(t.Context(), must.Get(disk.OpenStore())) // The first waits for the others.
		disks = append(disks, disk)
	}
	claimLife(t, disks[0])
	return disks
}

func claimLife(t *testing.T, config setup.LedgerConfig) {
	must.Get(register.New(must.Get(config.OpenStore()), config.Vault()).Claim(t.Context(), 1))
}

func unchanged(l layout.Layout) layout.Layout { return l }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func salvageAndRestore(t *testing.T, disks []setup.LedgerConfig, options Options) Restored {
	dir := t.TempDir()
	must.Get(Salvage(dir, disks))
	return must.Get(Restore(t.TempDir(), dir, disks[0], options))
}

func TestARestoreKeepsEveryReadyShardAndGivesNoOtherNumberAgain(t *testing.T) {
	disks := founded(t, 3, func(l layout.Layout) layout.Layout {
		l.Groups[2] = layout.Group{ID: 2, Creating: true}
		l.Groups[4].Creating = true
		return l
	})
	for _, options := range []Options{{}, {RegisterLost: true}} {
		restored := salvageAndRestore(t, disks, options)
		if ready := restored.Layout.ReadyShards(); !slices.Equal(ready, []ident.Shard{1, 3, 5, 6, 7, 8}) || restored.Resumed == options.RegisterLost {
			t.Errorf("with %+v the shards are %v, and it is resumed: %t (%s)", options, ready, restored.Resumed, restored.NotResumed)
		}
	}
}

func TestASalvageReachesAMarkThatWasNeverMadeAndNotOneThatIsLost(t *testing.T) {
	disks := founded(t, 3, unchanged)
	if restored := salvageAndRestore(t, disks, Options{}); !restored.Resumed {
		t.Error(restored.NotResumed)
	}
	store := must.Get(disks[0].OpenStore())
	check(t, store.Create(t.Context(), "clusters/"+restore.Marks(store, disks[0].Vault()).Name+"/marked-3", []byte("receipt")))
	if restored := salvageAndRestore(t, disks, Options{}); !strings.Contains(restored.NotResumed, "lost the mark of shard 3") {
		t.Errorf("with a lost mark: %q", restored.NotResumed)
	}
}

func TestASalvageDoesNotGoOnInAStoreThatHasNeverHeardOfIt(t *testing.T) {
	disks := founded(t, 3, unchanged)
	other := disks[0]
	other.Incarnation = ident.Hash{7}
	claimLife(t, other)
	if salvageAndRestore(t, disks, Options{}).Resumed {
		t.Error("it goes on in another life's store")
	}
	check(t, must.Get(other.OpenStore()).DeletePrefix(t.Context(), "clusters/"+ident.Hash(other.Vault().Root()).String()+"/life"))
	if salvageAndRestore(t, disks, Options{}).Resumed {
		t.Error("it goes on in a store that has no life and no mark")
	}
}

// markDirectory stores a mark of the directory that every log has passed.
func markDirectory(t *testing.T, config setup.LedgerConfig) {
	const format, fence = 1, 1
	marks, group := restore.Marks(must.Get(config.OpenStore()), config.Vault()), replica.GroupID(layout.Directory)
	var at replica.Point
	at.Term = fence
	value := must.Get(binary.Append([]byte{format}, binary.BigEndian, struct {
		Fence, Boot uint64
		replica.Point
	}{fence, 0, at}))
	mac := hmac.New(sha256.New, marks.Key[:])
	mac.Write(slices.Concat(value, []byte(marks.KeyOf(group))))
	must.Get(marks.Store.Swap(t.Context(), marks.KeyOf(group), "", mac.Sum(value)))
	if stored, err := marks.Point(t.Context(), group); stored != at {
		t.Fatalf("the mark reads as %+v: %v", stored, err)
	}
}

func TestASalvageGoesOnInAStoreThatHasItsDirectorysMarkAndNoOthersLife(t *testing.T) {
	disks := founded(t, 3, unchanged)
	store := must.Get(disks[0].OpenStore())
	markDirectory(t, disks[0])
	check(t, store.DeletePrefix(t.Context(), "clusters/"+ident.Hash(disks[0].Vault().Root()).String()+"/life"))
	if claimant := must.Get(register.New(store, disks[0].Vault()).Claimant(t.Context())); claimant != (ident.Hash{}) {
		t.Fatalf("%s still has a life", claimant)
	}
	if restored := salvageAndRestore(t, disks, Options{}); !restored.Resumed || len(restored.Short) > 0 {
		t.Errorf("with no life in the store, %v fall short: %q", restored.Short, restored.NotResumed)
	}
	other := disks[0]
	other.Incarnation = ident.Hash{7}
	claimLife(t, other)
	if salvageAndRestore(t, disks, Options{}).Resumed {
		t.Error("the mark lets it go on in another life's store")
	}
}

func TestAMarkThatIsBehindTheLogIsReached(t *testing.T) {
	at := func(term, index uint64) (p replica.Point) {
		p.Term, p.Index = term, index
		return p
	}
	held := tails{1: {at(2, 10), at(2, 11)}}
	for mark, reached := range map[replica.Point]bool{at(2, 7): true, at(2, 11): true, at(3, 11): false, at(2, 12): false} {
		if held.reach(1, mark) != reached || held.reach(2, mark) {
			t.Errorf("the mark at %+v is misjudged", mark)
		}
	}
}

func TestASalvageSavesTheRestIfAShardHasNoDisk(t *testing.T) {
	disks, dir := founded(t, 5, unchanged), t.TempDir()
	if label, err := Salvage(dir, []setup.LedgerConfig{disks[0], disks[4]}); err == nil || !slices.Equal(label.LeftOut, []ident.Shard{1, 6}) {
		t.Fatalf("it leaves out %v: %v", label.LeftOut, err)
	}
	if restored, err := Restore(t.TempDir(), dir, disks[0], Options{}); err != nil || !restored.Resumed || !slices.Equal(restored.Short, []ident.Shard{1, 6}) {
		t.Errorf("it gives %+v: %v", restored, err)
	}
}

func TestARehearsalRefusesAStoreThatHoldsAnything(t *testing.T) {
	disks, dir, used := founded(t, 3, unchanged), t.TempDir(), t.TempDir()
	must.Get(Salvage(dir, disks))
	check(t, os.CopyFS(used, os.DirFS(disks[0].Blobs)))
	for blobs, refused := range map[string]bool{used: true, t.TempDir(): false, filepath.Join(t.TempDir(), "absent"): false} {
		options := Options{Addrs: []string{"t:1", "t:2", "t:3"}, Rehearsal: &setup.Plan{Placers: []string{"t:4"}, Blobs: blobs}}
		if _, err := Restore(t.TempDir(), dir, disks[0], options); (err != nil) != refused {
			t.Errorf("a rehearsal on %s gives %v", blobs, err)
		}
	}
}

func TestASalvageGoesOnUnderAConfigFromBeforeARestore(t *testing.T) {
	disks, salvage, dir := founded(t, 3, unchanged), t.TempDir(), t.TempDir()
	must.Get(Salvage(salvage, disks))
	earlier := disks[0]
	earlier.Incarnation = ident.Hash{7}
	restored := must.Get(Restore(dir, salvage, earlier, Options{}))
	if !restored.Resumed || must.Get(setup.LoadLedger(filepath.Join(dir, "ledger-1"))).Incarnation != disks[0].Incarnation {
		t.Errorf("it does not go on: %s", restored.NotResumed)
	}
}

func TestTheSecretInARehearsalsConfig(t *testing.T) {
	disks, salvage, dir := founded(t, 3, unchanged), t.TempDir(), t.TempDir()
	must.Get(Salvage(salvage, disks))
	must.Get(Restore(dir, salvage, disks[0], Options{Addrs: []string{"t:1", "t:2", "t:3"}, Rehearsal: &setup.Plan{Placers: []string{"t:4"}}}))
	trial := must.Get(setup.LoadLedger(filepath.Join(dir, "ledger-1")))
	knownbugs.Expect(t, "rehearsal-holds-the-secret", trial.Secret == disks[0].Secret, "its config has the real cluster's secret")
}
