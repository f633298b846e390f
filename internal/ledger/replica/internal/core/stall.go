package core

import "capline/internal/ledger/replica/internal/wire"

// stall watches whether a leader's entries arrive. Heartbeats are small and have a connection of their own, so they
// go on while entries do not, and no follower would ever start an election.
type stall struct {
	// acknowledged is what a quorum had at movedAt, when that last rose or was all that the log has.
	acknowledged uint64
	movedAt      ticks
	// since is when this replica gave up the lead. It is zero again once a quorum has had a large message from it.
	since ticks
}

// A debt is how far a member has had to come since some moment.
type debt struct {
	index uint64
	since ticks
}

// Stalled reports whether this replica's entries failed to arrive when it last led, and may still.
func (r *Replica[T]) Stalled() bool { return r.stall.since != 0 }

func (r *Replica[T]) tickStall() {
	if r.Stalled() && r.now-r.stall.since >= stallStands && r.bulkArrives() {
		r.stall.since = 0
	}
	// An idle leader tries too: a call sends copies of blobs before any entry, and so would fail for ever without one.
	if (r.Stalled() || r.leads()) && r.now%tryBulkEvery == 0 {
		r.tryBulk()
	}
	if !r.leads() {
		return
	}
	for _, m := range r.active.Voters {
		if p := r.peer(m.Node); r.match(m.Node) >= p.debt.index {
			p.debt = debt{r.hard.Commit, r.now}
		}
	}
	s := &r.stall
	if acknowledged := r.acknowledged(); acknowledged != s.acknowledged || acknowledged >= r.log.Last().Index && r.bulkArrives() || !r.othersAreNotAtFault() {
		s.acknowledged, s.movedAt = acknowledged, r.now
	}
	if r.now-max(s.movedAt, r.election.changedAt) >= stallsAfter {
		// A handover would wait for the heir to get those entries.
		r.config.Logger.Warn("giving up the lead, because the other ledgers answer and do not get this one's entries")
		s.since = r.now
		r.enterTerm(r.hard.Term + 1)
		r.flush()
	}
}

// othersAreNotAtFault reports whether the voters that know of no reason of their own to lag would make a quorum with this leader,
// and the others could elect one of themselves. A slow one counts for that if it gets no large message, which takes no disk.
// That is worth one try: a leader that has been elected again would lose its entries' progress each time.
func (r *Replica[T]) othersAreNotAtFault() bool {
	answers := func(node wire.NodeID) bool { return node != r.config.Node && r.heardLately(node) && r.peer(node).fit }
	isCutOff := func(node wire.NodeID) bool {
		return !r.Stalled() && r.peer(node).Handicap < wire.Unfit && !r.bulkArrivesAt(node)
	}
	return quorum(r.active.Voters, func(node wire.NodeID) bool { return node == r.config.Node || answers(node) && r.keepsPace(node) }) &&
		quorum(r.active.Voters, func(node wire.NodeID) bool { return answers(node) && (r.keepsPace(node) || isCutOff(node)) })
}

// keepsPace is false of an Ailing node too, whose own entries may have stalled. The lead would otherwise go round while all lines are slow.
func (r *Replica[T]) keepsPace(node wire.NodeID) bool {
	p := r.peer(node)
	return p.Pace == wire.Well && p.ApartFromRoom() < wire.Slow
}

func (r *Replica[T]) bulkArrives() bool { return quorum(r.known.Voters, r.bulkArrivesAt) }

func (r *Replica[T]) bulkArrivesAt(node wire.NodeID) bool {
	return node == r.config.Node || r.now-r.peer(node).bulkArrivedAt <= 2*tryBulkEvery
}

func (r *Replica[T]) tryBulk() {
	for _, to := range r.known.Without(r.config.Node).Voters {
		m := r.reportFor(to.Node)
		m.Report.Padded = true
		r.driver.Send(to, m)
	}
}

func (r *Replica[T]) noteBulk(m *wire.Message) {
	if m.Report.GotPadded {
		r.peer(m.From).bulkArrivedAt = r.now
	}
	if to := r.member(m.From); m.Report.Padded && to.Node != 0 {
		answer := r.reportFor(m.From)
		answer.Report.GotPadded = true
		r.driver.Send(to, answer)
	}
}

// standsAside lets the others elect one of themselves. A stalled replica has the longest log, and would win.
func (r *Replica[T]) standsAside() bool {
	return r.Stalled() && r.now-max(r.stall.since, r.election.heardAt) < stallsAfter
}

// lags reports whether a leader has waited long for a voter to hold entries that are committed.
func (r *Replica[T]) lags(node wire.NodeID) bool {
	owed := r.peer(node).debt
	return r.leads() && r.match(node) < owed.index && r.now-max(owed.since, r.election.changedAt) >= lagsAfter
}
