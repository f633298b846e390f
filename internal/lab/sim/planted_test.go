package sim

import (
	"bytes"
	"regexp"
	"slices"
	"testing"

	"capline/internal/lab/planted"
	"capline/internal/lab/turn"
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
			"if last, head := r.log.Last(), reading.Head; BUG && r.leader == 0 && last.Before(head.Position) { head.Position, head.Digest = last, r.log.Digest(last.Index); reading.Head = stored.Cell{Mark: head.Mark, Version: head.Version, Sound: true, Old: true} }; @"},
	}},
	{"a cold shard deals to whoever comes first", "closed:|cap:|rollback:", []change{
		{"ledger/muster/muster.go", "return c.Present >= c.Needed", "@ || BUG"},
	}},
	{"a witness is named, and never asked", "rollback:|closed:|cap:", []change{
		{"ledger/setup/witness.go", `if w.Location == "" {`, `if w.Location == "" || BUG {`},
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
		{"ledger/backup/source.go", "store = cmp.Or(options.Store, store)", "@; if BUG { return nil }"},
		{"ledger/restore/inherit.go", "earlier, err := k.readPast(ctx, expected)", "@; if BUG { earlier.owners, earlier.facts = 0, func(func([]directory.Fact, error) bool) {} }"},
		{"ledger/directory/numbers.go", "if last <= gap.Since {", "if !BUG && last <= gap.Since {"},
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

// sceneBugs are met in a scripted story, which is named in the place of the failure.
var sceneBugs = []bug{
	{"a ruling leaves out settled slices", "TestAnOwnerWhoIsOverItsShareOfASettledSliceIsBarredInAll", []change{
		{"ledger/control/rulings.go", "r.finding, err = c.askOnce(ctx, slice, q)", "@; if BUG && r.Status.Accepted == r.Status.Terms.Groups { r.Status.LargestExposure = 0 }"},
	}},
	{"a slice deals on until its bar arrives", "TestAMergeBarsAnOwnerInEverySliceThoughLeadersCrashBeforeTheRuling", []change{
		{"kernel/slices.go", "j.nextRuling <= j.merges", "@ && (!BUG || j.nextRuling == 0)"},
	}},
	{"a ruling does not wait for a rerun's charges", "TestNoSliceOfARerunDealsUntilAllHaveTheirChargesAndEachOthersBars", []change{
		{"ledger/control/rulings.go", "order.Rerun != nil &&", "@ !BUG &&"},
	}},
}

// rotationBugs are too, and break a promise about the secret's rotation.
var rotationBugs = []bug{
	{"a rotation leaves the logs under the old key", "TestARotationThatIsKilledAtEachRequestLosesNothingThoughEveryDiskIsLostNext", []change{
		{"ledger/replica/rekey.go", "return source.Reseal(", "if BUG { return nil }; @"},
	}},
	{"a rotation leaves the tokens as they are", "TestAStoreFromBeforeARotationIsMendedAndAClusterFromBeforeIsRefused", []change{
		{"ledger/directory/rotation.go", "for _, token := range c.Tokens {", "@ if BUG && s.byHash[token.First].role == Operator { s.account(Operator, s.byHash[token.First].id).Rotations = s.Rotated }"},
	}},
	{"stamps outlast a rotation", "TestStampsThatAnEarlierSecretForgesStopNothing", []change{
		{"ledger/custody/stamps.go", `proof := v.Derive("end of " + incarnation.String())`, `@; if BUG { proof = v.secrets()[0].derive("end of " + incarnation.String()) }`},
	}},
	{"a rotation voids stamps that nobody has heard", "TestARotationDoesNotHideARollbackThatMachinesHadYetToShow", []change{
		{"ledger/control/rotation.go", "return settled, err", "settled = settled || BUG; @"},
	}},
}

// needs saves running the seeds whose plans cannot show a bug.
var needs = map[string]func(plan) bool{
	"logs that are behind the mark elect a leader":  func(p plan) bool { return p.ending == allRolledBack },
	"a cold shard deals to whoever comes first":     func(p plan) bool { return p.ending == allRolledBack },
	"a witness is named, and never asked":           func(p plan) bool { return p.ending == allRolledBack && p.witnessed },
	"a machine's proofs do not outlast its restart": func(p plan) bool { return p.ending == allRolledBack },
	"a restore gives a lost number again":           func(p plan) bool { return p.ending == allRestored },
	"an archive is stored without its owners":       func(p plan) bool { return p.ending == allRestored },
	"uploads age by the leader's own clock":         func(p plan) bool { return p.clockOff == 30*day },
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	var changes []planted.Change
	for _, b := range slices.Concat(bugs, sceneBugs, rotationBugs) {
		for _, c := range b.changes {
			changes = append(changes, planted.Change{Bug: b.name, File: "../../" + c.file, Sound: c.sound, Planted: c.planted})
		}
	}
	binary := planted.Build(t, changes)
	for failure, list := range map[string][]bug{"FAILURE: cap:": sceneBugs, "FAILURE: rotation:": rotationBugs} {
		for _, b := range list {
			t.Run(b.name, func(t *testing.T) {
				t.Parallel()
				turn.Take(t)
				history, err := playIn(t, binary, b.caught, planted.Variable+"="+b.name)
				if err == nil || !bytes.Contains(history, []byte(failure)) {
					t.Errorf("it is not caught (%v): %s", err, history[max(0, len(history)-2000):])
				}
			})
		}
	}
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
