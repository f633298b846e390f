package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"capline/internal/ledger/witness"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

const firstWitness = "s3://witness"

// witnessAt returns a bucket that no image holds. It is empty at first. Every endpoint leads to the same buckets.
func (w *world) witnessAt(location string) *bucket {
	location, _, _ = strings.Cut(location, "?")
	b, _ := w.bucket.witnesses.LoadOrStore(location, &bucket{delay: w.plan.storeDelay, blobs: map[string][]byte{}})
	return b.(*bucket)
}

func (w *world) takeDown(b *bucket) (undo func()) {
	return w.network.impose(func(count int) { b.outages += count })
}

// changeWitness does what `capline cluster witness` does, at one ledger, and does not wait for the logs.
func (w *world) changeWitness(at *program, location string) error {
	ledgers := w.dialLedgers()
	defer ledgers.Close()
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	_, err := witness.Change(ctx, ledgers, at.addr.String(), location)
	return err
}

// witnessKinds are the faults of a cluster that has a witness.
func (s *storm) witnessKinds() []func(at time.Duration) {
	down := func(at time.Duration) {
		s.during(at, "witness down", firstWitness, func() func() { return s.takeDown(s.witnessAt(firstWitness)) })
	}
	replaced := func(at time.Duration) {
		asked, location := pick(s.dice, s.ledgers...), pick(s.dice, firstWitness, firstWitness+"-2", firstWitness+"-3")
		s.at(at, func() {
			s.note("witness replaced", fmt.Sprint("by ", location, ", at ", asked.name))
			s.dawdling.Go(func() { s.say("the change to %s gave %v", location, s.changeWitness(asked, location)) })
		})
	}
	emptied := func(at time.Duration) {
		s.at(at, func() {
			s.note("witness emptied", firstWitness)
			s.emptyWitness(firstWitness)
		})
	}
	return []func(time.Duration){down, replaced, emptied, s.loseOneCopy()}
}

// loseOneCopy takes the logs from every ledger, or from the store. A run has only one of the two, since both at once lose them.
// Ledgers that have all lost their disks need each other, so it is never the first in a run in which some are gone.
func (s *storm) loseOneCopy() func(at time.Duration) {
	if s.dice.IntN(2) == 0 && s.plan.ending != someGone {
		return func(at time.Duration) { s.inflict(at, "all wiped", s.ledgers, s.wipe) }
	}
	return func(at time.Duration) {
		s.at(at, func() {
			s.note("store loses its logs", "all")
			s.dropLogs()
		})
	}
}

func (w *world) dropLogs() {
	w.bucket.mu.Lock()
	defer w.bucket.mu.Unlock()
	maps.DeleteFunc(w.bucket.blobs, func(key string, _ []byte) bool { return isUnder(key, "logs") })
}

func (w *world) fillWitness(location string, blobs map[string][]byte) {
	b := w.witnessAt(location)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.blobs = blobs
}

func (w *world) emptyWitness(location string) {
	w.fillWitness(location, map[string][]byte{})
}

// vouchWhenAsked is an operator who knows that nothing was rolled back.
func (w *world) vouchWhenAsked() {
	for ; !w.rolledBack.Load(); time.Sleep(answerAfter) {
		if w.asksToVouch() && !w.rolledBack.Load() {
			ctx, cancel := context.WithTimeout(w.ctx, answerAfter)
			w.note("operator vouches", fmt.Sprint(w.operator.Vouch(ctx)))
			cancel()
		}
	}
}

func (w *world) asksToVouch() bool {
	return w.hasProblem("the operator has run `capline cluster vouch`")
}

func (w *world) hasProblem(words string) bool {
	return slices.ContainsFunc(w.health().Problems(), func(problem string) bool { return strings.Contains(problem, words) })
}

// rollBackAllButTheWitness leaves nothing else that could show the loss: every machine forgets its stamps.
func (w *world) rollBackAllButTheWitness() {
	restarts := []func(){w.putBack(w.image)}
	for _, m := range w.witnesses() {
		m.forgets.Store(true)
		restarts = append(restarts, kill(m.program))
	}
	w.note("all rolled back with the store", "every machine forgets")
	inTurn(restarts...)()
	time.Sleep(rolledBackFor)
	if leader := w.health().Leader(layout.Directory); leader != 0 {
		w.failf("rollback: ledger %d leads the directory from behind its witness", leader)
	}
	if _, err := w.customer.Jobs(w.ctx); api.CodeOf(err) != api.RolledBack {
		w.failf("rollback: a call gives %v", err)
	}
}
