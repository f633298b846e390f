package core

import (
	"time"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/stored"
)

// TickInterval is how often the driver calls Tick. A starved driver should skip
// ticks, not make them up: time in which it could not listen is not silence.
const TickInterval = 25 * time.Millisecond

type ticks int64

const second = ticks(time.Second / TickInterval)

// Timing. It decides how long a failure stalls a group, and never what is safe.
const (
	heartbeatEvery = second / 10
	probeEvery     = second / 10
	// A follower gives up on a silent leader a little before it campaigns, so that
	// the others have too by the time that they are asked.
	forgetAfter   = 750 * second / 1000
	campaignAfter = 825 * second / 1000
	// rankStep separates the campaigns of successive voters.
	rankStep = second / 10
	// pollAgainAfter and electAgainAfter, and up to as much again at random, are
	// the waits after an unanswered pre-vote and after a split election.
	pollAgainAfter  = second / 4
	electAgainAfter = 4 * second / 10
	// orphanAfter is how long a former leader waits to see its proposals commit.
	orphanAfter = second / 2
	// hearAllFor is how long a restarted replica waits for every voter before it makes do with a majority and the mark.
	hearAllFor = second
	// reportLasts is how long a peer's report counts.
	reportLasts = second
	// leaversAnswerBy counts from a replica's start.
	leaversAnswerBy = 15 * second
	// The mark is read now and then, so that a replica knows what it could do if it had to lead.
	readMarkEvery, readMarkWithoutLeader = second, second / 4
	retryMarkAfter                       = second / 10
	// A leader makes way for one that has a better line to the store after failures or a silence this long.
	markFailsAfter, markHangsAfter = second, 3 * second
	// If none has, it holds on for this much longer. The store then counts as down, which callers learn from a group with no leader.
	holdOnFor = 7 * second
	// A node's store ails for a time after a call has failed, or has taken ailsAfter.
	ailsAfter, ailsFor = second, 10 * second
	// After a failed write a replica lets the others campaign first, and for much longer is not handed the lead.
	unwritableYields, unwritableUnfit = 2 * second, 60 * second
	// answersWithin is the longest silence of a peer that may be handed the lead.
	answersWithin = 3 * heartbeatEvery
	// settleFor is how long a preferred leader must be fit and answering before it takes over.
	settleFor, handBackAgainAfter = second, 10 * second
	// giveWayAfter is how long a leader has a handicap before it hands over.
	giveWayAfter, giveWayAgainAfter = 3 * heartbeatEvery, 2 * second
	// A leader gives up once no quorum has taken any of its entries for stallsAfter. That is longer than a follower takes to
	// own up to a disk that hangs. It then has a handicap for at least stallStands, and tries a large message now and then.
	stallsAfter, stallStands, tryBulkEvery = 5 * second, 30 * second, 2 * second
	// lagsAfter is how long a voter may lack a committed entry and still count as current.
	lagsAfter = 3 * second
	// keepLogFor lets a follower that was briefly away catch up from the log that a
	// snapshot has replaced. One that is being fed may extend it to keepLogAtMost, and for as long again
	// whenever it gains, until the log has keepLogTimes its usual most.
	keepLogFor    = 10 * second
	keepLogAtMost = 120 * second
	// A new chain's first commit waits this long for its snapshot to be stored.
	holdForChain = 2 * second
	// spillAfter is the longest that entries stay in the head, which every replica keeps reading.
	spillAfter       = 5 * second
	refillAgainAfter = 2 * second
	// A changed state is snapshotted after refreshAfter, or a second for every
	// refreshRate bytes of the last snapshot, so that a shrunken one frees its disk.
	refreshAfter = 60 * second
	refreshRate  = 2 << 20
)

// TimeToStore is how much longer a write of the head may take for its entries: a second for each whole MiB.
func TimeToStore(tail stored.Run) time.Duration { return time.Duration(tail.Bytes()>>20) * time.Second }

// Bounds on queues.
const (
	maxMessageBytes     = 1 << 20
	maxInflightMessages = 1024
	maxInflightBytes    = 8 << 20
	maxApplyingBytes    = 4 << 20
	maxUnappliedBytes   = 32 << 20
	maxHeldBytes        = 16 << 20
	maxWaiting          = 8192
	maxReads            = 1 << 15
	maxWriteBytes       = 4 << 20
	// nearBytes is how far behind a replica may be and still count as caught up.
	nearBytes = 4 << 20
	// mostSurplus is how many leads beyond its own a node may be handed by slow ones. Two let one of three nodes give way whole.
	mostSurplus = 2
	// logPerSnapshot is how many times the snapshot's size the log may grow.
	logPerSnapshot = 2
	keepLogTimes   = 3
)

// Limits are the sizes that a simulation shrinks to reach rare paths quickly.
type Limits struct {
	store.Sizes
	// MinLog is how far the log may grow however small the snapshot is.
	MinLog int64
	// KeepLog is whether to wait before dropping the log that a snapshot replaces.
	KeepLog bool
	// Spill is how many bytes of entries in the head are worth a segment.
	Spill int
	// ScrubEvery is how often a leader looks for holes in the store. Settle is how long that may take to make a write durable.
	ScrubEvery, Settle time.Duration
}

// DefaultLimits are those of a real node.
var DefaultLimits = Limits{
	Sizes: store.Sizes{Segment: 16 << 20, Cache: 8 << 20}, MinLog: 64 << 20, KeepLog: true,
	Spill: 64 << 10, ScrubEvery: 10 * time.Second, Settle: 10 * time.Minute,
}
