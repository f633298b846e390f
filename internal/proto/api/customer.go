package api

import (
	"encoding/json"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

var (
	customers = []Role{Customer}
	operators = []Role{Operator}
	// Operators watch and stop every job, but get neither its results nor its seed's proof.
	watchers = []Role{Customer, Operator}
)

// Calls about jobs. To a customer, another customer's job does not exist.
var (
	WhoAmI = Method[None, Who]{Name: "whoami", Roles: []Role{Owner, Customer, Operator}}
	// Plan weighs the terms against the owners seen in the last day.
	Plan = Method[PlanRequest, job.Plan]{Name: "plan", Roles: watchers}
	// PlanRerun weighs a further run against what those owners may still read.
	PlanRerun = Method[PlanRerunRequest, job.RerunPlan]{Name: "plan-rerun", Roles: customers}
	// Prepare gives a ticket to upload under, and changes nothing.
	Prepare = Method[PrepareRequest, Prepared]{Name: "prepare", Roles: customers}
	// Submit answers once the job is open. A repeat gives the same job.
	Submit = Method[SubmitRequest, JobStatus]{Name: "submit", Roles: customers}
	// Store records packs that have been uploaded, so that their groups are dealt. A repeat changes nothing.
	// For a slice it answers with that slice's own terms and counts.
	Store     = Method[StoreRequest, JobStatus]{Name: "store", Roles: customers}
	Jobs      = Method[JobsRequest, JobList]{Name: "jobs", Roles: watchers}
	Status    = Method[JobRef, JobStatus]{Name: "status", Roles: watchers}
	Exposures = Method[ExposuresRequest, ExposureList]{Name: "exposures", Roles: watchers}
	// GivenTo lists the groups that one owner was given, over all runs of the job's documents.
	GivenTo = Method[GivenRequest, Given]{Name: "given", Roles: customers}
	Results = Method[ResultsRequest, ResultsPage]{Name: "results", Roles: customers}
	// Cancel leaves a job that has already ended as it is.
	Cancel = Method[JobRef, JobStatus]{Name: "cancel", Roles: watchers, Dated: true}
	Resume = Method[ResumeRequest, JobStatus]{Name: "resume", Roles: customers}
	// Delete ends the job if need be, and removes its input, results and transcript. Its ID is never free again.
	// It may answer while some of that is pending. Repeat it to see how far it has got.
	Delete     = Method[JobRef, Deletion]{Name: "delete", Roles: customers, Dated: true}
	Transcript = Method[JobRef, TranscriptHead]{Name: "transcript", Roles: customers}
	Records    = Method[RecordsRequest, RecordsPage]{Name: "records", Roles: customers}
)

// Who describes the holder of a token.
type Who struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
	Now  Moment `json:"now"`
	// Attest is the cluster's attest.Public, whose AttestPin is in the token.
	Attest json.RawMessage `json:"attest"`
	News
}

// A PlanRequest has the terms' own fields, which are all that earlier releases send.
type PlanRequest struct {
	job.Terms
	// InputBytes is the size of the documents, if that is known.
	InputBytes uint64 `json:"input_bytes,omitempty"`
	// Cores asks for the plan's, which takes a pass over all machines.
	Cores bool `json:"cores,omitempty"`
}

// A PlanRerunRequest names any run of the documents. Groups counts those that would be run on the Terms.
type PlanRerunRequest struct {
	Job    ident.Job `json:"job"`
	Terms  job.Terms `json:"terms"`
	Groups uint32    `json:"groups"`
	// SliceGroups has how many of those are in each slice.
	SliceGroups []uint32 `json:"slice_groups,omitempty"`
}

// A PrepareRequest shows the job's secret, so that nobody can get a ticket for another's job.
type PrepareRequest struct {
	Secret Secret `json:"secret"`
}

// Prepared is leave to upload a job.
type Prepared struct {
	Job    ident.Job `json:"job"`
	Ticket string    `json:"ticket"`
	// Incarnation goes in the manifest.
	Incarnation ident.Hash `json:"incarnation"`
	// Submitted is the hash of the job's manifest if the job exists already. Only then does the ticket let packs in,
	// and there is none once the job has left the ledgers.
	Submitted ident.Hash `json:"submitted,omitzero"`
	News
}

