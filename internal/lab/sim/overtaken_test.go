package sim

import (
	"errors"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/ledger/archive"
	"capline/internal/proto/api"
	jobs "capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// A race is a call, and what happens while one of its reads under a prefix is on its way to the store.
type race struct {
	prefix    string
	call      func() error
	meanwhile func()
}

var routineCheck = regexp.MustCompile(`ledger/escrow\.\S*\.check(Size|Digest)`)

// isRoutineCheck reports whether this goroutine's request is an escrow's look at a recent blob, for which no call waits.
func isRoutineCheck() bool { return routineCheck.Match(debug.Stack()) }

// overtakeEachRead sets up a new race for each of the call's reads in turn. The call must then end with the code that is wanted.
func (w *world) overtakeEachRead(want api.Code, setUp func() race) {
	for nth := 1; ; nth++ {
		r, left := setUp(), nth
		held, released, answer := make(chan struct{}), make(chan struct{}), make(chan error)
		var writing bool
		w.bucket.watch(func(_ *host, a access) {
			if a.writes && strings.HasPrefix(a.key, "keys/") && left > 0 { // A rerun is opening, which no deletion can overtake.
				left = -1
			}
			if !strings.HasPrefix(a.key, r.prefix) || isRoutineCheck() {
				return
			}
			if !a.writes && !writing { // A write ends with a look at its blob, and a deletion waits for that.
				if left--; left == 0 {
					close(held)
					<-released
				}
			}
			writing = a.writes
		})
		go func() { answer <- r.call() }()
		select {
		case err := <-answer:
			if w.demand(err, "calling undisturbed"); nth == 1 {
				w.failf("the call reads nothing under %s", r.prefix)
			}
			return
		case <-held:
		}
		began := time.Now()
		if r.meanwhile(); time.Since(began) > 3*time.Second {
			w.failf("read %d was held for %v, so the call may just run out of time", nth, time.Since(began))
		}
		close(released)
		if err := <-answer; api.CodeOf(err) != want || want == "" && err != nil {
			w.failf("overtaken at read %d under %s, the call gives %q: %v", nth, r.prefix, api.CodeOf(err), err)
		}
		if problems := w.health().Problems(); len(problems) > 0 {
			w.failf("overtaken at read %d under %s, the cluster has the problems %q", nth, r.prefix, problems)
		}
	}
}

func (w *world) archivedJob() *client.Job {
	j := w.finish(w.customer)
	w.archive(j.ID())
	return j
}

func (w *world) deleting(j *client.Job) func() {
	return func() { w.demand(w.customer.Delete(w.ctx, j.ID()), "deleting") }
}

// withDeletedRerun returns a job whose latest run has left only its charges and its handout.
func (w *world) withDeletedRerun() *client.Job {
	j := w.archivedJob()
	readers := must.Get(w.customer.Readers(w.ctx, client.ReadersRequest{Exclude: []string{"volunteer-0"}}))
	rerun := must.Get(w.customer.Rerun(w.ctx, j, client.RerunOptions{Name: "deleted", Readers: readers}))
	w.awaitFinished(rerun.Job)
	w.demand(w.customer.Delete(w.ctx, rerun.Job.ID()), "deleting a rerun")
	return j
}

func playRaces(t *testing.T, name string, want api.Code, setUp func(*world) race) {
	t.Run(name, func(t *testing.T) {
		play(t, 3, func(w *world) {
			w.open()
			w.volunteer(3)
			w.overtakeEachRead(want, func() race { return setUp(w) })
		})
	})
}

func (w *world) rerunning(j *client.Job) func() error {
	return func() error { return errorOf(w.customer.Rerun(w.ctx, j, client.RerunOptions{Name: "again"})) }
}

var errIncomplete = errors.New("it says that the cluster has lost part of the record")

func (w *world) askingWhatWasGiven(j *client.Job) func() error {
	return func() error {
		given, err := w.customer.GivenTo(w.ctx, j.ID(), "volunteer-1")
		if given.Partial {
			return errIncomplete
		}
		return err
	}
}

func TestACallThatADeletionOvertakesDoesNotBlameTheStore(t *testing.T) {
	t.Parallel()
	playRaces(t, "rerun", api.NotFound, func(w *world) race {
		j := w.archivedJob()
		return race{archive.ChargesPrefix(j.ID()), w.rerunning(j), w.deleting(j)}
	})
	playRaces(t, "second-rerun", api.NotFound, func(w *world) race {
		j := w.withDeletedRerun()
		return race{archive.ChargesPrefix(j.ID()), w.rerunning(j), w.deleting(j)}
	})
	playRaces(t, "given", api.NotFound, func(w *world) race {
		j := w.withDeletedRerun()
		return race{archive.ChargesPrefix(j.ID()), w.askingWhatWasGiven(j), w.deleting(j)}
	})
	playRaces(t, "status", api.NotFound, func(w *world) race {
		j := w.withDeletedRerun()
		return race{archive.ChargesPrefix(j.ID()), func() error {
			status, err := w.customer.Status(w.ctx, j.ID())
			if status.ExposureIncomplete {
				return errIncomplete
			}
			return err
		}, w.deleting(j)}
	})
	playRaces(t, "archive", api.NotFound, func(w *world) race {
		j := w.archivedJob()
		return race{archive.Prefix(j.ID()), func() error { return errorOf(w.customer.Exposures(w.ctx, j.ID(), 0)) }, w.deleting(j)}
	})
	playRaces(t, "manifest", api.NotFound, func(w *world) race {
		j := w.archivedJob()
		return race{pack.Prefix(j.ID()), func() error { return errorOf(w.customer.Transcript(w.ctx, j.ID())) }, w.deleting(j)}
	})
	playRaces(t, "pack", api.NotFound, func(w *world) race {
		j := w.archivedJob()
		return race{pack.Prefix(j.ID()), func() error {
			return errorOf(api.ReadPack.Call(w.ctx, w.customer.Caller(), api.PackRequest{Job: j.ID()}))
		}, w.deleting(j)}
	})
	playRaces(t, "segment", api.NotFound, func(w *world) race {
		j := w.submitLarge(1, 100_000)
		w.awaitFinished(j)
		w.archive(j.ID())
		return race{jobs.SegmentsOf(j.ID()), func() error {
			for _, err := range w.customer.Results(w.ctx, j, client.GroupTask(0)) {
				if err != nil {
					return err
				}
			}
			return nil
		}, w.deleting(j)}
	})
}

// A run's charges are removed once the next run's include them.
func TestACallThatALaterRunOvertakesDoesNotBlameTheStore(t *testing.T) {
	t.Parallel()
	playRaces(t, "given", "", func(w *world) race {
		j := w.withDeletedRerun()
		return race{archive.ChargesPrefix(j.ID()), w.askingWhatWasGiven(j), func() {
			later := must.Get(w.customer.Rerun(w.ctx, j, client.RerunOptions{Name: "later"}))
			w.awaitFinished(later.Job)
			w.archive(later.Job.ID())
			time.Sleep(100 * time.Millisecond)
		}}
	})
}
