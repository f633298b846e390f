package results

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"capline/internal/base/words"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/matter"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A Matter is the batches that were submitted under one name, from any profile, as they stood when it was found.
type Matter struct {
	Name string `json:"matter"`
	// Batches are oldest first.
	Batches []Batch `json:"batches"`
	// Deleted has the uploads that owners may have read, and that the cluster has no more.
	Deleted []ident.Job `json:"deleted_batches,omitempty"`

	reader *Reader
	root   string
	// records are those of the customer's jobs. dropped has the uploads whose documents the matter should have, though they give no rows.
	records []matter.Record
	dropped []ident.Job
	// takenBack has those of them that nobody read, which changed no text.
	takenBack []ident.Job
	book      *sent.Book
}

// A Batch is the latest run of one upload.
type Batch struct {
	api.JobStatus
	// Number counts all of the matter's uploads, from 1.
	Number int       `json:"batch"`
	Upload ident.Job `json:"upload"`
}

// FindMatter returns an error with the code NotFound if the customer has none of that name. root is the folder of the jobs.
func (rd *Reader) FindMatter(ctx context.Context, root, name string) (*Matter, error) {
	m := &Matter{Name: name, reader: rd, root: root}
	if err := m.readLists(ctx); err != nil {
		return nil, err
	}
	named := matter.Named(m.records)
	own := named[name]
	if own == nil && len(named) == 0 {
		return nil, api.Errorf(api.NotFound, "you have no matter %q", name)
	} else if own == nil {
		return nil, api.Errorf(api.NotFound, "you have no matter %q, only %.60q", name, slices.Sorted(maps.Keys(named)))
	}
	all, err := rd.caller.Jobs(ctx)
	if err != nil {
		return nil, err
	}
	latest, uploads := latestRuns(all), matter.Jobs(own)
	slices.SortStableFunc(uploads, func(a, b ident.Job) int { return cmp.Compare(m.book.Age(a), m.book.Age(b)) })
	for i, upload := range uploads {
		if err := m.add(ctx, Batch{latest[upload], i + 1, upload}, own); err != nil {
			return nil, err
		}
	}
	if len(m.Batches) == 0 {
		return nil, api.Errorf(api.NotFound, "every batch of the matter %q was deleted, or cancelled before anyone read it", name)
	}
	return m, nil
}

// readLists fails unless it has them all, since any may be of the matter.
func (m *Matter) readLists(ctx context.Context) (err error) {
	m.book, err = m.reader.OpenBook(ctx, m.root)
	if err != nil {
		return err
	}
	if _, lacksKey := m.book.Key(); lacksKey != nil {
		return api.Errorf(api.NotFound, "this login knows of no matter, since it lacks the key that `capline login --share` gives")
	}
	if err := matter.CatchUp(ctx, m.book); err != nil {
		return err
	}
	for _, upload := range m.book.Unseen() {
		if !upload.Released {
			return api.Errorf(api.Damaged, "the cluster has lost or damaged its list of job %s, which may be a batch of the matter: "+
				"`capline login --share` puts it back, from a profile that has submitted since. Until then, name the jobs themselves", words.ShortID(upload.Job))
		}
	}
	for _, id := range m.book.Jobs() {
		if _, _, err := m.book.Find(id); err != nil {
			return err
		}
	}
	listed := m.book.Listed()
	for _, l := range m.book.Lists() {
		if _, isOfAccount := listed[l.Job]; !isOfAccount { // The profile may have served another account or cluster.
			continue
		}
		if r, found, err := matter.OfList(l); err != nil {
			return err
		} else if found {
			m.records = append(m.records, r)
		}
	}
	return nil
}

func latestRuns(all []api.JobStatus) map[ident.Job]api.JobStatus {
	latest := map[ident.Job]api.JobStatus{}
	for _, status := range all { // They are oldest first.
		latest[uploadOf(status)] = status
	}
	return latest
}

func uploadOf(status api.JobStatus) ident.Job {
	if status.Rerun != nil {
		return status.Rerun.Input
	}
	return status.ID
}

// add leaves out a batch that was taken back. Its documents still count if a later batch left them to it.
func (m *Matter) add(ctx context.Context, b Batch, own []matter.Record) error {
	isGone, isVoid := b.ID == ident.Job{}, false
	if b.Problem != "" {
		return api.Errorf(api.Unavailable, "job %s of the matter cannot be read just now: %s", words.ShortID(b.ID), b.Problem)
	}
	i := slices.IndexFunc(own, func(r matter.Record) bool { return r.Job == b.Upload })
	if i >= 0 && (isGone || b.State == job.Cancelled) {
		var err error
		if isVoid, err = matter.IsVoid(ctx, m.book, own[i]); err != nil {
			return err
		}
	}
	switch {
	case isGone && i >= 0 && !own[i].Uploaded, isVoid && slices.ContainsFunc(own, func(r matter.Record) bool { return slices.Contains(r.Same, b.Upload) }):
		if m.dropped = append(m.dropped, b.Upload); isVoid {
			m.takenBack = append(m.takenBack, b.Upload)
		}
	case isVoid:
	case isGone:
		m.dropped, m.Deleted = append(m.dropped, b.Upload), append(m.Deleted, b.Upload)
	default:
		m.Batches = append(m.Batches, b)
	}
	return nil
}

