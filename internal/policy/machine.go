package policy

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

const (
	// A machine may hold firstHold tasks on its own word, and holdGrowth more for each that it has delivered, up to firstHold a core.
	firstHold, holdGrowth = exchange.FirstHeld, 4
	// A pace from one task is taken to be 1+paceDoubt times nearer to the usual one, or the quickest would be the luckiest.
	paceDoubt = 1.5
)

// A machine is what one has said of itself, what it holds, and its record. What it says bears on what it gets, and on nothing else.
type machine struct {
	id         ident.Machine
	enrollment ident.Enrollment
	cores      int
	memoryMiB  uint32
	noModules  bool
	lacks      spec.Abilities
	// data lists what it has of jobs' data, and declined what it will not fetch.
	data, declined []spec.DataID
	// pace is its core time for a task over the task's size, and saidPace its bare word on that, if any.
	// timedPace is the least that paceAt can be, by the shard's own clock.
	pace, saidPace, timedPace float32
	// leastPace is what its unfinished tasks have shown. It counts only while its pace rests on few tasks.
	// ownPace is its pace without that, so that to keep a task earns it no more time.
	leastPace, ownPace float32

	// heardAt is when it last sent a request, and reportedAt a report. It is gone if its connection has closed since.
	heardAt, reportedAt Moment
	gone, inFlight      bool
	// It has left so many times, last at leftAt, and been gone for so long in all.
	departures      int
	leftAt, goneFor Moment
	contact
	// cameBack is set from its return after a long silence until it delivers a result.
	cameBack bool
	// metAt is when anything of its last came.
	metAt Moment
	// bidUntil is for how long its last bid shows that it takes work, and idleUntil that it has an idle core.
	bidUntil, idleUntil Moment
	held                []holding
	// jobs has the bits of those that it holds tasks of, and lookedAt is when the watch last came by.
	jobs     uint64
	lookedAt Moment
	// holdsKeyless is set if it has a task of a job whose key the ledger has long been without.
	holdsKeyless bool

	// prompt is set if it was last told to report each result at once.
	prompt bool

	// delivered counts its results, confirmed those that were accepted, and timings the latest that the shard timed.
	delivered, confirmed, timings int
	score                         record
	// keptAt is the last job of which it kept a task too long. That job does not wait for it again.
	keptAt *liveJob
	// inVain counts the turns in a row in which it answered a call and drew nothing. It may answer none before deafUntil.
	inVain    int
	deafUntil Moment
}

// A holding is a task that a machine was granted and has not reported on.
type holding struct {
	job *liveJob
	// dealtAt is zero if an earlier leader dealt it.
	dealtAt Moment
	// Its input waited at the placer for inputDelay, and then it waited for the tasks before it for up to queuedFor.
	inputDelay, queuedFor time.Duration
	// relayedUntil is set once its owner's other machines have been asked to take it over.
	// firstRelayAt is set if it was itself taken over, to when its owner's attempt first changed machines.
	relayedUntil, firstRelayAt Moment
	// Until expectedUntil its machine may well come back to it, though it is lost.
	expectedUntil Moment
	// takenUpAt is when its machine came back to it after an interruption, and may have had to start it over.
	takenUpAt Moment
	// Until keylessUntil its machine may have been kept from it by the ledger's lack of the job's key.
	keylessUntil Moment
	// calledUntil is set once its machine has been called back to it.
	calledUntil Moment
	// Before remindAt its machine is not told again that it holds the task.
	remindAt Moment
	task     ident.Task
	// By its machine's word cores have spent so long on it, and it ends at saidDueAt. promisedAt is the soonest that it has said.
	spent                 time.Duration
	saidDueAt, promisedAt Moment
	// awayFor is how long its machine has been seen to be away.
	awayFor time.Duration
	// reported is set while its report is on its way, by which serial is its longest piece's share.
	serial   float32
	reported bool
	// arrived is set once its machine has told of its progress.
	arrived bool
	// neglected is set while the machine says that it has no work left.
	neglected bool
	// interrupted is set if it was awaited when a bar, a long silence or a missing key kept its machine from it, until it is awaited again.
	interrupted bool
	// copied is set if another machine was slow with its task.
	copied  bool
	stage   stage
	earlier earlier
	waits
}

