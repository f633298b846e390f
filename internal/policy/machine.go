package policy

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

const (
	// A machine may hold firstHold tasks on its own word, and holdGrowth more for each that it has delivered, up to firstHold a core.
	firstHold, holdGrowth = exchange.FirstHeld, 4
	// A machine's pace is taken as if it had also run paceDoubt tasks at an even one, or the quickest would be the luckiest.
	paceDoubt = 3
)

// A machine is what one has said of itself, what it holds, and its record. What it says bears on what it gets, and on nothing else.
type machine struct {
	enrollment ident.Enrollment
	cores      int
	memoryMiB  uint32
	noModules  bool
	// data lists what it has of jobs' data, and declined what it will not fetch.
	data, declined []spec.DataID
	// pace is its time for a task over the mean of the task's job.
	pace float32

	// heardAt is when it last sent a request, and reportedAt a report. It is gone if its connection has closed since.
	heardAt, reportedAt Moment
	gone, inFlight      bool
	// bidUntil is for how long its last bid shows that it takes work, and idleUntil that it has an idle core.
	bidUntil, idleUntil Moment
	held                []holding
	// holdsKeyless is set if it has a task of a job whose key the ledger has long been without.
	holdsKeyless bool

	// prompt is set if it was last told to report each result at once.
	prompt bool

	// delivered counts its results, and confirmed those that were accepted.
	delivered, confirmed int
	score                score
	// slowAt is the last job for which it was far slower than another reader.
	slowAt *liveJob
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
	// calledUntil is set once its machine has been called back to it.
	calledUntil Moment
	// Before remindAt its machine is not told again that it holds the task.
	remindAt Moment
	task     ident.Task
	// workedMicros is what the report says that is on its way, if reported.
	workedMicros uint32
	reported     bool
	// neglected is set while the machine says that it has no work left.
	neglected bool
	// interrupted is set if it was awaited when a bar, a long silence or a missing key kept its machine from it, until it is awaited again.
	interrupted bool
	// copied is set if another machine was slow with its task.
	copied bool
	stage  stage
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

// moveTo keeps the job's count of late attempts.
func (h *holding) moveTo(to stage) {
	if h.stage == overdue {
		h.job.late--
	}
	if h.stage = to; h.stage == overdue {
		h.job.late++
	}
}

// declare takes a machine's word on what it lends.
func (m *machine) declare(q *exchange.Request) {
	m.cores, m.memoryMiB, m.noModules = max(1, int(q.Cores)), q.MemoryMiB, q.NoModules
	m.data, m.declined = q.Data, q.Declined
}

// believe takes a machine's word on its pace. That it is quick counts only once a result of its has been confirmed here,
// since a lie takes no time.
func (m *machine) believe(pace exchange.Pace) {
	n := float32(pace.Tasks)
	if m.pace = (float32(pace.Time)/exchange.EvenPace*n + paceDoubt) / (n + paceDoubt); m.confirmed == 0 {
		m.pace = max(m.pace, 1)
	}
}

// timeFor is what a machine's time for a task adds to its job's, beside the quickest time for the same result.
// One that is far above that counts in full only once, so that no one machine sets a job's times.
func (m *machine) timeFor(j *liveJob, micros, quickest uint32) time.Duration {
	worked, most := time.Duration(micros)*time.Microsecond, farOff*time.Duration(quickest)*time.Microsecond+surveyEvery
	if worked > most && m.slowAt != j {
		m.slowAt = j
		return worked
	}
	return min(worked, most)
}

// fits reports whether a machine can run a job's tasks. Every way of dealing asks this.
func (m *machine) fits(j *liveJob) bool { return m.willFit(j) && m.hasDataOf(j) }

// willFit reports whether it can once it has fetched the job's data.
func (m *machine) willFit(j *liveJob) bool {
	return (!m.noModules || j.terms.Function.IsBuiltIn()) && m.hasMemoryFor(j) && !slices.Contains(m.declined, j.dataID)
}

func (m *machine) hasMemoryFor(j *liveJob) bool {
	return m.memoryMiB == 0 || uint64(m.memoryMiB) >= j.memoryMiB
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

// doubtful counts the tasks that a machine should have reported on by now, or that another was late with.
func (m *machine) doubtful() int {
	return m.count(func(h *holding) bool { return h.stage != onTime || h.copied })
}

// hasDisowned reports whether a machine says that it has no work, though a task of its is late. Its cores, a mere claim, would hide that.
func (m *machine) hasDisowned() bool {
	return m.count(func(h *holding) bool { return h.neglected && h.stage != onTime }) > 0
}

// load returns how many tasks a machine holds and has not reported on, and their core time.
func (m *machine) load() (n int, work time.Duration) {
	for i := range m.held {
		if h := &m.held[i]; !h.reported && !h.job.over {
			n, work = n+1, work+h.job.usualTask(m.pace)
		}
	}
	return n, work
}

// waitForCore is about how long a further task would wait on a machine that has such a load.
func (m *machine) waitForCore(n int, work time.Duration) time.Duration {
	if n < m.cores {
		return 0
	}
	return work / time.Duration(m.cores)
}
