// Package scenario reads a drill file, and draws from its seed everything that the file leaves to chance:
// the machines, the jobs and their documents. It also works out the ideal time. See drills/README.md for the format.
package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

// A File is a drill as it is written, with its defaults filled in.
type File struct {
	About    string       `json:"about,omitempty"`
	Seed     int64        `json:"seed"`
	Cluster  Cluster      `json:"cluster"`
	Fleet    []OwnerClass `json:"fleet"`
	Jobs     []JobClass   `json:"jobs"`
	Events   []Event      `json:"events"`
	Deadline Seconds      `json:"deadline_s"`
}

// Cluster says which servers to start.
type Cluster struct {
	Ledgers int `json:"ledgers"`
	Placers int `json:"placers"`
	// Replicas is how many ledgers hold each shard. Zero means ReplicaCount's default.
	Replicas int `json:"replicas,omitempty"`
	// Zones is how many zones the servers are in, or zero.
	Zones int `json:"zones,omitempty"`
	// CacheMiB is each placer's setting. Zero leaves it to the placer.
	CacheMiB int64 `json:"cache_mib,omitempty"`
	// LedgerMiB is the memory that each ledger is given, and must stay within. Zero leaves it the host's.
	LedgerMiB int64 `json:"ledger_mib,omitempty"`
	// Mirror has the drill serve jobs' data over HTTPS, and tell the cluster so.
	Mirror bool `json:"mirror,omitempty"`
	// StoreMs, if set, puts the blobs behind an S3 interface that takes so long to answer.
	StoreMs *float64 `json:"store_ms,omitempty"`
	// Witness gives the cluster one: a second store that is as slow, or with no StoreMs a folder.
	Witness bool `json:"witness,omitempty"`
	// SliceGroups and SliceMachines change the rule by which it cuts jobs into slices. Zero leaves a part as it is.
	SliceGroups   uint32 `json:"slice_groups,omitempty"`
	SliceMachines uint32 `json:"slice_machines,omitempty"`
}

// ReplicaCount is Replicas, or by default 5 in a cluster of five ledgers and 3 in any other.
func (c Cluster) ReplicaCount() int {
	switch {
	case c.Replicas != 0:
		return c.Replicas
	case c.Ledgers == 5:
		return 5
	}
	return 3
}

// An OwnerClass is a number of enrollments whose machines behave alike.
type OwnerClass struct {
	Name     string `json:"name"`
	Owners   int    `json:"owners"`
	Machines Range  `json:"machines"`
	Speed    Range  `json:"speed"`
	Cores    Range  `json:"cores"`
	RTTMs    Range  `json:"rtt_ms,omitzero"`
	// DownMbit and UpMbit are nil for no limit.
	DownMbit *Range `json:"down_mbit,omitempty"`
	UpMbit   *Range `json:"up_mbit,omitempty"`
	// HasData names the jobs' Data that these machines start with.
	HasData []string `json:"has_data,omitempty"`
	// JoinAt is nil for a class that enrolls before the start.
	JoinAt *Moment `json:"join_at,omitempty"`
	// AtOnce has all the machines enroll together, and not a few hundred at a time.
	AtOnce  bool    `json:"at_once,omitempty"`
	On      Seconds `json:"on_s,omitempty"`
	Off     Seconds `json:"off_s,omitempty"`
	Lie     float64 `json:"lie,omitempty"`
	Collude bool    `json:"collude,omitempty"`
	Fail    float64 `json:"fail,omitempty"`
	Abandon float64 `json:"abandon,omitempty"`
	Replay  float64 `json:"replay,omitempty"`
}

// A JobClass is one customer's jobs.
type JobClass struct {
	Name         string  `json:"name"`
	Count        int     `json:"count"`
	Groups       Range   `json:"groups"`
	DocsPerGroup Range   `json:"docs_per_group"`
	DocBytes     Range   `json:"doc_bytes"`
	Text         Text    `json:"text,omitempty"`
	Cap          float64 `json:"cap"`
	MergeMargin  uint32  `json:"merge_margin,omitempty"`
	Combine      bool    `json:"combine"`
	WorkMs       Range   `json:"work_ms"`
	WorkMsPerKB  float64 `json:"work_ms_per_kb,omitempty"`
	Each         bool    `json:"each,omitempty"`
	CombineMs    *Range  `json:"combine_ms,omitempty"` // nil for WorkMs
	SlowShare    float64 `json:"slow_share,omitempty"`
	SlowMs       Range   `json:"slow_ms,omitzero"`
	DataMB       float64 `json:"data_mb,omitempty"`
	Data         string  `json:"data,omitempty"` // names a file that classes share
	ResultBytes  Range   `json:"result_bytes,omitzero"`
	Checks       uint32  `json:"checks"`
	Weight       float64 `json:"weight"`
	SubmitAt     Moment  `json:"submit_at"`
	Expect       []State `json:"expect"`
	// Audit has the customer audit the job at the end, which must not fail.
	Audit bool `json:"audit,omitempty"`
	// These are nil for no limit.
	UploadMbit       *float64 `json:"upload_mbit,omitempty"`
	FinishWithin     *Seconds `json:"finish_within_s,omitempty"`
	MaxReadsPerGroup *float64 `json:"max_reads_per_group,omitempty"`
}

