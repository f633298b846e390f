package job

import (
	"encoding/json"

	"capline/internal/base/must"
)

// A Note is what a shard's policy leaves with a job for the next leader. It is advice: no promise rests on it.
type Note struct {
	// OpenedMs and EndedMs are Unix milliseconds.
	OpenedMs int64 `json:"opened_ms,omitempty"`
	EndedMs  int64 `json:"ended_ms,omitempty"`
	// Answers counts the policy's holds that the customer has answered, and Retries those that gave parked tasks more readers.
	Answers uint32 `json:"answers,omitempty"`
	Retries uint32 `json:"retries,omitempty"`
	// Failing is why the job was held for its function before an upgrade.
	Failing string `json:"failing,omitempty"`
	// Tolerated is set once the customer has chosen to go on with a function that mostly fails.
	Tolerated bool `json:"tolerated,omitempty"`
	// Impatient is set once the limit may follow the owners who are reachable, and not all who are known.
	Impatient bool `json:"impatient,omitempty"`
	// LeastLimit is what the limit was raised to because reachable owners took no work. Their room must not bring it down again.
	LeastLimit uint32 `json:"least_limit,omitempty"`
	// ShortMinutes is how long the job has been held for owners.
	ShortMinutes uint32 `json:"short_minutes,omitempty"`
	// LongTaskMs is about how long a long task takes, for a leader who comes too late to time any.
	LongTaskMs int64 `json:"long_task_ms,omitempty"`
}

// Encode returns the note as the kernel keeps it.
func (n Note) Encode() []byte { return must.Get(json.Marshal(n)) }

// ReadNote reverses Encode. A job with no note has the zero one.
func ReadNote(encoded []byte) (n Note) {
	_ = json.Unmarshal(encoded, &n)
	return n
}

// Notice is Status.Notice for a job with so many findings, and the policy's hold if it has one, which is answered by counting it.
func (n Note) Notice(findings uint32, hold Hold) uint32 {
	if hold != "" {
		findings++
	}
	return findings + n.Answers
}

// UnderstatedDocuments is the reason of a job that was cancelled for outgrowing the memory that its terms reserve.
const UnderstatedDocuments = "its groups hold more documents than its manifest declares"
