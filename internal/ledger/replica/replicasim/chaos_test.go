package replicasim

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime/debug"
	"testing"
	"time"

	"capline/internal/lab/long"
	"capline/internal/ledger/replica"
)

// defaultSeeds keeps the package quick, and must be enough to expose the planted bugs. CI runs more.
const defaultSeeds = 20

var (
	seeds     = flag.Uint64("seeds", defaultSeeds, "how many seeds to run for each shape of cluster")
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	narrate   = flag.Bool("narrate", false, "log every fault")
)

// counter counts the commands that it has applied.
type counter struct{ count uint64 }

func (c *counter) Apply([]byte, bool) uint64 {
	c.count++
	return c.count
}

func (c *counter) Snapshot() func(io.Writer) error {
	count := c.count
	return func(w io.Writer) error { return binary.Write(w, binary.LittleEndian, count) }
}

func (c *counter) Restore(r io.Reader) error { return binary.Read(r, binary.LittleEndian, &c.count) }

// fixture is a simulation of one group, and the record of its clients.
type fixture struct {
	*Sim
	*Group[uint64]
	sent, confirmed int
	// highest is the largest count that a client was told.
	highest uint64
	// refused holds the commands whose clients were told that they had no effect.
	refused, applied map[string]bool
}

// watched lets the fixture see which commands take effect.
type watched struct {
	counter
	fixture *fixture
}

func (w *watched) Apply(command []byte, wanted bool) uint64 {
	w.fixture.applied[string(command)] = true
	if w.fixture.refused[string(command)] {
		w.fixture.Failf("%q was refused, and yet applied", command)
	}
	return w.counter.Apply(command, wanted)
}

func newFixture(options Options, voters int) *fixture {
	if *narrate {
		options.Logger = slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	f := &fixture{Sim: New(options), refused: map[string]bool{}, applied: map[string]bool{}}
	members := []replica.NodeID{1, 2, 3, 4, 5}[:voters]
	f.Group = AddGroup(f.Sim, 0, members, func(replica.NodeID) replica.Machine[uint64] { return &watched{fixture: f} })
	return f
}

// send proposes a unique command on a node, and checks the answer.
func (f *fixture) send(on replica.NodeID) {
	f.sent++
	command, before, answered := fmt.Sprint("command ", f.sent), f.highest, false
	f.Propose(on, []byte(command), func(a replica.Applied[uint64], err error) {
		switch {
		case answered:
			f.Failf("%q was answered twice", command)
		case err == nil && (a.Outcome() <= before || !f.applied[command]):
			f.Failf("%q became number %d, though %d had been confirmed before it was sent", command, a.Outcome(), before)
		case err == nil:
			f.confirmed, f.highest = f.confirmed+1, max(f.highest, a.Outcome())
		case !errors.Is(err, replica.ErrOutcomeUnknown) && f.applied[command]:
			f.Failf("%q was applied, and yet refused: %v", command, err)
		case !errors.Is(err, replica.ErrOutcomeUnknown):
			f.refused[command] = true
		}
		answered = true
	})
}

// load sends commands to every node that believes that it leads.
func (f *fixture) load(every time.Duration) (stop func()) {
	return f.Every(every, func() {
		for _, n := range f.nodes {
			if f.IsLeader(n.id) {
				f.send(n.id)
			}
		}
	})
}

// runChaos also demands that the disks alone keep every command, since the store would hide their losing one.
func runChaos(options Options, voters int) (*fixture, error) {
	return runFaults(options, voters, func(f *fixture) { f.Chaos(30 * time.Second) }, 0)
}

// runFaults allows doubts of the given causes only.
func runFaults(options Options, voters int, faults func(*fixture), allowed replica.Cause) (f *fixture, err error) {
	f = newFixture(options, voters)
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("seed %d at %v: %v\n%s", options.Seed, f.Now(), cause, debug.Stack())
		}
	}()
	stop := f.load(time.Duration(3+options.Seed%7*options.Seed%7*5) * time.Millisecond)
	faults(f)
	stop()
	if f.Settle() == nil {
		before := f.confirmed
		defer f.load(10 * time.Millisecond)()
		if !f.RunUntil(settleLimit, func() bool { return f.confirmed > before }) {
			f.Failf("nothing was confirmed after healing\n%s", f.Describe())
		}
	}
	if f.doubts&^allowed != 0 {
		f.Failf("a doubt arose, because %v", f.doubts&^allowed)
	}
	return f, f.Err()
}

func TestNoConfirmedCommandIsLostUnderRandomFaults(t *testing.T) {
	long.Test(t)
	for _, shape := range []struct{ voters, nodes int }{{3, 3}, {5, 5}, {3, 5}, {5, 7}} {
		t.Run(fmt.Sprintf("%d of %d", shape.voters, shape.nodes), func(t *testing.T) {
			t.Parallel()
			confirmed := 0
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				for _, witness := range []bool{false, true} {
					f, err := runChaos(Options{Seed: seed, Nodes: shape.nodes, Witness: witness, Folder: seed%3 == 0}, shape.voters)
					if err != nil {
						t.Errorf("with a witness: %v: %v", witness, err)
					}
					confirmed += f.confirmed
				}
			}
			t.Logf("%d commands confirmed", confirmed)
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	seen := map[uint64]bool{}
	for seed := range uint64(5) {
		first, _ := runChaos(Options{Seed: seed, Nodes: 5}, 3)
		second, _ := runChaos(Options{Seed: seed, Nodes: 5}, 3)
		if first.Fingerprint() != second.Fingerprint() || seen[first.Fingerprint()] {
			t.Errorf("seed %d gave the runs %x and %x", seed, first.Fingerprint(), second.Fingerprint())
		}
		seen[first.Fingerprint()] = true
	}
}

func TestRandomFaultsExposePlantedBugs(t *testing.T) {
	for name, bug := range map[string]Bug{"a skipped fsync": SkippedFsync, "an old disk that votes": OldDiskVotes, "a store that ignores versions": UnconditionalSwap} {
		caught := false
		for seed := uint64(1); seed <= defaultSeeds && !caught; seed++ {
			_, err := runChaos(Options{Seed: seed, Nodes: 3, Bug: bug}, 3)
			if caught = err != nil; caught {
				t.Logf("%s: %.200v", name, err)
			}
		}
		if !caught {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
