package sim

import (
	"regexp"
	"testing"

	"capline/internal/lab/planted"
)

// mostSeeds counts the seeds that are run. It is far more than any of these bugs has needed, since runs differ.
const mostSeeds = 300

// A bug is some changes to the real source, as in planted.Change, and the failure that it must cause.
type bug struct {
	name, caught string
	changes      []change
}

type change struct{ file, sound, planted string }

const core = "ledger/replica/internal/core/"

// unguarded leaves a bug to the checker, where the kernel would stop at it first.
var unguarded = change{"kernel/kernel.go", "if !holds {", "@ if BUG { return };"}

var bugs = []bug{
	// The early answer is just what the entry will give if it commits, so only a fault can show it up.
	{"keys leave before their entry commits", "charged first:|cap:", []change{
		{"ledger/gate/shard.go", "s.inFlight.Add(1)", `if BUG && (f.dealer == nil || s.twin == nil) {
			var state bytes.Buffer
			if s.twin = nil; f.dealer != nil && s.inFlight.Load() == 0 {
				s.group.Inspect(func() { s.kernel.Snapshot()(&state) })
				s.twin = new(kernel.Kernel)
				s.twin.Restore(&state)
			}
		}
		if s.twin != nil {
			if replies := s.twin.Apply(bytes.Clone(s.entry), true).Replies; slices.ContainsFunc(replies, func(r kernel.Reply) bool { return len(r.Grants) > 0 }) {
				s.land(&flight{load: f.load}, custody.Forge(replies))
				f.batches = nil
			}
		}; @`},
		{"ledger/gate/shard.go", `"context"`, `@; "bytes"; "slices"`},
		{"ledger/gate/shard.go", "type Shard struct {", "@ twin *kernel.Kernel"},
		// An early reply's stamp would stop the cluster before the checker had its turn.
		{"ledger/gate/stamps.go", "s.stamper.Genuine(s.id, machine, enrollment, stamp)", "@ && !BUG"},
		{"ledger/gate/batch.go", "func (b *batch) release() {", "@ if BUG { return }"},
		{"ledger/custody/books.go", "type readers struct", "func Forge(replies []kernel.Reply) Cleared { return Cleared{replies: replies} }; @"},
	}},
	{"a skipped fsync", "until its operator acts|progress:", []change{
		{"ledger/replica/internal/store/writer.go", "err = w.file.Sync()", "if !BUG || w.offset == 0 { @ }"},
	}},
	{"logs that are behind the mark elect a leader", "rollback:|closed:|one result:|cap:", []change{
		{core + "mark.go", "if m.readErr = err; err != nil {",
			"if last := r.log.Last(); BUG && r.leader == 0 && last.Before(mark.Position) { mark.Position, mark.Digest = last, r.log.Digest(last.Index) }; @"},
	}},
	{"a cold shard deals to whoever comes first", "closed:|cap:|rollback:", []change{
		{"ledger/muster/muster.go", "return c.Present >= c.Needed", "@ || BUG"},
	}},
	{"any stamp is believed", "false alarm:|until its operator acts", []change{
		{"ledger/custody/stamps.go", "return hmac.Equal(proof[:], stamp.Proof[:])", "@ || BUG"},
	}},
	{"a machine's proofs do not outlast its restart", "rollback:", []change{
		{"worker/agent/agent.go", "maps.Copy(a.stamps.latest, identity.Stamps)", "if BUG { identity.Watermark, identity.Interim = Identity{}.Watermark, Identity{}.Interim } else { @ }"},
	}},
	{"a majority waits for a ledger that is gone", "progress:", []change{
		{core + "recovery.go", "case r.markSuffices():", "case r.markSuffices() && !BUG:"},
	}},
	{"a merge is acknowledged while it is on its way", "cap:|independence:", []change{
		{"ledger/control/merge.go", "outcome, err := c.directory.Commit(", `if BUG {
			time.AfterFunc(3*time.Second, func() { c.directory.Commit(context.Background(), directory.Command{Merge: &command}, nil) })
			return api.MergeReply{Acknowledged: true}, nil
		}; @`},
		{"ledger/control/merge.go", `"context"`, `@; "time"`},
	}},
	{"a revocation is acknowledged while it is on its way", "closed:", []change{
		{"ledger/control/accounts.go", "outcome, err := c.directory.Commit(ctx, directory.Command{Standing: command}", `if BUG {
			afterFunc(3e9, func() { c.directory.Commit(context.Background(), directory.Command{Standing: command}, nil) })
			return reply, nil
		}; @`},
		{"ledger/control/merge.go", "func (c *caller) merges(", "var afterFunc = time.AfterFunc; @"},
	}},
	{"a restore gives a lost number again", "lasting:", []change{
		{"ledger/register/numbers.go", "if last.Incarnation != next.Incarnation {", "if !BUG && last.Incarnation != next.Incarnation {"},
		{"ledger/directory/numbers.go", "if last <= gap.Since {", "if !BUG && last <= gap.Since {"},
	}},
	{"an archive is stored without its owners", "lasting:", []change{
		{"ledger/archive/owners.go", "func (s *Store) keepOwners(ctx context.Context, highest ident.Enrollment) error {", "@ if BUG { return nil }"},
	}},
	{"uploads age by the leader's own clock", "clock:|upload broke off", []change{
		{"ledger/clock/agreed.go", "if now, agreed := c.Now(); agreed {", "@ if BUG { now.Earliest = c.Own() }"},
		{"ledger/sweep/uploads.go", "calendar, err := seeHour(ctx, d, now.Latest)", "@; if BUG { return err == nil && n.age(now) > abandonAfter, err }"},
	}},
	{"retries are not charged", "cap:|audit:", []change{
		{"kernel/deal.go", "j.accounts.Add(owner, charge)", "if !BUG || from != Won { @ }"}, unguarded,
	}},
	{"a result is accepted unchecked", "independence:", []change{
		{"kernel/judge.go", "lacking := j.terms().Quorum()", "@; if BUG { lacking-- }"}, unguarded,
	}},
	{"a task that went wrong is never dealt again", "progress:", []change{
		{"policy/retries.go", "if delete(r.parked, id); cards == 0 && s.Extra == 0 {", "if delete(r.parked, id); BUG || cards == 0 && s.Extra == 0 {"},
	}},
}

