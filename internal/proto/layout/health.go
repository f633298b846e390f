package layout

import (
	"net/netip"
	"slices"

	"capline/internal/proto/ident"
)

// Health is what every ledger that answers says of itself. Gathering it needs no quorum.
type Health struct {
	// Layout is the newest that any of them knows.
	Layout Layout       `json:"layout"`
	Nodes  []NodeHealth `json:"nodes"`
	// Visits are added by whoever asked.
	Visits []Visit `json:"visits,omitempty"`
	// SawWitness is too, if it has ever changed the witness.
	SawWitness Witness `json:"saw_witness,omitzero"`
}

// NodeHealth is one node's account of itself.
type NodeHealth struct {
	Node
	// Error says why the node did not answer.
	Error string `json:"error,omitempty"`
	// UploadError says why the blob store did not take the last upload of which a placer has told it.
	UploadError string `json:"upload_error,omitempty"`
	// Outdated counts the machines that are turned away until their workers are upgraded. Only the directory's leader knows of any.
	Outdated int `json:"outdated_machines,omitempty"`
	// Protocol is the version of replication that it speaks. Release 7781b03 and earlier do not say.
	Protocol int `json:"protocol,omitempty"`
	// RolledBack tells that a machine has proved that ledgers and blob store went back together. Only the directory's members know.
	RolledBack bool `json:"rolled_back,omitempty"`
	// LogLinesLost counts the lines that its log's reader has not taken since it started.
	LogLinesLost uint64 `json:"log_lines_lost,omitempty"`
	// Slow says how it keeps falling behind.
	Slow string `json:"slow,omitempty"`
	// Stalled tells that its heartbeats have reached the others while its entries did not.
	Stalled bool `json:"stalled,omitempty"`
	// Copies says why recent blobs may have too few.
	Copies string `json:"copies,omitempty"`
	// Disk says how its disk hangs.
	Disk string `json:"disk,omitempty"`
	// Troubles are what it knows to be wrong with the cluster because it leads the directory, each in a sentence.
	Troubles []string `json:"troubles,omitempty"`
	// Unreadable says, each in a sentence, which ended jobs it knows that their customers cannot read.
	Unreadable []string `json:"unreadable,omitempty"`
	// Clock says how its clock is wrong.
	Clock string `json:"clock,omitempty"`
	// Witness is the latest choice that it knows of.
	Witness Witness `json:"witness,omitzero"`
	// BlobError says why it cannot reach the blob store.
	BlobError string    `json:"blob_error,omitempty"`
	Placers   int       `json:"placers"`
	Replicas  []Replica `json:"replicas"`
	// Attendance has every placer that has linked to the node and not been forgotten, and whether it is linked now.
	Attendance map[netip.AddrPort]bool `json:"attendance,omitempty"`
	// PlacerStores has the words of those that cannot use the blob store.
	PlacerStores map[netip.AddrPort]string `json:"placer_stores,omitempty"`
	// SignedOff has those that have stopped on purpose.
	SignedOff []netip.AddrPort `json:"signed_off,omitempty"`
	// Replaced has some whose places other placers have taken.
	Replaced []netip.AddrPort `json:"replaced,omitempty"`
	// Reach has those that are linked now, by names that they draw as they start, which no NAT changes.
	Reach []string `json:"reach,omitempty"`
	// PlacerZones has their zones, with an empty one for those that have none.
	PlacerZones []string `json:"placer_zones,omitempty"`
	// ZoneOfPlacer has the zone that each placer of the Attendance last named, if any.
	ZoneOfPlacer map[netip.AddrPort]string `json:"zone_of_placer,omitempty"`
	// Unvisited has those of the Reach that no customer or machine has lately reached.
	Unvisited []string `json:"unvisited,omitempty"`
}

// State sums a node up in a word or two.
func (n NodeHealth) State() string {
	switch {
	case n.Error != "":
		return "no answer"
	case n.Leaving:
		return "leaving"
	case n.RolledBack, slices.ContainsFunc(n.Replicas, func(r Replica) bool { return r.Halt.Stops() }):
		return "halted"
	case n.Disk != "":
		return "disk hangs"
	case n.Clock != "":
		return "wrong clock"
	case n.BlobError != "":
		return "no blob store"
	case slices.ContainsFunc(n.Replicas, func(r Replica) bool { return !r.Cleared }):
		return "recovering"
	case n.Slow != "":
		return "slow"
	}
	return "up"
}

