package policy_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/lab/long"
	"capline/internal/ledger/scribe"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
)

// A fleet is a kernel, its policy, and a model of machines and of the placers' lottery, in simulated time.
// Each step plans one entry and applies the one before, so the policy's view lags as a leader's does.
type fleet struct {
	t      testing.TB
	random *rand.Rand
	k      *kernel.Kernel
	p      *policy.Policy
	now    time.Duration
	step   time.Duration
	// gatherFor is how long a busy machine lets its results wait for each other, and holdFor the work that it asks to hold ahead.
	gatherFor, holdFor time.Duration
	// batches has machines ask and report as the agent does when tasks take seconds, in place of those two.
	batches bool
	// inputDelay is how long input waits at the placers, who say so unless they are coy.
	inputDelay time.Duration
	coy        bool
	// offers, if set, is the placers' choice of the machines whose bids a shard sees. Reports always pass.
	offers func(*machine) bool
	// otherShards is what the directory says that those have left.
	otherShards []feed.Backlog
	// crowding has the jobs that it says must wait for memory.
	crowding []ident.Job
	// customer has the next jobs, and groupBytes is the size of their groups.
	customer   uint32
	groupBytes uint64
	// down stands for an outage of the placers, and unsure for a directory whose leader is new.
	down, unsure bool

	machines []*machine
	owners   [][]*machine
	presence []roster.Presence
	// suspended enrollments are barred.
	suspended map[ident.Enrollment]bool
	version   uint64
	merges    int
	// work is how long a task takes at speed one.
	work func(id ident.Job, task ident.Task) time.Duration
	// read has, by the machines' own record, the groups that each enrollment got keys to.
	read map[ident.Job]map[[2]uint32]bool
	// granted is called for each new grant.
	granted func(*machine, *kernel.Grant)
	// changed is called for each task that a command has changed.
	changed func(kernel.Held)
	// replica, if set, applies every entry too.
	replica *kernel.Kernel
	// eachStep, if set, is called before the machines work.
	eachStep             func()
	requests, handedBack int

	steps  kernel.Entry
	flying kernel.Entry
	asks   []*policy.Ask
	// sent has the reports of each of asks, as they were before the scribe heard them.
	sent   [][]exchange.Report
	scribe scribe.Scribe
}

type machine struct {
	id             ident.Machine
	enrollment     ident.Enrollment
	cores          int
	memoryMiB      uint32
	lacks          spec.Abilities
	data, declined []spec.DataID
	shunned        []ident.Job
	speed          float64
	// behave may change a report, or return false to keep the task for ever. hasty machines take no time.
	behave func(*exchange.Report) bool
	hasty  bool
	// tells gives its word on a task that it holds, with each request.
	tells func(t task) exchange.Progress
	// amend changes each of its requests, as a depot does.
	amend func(*policy.Ask)
	// insistent machines ask at every step, whatever the placers say.
	insistent bool
	// A machine that owesElsewhere has work from another shard.
	owesElsewhere bool
	// A machine that wraps has bids whose numbers pass the highest.
	wraps bool
	// inputDelay is what its placer alone says.
	inputDelay time.Duration
	// onlyLots machines keep their budget: they take no fresh cards.
	onlyLots bool
	// away machines do nothing. Their tasks wait.
	awayUntil time.Duration
	// leaving is for how long it is about to lose its connection and its work.
	leaving time.Duration

	// nextTurn spaces the machines of an owner that is earning its allowance. Its first machine keeps it.
	nextTurn                      time.Duration
	seq                           uint64
	queue, running                []task
	reports                       []exchange.Report
	hoarded                       []task
	asking, prompt, halted        bool
	restarted, forgot, relisting  bool
	askedAt, offeredAt, restUntil time.Duration
	spentIn, restsIn              uint64
	taskTime, finishedAt          time.Duration
	// leftIdle is set while its bid stands for an idle core.
	leftIdle bool
	dealt    int
	pace     exchange.Pace
	advice   exchange.Advice
}

type task struct {
	job                 ident.Job
	id                  ident.Task
	arrives, work, ends time.Duration
}