type stage uint8

const (
	onTime stage = iota
	overdue
	// writtenOff attempts are no longer waited for. Their results still count.
	writtenOff
)

// startedAt is when the time that an attempt may take began.
func (h *holding) startedAt() Moment { return max(h.dealtAt, h.takenUpAt) }

// mayBeForgotten reports whether a bar or a missing key may have had its machine drop it. This leader would not know of an earlier one's bar.
func (h *holding) mayBeForgotten() bool { return h.interrupted || h.startedAt() == 0 }

// moveTo keeps the job's counts of late attempts, and of those that wait.
func (h *holding) moveTo(to stage) {
	if h.stage != writtenOff {
		h.job.waiting[h.waiting]--
	}
	if to != writtenOff {
		h.job.waiting[h.waiting]++
	}
	if h.stage == overdue {
		h.job.late--
	}
	h.stage = to
	if h.stage == overdue {
		h.job.late++
	}
}

func (m *machine) leave(now Moment) {
	if !m.gone {
		m.gone, m.leftAt, m.departures = true, now, m.departures+1
	}
}

func (m *machine) arrive(now Moment) {
	if m.gone {
		m.goneFor += now - m.leftAt
	}
	m.heardAt, m.gone = now, false
}

// restarts is how many times longer some work takes a machine for its leaving, since it then loses the pieces that it is on.
func (m *machine) restarts(work time.Duration, now Moment) float32 {
	if m.departures == 0 {
		return 1
	}
	return min(2*farOff, 1+2*float32(m.departures)*float32(work)/float32(now-m.goneFor+LostAfter/2))
}

// declare takes a machine's word on what it lends.
func (m *machine) declare(q *exchange.Request) {
	m.cores, m.memoryMiB, m.noModules = max(1, int(q.Cores)), q.MemoryMiB, q.NoModules
	m.lacks, m.data, m.declined = q.Lacks, q.Data, q.Declined
}

// believe takes a machine's word on its pace.
func (m *machine) believe(pace exchange.Pace, usual float32) {
	said, doubt := float32(max(1, pace.Time))/exchange.EvenPace, 1+paceDoubt/float32(pace.Tasks)
	m.saidPace = 0
	if pace.Tasks > 0 {
		m.saidPace = said
	}
	m.pace = min(max(usual, said/doubt), said*doubt)
	if m.confirmed == 0 && m.score.faults > 0 {
		m.pace = max(m.pace, usual) // a lie takes no time
	}
	m.ownPace = m.pace
	if pace.Tasks < leastBurst {
		m.pace = max(m.pace, m.leastPace)
	}
}

// noteSlowness takes a machine's word that a group is unfinished, which is as if it were a long one and had just ended.
// The slowest machines may never finish a task, since theirs are called off.
func (m *machine) noteSlowness(h *holding, worked time.Duration) {
	if j := h.job; j.groupTime.Samples >= enoughTasks && !h.task.IsCombine() && h.dealtAt != 0 {
		m.leastPace = max(m.leastPace, float32(worked)/float32(j.long))
	}
}

// paceAt is for a task of which some share is its longest piece. The machine's cores share the rest.
func (m *machine) paceAt(serial float32) float32 {
	return m.pace * (serial + (1-serial)/float32(m.cores))
}

// time adds a group that has just come back to the shard's own timing, less what it may have waited.
// Tasks differ, so an eighth is taken off.
func (m *machine) time(h *holding, now Moment) {
	if j := h.job; h.dealtAt != 0 && !h.task.IsCombine() && j.groupTime.Samples > 0 {
		took := now - h.startedAt() - h.inputDelay - h.queuedFor - h.awayFor - h.seenWait
		m.timings = min(m.timings+1, 2*scoreWindow)
		m.timedPace += (float32(max(0, took).Seconds()/j.size().Seconds())*7/8 - m.timedPace) / float32(m.timings)
	}
}

