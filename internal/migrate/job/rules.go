package job

// Rules are an edition of what the shard and its jobs do. A log must replay exactly as it first ran, or the charges would no
// longer match the keys that were released. So a change of behaviour is a new edition, which a step in the log turns on.
type Rules uint8

// The editions.
const (
	FirstRules Rules = iota + 1
	// SecondRules distrust biased timings and quick liars, see a stall in a large deck, hold a job that fits no machine,
	// and size late combines by the owners who have room.
	SecondRules
	// ThirdRules wait for a busy fleet before they believe the machines that stood idle, bench a machine for only the job
	// that it does not fit, go easy on one that mostly does good work, and count the reads that a job still needs more closely.
	ThirdRules
)
