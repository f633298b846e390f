package submit

import (
	"strings"
	"time"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An Event is something that a submit has found or done: one of the types below, or the [jobdir.Progress] of its upload.
type Event any

// Ignore takes the events that nobody is to be told of.
func Ignore(Event) {}

// A Refusal is the error of a submit that sent nothing. The command gives its cause words, and adds the advice.
type Refusal struct{ Cause Event }

func (r *Refusal) Error() string { return "nothing was sent: " + forPrograms(r.Cause) }
func (r *Refusal) Unwrap() error { return api.Errorf(api.Refused, "%s", r.Error()) }

// FlagForEach spells a flag for each of some jobs, as a refusal advises it.
func FlagForEach(flag string, jobs []ident.Job) string {
	flags := make([]string, len(jobs))
	for i, id := range jobs {
		flags[i] = flag + " " + words.ShortID(id)
	}
	return strings.Join(flags, " ")
}

// What the record says of the documents.
type (
	// MadeKey tells that the account got its key from this profile.
	MadeKey struct{}
	// Unread is a job that had some Documents, and ended before any owner was given one.
	Unread struct {
		Job       ident.Job
		Documents int
	}
	// Decided is also the cause of a Refusal, if that is its verdict.
	Decided struct {
		Decision
		*History
	}
	// KeptBefore counts the documents that stay here because Jobs kept them or their families.
	// It causes a Refusal if the request may have been meant to send them.
	KeptBefore struct {
		Documents int
		Jobs      []ident.Job
	}
	// MayHaveKept causes a Refusal, since the folder of a Job does not tell what that kept.
	MayHaveKept struct {
		Job     ident.Job
		Problem error
	}
	// MayBeMembers causes a Refusal: in a Column that was not read, some Rows have the name of a family that Job kept.
	MayBeMembers struct {
		Job    ident.Job
		Column string
		Rows   []uint32
	}
	// MayBeUnlisted causes a Refusal: the command may be meant to complete a Job whose list it cannot read, and does not give that job.
	MayBeUnlisted struct{ Job ident.Job }
	// Parted causes a Refusal: the input changes some Families of the matter of Jobs, and lacks at least so many Absent members of those.
	// Row is in the first.
	Parted struct {
		Jobs             []ident.Job
		Row              uint32
		Families, Absent int
	}
	// MayBeParted causes a Refusal: each of Jobs had a family that the input changes, if they are of one matter. Row is in that of the first.
	// Older tells that an earlier release recorded too little of some to tell whether all members are here.
	MayBeParted struct {
		Jobs  []ident.Job
		Row   uint32
		Older bool
	}
	// MayBeRegrouped causes a Refusal: nothing tells whether Job had its documents in the families that they form now.
	MayBeRegrouped struct{ Job ident.Job }
	// OfNamedMatter causes a Refusal: the batch looks like one of the matter of Job, or was said to be, and that has a Name. Its Own is another, or none.
	OfNamedMatter struct {
		Name string
		Job  ident.Job
		Own  string
	}
	// ChangedExport causes a Refusal: so many Documents, Of all in a matter's batch, resemble texts that were sent and equal none. Row is the first.
	ChangedExport struct {
		Documents, Of int
		Row           uint32
	}
	// ReusedIDs causes a Refusal: so many Documents have IDs of their matter, and texts that resemble none. Row is the first.
	ReusedIDs struct {
		Documents int
		Row       uint32
	}
	// Replaces counts the documents whose rows take the place of their matter's earlier ones.
	Replaces int
	// OtherFunction tells that Job, the latest run in the batch's matter, has another module, data or parameters.
	OtherFunction struct{ Job ident.Job }
	// Waiting tells that another submit of the profile is looking at the record.
	Waiting struct{}
)

// How the documents are arranged.
type (
	// KeptWithFamily counts the new documents that stay here because a text of their family is known.
	KeptWithFamily int
	// RunsAgain counts the documents that have rows in other jobs, to which their families' new members may matter.
	RunsAgain int
	// KeptCopies counts the Documents that stay here for a text that they or their families share with a kept family.
	// Originals are the rows that have those texts, the most copied first, and Copies counts each one's.
	KeptCopies struct {
		Documents int
		Originals []uint32
		Copies    func(row uint32) int
	}
	// LargeFamilies are over the Cap's share of so many Documents, or a result LacksRoom for them.
	// They cause a Refusal unless their Treatment is to split or to keep them.
	LargeFamilies struct {
		Families  []intake.Family
		Documents int
		Cap       jobdir.Share
		LacksRoom bool
		Treatment Treatment
	}
	// ShrunkForResults and ShrunkForCap are the size to which groups were cut, and why.
	ShrunkForResults int
	ShrunkForCap     int
	// Arranged ends an arrangement.
	Arranged struct{ *Arrangement }
	// Planned has the cluster's word on the job, before a secret is made. It causes a Refusal if the Plan has one.
	Planned struct {
		*Arrangement
		Terms job.Terms
		Plan  job.Plan
	}
)

// What becomes of the job.
type (
	// Mended tells that a job's folder is whole again.
	Mended struct{ Job ident.Job }
	// CarryingOn tells that an interrupted submit made the job.
	CarryingOn struct{ Job *jobdir.Job }
	// Aliased is a name that now opens a job which has another.
	Aliased string
	// Saved tells that from here on the same request carries on with this job.
	Saved struct {
		Job *jobdir.Job
		// WillBeDeposited tells that the login has the key for that.
		WillBeDeposited bool
	}
	// TookRows counts the copies that have got the rows of earlier documents.
	TookRows int
	// WorkHere is about how long it Takes to run a batch's Documents on this machine. It causes a Refusal unless that is short, or confirmed.
	WorkHere struct {
		Documents int
		Takes     time.Duration
	}
	// RunningHere counts the kept groups that have been run so far, RanHere all of them, and FailedHere the documents that got no label.
	RunningHere int
	RanHere     int
	FailedHere  int
)