func newFleet(t testing.TB, seed uint64) *fleet {
	f := &fleet{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), k: new(kernel.Kernel), step: 20 * time.Millisecond,
		gatherFor: 2 * time.Second, holdFor: time.Second, groupBytes: 1000,
		owners: make([][]*machine, 1), presence: make([]roster.Presence, 1), read: map[ident.Job]map[[2]uint32]bool{},
		suspended: map[ident.Enrollment]bool{},
	}
	f.takes(200*time.Millisecond, 200*time.Millisecond)
	f.failOver()
	return f
}

// takes gives each task a time drawn log-uniformly from a range.
func (f *fleet) takes(low, high time.Duration) {
	f.work = func(id ident.Job, task ident.Task) time.Duration {
		source := rand.NewPCG(binary.BigEndian.Uint64(id[:]), uint64(task)*0x9e3779b97f4a7c15)
		return time.Duration(between(float64(low), float64(high), float64(source.Uint64()>>11)/(1<<53)))
	}
}

func between(low, high, share float64) float64 { return low * math.Pow(high/low, share) }

// failOver loses the policy, and the entry that was on its way.
func (f *fleet) failOver() {
	for i, a := range f.asks {
		m := f.machines[a.Machine-1]
		m.asking, m.reports = false, append(m.reports, f.sent[i]...)
	}
	f.p, f.flying, f.asks = policy.New(f.k.View(), rand.New(rand.NewPCG(f.random.Uint64(), 2))), nil, nil
	for _, j := range f.k.Jobs() {
		f.p.Admit(j.Order().ID)
	}
	f.tell(feed.Update{}, 0)
}

// tell passes news from the directory, with the presence of the enrollments from first on.
func (f *fleet) tell(update feed.Update, first int) {
	update.From, update.To, update.Whole, update.Unsure = f.k.Version(), f.version, first == 0, f.unsure
	update.Backlogs, update.Crowding = append([]feed.Backlog{f.p.Backlog()}, f.otherShards...), f.crowding
	for e := max(1, first); e < len(f.presence); e++ {
		barred := f.suspended[ident.Enrollment(e)]
		update.Enrollments = append(update.Enrollments, feed.Enrollment{ID: ident.Enrollment(e), Presence: f.presence[e], Barred: barred, Suspended: barred})
	}
	f.p.Follow(update)
	f.steps = append(f.steps, scribe.News(f.k, update)...)
}

func (f *fleet) enroll(owners, each int) []*machine {
	if owners*each >= 100 {
		long.Test(f.t)
	}
	first, firstOwner := len(f.machines), len(f.owners)
	for range owners {
		e := ident.Enrollment(len(f.owners))
		f.owners, f.presence = append(f.owners, nil), append(f.presence, roster.Reachable)
		for range each {
			m := &machine{id: ident.Machine(len(f.machines) + 1), enrollment: e, cores: 1, speed: 1, memoryMiB: 4096, spentIn: math.MaxUint64}
			f.machines, f.owners[e] = append(f.machines, m), append(f.owners[e], m)
		}
	}
	f.tell(feed.Update{}, firstOwner)
	return slices.Clone(f.machines[first:])
}

func (f *fleet) setPresence(machines []*machine, presence roster.Presence) {
	for _, m := range machines {
		f.presence[m.enrollment] = presence
	}
	f.tell(feed.Update{}, 0)
}

// suspend bars some machines' owners, or lets them back in. A machine has then forgotten its tasks, until a reply shows that it holds some.
func (f *fleet) suspend(machines []*machine, barred bool) {
	for _, m := range machines {
		if f.suspended[m.enrollment] = barred; !barred {
			m.queue, m.running, m.reports, m.forgot = nil, nil, nil, true
		}
	}
	f.version++
	f.tell(feed.Update{}, 0)
	f.runUntil(time.Second, func() bool { return f.k.Version() == f.version })
}

func terms(groups, most uint32) job.Terms {
	return job.Terms{Groups: groups, Documents: uint64(groups), Cap: most, Checks: 1, Combine: true, Weight: 1}
}

