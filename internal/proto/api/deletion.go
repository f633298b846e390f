package api

// A Remnant is a part of a deletion that is still to be done.
type Remnant string

// The remnants.
const (
	// Dealing is left until the job's shard has heard of the deletion.
	Dealing Remnant = "dealing"
	// JobKey, Documents and Archive are blobs. The archive has the results and the transcript.
	JobKey    Remnant = "key"
	Documents Remnant = "documents"
	Archive   Remnant = "archive"
	// Record is left until a restore would keep the deletion.
	Record Remnant = "record"
)

// A Deletion cannot be undone, and the cluster finishes it by itself. It is finished when nothing is Pending.
type Deletion struct {
	Pending []Remnant `json:"pending,omitempty"`
	// Problem says what holds it up. It is empty while the work goes on.
	Problem string `json:"problem,omitempty"`
}
