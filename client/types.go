package client

import (
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

// Types that the client shares with the servers.
type (
	// A JobID names a job.
	JobID = ident.Job
	// A Hash is a SHA-256 digest.
	Hash = ident.Hash
	// A Task is a group's own task or a combine.
	Task = ident.Task
	// A Document is some bytes, and the ID that their label comes back under.
	Document = intake.Document
	// A Function names the built-in classifier's cost, or a module's limits.
	Function = spec.Spec
	// Terms are what a job asks of the cluster.
	Terms = job.Terms
	// A Plan says whether the fleet is enough for a job.
	Plan = job.Plan
	// A JobStatus is a job's progress and exposure.
	JobStatus = api.JobStatus
	// A State is where a job stands.
	State = job.State
	// An ExposureList says how much of a job each owner could read.
	ExposureList = api.ExposureList
	// A Failure says why a task has no result.
	Failure = exchange.Failure
	// A Field is one named value that a function gave a document.
	Field = function.Field
	// A TranscriptHead is a transcript's signed checkpoint, with the proof of the job's seed.
	TranscriptHead = api.TranscriptHead
	// Who describes the holder of a token.
	Who = api.Who
	// An Error is a refusal, with words that say what to do next.
	Error = api.Error
	// A Code is the stable kind of an Error.
	Code = api.Code
)

// The states of a job.
const (
	Running   = job.Running
	Held      = job.Held
	Finished  = job.Finished
	Cancelled = job.Cancelled
)

// The codes. Only Unavailable is worth trying again unchanged.
const (
	Invalid      = api.Invalid
	Unauthorized = api.Unauthorized
	Forbidden    = api.Forbidden
	Barred       = api.Barred
	NotFound     = api.NotFound
	Conflict     = api.Conflict
	Refused      = api.Refused
	Incomplete   = api.Incomplete
	Damaged      = api.Damaged
	RolledBack   = api.RolledBack
	Unavailable  = api.Unavailable
)

// CodeOf returns the code of the Error in err's chain, or "" if there is none.
func CodeOf(err error) Code { return api.CodeOf(err) }

// ParseJobID reads the form that JobID.String writes.
func ParseJobID(text string) (JobID, error) { return ident.ParseJob(text) }

// GroupTask returns the task that computes a group.
func GroupTask(group uint32) Task { return ident.GroupTask(group) }

// CombineTask returns a job's nth combine.
func CombineTask(n uint32) Task { return ident.CombineTask(n) }
