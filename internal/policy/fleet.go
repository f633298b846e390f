package policy

import (
	"math"
	"slices"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

const (
	// A machine's score is its share of faults in about its last scoreWindow attempts, and halves in scoreHalfLife.
	scoreWindow   = 8
	scoreHalfLife = 10 * time.Minute
	// A machine is in good standing while its score is within tolerance of the fleet's lower quartile.
	tolerance = 0.25
	// Beyond that it rests after each fault, twice as long for each restStep of score.
	shortestRest, longestRest = 250 * time.Millisecond, 4 * time.Minute
	restStep                  = 1.0 / 16

	// A machine may hold firstHold tasks on its own word, and holdGrowth more for each that it has delivered.
	firstHold, holdGrowth = 16, 4

	// The fleet's quartiles are taken from a sample of machines, each counted once, since bad machines ask most.
	sampleSize  = 256
	sampleEvery = time.Second
)

// fleet is what the shard knows of machines and owners.
type fleet struct {
	machines []machine
	// met lists the machines that have come to this shard.
	met []ident.Machine
	// owners is indexed by enrollment.
	owners []owner

	// informed is set once the directory has told of every enrollment, and followedAt is when it last said anything.
	informed   bool
	followedAt Moment
	// known has one enrollment of each owner that was seen in the last day and is not barred, and reachable those that are there now.
	known, reachable []ident.Enrollment
	recount          bool
	merges           int

	sampledAt Moment
	// usualScore is the lower quartile of scores. A fifth of machines beat quickPace.
	usualScore, quickPace float32
}

type machine struct {
	enrollment ident.Enrollment
	cores      int
	memoryMiB  uint32
	noModules  bool
	// heardAt is when it last sent a request, and reportedAt a report. It is gone if its connection has closed since.
	heardAt, reportedAt     Moment
	gone, inFlight, watched bool
	held                    []holding

	// delivered counts its results, and finished those that were accepted.
	delivered, finished int
	// pace is its time for a task over the mean of the task's job.
	pace  float32
	score float32
	// faultAt is when score last rose.
	faultAt, restUntil Moment
}

type owner struct {
	presence roster.Presence
	// machines lists those that have come to this shard.
	machines    []ident.Machine
	invitations []invitation
	listed      bool
}

func (f *fleet) owner(e ident.Enrollment) *owner {
	f.owners = roster.Grow(f.owners, e)
	return &f.owners[e]
}

func (p *Policy) meet(id ident.Machine, e ident.Enrollment) *machine {
	p.machines = roster.Grow(p.machines, id)
	m := &p.machines[id]
	if m.enrollment != e {
		if m.enrollment == 0 {
			p.met = append(p.met, id)
		}
		m.enrollment, m.cores, m.pace, m.heardAt = e, 1, 1, p.now
		p.owner(e).machines = append(p.owner(e).machines, id)
	}
	return m
}

// Informed reports whether the policy has had an update that was Whole.
func (p *Policy) Informed() bool { return p.informed }

// Follow takes news from the directory, and passes on to the kernel what concerns it, if anything.
func (p *Policy) Follow(update feed.Update) (passedOn bool) {
	p.followedAt, p.informed = p.now, p.informed || update.Whole
	var bars []feed.Enrollment
	for _, e := range update.Enrollments {
		p.owner(e.ID).presence, p.recount = e.Presence, true
		if e.Barred != p.k.Barred(e.ID) {
			bars = append(bars, feed.Enrollment{ID: e.ID, Barred: e.Barred})
		}
	}
	if update.Shares != nil {
		p.shares = update.Shares
	}
	if passedOn = update.To > p.k.Version() || len(bars)+len(update.Machines) > 0; passedOn {
		update.Enrollments, update.Whole, update.Shares = bars, false, nil
		p.commands = p.commands.Follow(&update)
	}
	p.surveyAt = p.now
	return passedOn
}

func (p *Policy) surveyFleet() {
	if p.recount || p.merges != p.k.MergeCount() || p.now >= p.sampledAt+sampleEvery {
		p.countOwners()
	}
	if p.now < p.sampledAt+sampleEvery {
		return
	}
	p.sampledAt = p.now
	var scores, paces []float32
	for i := range min(sampleSize, len(p.met)) {
		if len(p.met) > sampleSize {
			i = p.random.IntN(len(p.met))
		}
		m := &p.machines[p.met[i]]
		if m.finished > 0 || m.score > 0 {
			scores = append(scores, p.scoreOf(m))
		}
		if m.finished > 0 {
			paces = append(paces, m.pace)
		}
	}
	p.usualScore, p.quickPace = quantile(scores, 4, 0), quantile(paces, 5, 1)
}

// quantile returns the value that one in so many is below.
func quantile(values []float32, oneIn int, ifNone float32) float32 {
	if len(values) == 0 {
		return ifNone
	}
	slices.Sort(values)
	return values[len(values)/oneIn]
}

func (p *Policy) countOwners() {
	p.known, p.reachable, p.recount, p.merges = p.known[:0], p.reachable[:0], false, p.k.MergeCount()
	// The most present enrollment stands for an owner that has several. Equals take turns by lot,
	// since one may count as reachable for minutes after its last machine has gone.
	stands, equals := map[ident.Enrollment]ident.Enrollment{}, map[ident.Enrollment]int{}
	count := func(e ident.Enrollment) {
		if p.known = append(p.known, e); p.owners[e].presence == roster.Reachable {
			p.reachable = append(p.reachable, e)
		}
	}
	var merged []ident.Enrollment
	for i := range p.owners {
		e := ident.Enrollment(i)
		switch lowest := p.k.Owner(e); {
		case p.owners[e].presence == roster.Absent || p.k.Barred(e):
		case !p.k.Merged(e):
			count(e)
		case stands[lowest] == 0:
			stands[lowest], equals[lowest], merged = e, 1, append(merged, lowest)
		case p.owners[e].presence > p.owners[stands[lowest]].presence:
			stands[lowest], equals[lowest] = e, 1
		case p.owners[e].presence == p.owners[stands[lowest]].presence:
			if equals[lowest]++; p.random.IntN(equals[lowest]) == 0 {
				stands[lowest] = e
			}
		}
	}
	for _, lowest := range merged {
		count(stands[lowest])
	}
}

func (p *Policy) scoreOf(m *machine) float32 {
	if m.score < 1.0/1024 {
		return 0
	}
	return m.score * float32(math.Exp2(-float64(p.now-m.faultAt)/float64(scoreHalfLife)))
}

// trust is one for a machine as good as the fleet's better part, and falls to zero where good standing ends.
// A broken function, or a fleet that all slips, moves the quartile and so costs nobody any.
func (p *Policy) trust(m *machine) float32 {
	return min(1, 1-(p.scoreOf(m)-p.usualScore)/tolerance)
}

func (p *Policy) credit(m *machine) { m.score -= m.score / scoreWindow }

func (p *Policy) fault(m *machine) {
	m.score = p.scoreOf(m)
	m.score, m.faultAt = m.score+(1-m.score)/scoreWindow, p.now
	if trust := float64(p.trust(m)); trust < 0 {
		m.restUntil = p.now + Moment(min(float64(longestRest), float64(shortestRest)*math.Exp2(-trust*tolerance/restStep)))
	}
}

// room is how many more tasks a machine may have, since its cores are only a claim.
func (m *machine) room() int {
	room := firstHold + holdGrowth*min(m.delivered, exchange.MaxHeld)
	for i := range m.held {
		if h := &m.held[i]; !h.reported && m.counts(h.run) {
			room--
		}
	}
	return room
}

// counts reports whether a job's tasks take up a machine's room. One core needs many tiny ones, so those do not once it has delivered.
func (m *machine) counts(r *run) bool { return !r.tiny() || m.delivered == 0 }

// atWork reports whether a machine will come by with a report.
func (m *machine) atWork() bool {
	return slices.ContainsFunc(m.held, func(h holding) bool { return h.stage == onTime && !h.reported && !h.run.ended })
}

// fits reports whether a machine can run a job's function, with the memory for it and a group of the usual size.
func (r *run) fits(m *machine) bool {
	order := r.job.Order()
	needMiB := uint64(order.Terms.Function.WithDefaults().MemoryMiB) + order.InputBytes/uint64(order.Terms.Groups)>>20
	return (!m.noModules || order.Terms.Function.IsBuiltIn()) && (m.memoryMiB == 0 || uint64(m.memoryMiB) >= needMiB)
}