// A Replica is one node's copy of one group.
type Replica struct {
	Group   ident.Shard `json:"group"`
	Role    string      `json:"role"`
	Leading bool        `json:"leading"`
	// Cleared is true once it holds all that it may have promised before its node started.
	Cleared bool `json:"cleared"`
	// HoldsMark is true if its log has all that the group's mark covered when it last looked, which was up to MarkIndex.
	HoldsMark bool   `json:"holds_mark"`
	MarkIndex uint64 `json:"mark_index"`
	// Witness is the number of the choice that the group's marks carry.
	Witness uint32 `json:"witness,omitempty"`
	// Unstored is a leader's word on what is wrong with the blob store's copy of the log. Unchecked is set until it has looked.
	Unstored  string `json:"unstored,omitempty"`
	Unchecked bool   `json:"unchecked,omitempty"`
	// Waiting says what keeps it from serving.
	Waiting   string `json:"waiting,omitempty"`
	Halt      Halt   `json:"halt,omitempty"`
	Term      uint64 `json:"term"`
	Applied   uint64 `json:"applied"`
	DiskBytes int64  `json:"disk_bytes"`
	// Voters and Learners are the group's membership, as this replica sees it.
	Voters   []NodeID `json:"voters"`
	Learners []NodeID `json:"learners,omitempty"`
	// Lagging has the voters that a leader has waited some seconds for.
	Lagging []NodeID `json:"lagging,omitempty"`
}

// A Halt is why a group's mark in the blob store keeps a replica from leading. Waiting gives it in words.
type Halt string

// The halts.
const (
	// RolledBack means that no ledger has all that the mark covers.
	RolledBack Halt = "rolled back"
	// MarkLost means that the mark is missing or damaged.
	MarkLost Halt = "mark lost"
	// BehindMark means that only a ledger that does not answer may have all that the mark covers.
	BehindMark Halt = "behind the mark"
	// StoreDown means that the mark cannot be read or written.
	StoreDown Halt = "store down"
	// WitnessDown means the same of the witness's.
	WitnessDown Halt = "witness down"
	// WitnessOutdated means that the witness was changed after the latest choice that the replica's ledger knows of.
	WitnessOutdated Halt = "witness outdated"
	// LaterMark means that the ledger needs a later release or secret. Nothing was lost, so callers wait for that.
	LaterMark Halt = "later mark"
)

// Stops reports whether a halt that every voter has lasts until the operator brings something back, or restores the cluster.
func (h Halt) Stops() bool { return h == RolledBack || h == MarkLost }

// Halted returns the replica with the gravest halt, if every voter of the group that answered has one.
func (h Health) Halted(group ident.Shard) (gravest Replica, halted bool) {
	gravity := []Halt{WitnessDown, StoreDown, WitnessOutdated, LaterMark, BehindMark, MarkLost, RolledBack}
	for _, node := range h.Nodes {
		switch r, held := h.Replica(node.ID, group); {
		case !held:
		case r.Halt == "" && slices.Contains(r.Voters, node.ID):
			return Replica{}, false
		case slices.Index(gravity, r.Halt) > slices.Index(gravity, gravest.Halt):
			gravest = r
		}
	}
	return gravest, gravest.Halt != ""
}

// leftBehind reports whether a node runs an earlier release than another.
func (h Health) leftBehind(node NodeHealth) bool {
	return slices.ContainsFunc(h.Nodes, func(other NodeHealth) bool { return other.Protocol > node.Protocol })
}

// Outdated counts the machines that are turned away until their workers are upgraded.
func (h Health) Outdated() (machines int) {
	for _, node := range h.Nodes {
		machines = max(machines, node.Outdated)
	}
	return machines
}

// Replica returns a node's copy of a group.
func (h Health) Replica(node NodeID, group ident.Shard) (Replica, bool) {
	for _, n := range h.Nodes {
		if i := slices.IndexFunc(n.Replicas, func(r Replica) bool { return r.Group == group }); n.ID == node && i >= 0 {
			return n.Replicas[i], true
		}
	}
	return Replica{}, false
}

// Leader returns the node that leads a group in the highest term, or zero.
func (h Health) Leader(group ident.Shard) NodeID {
	var leader NodeID
	var term uint64
	for _, node := range h.Nodes {
		if r, _ := h.Replica(node.ID, group); r.Leading && r.Term >= term {
			leader, term = node.ID, r.Term
		}
	}
	return leader
}

// MayDelete reports whether a node may delete its replica of a group: the layout has moved the group off it, and
// the group's leader has confirmed that. Nothing else keeps a voter from losing its data.
func (h Health) MayDelete(node NodeID, id ident.Shard) bool {
	if int(id) >= len(h.Layout.Groups) {
		return false
	}
	group := h.Layout.Groups[id]
	return !slices.Contains(group.Members, node) && (group.Abandoned() || h.Settled(group))
}

// Settled reports whether a group has a leader, and exactly the members that it should.
func (h Health) Settled(group Group) bool {
	lead, led := h.Replica(h.Leader(group.ID), group.ID)
	return led && len(lead.Learners) == 0 &&
		slices.Equal(slices.Sorted(slices.Values(lead.Voters)), slices.Sorted(slices.Values(group.Members)))
}
