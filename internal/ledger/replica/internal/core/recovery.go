package core

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

// recovery stands in for the promises that a replica may have forgotten.
//
// Before this boot it may have voted, and acknowledged entries. Its peers bound
// both: a term, up to which it never votes again, and a floor, a log position
// that covers every committed entry it may have acknowledged. With those it is
// admitted to Raft. It is cleared once its own log has reached the floor.
//
// The bounds come from a leader that has committed a barrier entry without this
// replica, or else from the reports of all the voters. model/recovery.pml checks
// the rule, and journal/recovery-rule.md argues it. If some voters stay silent,
// the mark gives the bounds. It comes last because the other two ways hold even if
// the store has been rolled back.
type recovery struct {
	// since is when this boot began.
	since ticks
	term  uint64
	floor wire.Position
	// round advances whenever a new boot of a peer is heard, and only answers to the
	// latest count. So all the boots that answer were alive together at one instant
	// before their answers, and an entry cannot slip from one to another unseen.
	round uint64
	// leaderless is set if the floor came from a round in which nobody led. Then
	// the best log needs this replica's vote before it can repair anyone.
	leaderless bool
	cleared    bool
	// lost is why the disk is known to lack data, until the replica is cleared.
	lost      string
	mentioned []wire.Member
	// barriers is set while this replica has barriers for others in flight.
	barriers bool
}

func (r *Replica[T]) tickRecovery() {
	if r.now%probeEvery != 0 {
		return
	}
	r.recoverFromReports() // a group of one has nobody to hear from
	r.probe()
}

func (r *Replica[T]) probe() {
	for _, m := range r.contacts() {
		p := r.peer(m.Node)
		if !r.recovery.cleared || r.leader == 0 || p.boot == 0 || p.membershipIndex != r.known.Index {
			r.sendReport(m.Node, true)
		}
	}
}

// contacts lists whom to probe. Seeds stay on it while the replica recovers, as an
// old disk may name only members that have since left.
func (r *Replica[T]) contacts() []wire.Member {
	contacts := r.known.All()
	if !r.recovery.cleared {
		contacts = union(union(union(contacts, r.possibleVoters()), r.config.Seeds), r.leavers())
	}
	return slices.DeleteFunc(contacts, func(m wire.Member) bool { return m.Node == r.config.Node })
}

// SetSeeds replaces the seeds. An old disk may name only nodes that have left, and so may the layout that was kept on it.
func (r *Replica[T]) SetSeeds(seeds []wire.Member) { r.config.Seeds = slices.Clone(seeds) }

func (r *Replica[T]) leavers() []wire.Member {
	if r.config.Leavers == nil {
		return nil
	}
	return r.config.Leavers()
}

func union(members, more []wire.Member) []wire.Member {
	for _, m := range more {
		if !wire.Contains(members, m.Node) {
			members = append(members, m)
		}
	}
	return members
}

// pendingVoters lists the voters of memberships that are in the log but not known
// to be committed.
func (r *Replica[T]) pendingVoters() (voters []wire.Member) {
	for _, m := range r.log.Changes() {
		if m.Index > r.known.Index {
			voters = union(voters, m.Voters)
		}
	}
	return voters
}

func (r *Replica[T]) sendReport(node wire.NodeID, ask bool) {
	if to := r.member(node); to.Node != 0 {
		m := r.reportFor(node)
		m.Report.Ask = ask
		r.driver.Send(to, m)
	}
}

func (r *Replica[T]) reportFor(node wire.NodeID) *wire.Message {
	p := r.peer(node)
	m := r.envelope(p.boot)
	m.Report = &wire.Report{
		Leads: r.leads(), Fencing: r.fencing(), Lost: r.recovery.lost != "",
		Round: r.recovery.round, Answers: p.round,
		Term: r.hard.Term, Last: r.log.Last(), Known: r.known, Pending: r.pendingVoters(),
	}
	if p.barrierCommitted {
		m.Report.Barrier = p.barrier
	}
	return m
}

