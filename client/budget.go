package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"capline/internal/base/words"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
)

const (
	// sentDir is the default for Options.SentDir, beside the jobs' folders.
	sentDir = "sent"
	// listFile is in the folder of a job that has yet to open. It is written once, since the cluster replaces no part of a list.
	listFile = "list"
)

// ErrNoKey refuses a token that lacks the customer's key. Use the one that [Client.SharedLogin] gives to whoever submitted first.
var ErrNoKey = sent.ErrNoKey

// An AlreadySent is the error of a Submit whose documents, or some of them, the customer has sent before. Its code is Refused.
type AlreadySent struct {
	// Documents counts them by the job that sent them.
	Documents map[JobID]int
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

func (e *AlreadySent) Unwrap() error { return api.Errorf(Refused, "%s", e.Error()) }

// SharedLogin returns the client's token with the customer's key in it, for colleagues and programs that submit from
// elsewhere. Keep it from the operator. root is the folder of this machine's jobs, whose record it brings into the cluster.
func (c *Client) SharedLogin(ctx context.Context, root string) (string, error) {
	book, err := c.OpenBook(ctx, root)
	if err == nil {
		err = book.EnsureKey(ctx)
	}
	if err == nil {
		err = book.BringIn(ctx)
	}
	if err == nil {
		err = book.ShareKept(ctx)
	}
	if err != nil {
		return "", err
	}
	token := c.caller.Token()
	token.Addrs = c.caller.ListedPlacers()
	if token.Key, err = book.Key(); err != nil {
		return "", err
	}
	return token.Encode(), nil
}

// OpenBook returns the record of what the customer has sent, for Capline's own tools. root is the folder of the jobs.
func (c *Client) OpenBook(ctx context.Context, root string) (*sent.Book, error) {
	book, err := sent.Open(ctx, cmp.Or(c.sentDir, filepath.Join(root, sentDir)), c.caller, c.keys)
	if err != nil {
		return nil, err
	}
	// A folder that cannot be read is some other job's trouble.
	for _, id := range book.Earlier() {
		if j, err := OpenJob(filepath.Join(root, id.String())); err == nil && !j.Offered() {
			book.Ignore(id)
		}
	}
	for _, id := range book.Unlisted() {
		if j, err := OpenJob(filepath.Join(root, id.String())); err == nil {
			if err := j.EnterIn(ctx, book); err != nil {
				return nil, err
			}
		}
	}
	return book, ListKept(ctx, root, book)
}

// ListKept is for Capline's own tools. It enters in the book what jobs of earlier releases kept, which only their folders under root tell.
func ListKept(ctx context.Context, root string, book *sent.Book) error {
	jobs, err := book.MayHaveKept()
	if err != nil {
		return err
	}
	for _, id := range jobs {
		var groups [][]string
		if j, err := OpenJob(filepath.Join(root, id.String())); err == nil && j.id == id {
			groups, _ = j.KeptIDs() // A damaged folder stops the submits that need it, and no login.
		}
		if len(groups) > 0 {
			if err := book.AddKeptIDs(ctx, id, slices.Values(slices.Concat(groups...))); err != nil {
				return err
			}
		}
	}
	return nil
}

// EnterIn is for Capline's own tools. It gives a job of an earlier release the best list that its folder allows,
// unless it has one, here or in the profile that sent it.
func (j *Job) EnterIn(ctx context.Context, book *sent.Book) error {
	if book.Has(j.id) || !j.Offered() || j.input != nil {
		return nil
	}
	if j.record.Terms.Function.Format == 0 && !j.record.DiscardIDs {
		// A list of only some would pass for the whole. With none, the job stops every submit until its folder is restored.
		for _, err := range j.IDs() {
			if err != nil && CodeOf(err) != Incomplete {
				return nil
			}
		}
		return book.AddIDs(ctx, j.id, func(yield func(string) bool) {
			for id, err := range j.IDs() {
				if err != nil || !yield(id) {
					return
				}
			}
		})
	}
	// Only the command saved sizes. Programs kept no record, and were told that each of their jobs had a cap of its own.
	if _, err := os.Stat(j.path(sizesFile)); errors.Is(err, fs.ErrNotExist) && !j.record.Listed {
		return book.AddIDs(ctx, j.id, slices.Values([]string(nil)))
	}
	return nil
}

// List fixes what the record will say of a job that has yet to open, for Capline's own tools. A job that has a list keeps it.
// None of the rows that it sends is in the jobs that are clear.
func (j *Job) List(ctx context.Context, book *sent.Book, index *sent.Index, contents sent.Contents, clear []JobID) (sent.List, error) {
	j.mu.Lock()
	j.clear = append(j.clear, clear...)
	j.mu.Unlock()
	if _, err := os.Stat(j.path(listFile)); err != nil {
		if err := book.WriteList(ctx, j.path(listFile), j.id, index, contents); err != nil {
			return sent.List{}, err
		}
	}
	return sent.ReadList(j.path(listFile), j.id)
}

// An opening is one job's bid for the budget of its documents.
type opening struct {
	*Client
	job       *Job
	book      *sent.Book
	documents sent.Source
	index     *sent.Index
	// clear has the jobs that share no document with it, or that nobody can ever read.
	clear map[JobID]bool
}

// openUpload opens a job if none of its documents has been sent. It calls offer once, when that looks to be so.
//
// The cluster opens the job only if it was compared with every list, so of two that race one is compared again.
// Each such round means that another job has opened.
func (c *Client) openUpload(ctx context.Context, j *Job, documents sent.Source, manifest Hash, offer func() error) (JobStatus, error) {
	k := &opening{Client: c, job: j, documents: documents, index: sent.NewIndex(documents), clear: map[JobID]bool{j.id: true}}
	j.mu.Lock()
	for _, id := range j.clear {
		k.clear[id] = true
	}
	j.mu.Unlock()
	defer c.beingOpened.Delete(j.id)
	for offered := false; ; offered = true {
		list, compared, err := k.check(ctx)
		if err == nil && !offered {
			if err = j.update(func(course *jobCourse) { course.Account = k.book.Account() }); err == nil {
				err = offer()
			}
			if err == nil {
				err = k.book.Publish(ctx, list)
			}
		}
		if err != nil {
			return JobStatus{}, err
		}
		status, err := c.open(ctx, j, manifest, k.besideOthers(ctx, compared))
		if err == nil {
			err = k.book.Add(list)
		}
		if CodeOf(err) != api.Overtaken {
			return status, err
		}
	}
}

// check compares the job's documents with all lists that there are now.
func (k *opening) check(ctx context.Context) (list sent.List, compared *api.Compared, err error) {
	if k.book, err = k.OpenBook(ctx, filepath.Dir(k.job.dir)); err != nil {
		return list, nil, err
	}
	// A copy of the folder that is older than the first offer does not remember it.
	if k.book.IsGone(k.job.id) {
		return list, nil, errors.Join(errOfferedBefore, k.job.settle())
	}
	if !k.job.record.FreshBudget {
		compared = &api.Compared{Version: k.book.Version()}
	}
	err = k.compare(ctx)
	if err == nil {
		list, err = k.list(ctx)
	}
	if err == nil {
		k.beingOpened.Store(k.job.id, list)
	}
	return list, compared, err
}

func (k *opening) compare(ctx context.Context) error {
	allowed := sent.Allowance{FreshBudget: k.job.record.FreshBudget, SendKept: k.job.record.SendKept}
	isClear := func(id JobID) bool {
		l, found, _ := k.book.Find(id) // Review reports the damage.
		return k.clear[id] || allowed.FreshBudget && found && l.KnowsKept() && l.Kept == 0
	}
	known := map[JobID]int{}
	var withheld error
	err := k.book.Review(ctx, k.index, allowed, isClear, func(m sent.Match) error {
		if m.Known > 0 && !allowed.FreshBudget {
			known[m.Job] = m.Known
		} else if len(m.Withheld) > 0 {
			withheld = api.Errorf(Refused, "these documents were not sent, since job %s kept some of them from volunteers: JobOptions.SendKept sends them", m.Job)
		}
		k.clear[m.Job] = true // Otherwise the opening ends here.
		return nil
	})
	if err == nil && len(known) > 0 {
		return &AlreadySent{known}
	}
	return cmp.Or(err, withheld)
}

// besideOthers compares the job with the others that its client is opening, so that they need not open one at a time.
func (k *opening) besideOthers(ctx context.Context, compared *api.Compared) *api.Compared {
	if compared == nil {
		return nil
	}
	for _, other := range k.beingOpened.Range {
		if list := other.(sent.List); !k.clear[list.Job] {
			// If that fails, the other has just opened, and the cluster will have this one compared again.
			m, err := k.index.Compare(ctx, list)
			k.clear[list.Job] = err == nil && m.Known == 0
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
