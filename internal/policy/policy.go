// Package policy decides what a shard's kernel should do: which job a machine draws from and how many cards,
// when an attempt is late or lost, who gets a retry or a combine, and what the limit is.
//
// It runs on the leader, outside the log, and no promise but progress rests on it. It never names the card that a draw gives.
// Its state may be lost: a new leader rebuilds it from the kernel, the directory and the notes that it left with each job.
// docs/scheduling.md states its rules.
//
// A Policy has no I/O, clock or lock. Its caller passes the time, and keeps its calls apart from each other and from Kernel.Apply.
package policy

import (
	"math/rand/v2"
	"slices"
	"time"

	"capline/internal/base/paged"
	"capline/internal/kernel"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const (
	// surveyEvery is how often each job's figures are worked out again.
	surveyEvery = 100 * time.Millisecond
	// directorySilence is how long a shard goes on dealing without news from the directory.
	directorySilence = 10 * time.Second
)

// A Moment is a reading of the policy's clock, which runs only while machines can be served.
// So no outage makes an attempt late.
type Moment = time.Duration

// A Policy is one leader's, for one tenure.
type Policy struct {
	k      *kernel.Kernel
	random *rand.Rand
	// commands go into the next entry.
	commands kernel.Entry

	now     Moment
	wallMs  int64
	serving bool

	// runs is in the kernel's order, as of its version.
	runs     []*run
	numbered map[uint32]*run
	version  uint64
	surveyAt Moment

	fleet
	market
	lots
	// watched has each machine that holds work, once, in the order in which they are next looked at.
	watched []watch
	delay   time.Duration

	// Scratch space for Plan and Observe.
	turn    kernel.Turn
	touched []touch
	// warmth takes what is read only to have it in the cache.
	warmth int
}

// A run is a job that has not ended, and what the policy knows of it.
type run struct {
	job  *kernel.Job
	note job.Note
	// admitted is set once the ledger can make the job's keys, and ended once the policy has seen it end.
	admitted, ended bool
	// These hold what is known of the tasks that need work.
	groupStates, combineStates paged.List[taskState]
	// awaited counts the attempts that are waited for.
	awaited int
	// scanned is how far the tasks that an earlier leader left have been looked at, and scanEnd where they end.
	scanned, scanEnd ident.Task
	// grantedAt is when a task was last given out.
	grantedAt Moment

	pacing
	dealing
	retries
	combining
	budget
	supply
	// late lists the attempts that are overdue and still waited for.
	late []claim
	// invited counts, by deck, the cards that have been promised by lot. No lot is drawn for a deck before lotAt.
	invited [kernel.Decks]int
	lotAt   [kernel.Decks]Moment
}

// New returns the policy of a new leader, whose kernel has applied every earlier entry.
func New(k *kernel.Kernel, random *rand.Rand) *Policy {
	p := &Policy{k: k, random: random, numbered: map[uint32]*run{}}
	p.followJobs()
	// An owner has one vote on a task, so of its machines that have taken that over from each other only one is waited for.
	type attempt struct {
		ident.Enrollment
		kernel.Held
	}
	awaited := map[attempt]bool{}
	for id := range ident.Machine(k.Machines()) {
		enrollment, held := k.Holdings(id)
		if enrollment == 0 {
			continue
		}
		m := p.meet(id, enrollment)
		for _, h := range held {
			if r := p.numbered[h.Job]; r != nil {
				if p.hold(id, m, r, h.Task); awaited[attempt{enrollment, h}] {
					p.writeOff(&m.held[len(m.held)-1])
				}
				awaited[attempt{enrollment, h}] = true
			}
		}
	}
	return p
}

// followJobs starts a run for each job that is new, and ends those whose jobs have ended or gone.
func (p *Policy) followJobs() {
	if p.version != p.k.Version() {
		p.version = p.k.Version()
		for _, j := range p.k.Jobs() {
			if p.numbered[j.Number()] == nil && (!j.Ended() || job.ReadNote(j.Note()).EndedMs == 0) {
				p.start(j)
			}
		}
	}
	p.runs = slices.DeleteFunc(p.runs, func(r *run) bool {
		if r.job.Ended() && p.wallMs != 0 {
			r.note.EndedMs = p.wallMs
			p.saveNote(r)
			delete(p.numbered, r.job.Number())
			*r = run{job: r.job, ended: true} // machines' holdings may point to it for long
		}
		return r.ended
	})
}

func (p *Policy) start(j *kernel.Job) {
	r := &run{job: j, note: job.ReadNote(j.Note()), grantedAt: p.now}
	r.share, r.pass = j.Order().Terms.Weight, p.virtualTime
	r.retrying, r.parked, r.votes = map[ident.Task]bool{}, map[ident.Task]bool{}, map[ident.Task][]vote{}
	_, frontier := j.Window()
	r.scanEnd = ident.GroupTask(max(frontier, j.Counts().Combines))
	p.runs, p.numbered[j.Number()], p.surveyAt = append(p.runs, r), r, p.now
}

func (p *Policy) runOf(id ident.Job) *run {
	if j := p.k.Job(id); j != nil {
		return p.numbered[j.Number()]
	}
	return nil
}

// Admit tells that the ledger can now make a job's keys. Until then nothing of it is dealt.
func (p *Policy) Admit(id ident.Job) {
	if r := p.runOf(id); r != nil && !r.admitted {
		r.admitted, p.surveyAt = true, p.now
	}
}

// Busy reports whether time should pass in small steps, because a job has work or a command is waiting.
func (p *Policy) Busy() bool {
	return len(p.commands) > 0 || slices.ContainsFunc(p.runs, func(r *run) bool { return r.job.Dealing() && !r.hopeless })
}

// Turnaround is how long a task of the quickest job takes to come back: its mean time, if it has been timed, and the links' delay.
func (p *Policy) Turnaround() (quickest time.Duration) {
	for i, r := range p.runs {
		if mean := time.Duration(r.taskSeconds(p.now) * float64(time.Second)); i == 0 || mean < quickest {
			quickest = mean
		}
	}
	return quickest + p.delay
}

// Pressing reports whether commands wait for the next entry.
func (p *Policy) Pressing() bool { return len(p.commands) > 0 }

func (p *Policy) saveNote(r *run) { p.commands = p.commands.SetNote(r.id(), r.note.Encode()) }

func (r *run) id() ident.Job { return r.job.Order().ID }

func (r *run) terms() *job.Terms { return &r.job.Order().Terms }

// mayDeal reports whether a job's tasks should be given out now.
// A shard out of touch with the directory may have missed a merge or a revocation.
func (p *Policy) mayDeal(r *run) bool {
	return p.serving && p.now-p.followedAt <= directorySilence &&
		r.admitted && !r.ended && r.job.Dealing() && !r.hopeless && !r.failing()
}

// tick does whatever the passing of time calls for.
func (p *Policy) tick() {
	p.followJobs()
	p.checkWatched()
	if p.now >= p.surveyAt {
		p.surveyAt = p.now + surveyEvery
		p.surveyFleet()
		for _, r := range p.runs {
			r.measure(p.now)
		}
		for _, r := range p.runs {
			p.survey(r)
		}
	}
	for _, r := range p.runs {
		p.scan(r)
		p.formCombines(r)
		if p.mayDeal(r) {
			p.drawLots(r)
		}
	}
	p.reviewInvitations()
}

func (p *Policy) survey(r *run) {
	if r.note.OpenedMs == 0 {
		r.note.OpenedMs = p.wallMs
		p.saveNote(r)
	}
	// A result's size follows from its group's stamp, so only a customer's own header can make this true.
	if r.terms().Function.Format != 0 && r.job.LeastResultBytes() > r.terms().Reservation() {
		p.commands = p.commands.Cancel(r.id(), "its groups hold more documents than its manifest declares")
	}
	p.expectEnd(r)
	if r.surveyed = p.informed; !p.informed || !r.job.Inherited() {
		return
	}
	p.surveyBudget(r)
	p.surveyWindow(r)
	p.chaseLate(r)
	p.admitRetries(r)
}

// scanStep is how many of an earlier leader's tasks are looked at for each entry, which takes about a millisecond.
const scanStep = 1 << 17

// scan takes up the tasks of an earlier leader, a part at a time so that dealing need not wait for it.
func (p *Policy) scan(r *run) {
	_, frontier := r.job.Window()
	for end := min(r.scanEnd, r.scanned+scanStep); r.scanned < end; r.scanned++ {
		id := r.scanned
		if id.IsCombine() && id.Index() >= r.job.Counts().Combines || !id.IsCombine() && id.Index() >= frontier {
			continue
		}
		if r.job.Verdict(id).NeedsWork() {
			p.review(r, id)
		}
		if !id.IsCombine() {
			r.pool(id.Index())
		}
	}
}
