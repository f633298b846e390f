package wire

import "strings"

// A Doubt says that a group went on from a history which nothing proved to be the latest.
type Doubt struct {
	// Term is the one in which it arose. Nonce tells it from one of that term in a history that was rolled back.
	Term  uint64
	Nonce uint32
	Why   Cause
}

// A Cause is the set of reasons for a Doubt.
type Cause uint8

// The causes. They are stored, so their values stay.
const (
	CaughtUp Cause = 1 << iota
	MarkHealed
	WitnessEmpty
	WitnessForced
	Rekeyed
)

func (c Cause) String() string {
	var reasons []string
	for bit, reason := range []string{
		"the ledgers caught up from the blob store, which could be an old copy",
		"the blob store had lost a mark, so the ledgers could be old",
		"the witness was empty",
		"a witness that could not be read was replaced or dropped",
		"the secret was rotated, which voids machines' stamps, and the cluster had not just heard them",
	} {
		if c&(1<<bit) != 0 {
			reasons = append(reasons, reason)
		}
	}
	return strings.Join(reasons, ", and ")
}