// A SubmitRequest opens a job whose module and manifest are uploaded.
type SubmitRequest struct {
	Secret   Secret     `json:"secret"`
	Manifest ident.Hash `json:"manifest"`
	// Input is, for a rerun, the secret of the job that uploaded the documents.
	Input Secret `json:"input,omitzero"`
	// Name is an optional label, which the operator can see.
	Name string `json:"name,omitempty"`
	// Compared is nil for a rerun.
	Compared *Compared `json:"compared,omitempty"`
	// KeptNothing is as in an Upload.
	KeptNothing bool `json:"kept_nothing,omitempty"`
	// Repeated tells that an earlier try has offered this upload. A cluster that was rolled back may have run it.
	Repeated bool `json:"repeated,omitempty"`
	// RunDocuments counts those that a rerun runs, if it leaves some out.
	RunDocuments uint64 `json:"run_documents,omitempty"`
	// SliceDocuments stands for that in a job with slices, and has each one's.
	SliceDocuments []uint64 `json:"slice_documents,omitempty"`
	// Release has the unread jobs that must be released, if this upload is to open.
	Release []ident.Job `json:"release,omitempty"`
	// Resends has every unread upload that shares documents with this one, released or not. It is nil if the client cannot tell.
	Resends []ident.Job `json:"resends,omitzero"`
	// Heeded is the last ListIndex.Lost that this profile knows of.
	Heeded uint64 `json:"heeded,omitempty"`
	// Params are the function's parameters, which the manifest's terms pin.
	Params []byte `json:"params,omitempty"`
}

// MaxStoredPacks is the most packs in a StoreRequest.
const MaxStoredPacks = 64

// A StoreRequest lists packs that follow each other, from the first that the job lacks or an earlier one.
type StoreRequest struct {
	Job   ident.Job    `json:"job"`
	Packs []StoredPack `json:"packs"`
}

// A StoredPack is a pack that a placer has confirmed.
type StoredPack struct {
	First  uint32     `json:"first"`
	Groups uint32     `json:"groups"`
	Hash   ident.Hash `json:"sha256"`
}

// A JobRef names a job.
type JobRef struct {
	Job ident.Job `json:"job"`
	// Pass is for a call that was refused with NeedsPass.
	Pass ident.Hash `json:"pass,omitzero"`
}

// A JobStatus is where a job stands, counting every merge acknowledged before the call, even if the job had ended.
// Its Reads, Owners, LargestExposure and Overruns count all runs of its documents, later and deleted ones too.
type JobStatus struct {
	ID       ident.Job   `json:"id"`
	Name     string      `json:"name,omitempty"`
	Customer string      `json:"customer"`
	Shard    ident.Shard `json:"shard"`
	Manifest ident.Hash  `json:"manifest"`
	Archived bool        `json:"archived,omitempty"`
	// ManifestLost tells that the upload cannot go on until a repeated submit has sent the manifest again.
	ManifestLost bool `json:"manifest_lost,omitempty"`
	// ArchivedMs is when all of an ended job's results could first be read, in Unix milliseconds. Earlier releases' archives lack it.
	ArchivedMs int64 `json:"archived_ms,omitempty"`
	job.Status
	// Slices is empty for a job in one piece. All else is about the whole job, but for Shard, which is the first slice's.
	Slices []SliceStatus `json:"slices,omitempty"`
	// Rerun is set if the job runs an earlier one's documents.
	Rerun *job.Rerun `json:"rerun,omitempty"`
	// LatestRun is set if the documents have been run again since, even by a job that is deleted.
	LatestRun ident.Job `json:"latest_run,omitzero"`
	// Runs counts all runs of the documents. CountedIn is the one whose record has their exposure, if that is not this job's.
	Runs      int       `json:"runs,omitempty"`
	CountedIn ident.Job `json:"counted_in,omitzero"`
	// ExposureIncomplete tells that the cluster has lost part of its record, so that owners may have read more, up to the cap.
	ExposureIncomplete bool `json:"exposure_incomplete,omitempty"`
	// ReadersIncomplete adds that a run's archive or handout is lost, which may have had a forbidden reader.
	// ChargesKept tells that nothing else is, so that the documents can still be run again.
	ReadersIncomplete bool `json:"readers_incomplete,omitempty"`
	ChargesKept       bool `json:"charges_kept,omitempty"`
	// Released tells that nobody read the documents, and that they may be submitted again, but not rerun.
	Released bool `json:"released,omitempty"`
	// LatestReaders are those of LatestRun, which the next run must keep.
	LatestReaders job.Readers `json:"latest_readers,omitzero"`
	// LatestLimit is the limit of LatestRun while that deals, and LatestDeleted tells that it is gone.
	LatestLimit   uint32 `json:"latest_limit,omitempty"`
	LatestDeleted bool   `json:"latest_deleted,omitempty"`
	// RerunOwnersMissing is how many more a rerun of what the job lacks would wait for, if the job is held for its function or has ended.
	RerunOwnersMissing int `json:"rerun_owners_missing,omitempty"`
	// WholeRun is a later run of the documents that has the results which this ended job lacks.
	// A JobList has neither of these two for a job that has ended.
	WholeRun ident.Job `json:"whole_run,omitzero"`
	// Names has the name of every enrollment in Overruns, and of those that the terms exclude.
	Names map[ident.Enrollment]string `json:"names,omitempty"`
	// Problem is set only in a JobList, for a job whose Status could not be read and is empty.
	Problem string `json:"problem,omitempty"`
}

