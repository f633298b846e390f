package wire

// A Handicap is how strong a reason a node has not to lead.
type Handicap uint8

// The handicaps, least first.
const (
	Well Handicap = iota
	// A Strained node keeps what it leads, and is handed no more. So nodes that slow down together pass nothing round.
	Strained
	Slow
	// A Cramped node has no room on its disk for some job's results, and can still serve other jobs.
	Cramped
	// An Ailing node fails, or is very slow at, what another can do: calls to the store, or sending entries.
	Ailing
	// An Unreached node would lead for few of the machines, or none.
	Unreached
	// An Unfit node would lead wrongly or not at all, and not just slowly.
	Unfit
)

// A Standing is what a node says of how well it could take more.
type Standing struct {
	Handicap Handicap
	// Pace is Well, Strained or Slow. A greater handicap does not hide it.
	Pace Handicap
	// Surplus counts the groups that it leads in place of their preferred leaders.
	Surplus uint16
	// StoreAils says that a call of its to the store of marks has lately failed, or been very slow.
	StoreAils bool
}

// ApartFromRoom is the handicap that the node would have with room on its disk. Full disks tend to come together, and then the pace tells nodes apart.
func (s Standing) ApartFromRoom() Handicap {
	if s.Handicap == Cramped {
		return s.Pace
	}
	return s.Handicap
}