func (r *Replica[T]) receiveReport(m *wire.Message) {
	p, report := r.peer(m.From), m.Report
	r.remember(report.Known.All())
	r.remember(report.Pending)
	r.learnMembership(report.Known)
	p.round = max(p.round, report.Round)
	r.noteBulk(m)
	if m.ToBoot == r.boot {
		first := p.report == nil
		if p.report, p.reportedAt = report, r.now; first && !r.recovery.cleared {
			r.recovery.round++
			r.probe()
		}
		if report.Barrier.Index != 0 && r.raft == nil {
			r.admit(report.Barrier.Term, report.Barrier, false)
		}
		r.recoverFromReports()
	}
	if report.Fencing && report.Term >= r.hard.Term {
		r.yield(campaignAfter)
	}
	if report.Ask {
		if !m.Fit {
			r.proposeBarrier(m.From)
		}
		// Asking back cannot go on for ever: this answer carries the peer's boot, so
		// its next report is fresh and it asks no more.
		r.sendReport(m.From, !r.recovery.cleared && p.report == nil)
	}
}

// proposeBarrier appends an empty entry on behalf of a restarted node. Its former
// boots cannot acknowledge the entry, so its commitment shows that a quorum of
// others still follows this leader, and dooms every candidacy begun before.
func (r *Replica[T]) proposeBarrier(node wire.NodeID) {
	p := r.peer(node)
	if !r.leads() || !r.active.Has(node) || p.barrierCommitted || p.barrier.Term == r.hard.Term {
		return
	}
	r.flush()
	if r.leads() && !r.changePending() && r.raft.Propose(nil) == nil {
		p.barrier = wire.Position{Term: r.hard.Term, Index: r.log.Last().Index + 1}
		r.recovery.barriers = true
	}
}

func (r *Replica[T]) grantBarriers() {
	if !r.recovery.barriers {
		return
	}
	r.recovery.barriers = false
	for _, m := range r.active.All() {
		switch p := r.peer(m.Node); {
		case p.barrierCommitted || p.barrier.Term != r.hard.Term || !r.leads():
		case p.barrier.Index <= r.hard.Commit:
			p.barrierCommitted = true
			r.sendReport(m.Node, false)
		default:
			r.recovery.barriers = true
		}
	}
}

// possibleVoters lists every node that may hold a vote or acknowledgement of this
// replica's: the known voters, and any that their logs are about to add.
func (r *Replica[T]) possibleVoters() []wire.Member {
	voters := union(slices.Clone(r.known.Voters), r.pendingVoters())
	for i := 0; i < len(voters); i++ {
		if report := r.freshReport(voters[i].Node); report != nil {
			voters = union(voters, report.Pending)
		}
	}
	return slices.DeleteFunc(voters, func(m wire.Member) bool { return m.Node == r.config.Node })
}

// freshReport returns a recent answer to the present round from a peer that knew the
// newest membership, and so had stopped following anyone outside it.
func (r *Replica[T]) freshReport(node wire.NodeID) *wire.Report {
	if report := r.recentReport(node); report != nil && report.Answers == r.recovery.round && report.Known.Index == r.known.Index {
		return report
	}
	return nil
}

// markSuffices reports whether the mark may stand in for voters that are silent or have lost their data.
// Until it has an entry it cannot: the logs may hold commands that were confirmed before there were marks.
// Once it is lost and every voter has answered, the best of their logs and the store's is all that there is, and leads under a doubt.
//
// The store may have taken the mark back. So a silent voter is done without only by a majority that has kept its data,
// one of which has each committed entry. A voter that is gone for good answers again once the operator has moved its number.
func (r *Replica[T]) markSuffices() bool {
	kept := func(node wire.NodeID) bool {
		if node == r.config.Node {
			return r.recovery.lost == ""
		}
		report := r.freshReport(node)
		return report != nil && !report.Lost
	}
	silent := func(m wire.Member) bool { return m.Node != r.config.Node && r.freshReport(m.Node) == nil }
	allAnswer := !slices.ContainsFunc(r.known.Voters, silent)
	return r.now-r.recovery.since >= hearAllFor &&
		(r.marks.seen.Index != 0 && (allAnswer || quorum(r.known.Voters, kept)) || r.marks.mustHeal() && allAnswer)
}

