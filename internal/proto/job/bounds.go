package job

// Bounds is what limits the speed of a running job, in numbers.
type Bounds struct {
	// FreshCards counts those that are not dealt yet.
	FreshCards int `json:"fresh_cards"`
	// Share is its part of the work that the fleet has lately done, and DueShare the part that is due to it while it has fresh cards.
	Share    float64 `json:"share"`
	DueShare float64 `json:"due_share"`
	// Customers counts those who have cards to deal. First tells that the job's has had too little, and is served ahead of the rest.
	Customers int  `json:"customers"`
	First     bool `json:"first,omitempty"`

	// Owners counts those who are reachable and may read it. Each is in at most one of the counts that follow, which are from a sample if Sampled is set.
	Owners  int  `json:"owners"`
	Sampled bool `json:"sampled,omitempty"`
	// So many have read their limit, have lately lost their connection, lack the memory or an ability, lack the data, or wait for their allowance.
	AtLimit     int `json:"owners_at_limit"`
	Gone        int `json:"owners_gone"`
	LackMemory  int `json:"owners_lacking_memory"`
	LackData    int `json:"owners_lacking_data"`
	AtAllowance int `json:"owners_at_allowance"`

	// Attempts counts those that are waited for, and Late those that are overdue.
	Attempts int `json:"attempts"`
	Late     int `json:"late_attempts"`
	// Unanswered counts the retries and combines that wait for an owner to take them, and Untakeable those that no reachable owner may.
	Unanswered int `json:"unanswered_tasks"`
	Untakeable int `json:"untakeable_tasks"`
	// SpareReads is what the job can spend on copies of late attempts, and still be sure to finish under its limit.
	SpareReads int64 `json:"spare_reads"`
}

// Free counts the owners whom nothing keeps from the job.
func (b *Bounds) Free() int {
	return max(0, b.Owners-b.AtLimit-b.Gone-b.LackMemory-b.LackData-b.AtAllowance)
}
