package presence

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"
	"time"
	"unique"

	"capline/internal/base/codec"
	"capline/internal/base/sleep"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/clock"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/rpc"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

const (
	// An owner counts as seen for seenFor, outages aside. One that lasts longer than longestOutage is no outage, but a smaller fleet.
	seenFor, longestOutage = 24 * time.Hour, 5 * 24 * time.Hour
	// While any owner is away the time is recorded every attendEvery, so that the next leader knows for how long nobody listened.
	attendEvery = 10 * time.Minute
	// tokenLife is how long a placer could sit on a heartbeat and still have it count.
	tokenLife = exchange.BeatEvery * 7 / 6
	scanEvery = 500 * time.Millisecond
	// A pass over the owners is followed by restPerOwner for each of them, which exceeds scanEvery from 50,000 on.
	// In such a fleet every pass finds a change, on which every shard counts all owners again.
	restPerOwner = 10 * time.Microsecond
	// maxPresenceChanges bounds one command.
	maxPresenceChanges = 100_000
)

// A tick counts tenths of a second in one leader's tenure, from 1.
type tick uint32

const tickLength = 100 * time.Millisecond

// presence is what the directory's leader has heard during one tenure. None of it is replicated:
// heartbeats would swamp the log, and the next leader hears from every machine within a few beats.
type presence struct {
	start time.Time
	// tenure tells this leader's tokens from any other's.
	tenure uint32

	mu          sync.Mutex
	enrollments []tick
	machines    []sighting
	// firstMs is the date of its first scan, and recorded is set once the directory has one from this leader.
	firstMs  uint64
	recorded bool
	// passAt is when the owners are next passed over.
	passAt time.Time
	// The bars are a copy of the directory's as of version barred, so that a heartbeat never waits for it.
	barred         uint64
	enrollmentBars map[ident.Enrollment]exchange.Bar
	machineBars    map[ident.Machine]exchange.Bar
	placers        exchange.Placers
	mirrors        string
	// enrolledBy has the enrollment of each of the directory's machines.
	enrolledBy    []ident.Enrollment
	abandoned     exchange.Shards
	placersDigest uint32
	// provisional is set while the copies are of a restored directory that had yet to open, and so may be the backup's.
	provisional bool
	// turnedAway is the latest of any machine's.
	turnedAway tick
}

// A sighting is the latest news of one machine.
type sighting struct {
	from [16]byte
	// instances are the last two different agents that beat for it, the latest first.
	instances [2]uint64
	heard     tick
	// spent is the latest token that has counted, so that none counts twice.
	spent tick
	// cloned is when an agent last came back after another had taken its place.
	cloned tick
	// turnedAway is when a placer last found it outdated, unless it has beaten since.
	turnedAway tick
	// memoryMiB and cores are what it last said that it lends, or zero.
	memoryMiB, cores uint32
	version          unique.Handle[string]
	// gpu is zero unless it lends one.
	gpu unique.Handle[string]
}

func newPresence(now time.Time) *presence {
	return &presence{
		start: now, tenure: rand.Uint32() | 1,
		enrollmentBars: map[ident.Enrollment]exchange.Bar{}, machineBars: map[ident.Machine]exchange.Bar{},
	}
}

func (p *presence) tickAt(now time.Time) tick { return tick(max(0, now.Sub(p.start))/tickLength) + 1 }

func (t tick) within(limit time.Duration, now tick) bool {
	return t != 0 && (t >= now || time.Duration(now-t)*tickLength <= limit)
}

// Heartbeat answers an authenticated machine's heartbeat. It waits for neither disk nor network.
// The error is mesh.ErrNotHere, or codec.ErrMalformed.
func (t *Tracker) Heartbeat(machine ident.Machine, enrollment ident.Enrollment, plaintext []byte, from netip.Addr) (exchange.BeatReply, error) {
	var beat exchange.Beat
	if err := beat.Decode(plaintext); err != nil {
		return exchange.BeatReply{}, err
	}
	if p := t.heard.Load(); p != nil && p.answers() {
		if p.isAnothers(machine, enrollment) {
			return exchange.BeatReply{}, codec.ErrMalformed
		}
		reply := p.beat(machine, enrollment, beat, from, time.Now())
		if t.HearWatermark != nil {
			reply.Watermark, reply.Settled = t.HearWatermark(enrollment, beat)
		}
		return reply, nil
	}
	return exchange.BeatReply{}, mesh.ErrNotHere
}