func (f *fleet) change(update feed.Update) {
	f.version++
	f.tell(update, len(f.presence))
	for f.k.Version() < f.version {
		f.tick()
	}
}

// open starts a job of which nothing is uploaded.
func (f *fleet) open(terms job.Terms) *kernel.Job {
	order := job.Order{Terms: terms, Customer: f.customer, InputBytes: f.groupBytes * uint64(terms.Groups)}
	binary.BigEndian.PutUint64(order.ID[:], f.random.Uint64())
	binary.BigEndian.PutUint64(order.Seed[:], f.random.Uint64())
	f.read[order.ID] = map[[2]uint32]bool{}
	f.change(feed.Update{Open: []job.Order{order}})
	f.p.Admit(order.ID)
	return f.k.Job(order.ID)
}

func (f *fleet) submit(terms job.Terms) *kernel.Job {
	j := f.open(terms)
	f.steps = f.steps.Store(j.Order().ID, 0, terms.Groups, ident.Hash{})
	return j
}

func (f *fleet) merge(enrollments ...ident.Enrollment) {
	f.merges++
	f.change(feed.Update{FirstMerge: f.merges - 1, Merges: []roster.Merge{enrollments}})
}

func (f *fleet) runFor(d time.Duration) { f.runUntil(d, func() bool { return false }) }

func (f *fleet) runUntil(most time.Duration, done func() bool) bool {
	for end := f.now + most; !done(); f.tick() {
		if f.now >= end {
			return false
		}
	}
	return true
}

func (f *fleet) status(j *kernel.Job) job.Status { return jobstatus.Live(f.p, j) }

// finish runs a job to its end, which must come without a hold, and checks it from the machines' side.
func (f *fleet) finish(j *kernel.Job, within time.Duration) job.Status {
	f.t.Helper()
	began := f.now
	f.runUntil(within, func() bool { return j.Ended() || f.now%time.Second == 0 && f.status(j).State == job.Held })
	s := f.status(j)
	if s.State != job.Finished {
		f.t.Fatalf("after %v the job is %s with %d of %d groups and %d of %d combines accepted: %s",
			f.now-began, s.State, s.Accepted, s.Terms.Groups, s.CombinesAccepted, s.Combines, s.Reason)
	}
	f.t.Logf("finished in %v, at %.3f reads a group and a limit of %d", f.now-began, f.readsPerGroup(j), s.Limit)
	if most := f.largestExposure(j); most > int(s.Terms.Cap) {
		f.t.Fatalf("an enrollment read %d groups, against a cap of %d", most, s.Terms.Cap)
	}
	return s
}

// held runs until a job is held, and returns its status.
func (f *fleet) held(j *kernel.Job, hold job.Hold, within time.Duration) job.Status {
	f.t.Helper()
	f.runUntil(within, func() bool { return j.Ended() || f.now%time.Second == 0 && f.status(j).State == job.Held })
	s := f.status(j)
	if s.Hold != hold {
		f.t.Fatalf("at %v the job is %s (%q) with %d groups accepted, and should be held for %q: %s", f.now, s.State, s.Hold, s.Accepted, hold, s.Reason)
	}
	f.t.Logf("held at %v, at %.3f reads a group: %s", f.now, f.readsPerGroup(j), s.Reason)
	return s
}

func (f *fleet) resume(j *kernel.Job, giveUp bool) {
	end := f.now + time.Second
	f.answerHold(j, f.status(j).Notice, giveUp)
	f.runFor(end - f.now)
}

// answerHold does as a ledger does for a customer's call.
func (f *fleet) answerHold(j *kernel.Job, notice uint32, giveUp bool) {
	for {
		switch f.p.Resume(j.Order().ID, notice, giveUp) {
		case policy.ForKernel:
			f.steps = f.steps.Resume(j.Order().ID, j.Findings())
			return
		case policy.Answered:
			return
		}
		f.tick()
	}
}

func (f *fleet) readsPerGroup(j *kernel.Job) float64 {
	return float64(len(f.read[j.Order().ID])) / float64(j.Order().Terms.Groups)
}