// obstacle says why the reports so far cannot admit this replica, if they cannot.
func (r *Replica[T]) obstacle() string {
	if r.known.Index == 0 {
		return fmt.Sprintf("has no data and waits to hear from a member that has; it asks %s", describe(r.contacts()))
	}
	if !r.known.Has(r.config.Node) {
		return "is not a member of the group, and waits to be added"
	}
	var silent, foreign, lost []wire.Member
	if r.recovery.lost != "" && r.known.IsVoter(r.config.Node) {
		lost = append(lost, r.member(r.config.Node))
	}
	for _, m := range r.possibleVoters() {
		switch report := r.freshReport(m.Node); {
		case r.peer(m.Node).foreign:
			foreign = append(foreign, m)
		case report == nil:
			silent = append(silent, m)
		case report.Lost && r.known.IsVoter(m.Node):
			lost = append(lost, m)
		}
	}
	switch {
	case len(foreign) > 0:
		return fmt.Sprintf("was created or restored differently from %s: empty the data folder that is out of date", describe(foreign))
	case r.markSuffices():
	case len(silent) > 0:
		return fmt.Sprintf("has restarted and waits for a leader with a quorum, or else to hear from %s", describe(silent))
	case len(lost) > len(r.known.Voters)/2:
		return fmt.Sprintf("cannot go on safely, because a majority has lost data (%s): bring back their disks, or restore the cluster", describe(lost))
	}
	return ""
}

// recoverFromReports admits the replica once enough voters have reported. Later
// rounds may lower the floor, whose uncommitted end can vanish with a disk.
func (r *Replica[T]) recoverFromReports() {
	if r.recovery.cleared || r.obstacle() != "" {
		return
	}
	term, floor, leaderless := max(r.hard.Term, r.marks.seen.Fence), r.marks.seen.Position, true
	for _, m := range r.possibleVoters() {
		report := r.freshReport(m.Node)
		if report == nil {
			continue
		}
		term, leaderless = max(term, report.Term), leaderless && !report.Leads
		if r.known.IsVoter(m.Node) && floor.Before(report.Last) {
			floor = report.Last
		}
	}
	if r.raft == nil {
		r.admit(term, floor, leaderless)
		return
	}
	r.recovery.leaderless = leaderless
	if floor.Before(r.recovery.floor) {
		r.recovery.floor = floor
	}
}

func (r *Replica[T]) admit(term uint64, floor wire.Position, leaderless bool) {
	if term > r.hard.Term {
		r.hard.Term, r.hard.Vote = term, 0
	}
	r.recovery.term, r.recovery.floor, r.recovery.leaderless = r.hard.Term, floor, leaderless
	r.startRaft()
	r.election.due = r.now + campaignAfter
	if leaderless {
		r.election.due = r.now
	}
	r.config.Logger.Debug("replica admitted", "term", r.hard.Term, "floor", floor.Index, "last", r.log.Last().Index)
}

func (r *Replica[T]) checkCleared() {
	// Both positions count: a write that shortens the log may be on its way.
	if r.recovery.cleared || r.writes.durable.Before(r.recovery.floor) || r.log.Last().Before(r.recovery.floor) || r.leftMark() {
		return
	}
	r.recovery.cleared = true
	r.config.Logger.Info("replica cleared", "term", r.hard.Term, "last", r.log.Last().Index)
	if r.recovery.lost != "" {
		r.driver.Run(LogLane, func() func() {
			err := store.MarkRepaired(r.config.FS)
			return func() {
				check(err)
				r.recovery.lost = ""
			}
		})
	}
}

func (r *Replica[T]) mayVoteFor(request *pb.Message) bool {
	if request.GetType() == pb.MsgVote && request.GetTerm() <= r.recovery.term {
		return false
	}
	return r.recovery.cleared || r.recovery.leaderless && !namedEntry(request).Before(r.recovery.floor)
}

func (r *Replica[T]) mayCampaign() bool {
	return r.recovery.cleared && r.known.IsVoter(r.config.Node) && r.storeWorks(unwritableYields) && r.holdsMark() && r.mayHeal() && !r.standsAside()
}

// namedEntry is a candidate's last entry, the one before those of an append, or the one that is acknowledged.
func namedEntry(request *pb.Message) wire.Position {
	return wire.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
}
