package drill

import "capline/internal/lab/drill/timeline"

// A Summary is the outcome of a drill, as summary.json holds it. drills/README.md defines each figure.
type Summary struct {
	Passed bool `json:"passed"`
	// Broken says, for each job, which promises it broke.
	Broken []string `json:"broken"`

	Seconds          float64 `json:"seconds"`
	IdealSeconds     float64 `json:"ideal_seconds"`
	FloorSeconds     float64 `json:"floor_seconds"`
	OnlineFloor      float64 `json:"online_floor_seconds"`
	BusyShare        float64 `json:"busy_share"`
	Groups           int64   `json:"groups"`
	Grants           int64   `json:"grants"`
	ServerCPUSeconds float64 `json:"server_cpu_seconds"`
	LongestStall     float64 `json:"longest_stall_s"`
	GrantWaitP99Ms   float64 `json:"grant_wait_p99_ms"`

	InputBytes  int64 `json:"input_bytes"`
	StoredBytes int64 `json:"stored_bytes"`
	// These are nil without store_ms.
	StoreReadBytes *int64    `json:"store_read_bytes,omitempty"`
	StoreReads     *int64    `json:"store_reads,omitempty"`
	StoreWrites    *int64    `json:"store_writes,omitempty"`
	DataBytes      DataBytes `json:"data_bytes"`
	// FirstFetch is nil if no machine downloaded any data.
	FirstFetch *float64 `json:"first_fetch_s"`

	GrantWaitP50Ms float64 `json:"grant_wait_p50_ms"`
	StartedNs      int64   `json:"started_ns"`
	Machines       int     `json:"machines"`
	Cores          int     `json:"cores"`
	UnreadKeys     int64   `json:"unread_keys"`
	Owners         int     `json:"owners"`
	Requests       int64   `json:"requests"`
	Messages       int64   `json:"messages"`
	KeysSent       int64   `json:"keys_sent"`
	BytesDelivered int64   `json:"bytes_delivered"`
	ClockSkewMs    float64 `json:"clock_skew_ms,omitempty"`
	Ledgers        Role    `json:"ledgers"`
	Placers        Role    `json:"placers"`
	Fleet          Role    `json:"fleet"`

	Timeline timeline.Report `json:"timeline"`

	Events []EventSummary `json:"events"`
	Jobs   []JobSummary   `json:"jobs"`

	AcceptedBySecond []int64 `json:"accepted_by_second"`
}

// DataBytes are the bytes of jobs' data that each source sent to machines.
type DataBytes struct {
	Placers int64 `json:"placers"`
	Mirror  int64 `json:"mirror"`
}

// A Role is what one kind of process used while the clock ran.
type Role struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakMiB is the most memory that any one of them held, and PeakPrivateMiB the same without mapped files.
	PeakMiB        int64 `json:"peak_mib"`
	PeakPrivateMiB int64 `json:"peak_private_mib"`
}

// An EventSummary says when an event happened, and to what.
type EventSummary struct {
	Event   string  `json:"event"`
	Seconds float64 `json:"seconds"`
	Hit     string  `json:"hit"`
}

// A JobSummary is the outcome of one job.
type JobSummary struct {
	Name          string  `json:"name"`
	State         string  `json:"state"`
	Reason        string  `json:"reason"`
	Overrun       bool    `json:"overrun"`
	Groups        uint32  `json:"groups"`
	CapGroups     uint32  `json:"cap_groups"`
	Combine       bool    `json:"combine"`
	Seconds       float64 `json:"seconds"`
	ReadySeconds  float64 `json:"ready_seconds"`
	EndedNs       int64   `json:"ended_ns"`
	ReadsPerGroup float64 `json:"reads_per_group"`

	Slices int `json:"slices"`
	// SealSeconds come before the submit, and AuditSeconds after the results are ready.
	SealSeconds  float64 `json:"seal_seconds"`
	AuditSeconds float64 `json:"audit_seconds,omitempty"`

	Grants          int64   `json:"grants"`
	LargestExposure int     `json:"largest_exposure"`
	LongestStall    float64 `json:"longest_stall_s"`
	StallAt         float64 `json:"longest_stall_at_s"`
}