func (f *fleet) largestExposure(j *kernel.Job) int {
	counts := make([]int, len(f.owners))
	for pair := range f.read[j.Order().ID] {
		counts[pair[0]]++
	}
	return slices.Max(counts)
}

func (f *fleet) readersOf(j *kernel.Job, group uint32) (readers int) {
	for pair := range f.read[j.Order().ID] {
		if pair[1] == group {
			readers++
		}
	}
	return readers
}

func (f *fleet) tick() {
	if f.now += f.step; f.eachStep != nil {
		f.eachStep()
	}
	if f.now%(500*time.Millisecond) == 0 && f.k.Version() == f.version {
		f.tell(feed.Update{}, len(f.presence))
	}
	conditions := policy.Conditions{Wall: time.Unix(1_800_000_000, 0).Add(f.now), Serving: true}
	var asks []*policy.Ask
	if !f.down {
		asks, conditions.Elapsed = f.gather(), f.step
	}
	entry, sent := append(kernel.NewEntry(nil), f.steps...), make([][]exchange.Report, len(asks))
	f.scribe.Reset()
	for i, a := range asks {
		sent[i] = slices.Clone(a.Request.Reports)
		f.scribe.Hear(f.k, a.Machine, a.Enrollment, &a.Request)
	}
	entry = entry.Decided(f.p.Plan(conditions, asks))
	for i, a := range asks {
		if a.Planned {
			bidSeq := a.Request.Seq
			if f.machines[a.Machine-1].wraps {
				bidSeq = -uint64(a.Offered)
			}
			entry = f.scribe.Turn(entry, i, bidSeq, a.Offers)
		}
	}
	if f.steps = nil; f.flying != nil {
		f.land()
	}
	f.flying, f.asks, f.sent = entry, asks, sent
}

func (f *fleet) land() {
	outcome := f.k.Apply(f.flying, true)
	if f.p.Observe(outcome.WithoutKeys(), f.asks); f.replica != nil {
		f.replica.Apply(f.flying, false)
	}
	for _, task := range outcome.Changed {
		if f.changed != nil {
			f.changed(task)
		}
	}
	for _, a := range f.asks {
		var reply kernel.Reply
		if a.Planned {
			reply, outcome.Replies = outcome.Replies[0], outcome.Replies[1:]
		}
		f.answer(a, &reply)
	}
}

// gather has every machine work for a step, and returns the requests of those that then have reason to ask.
func (f *fleet) gather() (asks []*policy.Ask) {
	offer := f.p.Offer()
	var idle []*machine
	for _, m := range f.machines {
		if m.awayUntil > f.now {
			continue
		}
		switch f.runTasks(m); {
		case m.asking:
		case m.restarted, m.relisting, m.insistent, len(m.reports) > 0 && (m.prompt || f.reportsAreDue(m)),
			len(m.running)+len(m.hoarded) > 0 && f.now-m.askedAt >= exchange.StillEvery:
			asks = append(asks, f.ask(m))
		case !m.onlyLots && len(m.running) < m.cores && offer.Cards > 0 && (m.restUntil <= f.now || m.restsIn != offer.Epoch) && m.spentIn != offer.Epoch:
			idle = append(idle, m)
		}
	}
	f.random.Shuffle(len(idle), func(i, j int) { idle[i], idle[j] = idle[j], idle[i] })
	for _, m := range idle[:min(uint64(len(idle)), 2*offer.Cards)] {
		asks = append(asks, f.bid(m))
	}
	for _, e := range offer.Called {
		if m := f.owners[e][f.random.IntN(len(f.owners[e]))]; !m.asking && m.awayUntil <= f.now && f.now-m.offeredAt > 100*time.Millisecond {
			asks = append(asks, f.bid(m))
		}
	}
	f.random.Shuffle(len(asks), func(i, j int) { asks[i], asks[j] = asks[j], asks[i] })
	return asks
}

