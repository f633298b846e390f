package job

import (
	"encoding/json"

	"capline/internal/base/must"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A Note is what a shard's policy leaves with a job for the next leader. The kernel's promises do not rest on it.
type Note struct {
	// OpenedMs and EndedMs are Unix milliseconds.
	OpenedMs int64 `json:"opened_ms,omitempty"`
	EndedMs  int64 `json:"ended_ms,omitempty"`
	HoldRecord
	// Numbered is set once no hold can have been shown that is not on record, as those of earlier releases were not.
	Numbered bool `json:"numbered,omitempty"`
	// Retries counts the answers that gave parked tasks more readers.
	Retries uint32 `json:"retries,omitempty"`
	// RecordBytes is the usual size of a group as it is stored, if the ledger has seen that.
	RecordBytes uint64 `json:"record_bytes,omitempty"`
	// Failing is why the job was held for its function before an upgrade.
	Failing string `json:"failing,omitempty"`
	// Tolerated is set once the customer has chosen to go on with a function that mostly fails.
	Tolerated bool `json:"tolerated,omitempty"`
	// Impatient is set once the limit may follow the owners who are reachable, and not all who are known.
	Impatient bool `json:"impatient,omitempty"`
	// LeastLimit is what the limit was raised to because reachable owners took no work. Their room must not bring it down again.
	LeastLimit uint32 `json:"least_limit,omitempty"`
	// Lean is set once the job has given the tasks of owners who are away to others, out of the room that it kept back.
	Lean bool `json:"lean,omitempty"`
	// UploadLimit is the limit while the kernel has only the stored groups' share of it.
	UploadLimit uint32 `json:"upload_limit,omitempty"`
	// IdleSeconds is about how long nobody has taken its work, on the way to a hold.
	IdleSeconds uint32 `json:"idle_seconds,omitempty"`
	// ShortMinutes is how long the job has been held for owners without a break.
	ShortMinutes uint32 `json:"short_minutes,omitempty"`
	// PassingMinutes is how long it has been held for causes that should pass, which does not count.
	PassingMinutes uint32 `json:"passing_minutes,omitempty"`
	// Copies has the reads that copies have taken, of attempts that were delayed, seemed abandoned, and were slow.
	Copies [3]int `json:"copies,omitzero"`
	// LongTaskMs is about how long a long task takes, for a leader who comes too late to time any.
	LongTaskMs int64  `json:"long_task_ms,omitempty"`
	Outage     Outage `json:"outage,omitzero"`
	// Attempts has some of those that have outlasted a leader.
	Attempts []AttemptClocks `json:"attempts,omitempty"`
}

// An Outage has the counts of all owners, and of those who may read a job, from when most of either became unreachable.
type Outage struct {
	Fleet   Owners `json:"fleet"`
	Readers Owners `json:"readers"`
	// OverMinutes is how long ago it ended.
	OverMinutes uint32 `json:"over_minutes,omitempty"`
}

// Owners counts those who were seen in the last day, and the others who are not revoked.
type Owners struct {
	Known  int `json:"known"`
	Absent int `json:"absent"`
}

// AttemptClocks tell how long a machine has been silent, how long it has kept a task, and for how much of that it said that the task waited.
type AttemptClocks struct {
	Machine       ident.Machine `json:"machine"`
	Task          ident.Task    `json:"task"`
	SilentSeconds uint32        `json:"silent,omitempty"`
	KeptSeconds   uint32        `json:"kept,omitempty"`
	WaitSeconds   uint32        `json:"wait,omitempty"`
}

// A HoldRecord is the policy's last word on whether it holds a job.
type HoldRecord struct {
	// Holds counts the policy's holds so far. Earlier releases counted one only when it was answered, whence its stored name.
	Holds uint32 `json:"answers,omitempty"`
	// Hold is the last of them, while that stands. It began after so many of the kernel's Findings, and a later one ends it.
	Hold     Hold   `json:"hold,omitempty"`
	Findings uint32 `json:"findings,omitempty"`
	// Parked and Cause are as they were when it began, since a new leader cannot tell which attempts failed.
	Parked int              `json:"parked,omitempty"`
	Cause  exchange.Failure `json:"cause,omitempty"`
}

// Standing returns the hold of a job that has so many findings, if it has one.
func (h HoldRecord) Standing(findings uint32) Hold {
	if findings != h.Findings {
		return ""
	}
	return h.Hold
}

// Notice is Status.Notice for a job with so many findings. Every finding and every hold raises it, so no number names two.
func (h HoldRecord) Notice(findings uint32) uint32 { return findings + h.Holds }

// Encode returns the note as the kernel keeps it.
func (n Note) Encode() []byte { return must.Get(json.Marshal(n)) }

// ReadNote reverses Encode. A job with no note has the zero one.
func ReadNote(encoded []byte) (n Note) {
	_ = json.Unmarshal(encoded, &n)
	return n
}

// UnderstatedDocuments is the reason of a job that was cancelled for outgrowing the memory that its terms reserve.
const UnderstatedDocuments = "its groups hold more documents than its manifest declares"