// fits reports whether a machine can run a job's tasks. Every way of dealing asks this.
func (m *machine) fits(j *liveJob) bool { return m.willFit(j) && m.hasDataOf(j) }

// willFit reports whether it can once it has fetched the job's data, if it is sure to. A stranger may have that.
func (m *machine) willFit(j *liveJob) bool {
	return (!m.noModules || j.terms.Function.IsBuiltIn()) && m.isEquippedFor(j) && !slices.Contains(m.declined, j.dataID) &&
		(!j.holdersSuffice || m.enrollment == 0 || m.hasDataOf(j))
}

// isEquippedFor goes by what does not change from job to job: its memory and its abilities.
func (m *machine) isEquippedFor(j *liveJob) bool {
	return (m.memoryMiB == 0 || uint64(m.memoryMiB) >= j.memoryMiB) && m.lacks&j.terms.Function.Needs == 0
}

func (m *machine) hasDataOf(j *liveJob) bool {
	return j.terms.Function.Data.Bytes == 0 || slices.Contains(m.data, j.dataID)
}

// mostHeld is how many tasks a machine may hold, since its cores are only a claim.
// What earlier leaders dealt may never be reported, so it leaves one place for other jobs: the last that the kernel allows.
// That takes evidence that no hoarder can give: a hand that only results can have earned, or a key that this ledger lacks.
func (m *machine) mostHeld() int {
	earned := min(exchange.MaxHeld-1, firstHold*m.cores, firstHold+holdGrowth*m.delivered)
	if inherited := m.count(func(h *holding) bool { return h.dealtAt == 0 }); inherited > firstHold || m.holdsKeyless {
		return max(earned, min(inherited+1, exchange.MaxHeld))
	}
	return earned
}

func (m *machine) find(j *liveJob, task ident.Task) *holding {
	for i := range m.held {
		if h := &m.held[i]; h.task == task && h.job == j {
			return h
		}
	}
	return nil
}

// named finds a task that the machine has yet to report on.
func (m *machine) named(name exchange.Name) *holding {
	for i := range m.held {
		if h := &m.held[i]; h.task == name.Task && !h.reported && h.job.order.ID == name.Job {
			return h
		}
	}
	return nil
}

// count is how many of the tasks that a machine has yet to report on pass a test.
func (m *machine) count(test func(*holding) bool) (n int) {
	for i := range m.held {
		if h := &m.held[i]; !h.reported && !h.job.over && test(h) {
			n++
		}
	}
	return n
}

// isAwaited reports whether any job waits for a task of the machine's.
func (m *machine) isAwaited() bool {
	return slices.ContainsFunc(m.held, func(h holding) bool { return h.stage != writtenOff && !h.job.over })
}

func (m *machine) holds(j *liveJob) int { return m.count(func(h *holding) bool { return h.job == j }) }

// doubtful counts the tasks that a machine should have reported on by now.
func (m *machine) doubtful() int {
	return m.count(func(h *holding) bool { return h.stage != onTime })
}

// hasDisowned reports whether a machine says that it has no work, though a task of its is late. Its cores, a mere claim, would hide that.
func (m *machine) hasDisowned() bool {
	return m.count(func(h *holding) bool { return h.neglected && h.stage != onTime }) > 0
}

// load returns how many tasks a machine holds and has not reported on, and their core time.
// Results that the ledger keeps waiting do not count, or they would keep the machine from other jobs.
func (m *machine) load() (n int, work time.Duration) {
	for i := range m.held {
		if h := &m.held[i]; !h.reported && !h.job.over && (h.waiting != sending || h.job.resultsWait == job.ResultsMove) {
			n, work = n+1, work+h.job.usualTask(m.pace)
		}
	}
	return n, work
}

// waitForCore is about how long a further task would wait on a machine that has so much work, and cores for so many more tasks.
func (m *machine) waitForCore(idle int, work time.Duration) time.Duration {
	if idle > 0 {
		return 0
	}
	return work / time.Duration(m.cores)
}
