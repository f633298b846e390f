package submit

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/matter"
	"capline/internal/customer/results"
	"capline/internal/proto/ident"
)

// DefaultRunHereFor is how long a matter's batch may run on the customer's machine unasked.
const DefaultRunHereFor = 2 * time.Minute

func (e *Engine) reader() *results.Reader {
	reader := results.NewReader(e.caller, e.tried)
	reader.OpenBook, reader.OpenJob = e.OpenBook, e.OpenJob
	return reader
}

// spareWorkHere leaves a matter's batch as little to run on this machine as it can, and refuses it if that is still too much.
func (s *submission) spareWorkHere(ctx context.Context, local *jobdir.Job, arranged *Arrangement) error {
	if s.Matter == "" || arranged.kept.Groups == 0 {
		return nil
	} else if err := s.takeRows(ctx, local); err != nil {
		return err
	}
	return s.mayRunHere(ctx, local, arranged)
}

// takeRows gives the batch's copies the rows that earlier jobs have for their texts.
func (s *submission) takeRows(ctx context.Context, local *jobdir.Job) error {
	var records []matter.Record
	var unrecorded []ident.Job
	for _, l := range s.book.Lists() {
		if r, found, _ := matter.OfList(l); found {
			records = append(records, r)
		} else if s.isLike[l.Job] { // An earlier release's list does not tell, but the job's folder does.
			unrecorded = append(unrecorded, l.Job)
		}
	}
	taken, err := s.engine.reader().TakeRows(ctx, local, records, unrecorded)
	if taken > 0 {
		s.emit(TookRows(taken))
	}
	return err
}

// mayRunHere times the function on a few of the documents that lack rows, and asks if all would take long.
func (s *submission) mayRunHere(ctx context.Context, local *jobdir.Job, arranged *Arrangement) error {
	groups, err := results.LackingKept(ctx, local)
	if err != nil || len(groups) == 0 {
		return err
	}
	turns := float64(len(groups)) / float64(min(len(groups), runtime.GOMAXPROCS(0)))
	if limit := time.Duration(local.Terms().Function.Seconds) * time.Second; limit > 0 && turns*limit.Seconds() <= s.RunHereFor.Seconds() {
		return nil
	}
	takes, err := s.timeHere(ctx, arranged.kept.Finder(), groups, turns)
	if err != nil {
		return err
	}
	work := WorkHere{Takes: takes}
	for _, ids := range groups {
		work.Documents += len(ids)
	}
	if work.Takes <= s.RunHereFor {
		return nil
	}
	if s.Confirm == nil || !s.Confirm(work) {
		return &Refusal{work}
	}
	return nil
}

// timeHere returns about how long so many turns of the groups take. Documents differ widely in length,
// so a run that may be long is worth a closer look: for a fiftieth of its time, and at most mostTiming.
func (s *submission) timeHere(ctx context.Context, finder intake.Finder, groups [][]string, turns float64) (time.Duration, error) {
	const mostTiming = 10 * time.Second
	var sum time.Duration
	for looks, began := 1, time.Now(); ; looks++ {
		each, err := s.Options.TimeGroup(ctx, func() (texts [][]byte, _ error) {
			docs, err := finder.Find(ctx, groups[rand.N(len(groups))])
			return jobdir.ContentsOf(docs), err
		})
		if each == 0 { // It failed, or was not waited for. Either takes a group about that long.
			each = time.Since(began) / time.Duration(looks)
		}
		sum += each
		takes := time.Duration(turns * float64(sum) / float64(looks))
		if err != nil || time.Since(began) >= min(takes/50, mostTiming) {
			return takes, err
		}
	}
}