// isAnothers reports a machine that got its number in a history which was given up. A refusal makes it enroll again.
func (p *presence) isAnothers(machine ident.Machine, enrollment ident.Enrollment) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := int(machine) - 1
	return at >= 0 && at < len(p.enrolledBy) && p.enrolledBy[at] != 0 && p.enrolledBy[at] != enrollment
}

// answers is false until the first scan after a restored directory opens, though machines can enroll before that scan.
// One that was told the backup's placers would hang up on a later one, and might never reach the cluster again.
func (p *presence) answers() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.provisional
}

func (p *presence) beat(machine ident.Machine, enrollment ident.Enrollment, beat exchange.Beat, from netip.Addr, at time.Time) exchange.BeatReply {
	now, token, version := p.tickAt(at), tick(beat.Token), unique.Make(beat.Version)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.machines = roster.Grow(p.machines, machine)
	m := &p.machines[machine]
	bar := max(p.enrollmentBars[enrollment], p.machineBars[machine])
	fresh := uint32(beat.Token>>32) == p.tenure && token > m.spent && token.within(tokenLife, now)
	if fresh {
		m.spent, m.turnedAway, m.version = token, 0, version
		m.noteGPU(beat.GPU)
		if beat.Instance != m.instances[0] {
			if beat.Instance == m.instances[1] {
				m.cloned = now
			}
			m.instances = [2]uint64{beat.Instance, m.instances[0]}
		}
	}
	if fresh && bar == exchange.NotBarred {
		p.hear(machine, enrollment, from, now)
	}
	reply := exchange.BeatReply{Token: uint64(p.tenure)<<32 | uint64(max(now, m.spent+1)), Again: !fresh, Bar: bar, Mirrors: p.mirrors, Abandoned: p.abandoned}
	if beat.Placers != p.placersDigest {
		reply.Placers, reply.Relisted = p.placers, true
	}
	return reply
}

func (p *presence) enrolled(machine ident.Machine, enrollment ident.Enrollment, from netip.Addr, at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.machines = roster.Grow(p.machines, machine)
	p.hear(machine, enrollment, from, p.tickAt(at))
}

func (p *presence) hear(machine ident.Machine, enrollment ident.Enrollment, from netip.Addr, now tick) {
	p.enrollments = roster.Grow(p.enrollments, enrollment)
	p.enrollments[enrollment] = now
	p.machines[machine].heard, p.machines[machine].from = now, from.As16()
}

// isYoung reports whether machines have yet to have lost_after to find this leader. Until then silence means nothing.
func (p *presence) isYoung(at time.Time) bool {
	return p == nil || tick(1).within(policy.LostAfter, p.tickAt(at))
}

// changes lists the enrollments whose presence differs from the directory's record, and reports whether to record that.
func (p *presence) changes(state *directory.State, at time.Time, date clock.Span) (c directory.SetPresence, due bool) {
	count, dayMs := 0, uint64((seenFor - policy.LostAfter).Milliseconds())
	now, owners := p.tickAt(at), state.Accounts(directory.Owner)
	grace := p.isYoung(at)
	c.NowMs, c.Attends = uint64(date.Latest.UnixMilli()), true
	p.mu.Lock()
	defer p.mu.Unlock()
	if at.Before(p.passAt) {
		return c, false
	}
	p.enrollments = roster.Grow(p.enrollments, uint32(len(owners)))
	c.Excused, due = p.judgeTime(state, c.NowMs)
	for i := 0; i < len(owners) && count < maxPresenceChanges; i++ {
		e, owner := ident.Enrollment(i+1), &owners[i]
		switch heard := p.enrollments[e].within(policy.LostAfter, now); {
		case heard && owner.Presence != roster.Reachable:
			c.Reachable = append(c.Reachable, e)
		case !heard && !grace && owner.Presence == roster.Reachable:
			c.Seen = append(c.Seen, e)
		case !heard && !grace && !c.Excused && owner.Presence == roster.Seen && owner.SinceMs+dayMs < uint64(date.Earliest.UnixMilli()):
			c.Absent = append(c.Absent, e)
		default:
			continue
		}
		count++
	}
	if rest := restPerOwner * time.Duration(len(owners)); rest > scanEvery && count < maxPresenceChanges {
		p.passAt = at.Add(rest)
	}
	return c, due || count > 0
}

