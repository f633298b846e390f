package submit

import (
	"cmp"
	"context"
	"slices"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// An Earlier is a job that sent some of the documents at hand. Its Match has no Likeness.
type Earlier struct {
	sent.Match
	// Status is nil if the cluster does not have the job, or if no verdict depends on it.
	Status *api.JobStatus
	// Folder is nil if this machine has none that can be read.
	Folder *Folder
	// Lack is what the folder lacks, if this submit could not put that back.
	Lack error
	// IsSuperseded tells that a later batch has run some of the documents with other texts, or in other families,
	// or that the request's matter has lost the rows of some.
	IsSuperseded bool
	// IsOutside tells that the request names a matter, and that the job is deleted or not of that.
	IsOutside bool
}

// A Folder is what Decide goes by of a job's.
type Folder struct {
	Weight float64
	// Awaited tells that the job belongs to a command with a fresh budget, which is not known to have succeeded.
	Awaited bool
	// NeedsFreshRepeat tells that the folder was found lacking, and that only such a command can mend it.
	NeedsFreshRepeat bool
	// Fits tells that this input and this request give the job's very groups and terms.
	Fits bool
	// HasOtherIDs tells that the job's rows would not have the IDs as this input gives them.
	HasOtherIDs bool
	// HasOtherForm tells that the job has its mail raw where this request's function reads it as a person does, or the reverse.
	HasOtherForm bool
	// KeptToday has the rows that an earlier release's upload has yet to send, and that this release would keep.
	KeptToday []uint32

	job *jobdir.Job
}

func (e *Earlier) isUploading() bool {
	return e.Status != nil && !e.Status.State.Ended() && e.Status.Stored < e.Status.Terms.Groups
}

// A History is what a customer has done with the documents at hand.
type History struct {
	// Likeness has each row's greatest to any of Jobs, which are oldest first.
	Likeness []sent.Likeness
	Jobs     []*Earlier
	// withheld has the rows that a job kept from volunteers.
	withheld map[ident.Job]keeping
}

// review compares an input with every list that skip does not take, and shows each match to visit, which may add to it.
// It leaves out of Jobs one that has ended with nothing read, since that has spent no budget.
func review(ctx context.Context, book *sent.Book, index *sent.Index, allowed sent.Allowance, skip func(ident.Job) bool, visit func(*sent.Match)) (*History, error) {
	h := &History{Likeness: make([]sent.Likeness, index.Rows()), withheld: map[ident.Job]keeping{}}
	err := book.Review(ctx, index, allowed, skip, func(m sent.Match) error {
		visit(&m)
		h.add(m)
		return nil
	})
	for _, job := range h.Jobs {
		for _, row := range h.withheld[job.Job].copies {
			if job.SameSet && h.Likeness[row] == sent.New { // An older job has what it kept in a list of its own.
				h.Likeness[row], job.Known = sent.Kept, job.Known+1
			}
		}
	}
	slices.SortStableFunc(h.Jobs, func(a, b *Earlier) int { return cmp.Compare(book.Age(a.Job), book.Age(b.Job)) })
	return h, err
}

func (h *History) add(m sent.Match) {
	if k := h.withheld[m.Job]; len(m.Withheld)+len(m.Members) > 0 {
		h.withheld[m.Job] = keeping{append(k.copies, m.Withheld...), append(k.members, m.Members...), m.KeptOnlyKnown}
	}
	if m.Known == 0 {
		return
	}
	for row, like := range m.Likeness {
		h.Likeness[row] = max(h.Likeness[row], like)
	}
	m.Likeness = nil
	h.Jobs = append(h.Jobs, &Earlier{Match: m})
}

// Count returns how many rows have a likeness.
func (h *History) Count(like sent.Likeness) int { return count(h.Likeness, like) }

// Known counts the rows that are not new.
func (h *History) Known() int { return len(h.Likeness) - h.Count(sent.New) }

func count[T comparable](all []T, wanted T) (n int) {
	for _, one := range all {
		if one == wanted {
			n++
		}
	}
	return n
}

// fatesOfNew leaves out what has a row. A known text under a new ID needs a row, which it gets on this machine.
func (h *History) fatesOfNew() []sent.Fate {
	fates := make([]sent.Fate, len(h.Likeness))
	for row, like := range h.Likeness {
		fates[row] = [...]sent.Fate{sent.New: sent.Send, sent.Copy: sent.Keep, sent.Kept: sent.Leave, sent.Same: sent.Leave}[like]
	}
	return fates
}

// keepsOnlyKnown reports whether some rows are kept, and each for no other reason than that it was sent before.
// Under a fresh budget that is no reason, so what is kept then is secret.
func (d Decided) keepsOnlyKnown(fates []sent.Fate) bool {
	for row, fate := range fates {
		if fate == sent.Keep && d.Likeness[row] == sent.New {
			return false
		}
	}
	return d.Verdict == SendNew && slices.Contains(fates, sent.Keep)
}
