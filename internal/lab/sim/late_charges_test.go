package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/layout"
)

// holdCharges leaves one ledger with a write of a finished job's charges on its way to the store.
func (w *world) holdCharges() (j *client.Job, writer *program, release func()) {
	w.open()
	w.volunteer(2)
	j = w.finish(w.customer)
	w.resultsOf(j)
	saving, released := make(chan *host), make(chan struct{})
	w.bucket.watch(func(h *host, a access) {
		if a.writes && strings.HasPrefix(a.key, "archives/charges/") && writer == nil {
			saving <- h
			<-released
		}
	})
	ctx, kill := context.WithCancel(w.ctx)
	defer kill() // The rerun's next try would have a new leader write too.
	go func() { _, _ = w.customer.Rerun(ctx, j, client.RerunOptions{Name: "again"}) }()
	h := <-saving
	writer = w.ledgers[slices.IndexFunc(w.ledgers, func(p *program) bool { return p.host == h })]
	return j, writer, func() { close(released) }
}

// expectNothingOf allows only the list of what the job sent, which outlasts it.
func (w *world) expectNothingOf(j *client.Job) {
	for key := range w.storeNow() {
		if strings.Contains(key, j.ID().String()) && !strings.HasPrefix(key, "archives/sent/") {
			w.failf("the deletion left %s", key)
		}
	}
	if copies := w.copiesOf("archives/charges/"); copies > 0 {
		w.failf("the ledgers have %d copies of charges", copies)
	}
}

func (w *world) expectDeletionToWait(j *client.Job, release func()) {
	err := w.customer.Delete(w.ctx, j.ID())
	if pending, is := errors.AsType[*client.PendingDeletion](err); !is || !strings.Contains(pending.Problem, "may still be writing") {
		w.failf("the deletion gives %v", err)
	}
	release()
	for err != nil {
		time.Sleep(10 * time.Millisecond)
		err = w.customer.Delete(w.ctx, j.ID())
	}
	w.expectNothingOf(j)
}

func TestADeletionWaitsForChargesThatAreBeingSaved(t *testing.T) {
	play(t, 3, func(w *world) {
		j, _, release := w.holdCharges()
		w.expectDeletionToWait(j, release)
	})
}

func TestADeletionWaitsForChargesThatAFormerLeaderIsSaving(t *testing.T) {
	play(t, 3, func(w *world) {
		j, writer, release := w.holdCharges()
		shard := must.Get(w.customer.Status(w.ctx, j.ID())).Shard
		next := must.Get(w.insistOnLayout(func(l layout.Layout) (layout.Layout, error) {
			l.Version, l.Groups = l.Version+1, slices.Clone(l.Groups)
			members := l.Groups[shard].Members
			l.Groups[shard].Members = slices.Concat(members[1:], members[:1])
			return l, nil
		}))
		w.awaitHealth(func(h layout.Health) bool { return h.Leader(shard) == next.Groups[shard].Members[0] })
		if w.health().Leader(shard) == writer.config.Node {
			w.failf("the writer still leads")
		}
		w.expectDeletionToWait(j, release)
	})
}

func TestALedgerThatADeletionPassedOverTakesBackWhatItWrites(t *testing.T) {
	play(t, 3, func(w *world) {
		j, writer, release := w.holdCharges()
		rejoin := w.cutFromLedgers(writer)
		time.Sleep(8 * time.Second)
		w.demand(w.customer.Delete(w.ctx, j.ID()), "deleting")
		w.bucket.watch(func(_ *host, a access) {
			if a.key == "archives/" { // so that the sweep cannot do it instead
				time.Sleep(time.Hour)
			}
		})
		release()
		time.Sleep(time.Second)
		if _, landed := w.storeNow()["archives/charges/"+j.ID().String()+"/"+j.ID().String()]; !landed {
			w.failf("the write did not land")
		}
		rejoin()
		time.Sleep(10 * time.Second)
		w.expectNothingOf(j)
	})
}
