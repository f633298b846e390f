package wire

// A Handicap is how strong a reason a node has not to lead.
type Handicap uint8

// The handicaps, least first.
const (
	Well Handicap = iota
	// A Strained node keeps what it leads, and is handed no more. So nodes that slow down together pass nothing round.
	Strained
	Slow
	// An Unfit node would lead wrongly, and not just slowly.
	Unfit
)

// GivesWayTo reports whether a leader with this handicap should hand over to a node with the other.
func (h Handicap) GivesWayTo(other Handicap) bool {
	return h == Slow && other == Well || h == Unfit && other < Unfit
}
