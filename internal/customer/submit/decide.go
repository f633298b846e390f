package submit

import (
	"slices"

	"capline/internal/customer/sent"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A Wish is what Decide goes by of a submit. A program's has only FreshBudget and the readers.
type Wish struct {
	FreshBudget, OnlyNew bool
	Name                 string
	Weight               float64
	Readers              job.Readers
	WiderReaders         bool
	// Request and Kinship are as in a [sent.Entry]. Flipped is the Request with the other answer on whether there are families.
	Request, Flipped ident.Hash
	Kinship          uint64
}

// A Verdict is what a submit does, or why it does nothing.
type Verdict int

// Only Send and SendNew open a job. Every verdict after Exists is a refusal.
const (
	Send    Verdict = iota + 1 // Nothing is known, or the customer asks for a further budget.
	SendNew                    // The known documents are left out.
	CarryOn                    // The job's upload broke off.
	Exists                     // The job is just what was asked for.

	// No one job has all of the documents.
	Namesakes // Some have the IDs of earlier ones, and nothing tells whether they are those.
	SomeSent
	AllSent
	Wider       // The job has some of them, and kept out owners whom this one would admit.
	MayBeRepeat // The job awaits a command with a fresh budget, and this may be that one in another form.

	// The job has all of the documents, and is not what was asked for.
	Deleted
	Opening
	SameIDs
	FolderUnreadable
	OtherProfile
	EarlierUpload // An earlier release began its upload, and did not end it.
	AmongOthers
	OtherReaders
	Uploading
	OtherTerms
	OtherFamilies
	FolderLacks
	OtherIDs // They differ only in their type, or in the spaces around them.
	Cancelled
)

// A Decision is a Verdict, and the job that it speaks of, if any.
type Decision struct {
	Verdict Verdict
	Job     *Earlier
	// IsRepeat tells that this very command made the job, with a fresh budget.
	IsRepeat bool
}

// Decide is the rule against sending a document twice. Each upload has a cap of its own, so a known document is sent
// only with a fresh budget, and only if that cannot be the repeat of a command which has had its budget already.
func Decide(w Wish, h *History) Decision {
	for _, j := range slices.Backward(h.Jobs) {
		switch {
		case !w.owns(j):
		case j.IsOutside: // It would pass for a batch of the matter.
			return Decision{Verdict: Uploading, Job: j}
		case j.Folder.Fits && j.isUploading():
			return Decision{Verdict: CarryOn, Job: j}
		default:
			return Decision{Verdict: w.judge(j, h), Job: j, IsRepeat: true}
		}
	}
	// Inputs change and releases read them differently, and a budget that was spent cannot be taken back.
	for _, j := range slices.Backward(h.Jobs) {
		if w.mayRepeat(j) && j.Folder.Awaited {
			return Decision{Verdict: MayBeRepeat, Job: j}
		}
	}
	switch whole := w.jobWithAll(h); {
	case h.Known() == 0 || w.FreshBudget:
		return w.unlessWider(Send, h)
	case w.OnlyNew && h.Count(sent.Copy) > 0 && h.Count(sent.Namesake) == 0 && !w.asksAgainFor(whole):
		return w.unlessWider(SendNew, h)
	case whole != nil:
		return Decision{Verdict: w.judge(whole, h), Job: whole}
	case w.OnlyNew && refusalOfKnown(h) == SomeSent:
		return w.unlessWider(SendNew, h)
	}
	return Decision{Verdict: refusalOfKnown(h)}
}

// asksAgainFor reports whether the command is judged against a job, which may be nil, although some documents need rows.
// Otherwise it is a batch of its own: it changes or regroups that job's documents, or undoes what a later one changed.
func (w Wish) asksAgainFor(j *Earlier) bool {
	switch {
	case j == nil:
		return false
	case j.isUploading(), w.Name != "" && j.Status != nil && j.Status.Name == w.Name: // It is that job's command, on an input that has changed since.
		return true
	}
	return j.SameSet && (j.Request != w.Request || w.hasFamiliesOf(j) && !j.IsSuperseded)
}

// unlessWider refuses a later batch or a further budget that has lost a condition on who may read, since nothing can take a key back.
func (w Wish) unlessWider(send Verdict, h *History) Decision {
	for _, j := range slices.Backward(h.Jobs) {
		if w.widens(j.Readers.And(j.AllReaders)) {
			return Decision{Verdict: Wider, Job: j}
		}
	}
	return Decision{Verdict: send}
}

func (w Wish) widens(earlier job.Readers) bool { return !w.WiderReaders && !w.Readers.Within(earlier) }

// owns reports whether this very command began a job, and has yet to succeed.
func (w Wish) owns(j *Earlier) bool {
	switch {
	case !j.SameSet || j.Folder == nil:
		return false
	case j.Folder.Fits:
		return j.isUploading() && (!w.FreshBudget || w.mayMean(j)) || w.mayRepeat(j)
	}
	// Another order of the input, or another release, does not give the job's groups back.
	return w.mayRepeat(j) && w.hasTermsOf(j) && w.hasFamiliesOf(j)
}

// mayRepeat reports whether a job awaits a command such as this, or must be mended by one. Another name asks for another job.
func (w Wish) mayRepeat(j *Earlier) bool {
	return w.FreshBudget && j.Folder != nil && j.Status != nil &&
		(j.Folder.Awaited || j.Folder.NeedsFreshRepeat) && w.mayMean(j)
}

func (w Wish) mayMean(j *Earlier) bool { return w.Name == "" || w.Name == j.Status.Name }

// hasTermsOf lets the answer on families count only if it changes the groups.
func (w Wish) hasTermsOf(j *Earlier) bool {
	switch {
	case j.Folder.Weight != w.Weight || j.Readers != w.Readers:
		return false
	case j.Request != w.Flipped:
		return j.Request == w.Request
	case j.Kinship == 0:
		return j.Folder.Fits
	}
	return j.Kinship == w.Kinship
}

func (w Wish) hasFamiliesOf(j *Earlier) bool { return j.Kinship == 0 || j.Kinship == w.Kinship }

// jobWithAll returns the job that best stands for an input of which every document is known: one that was given
// just these documents and the same request, or these documents, or that sent them all. Of equals it takes the latest.
func (w Wish) jobWithAll(h *History) *Earlier {
	if h.Count(sent.New) > 0 {
		return nil
	}
	for _, fits := range []func(*Earlier) bool{
		func(j *Earlier) bool { return j.SameSet && j.Request == w.Request && j.Kinship == w.Kinship },
		func(j *Earlier) bool { return j.SameSet && j.Request == w.Request },
		func(j *Earlier) bool { return j.SameSet },
		func(j *Earlier) bool { return j.Known == len(h.Likeness) },
	} {
		for _, j := range slices.Backward(h.Jobs) {
			if fits(j) && !j.IsOutside {
				return j
			}
		}
	}
	return nil
}

// judge refuses a job that is not what was asked for, so that no script takes its results for others.
func (w Wish) judge(j *Earlier, h *History) Verdict {
	switch {
	case j.Gone:
		return Deleted
	case j.Status == nil:
		return Opening
	case j.Namesakes > 0:
		return SameIDs
	case j.Folder == nil && j.Lack != nil:
		return FolderUnreadable
	case j.Folder == nil:
		return OtherProfile
	case !j.KnowsKept() && j.isUploading():
		return EarlierUpload
	case !j.SameSet:
		return AmongOthers
	case j.Readers != w.Readers:
		return OtherReaders
	case j.isUploading():
		return Uploading
	case j.Known < len(h.Likeness) && j.Lack == nil && !w.OnlyNew:
		return refusalOfKnown(h)
	case !w.hasTermsOf(j):
		return OtherTerms
	case !w.hasFamiliesOf(j):
		return OtherFamilies
	case j.Lack != nil:
		return FolderLacks
	case j.Status.State == job.Cancelled:
		return Cancelled
	case j.Folder.HasOtherIDs:
		return OtherIDs
	}
	return Exists
}

func refusalOfKnown(h *History) Verdict {
	switch {
	case h.Count(sent.Namesake) > 0:
		return Namesakes
	case h.Count(sent.New) > 0:
		return SomeSent
	}
	return AllSent
}
