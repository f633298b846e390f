package policy

import (
	"math"
	"slices"
	"time"

	"capline/internal/proto/ident"
)

// An evidence is why an attempt is copied. Each kind has its own share of a job's spare reads.
type evidence int

const (
	// Attempts that are delayed, or seem abandoned, may only be waiting for the servers. Slow ones are known to have reached their machines.
	delayed evidence = iota
	abandoned
	slow
	// The machines of disowned attempts have closed their connections, or say that they have no work. Their copies need no share.
	disowned
)

// smallJob is how many reads any job may spend on slow machines, if it has so many groups.
const smallJob = 4000

// copies spends a job's spare reads on the attempts that would end last.
type copies struct {
	job    *liveJob
	budget *budget
	// spent has the reads that each kind has taken. A copy of an abandoned attempt that decides its task is repaid twice,
	// so that share grows while machines really keep their tasks for good.
	spent   [disowned]int
	notedAt Moment
	// ifCutUp is what those of combines would take on top, if few could afford them and each part needed all of its readers.
	ifCutUp int
	// last is what the watch found in its last round, and next what it has found in this one.
	last, next round
}

type round struct {
	// wanted counts the attempts that a copy would beat, by the grade of the time that they have left.
	wanted [48]int
	// running counts the lots, and the copies of slow attempts on quick machines.
	// reserved is the reads that silent machines' attempts would take.
	running, reserved int
	// soonest is how long the job would still take with every attempt copied. One that ends by then holds nothing up.
	soonest time.Duration
}

// grade rises by two each time that a time doubles.
func grade(left time.Duration) int {
	return min(int(2*math.Log2(1+float64(left/beat))), len(round{}.wanted)-1)
}

// shareLeft is in reads. The shares for guesses are small, so that when the servers make everyone late they are soon spent.
// That for abandoned attempts has what one machine may hold on top, or a few copies that were kept too would use up a small job's.
// That for slow ones ends when it has taken as many as are still spare, so that later losses do not raise the limit.
// Where machines have left, it first leaves up to a read a group for those. Some of a share is kept for the last groups.
func (c *copies) shareLeft(kind evidence) int {
	groups, forLast := int(c.job.terms.Groups), c.few()
	unguessed := min(forLast, groups/200) + c.spent[slow] // guesses add little where machines tell
	if c.job.unfinishedGroups() <= forLast {
		forLast, unguessed = 0, 0
	}
	switch kind {
	case delayed:
		return min(1+groups/100-c.spent[kind], int(c.budget.spare)-c.last.reserved) - unguessed
	case abandoned:
		return 1 + groups/100 + firstHold - c.spent[kind]
	case slow:
		forLosses := min(groups, 32*(c.job.departures+c.last.reserved))
		return min(max(groups/4, min(groups, smallJob))-c.spent[kind], (int(c.budget.spare)-forLosses-c.spent[kind])/2-c.last.reserved) - forLast
	default:
		return int(c.budget.spare)
	}
}

// isDue reports whether it is the turn of an attempt that a copy would beat. The job ends sooner only if all that would end as late are copied too,
// so half of the share must cover those. The worst go first, and no more at a time than the quick owners can take.
func (c *copies) isDue(kind evidence, left time.Duration, quickOwners int) bool {
	at, worse := grade(left), 0
	c.next.wanted[at]++
	for _, n := range c.last.wanted[at+1:] {
		worse += n
	}
	return c.last.wanted[at] > 0 && c.covers(kind, worse+c.last.wanted[at]) && worse+c.last.running < quickOwners
}

func (c *copies) covers(kind evidence, attempts int) bool { return attempts <= (c.shareLeft(kind)+1)/2 }

// coversTheWorst reports whether any attempt's turn can come.
func (c *copies) coversTheWorst(kind evidence) bool {
	for _, n := range slices.Backward(c.last.wanted[:]) {
		if n > 0 {
			return c.covers(kind, n)
		}
	}
	return c.covers(kind, 1)
}

// few is how many groups count as a job's last. The whole job waits for each of those, and all their copies cost little.
func (c *copies) few() int {
	groups := int(c.job.terms.Groups)
	return min(groups/8, int(c.budget.readers)/8, max(128, groups/32))
}

// isLast counts combines by their reads.
func (c *copies) isLast(id ident.Task) bool {
	left := c.job.unfinishedGroups()
	if id.IsCombine() {
		left = int(c.job.Counts().Unsettled) * c.job.FanIn(id) / 2
	}
	return c.job.FreshLeft() == 0 && left < c.few()
}

// affordsSeconds reports whether a job can copy a task to gain little. On a large fleet a large job's last tasks are
// thousands of reads, most of them in combines, and any gain will do for each.
func (c *copies) affordsSeconds(id ident.Task) bool {
	groups := int(c.job.terms.Groups)
	return groups <= smallJob || c.spent[delayed]+c.spent[slow]+c.ifCutUp+c.job.FanIn(id)+c.costOfCutting(id) <= max(groups/64, smallJob/8)
}

func (c *copies) costOfCutting(id ident.Task) int {
	if c.job.FanIn(id) == 1 {
		return 0
	}
	return (c.job.terms.Quorum() - 1) * c.job.FanIn(id)
}

// isWorthDoubling reports whether one of a job's last groups should have an attempt to spare. That is so where machines often leave,
// since each round of copies would lose some again.
func (c *copies) isWorthDoubling(id ident.Task) bool {
	j := c.job
	return j.isOftenLeft() && !id.IsCombine() && j.FreshLeft() == 0 && j.size() > beat &&
		8*j.unfinishedGroups() <= c.shareLeft(slow)
}

// pay takes a copy out of the spare reads, if they have one.
func (c *copies) pay(kind evidence, id ident.Task) bool {
	if !c.budget.spend(id) {
		return false
	}
	if c.last.running++; kind != disowned {
		c.spent[kind] += c.job.FanIn(id)
	}
	if kind == delayed || kind == slow {
		c.ifCutUp += c.costOfCutting(id)
	}
	return true
}

// note leaves what copies have taken to the next leader, or each election would allow as many again.
func (c *copies) note(now Moment) {
	if note := &c.job.note; c.spent != note.Copies && now >= c.notedAt+beat {
		note.Copies, c.notedAt = c.spent, now
		c.job.saveNote()
	}
}