func (f *fleet) reportsAreDue(m *machine) bool {
	if !f.batches {
		return len(m.queue) < m.cores/2+1 || f.now-m.askedAt > f.gatherFor
	}
	return f.now-m.finishedAt >= exchange.ResultsWait || len(m.running) == 0 || len(m.queue) == 0 && !m.leftIdle
}

func answer(id ident.Task) []byte { return fmt.Appendf(nil, "the result of %v", id) }

func (f *fleet) runTasks(m *machine) {
	if len(m.running) == 0 && len(m.queue) == 0 {
		return
	}
	for i := 0; i < len(m.running); i++ {
		t := m.running[i]
		if t.ends > f.now {
			continue
		}
		report := exchange.Report{Job: t.job, Task: t.id, Sealed: answer(t.id), WorkedMicros: uint64(t.work.Microseconds())}
		if m.taskTime += (t.work - m.taskTime) / 4; m.behave == nil || m.behave(&report) {
			if m.reports = append(m.reports, report); len(m.reports) == 1 {
				m.finishedAt = f.now
			}
		} else {
			m.hoarded, m.askedAt = append(m.hoarded, t), -time.Hour // a core that comes free asks
		}
		if m.running, i = slices.Delete(m.running, i, i+1), i-1; len(m.queue) > 0 {
			m.start(t.ends)
		}
	}
	for len(m.running) < m.cores && len(m.queue) > 0 {
		m.start(f.now)
	}
}

func (m *machine) start(at time.Duration) {
	t := m.queue[0]
	t.ends, m.queue = max(at, t.arrives)+t.work, m.queue[1:]
	m.running = append(m.running, t)
}

func (f *fleet) ask(m *machine) *policy.Ask {
	idle := max(0, m.cores-len(m.running)-len(m.queue))
	ahead := m.cores * int(min(32, 1+f.holdFor/max(m.taskTime, time.Millisecond)))
	if f.batches && m.taskTime > 0 {
		ahead = min(max(8, m.cores/2), int(2*exchange.ResultsWait*time.Duration(m.cores)/m.taskTime))
	}
	if m.taskTime == 0 {
		ahead = 0
	}
	n := min(len(m.reports), exchange.MaxGrants)
	a := &policy.Ask{Machine: m.id, Enrollment: m.enrollment, NoFresh: m.onlyLots, Urgent: exchange.UrgentRoom, Request: exchange.Request{
		Seq: m.seq + 1, Want: uint8(min(exchange.MaxGrants, max(0, idle+ahead-len(m.queue)))), Idle: uint8(idle),
		Drained: len(m.running)+len(m.queue) == 0 && n == len(m.reports) && !m.owesElsewhere,
		Cores:   uint16(m.cores), MemoryMiB: m.memoryMiB, Lacks: m.lacks, Data: m.data, Declined: m.declined, Shunned: m.shunned, Pace: m.pace, Reports: m.reports[:n:n],
	}}
	if m.tells != nil {
		for _, t := range slices.Concat(m.running, m.hoarded) {
			progress := m.tells(t)
			progress.Name = exchange.Name{Job: t.job, Task: t.id}
			a.Request.Progress = append(a.Request.Progress, progress)
		}
	}
	if m.amend != nil {
		m.amend(a)
	}
	if m.restarted || m.relisting {
		a.Request.Seq, a.Request.Halted = 0, m.halted
	}
	if !f.coy {
		a.InputDelay = max(f.inputDelay, m.inputDelay)
	}
	if f.offers != nil && !f.offers(m) {
		a.Request.Want, a.Request.Idle, a.Urgent = 0, 0, 0
	}
	m.reports, m.asking, m.askedAt = m.reports[n:], true, f.now
	return a
}

// bid is what a placer offers for a machine that has sent nothing.
func (f *fleet) bid(m *machine) *policy.Ask {
	reports, askedAt := m.reports, m.askedAt
	m.reports = nil
	a := f.ask(m)
	a.OnlyBid, a.Request.Drained = true, a.Request.Drained && len(reports) == 0
	m.reports, m.askedAt, m.offeredAt = reports, askedAt, f.now
	return a
}

