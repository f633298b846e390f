package cli

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/customer/sent"
)

// openBook opens the profile's record of the documents that it has sent. The caller closes it.
func (a *app) openBook(ctx context.Context) (*sent.Book, error) {
	home, err := a.profile()
	if err != nil {
		return nil, err
	}
	book, err := sent.Open(ctx, filepath.Join(home.Dir, "sent"))
	if err != nil {
		return nil, err
	}
	if err := a.recordEarlyJobs(book); err != nil {
		book.Close()
		return nil, err
	}
	return book, nil
}

// recordEarlyJobs enters the jobs that the first release submitted, which kept only their documents' IDs.
func (a *app) recordEarlyJobs(book *sent.Book) error {
	root, err := a.jobsRoot()
	if err != nil {
		return err
	}
	folders, _ := os.ReadDir(root) // A new profile has none.
	for _, folder := range folders {
		// A folder that cannot be read is some other job's trouble, and so are the parts that it lacks.
		local, err := client.OpenJob(filepath.Join(root, folder.Name()))
		if err != nil || local.Terms().Function.Format != 0 || !local.Offered() {
			continue
		}
		if _, found := book.Find(local.ID()); found {
			continue
		}
		err = book.RecordIDs(local.ID(), func(yield func(string) bool) {
			for id, err := range local.IDs() {
				if err != nil || !yield(id) {
					return
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// requestOf stands for all that decides a job's results and its exposure, besides its documents.
func requestOf(flags jobFlags, options client.JobOptions) (client.Hash, error) {
	encoded, err := json.Marshal([]any{
		options.Cap.String(), options.MergeMargin, options.Checks, options.NoCombine, options.Function,
		flags.input.options.DocsPerGroup, flags.input.options.NoFamilies, flags.large,
	})
	return sha256.Sum256(encoded), err
}

// An earlierJob sent some of the documents at hand.
type earlierJob struct {
	sent.Entry
	known int
	// local is nil if the job's folder is gone.
	local *client.Job
}

// A history is what a profile has done with the documents at hand.
type history struct {
	// likeness has each row's greatest to any of jobs, and known counts the rows that are not new.
	likeness []sent.Likeness
	known    int
	jobs     []earlierJob
	// unsent are jobs that this submit may carry on or replace: nobody can have read them, or they have
	// just these documents and were interrupted.
	unsent []earlierJob
}

func (a *app) historyOf(book *sent.Book, index *sent.Index, documents int) (*history, error) {
	h := &history{likeness: make([]sent.Likeness, documents)}
	for _, entry := range book.Entries {
		likeness, known, err := index.Compare(entry)
		if err != nil {
			return nil, err
		}
		if known == 0 {
			continue
		}
		job := earlierJob{Entry: entry, known: known}
		job.local, _ = a.openJob(entry.Job) // Without its folder, a job counts as sent.
		if job.local != nil && (!job.local.Offered() || !job.local.Settled() && entry.Set == index.Set) {
			h.unsent = append(h.unsent, job)
			continue
		}
		h.jobs = append(h.jobs, job)
		for row, like := range likeness {
			if h.likeness[row] == sent.New && like != sent.New {
				h.known++
			}
			h.likeness[row] = max(h.likeness[row], like)
		}
	}
	return h, nil
}

// jobWithAll returns the job that best stands for an input of which every document is known: one that was given
// just these documents and the same request, or these documents, or that sent them all. Of equals it takes the latest.
func (h *history) jobWithAll(set, request client.Hash) (earlierJob, bool) {
	for _, fits := range []func(earlierJob) bool{
		func(j earlierJob) bool { return j.Set == set && j.Request == request },
		func(j earlierJob) bool { return j.Set == set },
		func(j earlierJob) bool { return j.known == len(h.likeness) },
	} {
		for _, job := range slices.Backward(h.jobs) {
			if fits(job) {
				return job, true
			}
		}
	}
	return earlierJob{}, false
}

// sources writes a line for each job that sent some of the documents.
func (h *history) sources() string {
	var lines []string
	for _, job := range h.jobs {
		line := fmt.Sprintf("  %s in job %s", words.Number(job.known), words.ShortID(job.Job))
		if job.ByID {
			line += ", going by their IDs, which are all that an earlier capline kept"
		}
		if job.local == nil {
			line += " (deleted)"
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}

const whyNotTwice = "Each upload has a cap of its own, so sending documents twice would let an owner read twice the share of them"

func rerunAdvice(job string) string {
	return fmt.Sprintf("`capline rerun %s --function NEW.wasm` runs them again under the same cap, with no upload", job)
}

// refusal says why documents that are known are not sent.
func (h *history) refusal() error {
	if documents := len(h.likeness); h.known < documents {
		return exitErrorf(exitHeld, "this profile has already sent %s of these %s:\n%s\n%s. --only-new sends just the other %s",
			words.Number(h.known), words.Count(documents, "document"), h.sources(), whyNotTwice, words.Number(documents-h.known))
	}
	return exitErrorf(exitHeld, "this profile has already sent all of these documents:\n%s\n%s. %s", h.sources(), whyNotTwice, rerunAdvice("JOB"))
}

// fatesOfNew leaves out what was sent. A known text under a new ID needs a row, which it gets on this machine.
func (h *history) fatesOfNew() []fate {
	fates := make([]fate, len(h.likeness))
	for row, like := range h.likeness {
		fates[row] = [...]fate{sent.New: toSend, sent.Copy: toKeep, sent.Same: toLeave}[like]
	}
	return fates
}

// returnExisting answers a submit with the job that already has its documents. If that job is not what was
// asked for, the report still names it, and the error keeps a script from taking its results for others.
func (a *app) returnExisting(ctx context.Context, c *client.Client, job earlierJob, h *history, set, request client.Hash) (submitReport, error) {
	id := words.ShortID(job.Job)
	status, err := c.Status(ctx, job.Job)
	if client.CodeOf(err) == client.NotFound {
		return submitReport{}, exitErrorf(exitHeld, "this profile has already sent these documents, as job %s, which was deleted or is not this cluster's:\n%s\n"+
			"Volunteers may have kept what they read. %s", id, h.sources(), whyNotTwice)
	} else if err != nil {
		return submitReport{}, err
	}
	report := submitReport{JobStatus: status, Documents: job.Documents, Existing: true}
	if job.local != nil {
		report.Folder = job.local.Dir()
	}
	var difference string
	switch {
	case job.ByID:
		difference = "going by their IDs, which are all that an earlier capline kept"
	case job.Set != set:
		difference = "among others or under other IDs"
	case job.Request != request:
		difference = "with another function or other terms"
	case status.State == client.Cancelled:
		difference = "and was cancelled"
	default:
		a.notef("These documents are job %s already, so nothing was sent. %s.", id, rerunAdvice(id))
		return report, nil
	}
	return report, exitErrorf(exitHeld, "nothing was sent: job %s already has all of these documents, %s. %s. %s", id, difference, whyNotTwice, rerunAdvice(id))
}

// replaceUnsent makes sure that no interrupted job but chosen, which may be nil, can still send these documents.
func (h *history) replaceUnsent(book *sent.Book, chosen *client.Job, freshBudget bool) error {
	for _, job := range h.unsent {
		switch {
		case chosen != nil && chosen.ID() == job.Job:
		case !job.local.Offered():
			if err := job.local.Discard(); err != nil {
				return err
			}
			if err := book.Remove(job.Job); err != nil {
				return err
			}
		case chosen == nil && !freshBudget:
			return exitErrorf(exitHeld, "job %s has these documents, and its upload has not ended. The command that began it, with the same flags and the documents in the same order, carries it on",
				words.ShortID(job.Job))
		}
	}
	return nil
}
