package sim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	jobs "capline/internal/proto/job"
	"capline/internal/worker/agent"
)

// submitLarge sends so many groups of one new document, whose record has so many bytes.
func (w *world) submitLarge(groups int, recordBytes uint32) *client.Job {
	docs := make([][]client.Document, groups)
	for i := range docs {
		docs[i] = []client.Document{{ID: fmt.Sprint(i), Bytes: fmt.Append(nil, api.NewSecret().Hash())}}
	}
	input, function := client.InputOf(docs), client.Function{Large: true, ResultBytes: recordBytes}
	j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true, Function: function}))
	_, err := w.customer.Submit(w.ctx, j, input, nil)
	w.demand(err, "submitting")
	return j
}

func (w *world) awaitFinished(j *client.Job) client.JobStatus {
	ctx, cancel := context.WithTimeout(w.ctx, 10*time.Minute)
	defer cancel()
	status, err := w.customer.Wait(ctx, j.ID())
	if status.State != client.Finished {
		w.failf("a job is %s (%s): %v", status.State, status.Reason, err)
	}
	return status
}

func (w *world) segmentBytes() (total int64) {
	for key, blob := range w.storeNow() {
		if strings.HasPrefix(key, jobs.SegmentsFolder) {
			total += int64(len(blob))
		}
	}
	return total
}

func (w *world) recordsOf(j *client.Job) (all []ident.Hash) {
	for result, err := range w.customer.Results(w.ctx, j, client.GroupTask(0)) {
		if w.demand(err, "reading results"); len(result.Plain) < int(j.Terms().Function.ResultBytes) {
			w.failf("task %v has %d bytes", result.Task, len(result.Plain))
		}
		digest, _ := exchange.Stub(result.Sealed).Records()
		all = append(all, digest)
	}
	return all
}

func TestEachLargeResultIsStoredOnceAndNoLieIs(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		var attempts atomic.Int32
		w.volunteerWith(8, agent.Hooks{Attempt: func(_ context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			result, failure := run()
			if n := attempts.Add(1); n%4 == 0 {
				copy(result[1:], fmt.Sprint(n))
			}
			return result, failure, true
		}})
		whole, chunked := w.submitLarge(40, 1536), w.submitLarge(4, 1<<20)
		want := w.awaitFinished(whole).Terms.StoredRoom() + w.awaitFinished(chunked).Terms.StoredRoom()
		if got := w.segmentBytes(); got != want || len(w.recordsOf(chunked)) != 4 {
			w.failf("the store has %d bytes of results that take %d", got, want)
		}
	})
}

func TestLargeResultsOutlastTheStoresLosingOrChangingThemAndGoWithTheirJob(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		j := w.submitLarge(6, 400<<10)
		w.awaitFinished(j)
		shown, confirmed := w.recordsOf(j), w.storeNow()
		isSegment := func(key string, _ []byte) bool { return strings.HasPrefix(key, jobs.SegmentsFolder) }
		for _, spoil := range []func(map[string][]byte){
			func(blobs map[string][]byte) { maps.DeleteFunc(blobs, isSegment) },
			func(blobs map[string][]byte) {
				for key, blob := range blobs {
					if isSegment(key, blob) {
						blobs[key] = bytes.Repeat([]byte{1}, len(blob))
					}
				}
			},
		} {
			for _, ledger := range w.ledgers {
				restart := kill(ledger)
				if w.changeStore(spoil); !slices.Equal(w.recordsOf(j), shown) {
					w.failf("the results have changed")
				}
				restart()
				time.Sleep(30 * time.Second)
				w.expectStoreAsAt(confirmed, jobs.SegmentsFolder)
			}
		}
		w.demand(w.customer.Delete(w.ctx, j.ID()), "deleting")
		if w.segmentBytes() > 0 || w.copiesOf(jobs.SegmentsFolder) > 0 {
			w.failf("%d bytes and %d copies stay", w.segmentBytes(), w.copiesOf(jobs.SegmentsFolder))
		}
	})
}

func TestNoLargeResultIsAcceptedUntilItIsStoredAndSmallOnesGoOn(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		mend := w.refuse(refusal{prefix: jobs.SegmentsFolder})
		j := w.submitLarge(4, 1536)
		time.Sleep(5 * time.Second)
		w.finish(w.customer)
		if status := must.Get(w.customer.Status(w.ctx, j.ID())); status.Grants == 0 || status.Accepted > 0 {
			w.failf("%d results of %d grants were accepted", status.Accepted, status.Grants)
		}
		mend()
		if status := w.awaitFinished(j); status.Grants != 8 || len(w.recordsOf(j)) != 4 {
			w.failf("it took %d grants", status.Grants)
		}
	})
}

func TestAnUploadBeginsAgainUnderANewLeaderWithoutBeingComputedAgain(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		var attempts, crashes atomic.Int32
		w.volunteerWith(2, agent.Hooks{
			Attempt: func(_ context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
				attempts.Add(1)
				result, failure := run()
				return result, failure, true
			},
			Reporting: func(_ ident.Job, reports []exchange.Report) {
				if chunk := reports[0].Chunk; chunk.Offset > 0 && len(chunk.Bytes) > 0 && crashes.Add(1) == 1 {
					go func() { inTurn(kill(w.ledgers[0]), kill(w.ledgers[1]), kill(w.ledgers[2]))() }()
				}
			},
		})
		j := w.submitLarge(2, 1<<20)
		if w.awaitFinished(j); crashes.Load() == 0 || attempts.Load() != 4 || len(w.recordsOf(j)) != 2 {
			w.failf("it took %d attempts, with %d crashes", attempts.Load(), crashes.Load())
		}
	})
}

func TestALostResultIsCalledDamagedOnlyOnceNoLedgerThatIsAwayCanHaveIt(t *testing.T) {
	play(t, 6, func(w *world) {
		w.open()
		w.volunteer(2)
		j := w.submitLarge(2, 1536)
		w.awaitFinished(j)
		var sealed []client.SealedResult
		for result, err := range w.customer.SealedResults(w.ctx, j.ID(), client.GroupTask(0)) {
			w.demand(err, "listing results")
			sealed = append(sealed, result)
		}
		restart := inTurn(kill(w.ledgers[4]), kill(w.ledgers[5]))
		w.loseWithAllCopies(jobs.SegmentsFolder)
		if err := w.customer.FetchRecords(w.ctx, j.ID(), sealed); client.CodeOf(err) != client.Unavailable {
			w.failf("with two ledgers away, the read gives %v", err)
		}
		restart()
		time.Sleep(30 * time.Second)
		if err := w.customer.FetchRecords(w.ctx, j.ID(), sealed); client.CodeOf(err) != client.Damaged {
			w.failf("with every ledger back, the read gives %v", err)
		}
	})
}