// Folders opens that of each batch.
func (m *Matter) Folders(ctx context.Context) (jobs []*jobdir.Job, _ error) {
	for _, b := range m.Batches {
		j, err := m.reader.OpenJob(ctx, m.root, b.ID)
		if err != nil {
			return nil, fmt.Errorf("batch %d of the matter: %w", b.Number, err)
		}
		jobs = append(jobs, j)
	}
	return jobs, nil
}

// Rows is Folders, and then ShareRows.
func (m *Matter) Rows(ctx context.Context) ([]*jobdir.Job, error) {
	jobs, err := m.Folders(ctx)
	if err != nil {
		return nil, err
	}
	return jobs, m.ShareRows(ctx, jobs)
}

// ShareRows gives the matter's copies, in those of some jobs that are its batches, the rows that they lack. A rerun makes only
// their originals', and a colleague's deposit has only those.
func (m *Matter) ShareRows(ctx context.Context, jobs []*jobdir.Job) error {
	unrecorded := slices.DeleteFunc(matter.Jobs(m.records), func(id ident.Job) bool {
		return slices.ContainsFunc(m.records, func(r matter.Record) bool { return r.Job == id })
	})
	for _, j := range jobs {
		if m.has(j.Input().ID()) {
			if _, err := m.reader.TakeRows(ctx, j, m.records, unrecorded); err != nil {
				return err
			}
		}
	}
	return nil
}

// Labels yields a Label for each of the matter's documents, and then any error of CheckWhole.
func (m *Matter) Labels(ctx context.Context) iter.Seq2[Label, error] {
	return func(yield func(Label, error) bool) {
		jobs, err := m.Rows(ctx)
		if err == nil {
			err = m.reader.eachLabel(ByMattersName(ctx), jobs, yield)
		}
		if err == nil {
			err = m.CheckWhole()
		}
		if err != nil && !errors.Is(err, errEnough) {
			yield(Label{}, err)
		}
	}
}

func (m *Matter) recordsOf(is func(ident.Job) bool) []matter.Record {
	return slices.DeleteFunc(slices.Clone(m.records), func(r matter.Record) bool { return !is(r.Job) })
}

func (m *Matter) has(upload ident.Job) bool {
	return slices.ContainsFunc(m.Batches, func(b Batch) bool { return b.Upload == upload })
}

// CheckWhole returns an error with the code Incomplete if some of the matter's documents have no row for their present texts, since the batch that had it is gone.
func (m *Matter) CheckWhole() error {
	if len(m.dropped) == 0 {
		return nil
	}
	idOf := func(r matter.Row) uint64 {
		if r.Role < matter.Kept {
			return 0
		}
		return r.ID
	}
	isDropped := func(id ident.Job) bool { return slices.Contains(m.dropped, id) }
	had, err := matter.Gather(m.recordsOf(isDropped), idOf)
	if err != nil {
		return err
	}
	have, err := matter.Gather(m.recordsOf(m.has), matter.Row.Given)
	if err != nil {
		return err
	}
	present, err := matter.Fold(m.recordsOf(func(id ident.Job) bool { return m.has(id) || isDropped(id) && !slices.Contains(m.takenBack, id) }))
	if err != nil {
		return err
	}
	lacking := slices.DeleteFunc(had, func(id uint64) bool { return present.Has(id) && (present.IsGone(id) || have.Has(present.Wanted(id))) })
	if len(lacking) > 0 {
		return api.Errorf(api.Incomplete, "the matter has no row for %s, whose batch was deleted or cancelled: submit those to the matter again", words.Count(len(lacking), "document"))
	}
	return nil
}

// SentElsewhere counts, by upload, the texts of the matter that jobs outside it have sent. Owners may have read those there.
func (m *Matter) SentElsewhere(ctx context.Context) (map[ident.Job]int, error) {
	others, counts := m.recordsOf(func(id ident.Job) bool { return !m.has(id) && !slices.Contains(m.Deleted, id) }), map[ident.Job]int{}
	if len(others) == 0 {
		return nil, nil
	}
	texts, err := matter.Gather(m.recordsOf(m.has), func(r matter.Row) uint64 { return r.Text })
	if err != nil {
		return nil, err
	}
	for _, other := range others {
		count, err := other.Count(func(r matter.Row) bool { return r.Role == matter.Sent && texts.Has(r.Text) })
		isVoid := false
		if err == nil && count > 0 {
			isVoid, err = matter.IsVoid(ctx, m.book, other)
		}
		if err != nil {
			return nil, err
		} else if count > 0 && !isVoid {
			counts[other.Job] = count
		}
	}
	return counts, nil
}