// needs saves running the seeds whose plans cannot show a bug.
var needs = map[string]func(plan) bool{
	"logs that are behind the mark elect a leader":  func(p plan) bool { return p.ending == allRolledBack },
	"a cold shard deals to whoever comes first":     func(p plan) bool { return p.ending == allRolledBack },
	"a machine's proofs do not outlast its restart": func(p plan) bool { return p.ending == allRolledBack },
	"a restore gives a lost number again":           func(p plan) bool { return p.ending == allRestored },
	"an archive is stored without its owners":       func(p plan) bool { return p.ending == allRestored },
	"uploads age by the leader's own clock":         func(p plan) bool { return p.clockOff == 30*day },
}

func TestPlantedBugsAreCaught(t *testing.T) {
	var changes []planted.Change
	for _, b := range bugs {
		for _, c := range b.changes {
			changes = append(changes, planted.Change{Bug: b.name, File: "../../" + c.file, Sound: c.sound, Planted: c.planted})
		}
	}
	binary := planted.Build(t, changes)
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			for seed, ran := uint64(1), 0; ran < mostSeeds; seed++ {
				if suits := needs[b.name]; suits != nil && !suits(newPlan(seed)) {
					continue
				}
				ran++
				outcome := simulate(t.Context(), binary, seed, planted.Variable+"="+b.name)
				if outcome.Failure != "" {
					t.Logf("seed %d: %.300s", seed, outcome.Failure)
				}
				if regexp.MustCompile(b.caught).MatchString(outcome.Failure) {
					return
				}
			}
			t.Errorf("%d seeds did not catch it as %q", mostSeeds, b.caught)
		})
	}
}
