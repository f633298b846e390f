package results

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/matter"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// An archive is the records that bear on some jobs, oldest first.
type archive struct {
	records []matter.Record
	// book is nil if the Reader opens none.
	book *sent.Book
}

// archiveOf has no records if a job stands alone. It takes those of the jobs that lists lack from their folders.
func (rd *Reader) archiveOf(ctx context.Context, jobs []*jobdir.Job, spool *matter.Spool) (a archive, err error) {
	if rd.OpenBook != nil {
		a.book, err = rd.OpenBook(ctx, filepath.Dir(jobs[0].Dir()))
		if err != nil {
			return a, err
		}
		if len(jobs) == 1 && standsAlone(a.book, jobs[0].Input().ID()) {
			return a, nil
		}
		if err := a.readLists(ctx); err != nil {
			return a, err
		}
	}
	jobs = append(a.laterFolders(jobs), jobs...)
	for _, j := range jobs {
		if a.hasRecord(j.Input().ID()) || len(jobs) == 1 && !matter.Has(a.records, j.Input().ID()) {
			continue
		}
		r, found, err := j.Listing().RecordOfRows()
		if found {
			r, err = spool.Hold(r)
			a.records = append(a.records, r)
		}
		if err != nil {
			return a, err
		}
	}
	a.sortByAge(a.records)
	return a, matter.LinkFolders(a.records)
}

func (a archive) sortByAge(records []matter.Record) {
	if a.book != nil {
		slices.SortStableFunc(records, func(x, y matter.Record) int { return cmp.Compare(a.book.Age(x.Job), a.book.Age(y.Job)) })
	}
}

// laterFolders returns the jobs beside some that came after one of those, have no record in a list, and ran a family of an earlier batch again.
func (a archive) laterFolders(jobs []*jobdir.Job) (later []*jobdir.Job) {
	if a.book == nil {
		return nil
	}
	for _, l := range a.book.Lists() {
		isBefore := func(j *jobdir.Job) bool { return a.book.Age(j.Input().ID()) < a.book.Age(l.Job) }
		if l.Matter > 0 || l.Kept == 0 || !slices.ContainsFunc(jobs, isBefore) {
			continue
		}
		local, err := jobdir.OpenUnder(filepath.Dir(jobs[0].Dir()), l.Job)
		if err != nil { // It is another profile's, or some other job's trouble.
			continue
		}
		groups, _ := local.Contents().KeptGroups(nil)
		if slices.ContainsFunc(groups, func(g jobdir.Group) bool { return len(g.Beside) > 0 }) && local.Listing().CheckRecordOfRows() == nil {
			later = append(later, local)
		}
	}
	return later
}

// standsAlone reports whether an upload is the last, and names no earlier one.
func standsAlone(book *sent.Book, upload ident.Job) bool {
	if book.Age(upload) < len(book.Listed())-1 {
		return false
	}
	l, isHere, _ := book.Find(upload)
	r, _, err := matter.OfList(l)
	return isHere && err == nil && len(r.Same)+len(r.Unasked) == 0
}

// readLists passes over one that is damaged, which must not cost another job its rows.
func (a *archive) readLists(ctx context.Context) error {
	if err := matter.CatchUp(ctx, a.book); err != nil {
		return err
	}
	for _, l := range a.book.Lists() {
		if r, found, err := matter.OfList(l); found {
			a.records = append(a.records, r)
		} else if err != nil && api.CodeOf(err) != api.Damaged {
			return err
		}
	}
	return nil
}

func (a archive) hasRecord(upload ident.Job) bool {
	return slices.ContainsFunc(a.records, func(r matter.Record) bool { return r.Job == upload })
}

// unasked returns the jobs that may be of an upload's matter, and about which nobody was asked.
func (a archive) unasked(upload ident.Job, others []ident.Job) (jobs []ident.Job) {
	matters := matter.Divide(a.records, func(r matter.Record) []ident.Job { return r.Same })
	isSettled := func(job ident.Job) bool {
		return slices.ContainsFunc(matters, func(m []matter.Record) bool {
			return matter.Has(m, job) && (matter.Has(m, upload) || slices.ContainsFunc(others, func(other ident.Job) bool { return matter.Has(m, other) }))
		})
	}
	for _, r := range a.records {
		if r.Job == upload {
			jobs = append(jobs, r.Unasked...)
		} else if slices.Contains(r.Unasked, upload) && !r.NoTies {
			jobs = append(jobs, r.Job)
		}
	}
	return slices.DeleteFunc(jobs, isSettled)
}

// Unasked returns the jobs that have families under the names of a job's, and about which its submit did not ask, since no row
// then depended on the answer. It leaves out the matters of those that the customer has since answered for.
func (rd *Reader) Unasked(ctx context.Context, j *jobdir.Job, answered []ident.Job) ([]ident.Job, error) {
	spool := &matter.Spool{Dir: j.Dir()}
	defer spool.Close()
	a, err := rd.archiveOf(ctx, []*jobdir.Job{j}, spool)
	if err != nil {
		return nil, err
	}
	var live []ident.Job
	for _, job := range a.unasked(j.Input().ID(), answered) {
		r := a.records[max(0, slices.IndexFunc(a.records, func(r matter.Record) bool { return r.Job == job }))]
		if isVoid, err := matter.IsVoid(ctx, a.book, r); err != nil {
			return nil, err
		} else if !isVoid || r.Job != job {
			live = append(live, job)
		}
	}
	return live, nil
}

type oneMatterKey struct{}

// WithOneMatter returns a context under which the jobs that are read together are of one matter, though no submit linked them.
func WithOneMatter(ctx context.Context) context.Context {
	return context.WithValue(ctx, oneMatterKey{}, true)
}

type byNameKey struct{}

// ByMattersName returns a context under which even a single job is read as its matter has it, since that is all the matter has left.
func ByMattersName(ctx context.Context) context.Context {
	return context.WithValue(ctx, byNameKey{}, true)
}

// MatterNames lists the customer's, as far as this login can read its lists. root is the folder of the jobs.
func (rd *Reader) MatterNames(ctx context.Context, root string) (names []string, err error) {
	var a archive
	if a.book, err = rd.OpenBook(ctx, root); err != nil {
		return nil, err
	}
	err = a.readLists(ctx)
	listed := a.book.Listed()
	for _, r := range a.records {
		if _, isOfAccount := listed[r.Job]; isOfAccount && r.Name != "" {
			names = append(names, r.Name)
		}
	}
	return names, err
}

// matters divides the records. A run that sees families takes a job that nobody was asked about to be of its matter.
func (a archive) matters(batches []*batch, areOne bool) [][]matter.Record {
	assumed := map[ident.Job][]ident.Job{}
	for _, b := range batches {
		if b.seesFamilies {
			assumed[b.upload] = a.unasked(b.upload, b.job.Record().OtherMatters)
		}
		if areOne {
			assumed[b.upload] = append(assumed[b.upload], batches[0].upload)
		}
	}
	return matter.Divide(a.records, func(r matter.Record) []ident.Job { return slices.Concat(r.Same, assumed[r.Job]) })
}

// live leaves out of a matter the batches that were taken back, unless they are being read.
func (a archive) live(ctx context.Context, records []matter.Record, batches []*batch) (live []matter.Record, _ error) {
	for _, r := range records {
		if !slices.ContainsFunc(batches, func(b *batch) bool { return b.upload == r.Job }) {
			if isVoid, err := matter.IsVoid(ctx, a.book, r); err != nil {
				return nil, err
			} else if isVoid {
				continue
			}
		}
		live = append(live, r)
	}
	return live, nil
}
