package submit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"capline/internal/base/words"
	"capline/internal/customer/deposit"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/customer/upload"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An AlreadySent is the error of a Submit whose documents, or some of them, the customer has sent before. Its code is Refused.
type AlreadySent struct {
	// Documents counts them by the job that sent them.
	Documents map[ident.Job]int
}

func (e *AlreadySent) Error() string {
	var counts []string
	for id, documents := range e.Documents {
		counts = append(counts, fmt.Sprintf("job %s has %s of them", words.ShortID(id), words.Number(documents)))
	}
	slices.Sort(counts)
	return "these documents were not sent, since " + strings.Join(counts, ", and ") +
		". Each upload has a cap of its own, so sending documents twice would let an owner read twice the share of them"
}

func (e *AlreadySent) Unwrap() error { return api.Errorf(api.Refused, "%s", e.Error()) }

// An opening is one job's bid for the budget of its documents.
type opening struct {
	*Engine
	job       *jobdir.Job
	book      *sent.Book
	documents sent.Source
	index     *sent.Index
	// clear has the jobs that share no document with it, or that nobody can ever read.
	clear map[ident.Job]bool
	// seen is nil for a program's job.
	seen *surveyed
	// unread has the jobs that are clear only once they are released.
	unread sent.Unread
	// readers has each upload's conditions as they were at the last look.
	readers map[ident.Job]job.Readers
}

// surveyed is what a command's survey has settled for its job's opening.
type surveyed struct {
	clear   []ident.Job
	unread  sent.Unread
	readers map[ident.Job]job.Readers
	// alsoCheck may refuse the job for what has opened since the survey. It may be nil.
	alsoCheck func(context.Context, *sent.Book) error
}

// A listing is what the directory is told of a new job.
type listing struct {
	compared              *api.Compared
	keptNothing, repeated bool
	unread, resends       []ident.Job
	// runDocuments is by slice.
	runDocuments []uint64
	heeded       uint64
}

// openUpload opens a job if none of its documents has been sent. It calls offer when that looks to be so.
//
// The cluster opens the job only if it was compared with every list, so of two that race one is compared again.
// Each such round means that another job has opened.
func (e *Engine) openUpload(ctx context.Context, j *jobdir.Job, link *deposit.Link, documents sent.Source, seen *surveyed, manifest ident.Hash, room api.RoomRequest, offer func() error) (api.JobStatus, error) {
	k := &opening{Engine: e, job: j, documents: documents, index: sent.NewIndex(documents), clear: map[ident.Job]bool{j.ID(): true}, seen: seen}
	if seen != nil {
		for _, id := range seen.clear {
			k.clear[id] = true
		}
		k.unread, k.readers = seen.unread, seen.readers
	}
	defer e.beingOpened.Delete(j.ID())
	word := &listing{repeated: j.Offered()}
	offerAgain := func() error {
		word.repeated = true
		return offer()
	}
	for offered := false; ; offered = true {
		list, compared, err := k.check(ctx)
		if err == nil && !offered {
			err = checkParamsAgainstOthers(k.book, j, j.Record().Params, ": if it is no secret, name that job in --other-matter, or JobOptions.OtherMatters")
		}
		if err == nil && !offered {
			if err = j.Update(func(course *jobdir.Course) { course.Account = k.book.Account() }); err == nil {
				err = offer()
			}
			if err == nil { // Neither the list nor a release can be taken back, so a refusal must come first.
				_, err = api.HasRoom.Call(ctx, e.caller, room)
			}
			if err == nil {
				err = depositBeside(ctx, link, func(ctx context.Context) error { return k.book.Publish(ctx, list) })
			}
		}
		if err != nil {
			return api.JobStatus{}, err
		}
		word.compared, word.keptNothing, word.unread = k.besideOthers(ctx, compared), list.KeptNothing(), k.unread.ToRelease
		word.resends = k.resends()
		word.heeded = k.book.Heeded()
		status, err := e.openOffered(ctx, j, manifest, word, offerAgain)
		if err == nil {
			err = k.book.AddPublished(list)
		} else if api.CodeOf(err) == api.Warning {
			err = k.heed(ctx, err)
		}
		if api.CodeOf(err) != api.Overtaken {
			return status, err
		}
	}
}

