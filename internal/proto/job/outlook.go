package job

import (
	"slices"
	"sort"
)

// A Headroom is how much each of some owners has read. The zero one has no owners.
type Headroom struct {
	// read is in order, and starts with so many zeros. before[i] is the sum of the first i after those.
	read   []uint32
	zeros  int
	before []int64
	// newcomers have read nothing.
	newcomers int
}

// HeadroomOf takes what each owner has read, and keeps the list.
func HeadroomOf(read []uint32) Headroom {
	slices.Sort(read)
	zeros, _ := slices.BinarySearch(read, 1)
	h := Headroom{read: read, zeros: zeros, before: make([]int64, len(read)-zeros+1)}
	for i, groups := range read[zeros:] {
		h.before[i+1] = h.before[i] + int64(groups)
	}
	return h
}

// With adds owners who have read nothing.
func (h Headroom) With(newcomers int) Headroom {
	h.newcomers += newcomers
	return h
}

// Owners counts them.
func (h Headroom) Owners() int { return len(h.read) + h.newcomers }

// Below counts those who have read less than a limit.
func (h Headroom) Below(limit uint32) int {
	below, _ := slices.BinarySearch(h.read, limit)
	return below + h.newcomers
}

// Under returns how many more groups the owners could read under a limit.
func (h Headroom) Under(limit uint32) int64 {
	below := h.Below(limit)
	room := int64(below) * int64(limit)
	if readers := below - h.newcomers - h.zeros; readers > 0 {
		room -= h.before[readers]
	}
	return room
}

// KeptBack is the room that may go unused, because every group needs different readers. See EnoughOwners.
func (t Terms) KeptBack(limit uint32) int64 {
	if limit >= t.Groups {
		return 0
	}
	return int64(t.ReadsPerGroup()-1) * int64(limit)
}

// Assured is how many reads some owners can make under a limit, in whatever order they ask.
func (t Terms) Assured(h Headroom, limit uint32) int64 { return h.Under(limit) - t.KeptBack(limit) }

// LimitFor is the lowest limit, from half the cap up, under which some owners can make so many reads with slack. If none is, it is the highest.
func (t Terms) LimitFor(h Headroom, reads int64) uint32 {
	lowest := max(1, t.FirstLimit())
	return lowest + uint32(sort.Search(int(t.HighestLimit()-lowest), func(i int) bool {
		return t.Assured(h, lowest+uint32(i)) >= reads+t.Slack()
	}))
}

// An Outlook holds what a job has left to read against the owners who could. The limit, a hold for too few owners,
// the number that is missing and the plans all follow from one.
type Outlook struct {
	Terms *Terms
	// Limit is the present one, or zero before the first. Started tells that this run has dealt something.
	Limit   uint32
	Started bool
	// Reads is what the rest of the job takes. Certain is the part that no owner can have paid for already.
	Reads, Certain int64
	// Readers is how many different owners it takes at the least.
	Readers int
	// Known has the owners who were seen in the last day, less those whose machines are all too small for the job.
	// Active leaves out those who are suspended, and Proven also those whose machines may be too small.
	// Those whom they leave out can make a rise needless, but are not enough to start a job or to make a rise worth while.
	Known, Active, Proven Headroom
	// Outage tells that most of the fleet is unreachable.
	Outage bool
}

// With adds owners who have read nothing, and can run the job.
func (o Outlook) With(newcomers int) Outlook {
	o.Known, o.Active, o.Proven = o.Known.With(newcomers), o.Active.With(newcomers), o.Proven.With(newcomers)
	return o
}

// Hopeless reports whether the job could not finish even if every known owner came, so that to read more would be exposure for nothing.
func (o Outlook) Hopeless() bool { return !o.couldFinish(o.Hope(), o.Certain) }

// Unproven reports whether a job that has not started could not finish with those who have shown the memory for it.
// The others may have none, and what it read meanwhile would then be exposure for nothing.
func (o Outlook) Unproven() bool { return !o.Started && !o.couldFinish(o.Proven, o.Certain) }

// Hope returns the owners by whom that is judged.
func (o Outlook) Hope() Headroom {
	if o.Started {
		return o.Known
	}
	return o.Active
}

// couldFinish asks for enough owners in any order of asking before a job starts, and afterwards only for enough room.
func (o Outlook) couldFinish(h Headroom, reads int64) bool {
	switch highest := o.Terms.HighestLimit(); {
	case highest >= o.Terms.Groups:
		return o.Started || h.Owners() >= o.Terms.ReadsPerGroup()
	case o.Started:
		return h.Under(highest) >= reads
	default:
		return o.Terms.Assured(h, highest) >= reads
	}
}

// Lacks reports whether the known owners are not sure to finish the job under its present limit.
func (o Outlook) Lacks() bool { return o.Terms.Assured(o.Known, o.Limit) < o.Reads }

// NextLimit follows the owners who are known, and not those who are connected. What is read under it cannot be undone,
// so it rises only if the job needs that and could then finish, and never for what an outage has cost.
func (o Outlook) NextLimit() uint32 {
	t := o.Terms
	planned := t.Plan(o.Known.Owners()).Limit
	wanted, limit := max(t.LimitFor(o.Known, o.Reads), planned), max(1, t.FirstLimit(), o.Limit)
	switch {
	case o.Limit > 0 && !o.Lacks():
		return min(limit, wanted)
	case !o.couldFinish(o.Proven, o.Reads) || o.Proven.Owners() < o.Readers:
		return limit
	case o.Limit > 0 && o.Outage:
		return max(limit, planned)
	}
	return max(limit, wanted)
}

// Missing is how many more owners it takes for those who are there to make so many reads, with no word from the customer. It is at least so many.
// Newcomers are dealt only the limit that the fleet then has, which they may bring down.
func (o Outlook) Missing(there Headroom, reads int64, least int) int {
	t := o.Terms
	most := OwnersFor(reads, max(1, t.FirstLimit())) + t.ReadsPerGroup()
	return least + sort.Search(max(0, most-least), func(i int) bool {
		joined := o.With(least + i)
		return !joined.Hopeless() && t.Assured(there.With(least+i), joined.NextLimit()) >= reads
	})
}