// LacksCharges reports whether the cluster has lost some of what a rerun would have to inherit.
func (s JobStatus) LacksCharges() bool { return s.ExposureIncomplete && !s.ChargesKept }

// MaxJobsPage is the most jobs in a JobList.
const MaxJobsPage = 1000

// A JobsRequest asks for a page of the caller's jobs, oldest first.
type JobsRequest struct {
	// Skip is the Next of the page before.
	Skip int `json:"skip,omitempty"`
}

// A JobList is a page of jobs. Next is zero on the last.
type JobList struct {
	Jobs []JobStatus `json:"jobs"`
	Next int         `json:"next,omitempty"`
}

// An ExposuresRequest asks for the Top most exposed owners, or all if that is zero.
type ExposuresRequest struct {
	Job ident.Job `json:"job"`
	Top int       `json:"top,omitempty"`
}

// An ExposureList has the largest exposure first.
type ExposureList struct {
	Cap       uint32         `json:"cap_groups"`
	Limit     uint32         `json:"limit"`
	Owners    int            `json:"owners"`
	Exposures []job.Exposure `json:"exposures"`
	// Names is given to operators, for the first MaxPage owners.
	Names map[ident.Enrollment]string `json:"names,omitempty"`
}

// OwnerNumber, before some digits, says that they are an owner's number and not its name.
const OwnerNumber = "number:"

// A GivenRequest names an owner by the name or the number of any of its enrollments.
type GivenRequest struct {
	Pass  ident.Hash `json:"pass,omitzero"`
	Job   ident.Job  `json:"job"`
	Owner string     `json:"owner"`
}

// A Given is the groups that an owner got keys to, in all Runs of some documents. It has no names, which are the operator's to give.
type Given struct {
	Enrollments []ident.Enrollment `json:"enrollments"`
	Runs        int                `json:"runs"`
	Groups      []uint32           `json:"groups"`
	// Cap is what those are judged against, which is less than the terms' if the job ended during its upload.
	Cap uint32 `json:"cap_groups,omitempty"`
	// Partial tells that the cluster has lost part of its record, so that the owner may have been given more.
	Partial bool `json:"partial,omitempty"`
}

// A ResumeRequest answers the hold whose job.Status.Notice it quotes.
type ResumeRequest struct {
	Job    ident.Job `json:"job"`
	Notice uint32    `json:"notice"`
	// GiveUp ends the tasks that the job is held for, with no result.
	GiveUp bool `json:"give_up,omitempty"`
}

// A TranscriptHead is a signed checkpoint of a job's transcript so far, and all else that an audit needs but the records.
type TranscriptHead struct {
	Checkpoint []byte `json:"checkpoint"`
	// Records is how many records the checkpoint covers.
	Records int `json:"records"`
	// Proof is the VRF's proof of the job's seed.
	Proof    []byte `json:"proof"`
	Manifest []byte `json:"manifest"`
	// Attest is the cluster's attest.Public, whose AttestPin is in the token.
	Attest json.RawMessage `json:"attest"`
}