// resends is nil if the job was not compared with every list.
func (k *opening) resends() []ident.Job {
	if k.sendsAnyAgain() || len(k.book.Unseen()) > 0 {
		return nil
	}
	jobs := append([]ident.Job{}, k.unread.Resent...)
	slices.SortFunc(jobs, func(a, b ident.Job) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(jobs)
}

// heed turns a warning into a refusal that is not repeated. If the cluster does not hear of it, the customer is stopped again.
func (k *opening) heed(ctx context.Context, warning error) error {
	refusal := api.Errorf(api.Refused, "%v", warning)
	if loss, err := api.Heed.Call(ctx, k.caller, api.None{}); err == nil {
		return errors.Join(refusal, k.book.Heed(loss))
	}
	return refusal
}

func (e *Engine) openOffered(ctx context.Context, j *jobdir.Job, manifest ident.Hash, word *listing, offer func() error) (api.JobStatus, error) {
	return offeringAgain(func() (api.JobStatus, error) { return e.open(ctx, j, manifest, word) }, offer)
}

// offeringAgain repeats the offer if the store has lost some of that. It asks once more even if that fails,
// since a job takes no offer once an earlier call, whose answer never came, has had it admitted.
func offeringAgain(open func() (api.JobStatus, error), offer func() error) (api.JobStatus, error) {
	var refusal error
	for losses := 0; ; losses++ {
		status, err := open()
		if api.CodeOf(err) != api.Incomplete {
			return status, err
		} else if refusal != nil || losses == upload.MostLosses {
			return status, cmp.Or(refusal, err)
		}
		refusal = offer()
	}
}

// check compares the job's documents with all lists that there are now.
func (k *opening) check(ctx context.Context) (list sent.List, compared *api.Compared, err error) {
	k.book, err = k.OpenBook(ctx, filepath.Dir(k.job.Dir()))
	if err != nil {
		return list, nil, err
	}
	// Jobs that wait together for a slow cluster would otherwise each download the others' lists.
	k.book.Borrow(func(id ident.Job) (sent.List, bool) {
		other, _ := k.beingOpened.Load(id)
		list, found := other.(sent.List)
		return list, found
	})
	// A copy of the folder that is older than the first offer does not remember it.
	if k.book.IsGone(k.job.ID()) {
		return list, nil, errors.Join(jobdir.ErrOfferedBefore, k.job.Settle())
	}
	compared, readers := &api.Compared{Version: k.book.Version()}, k.book.Readers()
	for id, now := range readers {
		if now != k.readers[id] && id != k.job.ID() && k.allowance().Widens(now) {
			k.clear[id] = false
		}
	}
	k.readers = readers
	err = k.compare(ctx)
	k.unread = k.unread.With(k.book.PassedOver())
	if err == nil && k.seen != nil && k.seen.alsoCheck != nil {
		err = k.seen.alsoCheck(ctx, k.book)
	}
	if err == nil {
		list, err = k.job.Listing().ListWithKept(ctx, k.book, k.index, k.documents)
	}
	if err == nil {
		k.beingOpened.Store(k.job.ID(), list)
	}
	return list, compared, err
}

func (k *opening) allowance() sent.Allowance {
	r := k.job.Record()
	return sent.Allowance{FreshBudget: r.FreshBudget, SendKept: r.SendKept, OtherMatters: r.OtherMatters, Readers: r.Terms.Readers, WiderReaders: r.WiderReaders}
}

// sendsAnyAgain is false for a command, whose fresh budget is for what it found to have been sent. A job that has opened since may be its twin.
func (k *opening) sendsAnyAgain() bool { return k.job.FreshBudget() && k.seen == nil }

// isHarmless reports whether a list could not stop the job, whatever documents it has.
func (k *opening) isHarmless(l sent.List) bool {
	return k.sendsAnyAgain() && l.KnowsKept() && l.Kept == 0 && !k.allowance().Widens(l.Readers.And(k.readers[l.Job]))
}

func (k *opening) compare(ctx context.Context) error {
	allowed := k.allowance()
	w := Wish{FreshBudget: k.sendsAnyAgain(), Readers: allowed.Readers, WiderReaders: allowed.WiderReaders}
	isClear := func(id ident.Job) bool {
		l, found, _ := k.book.Find(id) // Review reports the damage.
		return k.clear[id] || found && k.isHarmless(l)
	}
	// A job that is not clear ends the opening here.
	h, err := review(ctx, k.book, k.index, allowed, isClear, func(m *sent.Match) { k.clear[m.Job] = true })
	if err != nil {
		return err
	}
	if d := Decide(w, h); d.Verdict == Wider {
		return api.Errorf(api.Refused, "these documents were not sent, since job %s kept owners from some of them whom this job admits: give it those Readers, or set JobOptions.WiderReaders", d.Job.Job)
	} else if d.Verdict != Send {
		known := map[ident.Job]int{}
		for _, j := range h.Jobs {
			known[j.Job] = j.Known
		}
		if h.Count(sent.Namesake) > 0 {
			return fmt.Errorf("%w. Some are known only by their IDs: if they are new, name that job in JobOptions.OtherMatters", &AlreadySent{known})
		}
		return &AlreadySent{known}
	}
	for id := range h.withheld {
		return api.Errorf(api.Refused, "these documents were not sent, since job %s kept some of them from volunteers: --send-kept, or JobOptions.SendKept, sends them", id)
	}
	return nil
}

// besideOthers compares the job with the others that its client is opening, so that they need not open one at a time.
func (k *opening) besideOthers(ctx context.Context, compared *api.Compared) *api.Compared {
	for _, other := range k.beingOpened.Range {
		if list := other.(sent.List); k.isHarmless(list) {
			k.clear[list.Job] = true
		} else if !k.clear[list.Job] {
			// If that fails, the other has just opened, and the cluster will have this one compared again.
			m, err := k.index.Compare(ctx, list)
			k.clear[list.Job] = err == nil && m.Known+len(m.Members) == 0
		}
	}
	listed := k.book.Listed()
	for id, clear := range k.clear {
		if clear && !listed[id] {
			compared.Besides = append(compared.Besides, id)
		}
	}
	return compared
}