func (f *fleet) answer(a *policy.Ask, reply *kernel.Reply) {
	m := f.machines[a.Machine-1]
	if m.asking = false; a.Planned {
		if !reply.Barred {
			m.relisting, m.forgot = m.forgot || m.relisting && !reply.Again, false
		}
		m.advice = a.Advice
		m.prompt, m.seq, m.restarted, m.pace = a.Prompt, reply.Seq, m.restarted && !reply.Again, a.Pace
	}
	if !a.OnlyBid {
		f.requests++
	} else if a.HandedBack {
		f.handedBack++
	}
	m.leftIdle = len(reply.Grants) < int(a.Request.Idle)
	switch a.Dry {
	case wire.Spent:
		m.spentIn = f.p.Offer().Epoch
	case wire.Resting:
		m.restUntil, m.restsIn = f.now+a.Rest, f.p.Offer().Epoch
	case wire.Earning:
		fellows := f.owners[m.enrollment]
		fellows[0].nextTurn = min(max(fellows[0].nextTurn, f.now)+a.Rest, f.now+a.Rest*time.Duration(len(fellows)))
		m.restUntil, m.restsIn = fellows[0].nextTurn, f.p.Offer().Epoch
	}
	for i := range reply.Grants {
		grant := &reply.Grants[i]
		t := task{job: grant.Order().ID, id: grant.Held().Task, arrives: f.now + f.inputDelay}
		if read := f.read[t.job]; read != nil {
			if !t.id.IsCombine() {
				read[[2]uint32{uint32(m.enrollment), t.id.Index()}] = true
			}
			for _, input := range grant.Inputs() {
				read[[2]uint32{uint32(m.enrollment), input.Group}] = true
			}
		}
		if m.dealt++; f.granted != nil {
			f.granted(m, grant)
		}
		if !m.hasty {
			t.work = time.Duration(float64(f.work(t.job, t.id)) / m.speed)
		}
		switch {
		case m.restarted:
		case t.id.IsCombine(), a.IsFirst(t.job):
			m.queue = slices.Insert(m.queue, 0, t)
		default:
			m.queue = append(m.queue, t)
		}
	}
}

// drop has a machine lose its connection and its work for a while.
func (f *fleet) drop(m *machine, d time.Duration) {
	m.awayUntil, m.restarted, m.queue, m.running, m.reports, m.hoarded = f.now+d, true, nil, nil, nil, nil
	f.p.Gone(m.id)
}

func (f *fleet) vary(machines []*machine, cores [2]int, speed [2]float64) {
	for _, m := range machines {
		m.cores = int(math.Round(between(float64(cores[0]), float64(cores[1]), f.random.Float64())))
		m.speed = between(speed[0], speed[1], f.random.Float64())
	}
}

// misbehave makes machines do something to a share of their reports.
func (f *fleet) misbehave(machines []*machine, share float64, how func(*machine, *exchange.Report) bool) {
	for _, m := range machines {
		before := m.behave
		m.behave = func(r *exchange.Report) bool {
			if f.random.Float64() < share {
				return how(m, r)
			}
			return before == nil || before(r)
		}
	}
}

func failWith(failure exchange.Failure) func(*machine, *exchange.Report) bool {
	return func(_ *machine, r *exchange.Report) bool {
		r.Failure, r.Sealed = failure, nil
		return true
	}
}

var fail = failWith(exchange.Crashed)

func lie(m *machine, r *exchange.Report) bool {
	r.Sealed = fmt.Appendf(nil, "the lie of %d about %v", m.id, r.Task)
	return true
}

func hoard(*machine, *exchange.Report) bool { return false }

func haste(machines []*machine) []*machine {
	for _, m := range machines {
		m.hasty = true
	}
	return machines
}

// onGroups limits a misbehaviour to some groups.
func onGroups(which func(group uint32) bool, how func(*machine, *exchange.Report) bool) func(*machine, *exchange.Report) bool {
	return func(m *machine, r *exchange.Report) bool {
		return r.Task.IsCombine() || !which(r.Task.Index()) || how(m, r)
	}
}