// judgeTime says whether the time since presence was last recorded counts toward no owner's day, and whether to record it now.
// That is so if it was before this leader listened, or most owners were unreachable. Those who are barred are no part of the fleet.
func (p *presence) judgeTime(state *directory.State, nowMs uint64) (excused, due bool) {
	_, seen, reachable := state.Census()
	atMs, excusedMs := state.Attendance()
	p.firstMs = cmp.Or(p.firstMs, nowMs)
	p.recorded = p.recorded || atMs >= p.firstMs
	outage := 2*reachable < seen
	if outage && p.recorded && excusedMs > uint64(longestOutage.Milliseconds()) {
		return false, false // Recording the time would start the outage afresh.
	}
	return !p.recorded || outage, !p.recorded && seen > 0 || seen > reachable && nowMs > atMs+uint64(attendEvery.Milliseconds())
}

// follow copies from the directory all that a heartbeat is answered with.
func (p *presence) follow(state *directory.State) {
	p.copyBars(state)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.placers = exchange.PlacersOf(state.Layout().AddedPlacers)
	p.placersDigest = p.placers.Digest()
	p.mirrors = strings.Join(state.Layout().Mirrors, " ")
	for _, group := range state.Layout().Groups {
		if group.Abandoned() && !p.abandoned.Has(group.ID) {
			p.abandoned = p.abandoned.With(group.ID)
		}
	}
	for _, m := range state.Machines()[len(p.enrolledBy):] {
		p.enrolledBy = append(p.enrolledBy, m.Enrollment)
	}
	p.provisional = state.Closed()
}

// NoteMirrors has heartbeats answered with a new list at once, so that a machine which connects after the change is not left without it.
func (t *Tracker) NoteMirrors(mirrors []string) {
	if p := t.heard.Load(); p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.mirrors = strings.Join(mirrors, " ")
	}
}

func (p *presence) copyBars(state *directory.State) {
	defer func() { p.barred = state.Version() }()
	if state.LastBarring() <= p.barred {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range state.AccountsAfter(directory.Owner, p.barred) {
		setBar(p.enrollmentBars, ident.Enrollment(i+1), state.Accounts(directory.Owner)[i].Standing)
	}
	for i := range state.MachinesAfter(p.barred) {
		if m := &state.Machines()[i]; !m.Vacant() { // Whoever has that number may yet prove a rollback.
			setBar(p.machineBars, ident.Machine(i+1), m.Standing)
		}
	}
}

func setBar[K comparable](bars map[K]exchange.Bar, of K, standing directory.Standing) {
	switch standing {
	case directory.Active:
		delete(bars, of)
	case directory.Suspended:
		bars[of] = exchange.Suspended
	default:
		bars[of] = exchange.Revoked
	}
}

// Run logs changes of presence for as long as this node leads the directory.
func (t *Tracker) Run(ctx context.Context, d *dirlog.Log) {
	p := newPresence(time.Now())
	for d.Barrier(ctx, p.follow) != nil {
		if !sleep.For(ctx, rpc.RetryPause) {
			return
		}
	}
	t.heard.Store(p)
	defer t.heard.CompareAndSwap(p, nil)
	telling, stop := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() { t.tell(telling, p) })
	defer wg.Wait()
	defer stop()
	for sleep.For(ctx, scanEvery) {
		date, err := t.Clock.Agreed(ctx)
		if err != nil {
			return
		}
		var changes directory.SetPresence
		var due bool
		d.Inspect(func(state *directory.State) {
			p.follow(state)
			changes, due = p.changes(state, time.Now(), date)
		})
		if due {
			// If this fails, the next scan finds the same changes.
			_, _ = d.Commit(ctx, directory.Command{Presence: &changes}, nil)
		}
	}
}