// A Text is a kind of contents. The zero value is words from a small vocabulary.
type Text string

// Mail compresses as real mail does.
const Mail Text = "mail"

// A State is where a job stands, as its customer sees it.
type State string

// The states that a drill may expect, and the others that it may find.
const (
	Finished State = "finished"
	Held     State = "held"
	Refused  State = "refused"

	Running     State = "running"
	Unsubmitted State = "unsubmitted"
)

// An Event is one fault or merge.
type Event struct {
	At *Moment `json:"at"`
	Do Action  `json:"do"`
	// For is nil for a fault that stays.
	For    *Seconds `json:"for_s,omitempty"`
	Share  *float64 `json:"share,omitempty"`
	Class  string   `json:"class,omitempty"`
	Owners []string `json:"owners,omitempty"`
	Target Target   `json:"target,omitempty"`
	Age    *Seconds `json:"age_s,omitempty"`
	Period *Seconds `json:"period_s,omitempty"`
	// DelayMs is how much longer a slow store's slow requests wait.
	DelayMs *float64 `json:"delay_ms,omitempty"`
}

// PeriodOrDefault is the time in which starved servers are stopped once and run once.
func (e Event) PeriodOrDefault() time.Duration {
	if e.Period == nil {
		return 100 * time.Millisecond
	}
	return e.Period.Duration()
}

func (e Event) String() string {
	if e.Target != "" {
		return fmt.Sprintf("%s %s at %s", e.Do, e.Target, e.At)
	}
	return fmt.Sprintf("%s at %s", e.Do, e.At)
}

// An Action is what an event does.
type Action string

// The actions.
const (
	PauseMachines Action = "pause_machines"
	DropMachines  Action = "drop_machines"
	Merge         Action = "merge"
	Suspend       Action = "suspend"
	Kill          Action = "kill"
	Pause         Action = "pause"
	Starve        Action = "starve"
	Isolate       Action = "isolate"
	ThrottleStore Action = "throttle_store"
	SlowStore     Action = "slow_store"
	Wipe          Action = "wipe"
	Rollback      Action = "rollback"
	LoseLogs      Action = "lose_logs"
)

// A Target names the servers that a fault hits.
type Target string

// The targets.
const (
	Leader     Target = "leader"
	Follower   Target = "follower"
	AllLedgers Target = "ledgers"
	OnePlacer  Target = "placer"
	AllPlacers Target = "placers"
	Zone       Target = "zone"
	// LedgersAndStore is only for a rollback. So is Everything, which has the machines too.
	LedgersAndStore Target = "ledgers_and_store"
	Everything      Target = "everything"
)

// HasStore reports whether the blob store is among the target.
func (t Target) HasStore() bool { return t == LedgersAndStore || t == Everything }

// GoesByLeader reports whether the target depends on who leads the busiest shard.
func (t Target) GoesByLeader() bool { return t == Leader || t == Follower || t == Zone }

// Seconds is a length of time as a drill file gives it.
type Seconds float64

// Duration converts the time.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Parse reads and validates a drill file.
func Parse(data []byte) (*File, error) {
	file := &File{Cluster: Cluster{Ledgers: 3, Placers: 2}, Deadline: 600}
	if err := decodeStrictly(bytes.TrimPrefix(data, []byte("\uFEFF")), file); err != nil {
		return nil, err
	}
	return file, file.Validate()
}

// NewOwnerClass returns a class with the format's defaults.
func NewOwnerClass(name string, owners int) OwnerClass {
	return OwnerClass{Name: name, Owners: owners, Machines: Exactly(1), Speed: Exactly(1), Cores: Exactly(1)}
}

// UnmarshalJSON reads the class over its defaults.
func (c *OwnerClass) UnmarshalJSON(data []byte) error {
	type plain OwnerClass
	*c = NewOwnerClass("", 0)
	return decodeStrictly(data, (*plain)(c))
}

// NewJobClass returns a class with the format's defaults.
func NewJobClass(name string, groups Range) JobClass {
	return JobClass{
		Name: name, Count: 1, Groups: groups, DocsPerGroup: Exactly(5), DocBytes: Range{100, 400},
		Cap: 0.005, Combine: true, Checks: 1, Weight: 1, Expect: []State{Finished},
	}
}

// UnmarshalJSON reads the class over its defaults.
func (c *JobClass) UnmarshalJSON(data []byte) error {
	type plain JobClass
	*c = NewJobClass("", Range{})
	return decodeStrictly(data, (*plain)(c))
}

func decodeStrictly(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); errors.Is(err, io.EOF) {
		return errors.New("the file is empty")
	} else if err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("there is more text after the drill's closing brace")
	}
	return nil
}
