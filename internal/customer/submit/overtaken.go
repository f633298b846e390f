package submit

import (
	"context"
	"sync"

	"capline/internal/base/words"
	"capline/internal/customer/matter"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// An overtaken is the error of a submit whose batch was judged without a job that has opened since. Its code is Refused.
type overtaken struct{ by ident.Job }

func (e *overtaken) Error() string {
	return "nothing was sent: job " + words.ShortID(e.by) + " has opened meanwhile, and has other documents or families under the IDs or names of these, or has taken their earlier batches into a matter. Give the same command again, which takes that job into account"
}

func (e *overtaken) Unwrap() error { return api.Errorf(api.Refused, "%s", e.Error()) }

// checkLaterLists is called each time that the job is about to open, with all the lists that there are then.
func (s *submission) checkLaterLists(ctx context.Context, book *sent.Book) error {
	batch := sync.OnceValues(func() (*matter.Batch, error) { return batchOf(ctx, s.scanned, s.NoFamilies) })
	for _, l := range book.Lists() {
		if _, isJudged := s.standing.recorded[l.Job]; isJudged || l.Job == s.outcome.Job.ID() {
			continue
		}
		r, found, err := matter.OfList(l)
		if err != nil {
			return err
		} else if !found {
			continue
		}
		if isOvertaken, err := s.isOvertakenBy(r, batch); err != nil {
			return err
		} else if isOvertaken {
			return &overtaken{l.Job}
		}
	}
	return nil
}

// isOvertakenBy reports whether the batch could have been judged otherwise with a record that has come since.
func (s *submission) isOvertakenBy(r matter.Record, batch func() (*matter.Batch, error)) (bool, error) {
	areNamed := s.Matter != "" && r.Name != ""
	switch {
	case s.takesSameJobs(r):
		return true, nil
	case areNamed && r.Name != s.Matter: // IDs and names of families mean nothing across matters.
		return false, nil
	case !areNamed && !r.SeesFamilies && !s.scanned.FamiliesMatter():
		return false, nil
	}
	b, err := batch()
	if err != nil {
		return false, err
	}
	if areNamed {
		if replaces, err := b.Replaces(r); replaces || err != nil {
			return replaces, err
		}
	}
	return b.Collides(r)
}
