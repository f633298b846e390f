package agent

import (
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// stillEvery leaves the request time to arrive.
const stillEvery = exchange.StillEvery * 9 / 10

// A lane is the agent's dealings with one shard: the tasks that it holds there, and at most one open request.
// Lanes are independent, so a shard with no leader holds up no other.
type lane struct {
	shard ident.Shard
	// spent is the highest number that the shard is known to have seen.
	spent uint64
	tasks []*task
	tally tally
	// unlisted is set until the shard has listed what the machine holds, as it must after a start or a new connection.
	unlisted bool
	// called is set when the placer says that the shard has work for this machine's owner.
	called bool
	// reportAt is when the finished tasks must be reported, and refetchAt when the missing ones are asked for again.
	reportAt, refetchAt moment
	// refetches counts the times in a row that input has had to be asked for again.
	refetches int

	// While open, request is repeated byte for byte on every new connection. asked is its plaintext.
	open    bool
	request wire.Request
	asked   exchange.Request
	askedAt time.Time
	// sentAt is when it last left, and heardAt is the same for the last request that the shard itself answered.
	sentAt, heardAt moment
	// timed is set if the request's answer will show the round trip, since nothing was ahead of it on the link.
	timed bool
}

func (a *Agent) lane(shard ident.Shard) *lane {
	l := a.findLane(shard)
	if l == nil {
		l = &lane{shard: shard, reportAt: never}
		a.lanes = append(a.lanes, l)
	}
	return l
}

func (a *Agent) findLane(shard ident.Shard) *lane {
	for _, l := range a.lanes {
		if l.shard == shard {
			return l
		}
	}
	return nil
}

func (l *lane) find(job ident.Job, id ident.Task) *task {
	for _, t := range l.tasks {
		if t.Task == id && t.job == job {
			return t
		}
	}
	return nil
}

func (l *lane) stranded(now moment) bool { return now-l.sentAt > strandedAfter }

func (l *lane) owesReport() bool { return l.open || l.tally.owed() > 0 }

// advance does whatever the agent's state calls for. Every event ends with it, under the lock,
// so no event needs to know what another has left undone.
func (a *Agent) advance(now moment) {
	if a.ctx == nil || a.ctx.Err() != nil {
		return
	}
	if a.wish == Leaving {
		a.giveBackAll(func(*task) bool { return true }, now)
	}
	a.startTasks()
	if (a.wish == Draining || a.wish == Leaving) && !slices.ContainsFunc(a.lanes, (*lane).owesReport) {
		a.finish(errDone)
		return
	}
	if a.link == nil || a.link.failure != nil {
		return
	}
	for _, l := range a.lanes {
		if !l.open && (l.unlisted || a.refetchDue(l, now)) {
			a.send(l, need{}, now)
		}
	}
	n := a.need(now)
	due := a.keepAlive(n, now)
	a.seekWork(n, now)
	for _, l := range a.lanes {
		due = min(due, a.tend(l, now))
	}
	a.flush(min(due, a.pull(now)), now)
}

// tend sends the reports that no ask has taken along, or word that the machine is still at work. It returns when it is next due.
func (a *Agent) tend(l *lane, now moment) (due moment) {
	if l.open || l.tally.owed() == 0 {
		return never
	}
	if a.reportDue(l, now) || now >= l.heardAt+stillEvery {
		a.send(l, need{}, now)
		return never
	}
	if due = min(l.reportAt, l.heardAt+stillEvery); l.tally[missing] > 0 {
		due = min(due, l.refetchAt)
	}
	return due
}

// reportDue reports whether a lane's results should leave now. With a core idle, the job may have no other work left,
// and be waiting for them. But a machine that a shard is rationing gathers its results as if it were busy.
func (a *Agent) reportDue(l *lane, now moment) bool {
	if l.tally[finished] == 0 {
		return false
	}
	held := a.busy + a.tally.queued()
	gathers := a.dealt == rationed && a.link.parked && held > 0
	idle := held < a.usableCores(held) && !gathers
	return idle || now >= l.reportAt || l.tally[finished] >= exchange.MaxGrants
}

// send seals a request with the lane's finished tasks. One that neither asks nor reports takes a spent number,
// as does one that needs the shard's list: the answer then mends any difference between the two sides.
func (a *Agent) send(l *lane, n need, now moment) {
	want := min(n.want, a.roomAt(l))
	l.asked = exchange.Request{
		Seq: l.spent + 1, Want: uint8(want), Idle: uint8(min(n.idle, want)),
		Cores: uint16(a.config.Cores), MemoryMiB: uint32(a.config.Memory >> 20),
		NoModules: a.stats.Trouble != "", Pace: a.pace.carried, Reports: l.asked.Reports[:0],
	}
	if l.tally[missing] > 0 { // A shard takes a machine whose cores are all idle to have abandoned what it holds.
		l.asked.Idle = min(l.asked.Idle, uint8(a.config.Cores-1))
	}
	// A shard hears no failure under a spent number, so those wait for the next request.
	listing := want == 0 && (l.unlisted || a.refetchDue(l, now))
	for _, t := range l.tasks {
		if t.stage == finished && len(l.asked.Reports) < exchange.MaxGrants && (!listing || t.report.Failure == exchange.NoFailure) {
			l.asked.Reports = append(l.asked.Reports, t.report)
			a.move(t, reported)
		}
	}
	if l.tally[finished] == 0 {
		l.reportAt = never
	}
	if listing || want == 0 && len(l.asked.Reports) == 0 {
		l.asked.Seq = 0
	}
	showReports(a.config.Hooks.Reporting, l.asked.Reports)
	plaintext := newScratch()
	defer plaintext.release()
	plaintext.bytes = l.asked.Append(plaintext.bytes)
	l.request = wire.Request{
		Shard: l.shard, Asks: want > 0, Idle: l.asked.Idle > 0, Called: l.called && want > 0,
		Bounceable: want > 0 && len(l.asked.Reports) == 0 && (l.tally.owed() == 0 || now-l.heardAt < stillEvery),
		Sealed:     a.channel.SealRequest(nil, l.shard, plaintext.bytes),
	}
	l.open, l.askedAt, l.timed = true, a.born.Add(now), a.tally[awaited] == 0
	a.transmit(l, now)
}

func (a *Agent) transmit(l *lane, now moment) {
	a.link.out, a.link.quietSince, l.sentAt = l.request.Append(a.link.out), now, now
	if sent := a.config.Hooks.Sent; sent != nil {
		sent(a.link.address, l.request)
	}
}

// showReports calls a hook for each run of one job's reports.
func showReports(hook func(ident.Job, []exchange.Report), reports []exchange.Report) {
	for hook != nil && len(reports) > 0 {
		end := 1
		for end < len(reports) && reports[end].Job == reports[0].Job {
			end++
		}
		hook(reports[0].Job, reports[:end])
		reports = reports[end:]
	}
}
