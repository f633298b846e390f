package sim

import (
	"bytes"
	"maps"
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A moment orders what the witness sees. No two are equal, and zero is before them all.
type moment uint64

// A witness judges each reply by what had been confirmed before its request was sent.
// It knows only what crossed the network, and never looks into a ledger.
type witness struct {
	*world
	clock moment
	// owners holds each owner that an acknowledged merge formed, oldest first.
	owners []owner
	bans   []*ban
}

// An owner is some enrollments that have been known to be one since a moment.
type owner struct {
	members []ident.Enrollment
	since   moment
}

func (o owner) has(e ident.Enrollment) bool { return slices.Contains(o.members, e) }

// A ban is a revocation or suspension. It binds from its acknowledgement until the operator first asks to lift it.
type ban struct {
	machine     ident.Machine
	enrollments []ident.Enrollment
	since       moment
	lifted      bool
}

// A record is all that was seen of one job.
type record struct {
	releases []release
	// reporters lists who sent each answer to each task, and mistreated has the tasks on which a machine misbehaved.
	reporters  map[vote][]ident.Enrollment
	mistreated map[ident.Task]bool
	results    map[ident.Task]job.Result
	// views holds customers' reads in the order in which they were answered, and status is from the last.
	views  []*view
	status job.Status
}

type vote struct {
	task   ident.Task
	sealed string
}

// A release is the keys of one task, sent to one machine.
type release struct {
	enrollment  ident.Enrollment
	task        ident.Task
	groups      []uint32
	asked, sent moment
}

func newRecord() record {
	return record{reporters: map[vote][]ident.Enrollment{}, mistreated: map[ident.Task]bool{}, results: map[ident.Task]job.Result{}}
}

func (w *witness) now() moment {
	w.clock++
	return w.clock
}

// ownerOf returns an enrollment's owner by the merges that were acknowledged before a moment.
func (w *witness) ownerOf(e ident.Enrollment, before moment) owner {
	for _, o := range slices.Backward(w.owners) {
		if o.since < before && o.has(e) {
			return o
		}
	}
	return owner{members: []ident.Enrollment{e}}
}

func (w *witness) merged(enrollments []ident.Enrollment) {
	joined := owner{since: w.now()}
	for _, e := range enrollments {
		joined.members = append(joined.members, w.ownerOf(e, joined.since).members...)
	}
	slices.Sort(joined.members)
	joined.members = slices.Compact(joined.members)
	if len(joined.members) > len(w.ownerOf(enrollments[0], joined.since).members) {
		w.note("merge acknowledged", "owner", joined.members)
		w.owners = append(w.owners, joined)
	}
}

func (w *witness) banned(b *ban) {
	if b.since == 0 {
		w.note("bar acknowledged", "machine", b.machine, "enrollments", b.enrollments)
		b.since, w.bans = w.now(), append(w.bans, b)
	}
}

func (w *witness) revoked(machine ident.Machine) bool {
	return slices.ContainsFunc(w.bans, func(b *ban) bool { return b.machine == machine })
}

func (w *witness) reported(m *machine, q *exchange.Request) {
	for _, report := range q.Reports {
		if report.Failure == exchange.NoFailure {
			r, v := &w.customerOf(q.Job).record, vote{report.Task, string(report.Sealed)}
			r.reporters[v] = append(r.reporters[v], m.enrollment)
		}
	}
}

// released takes a reply as it leaves a ledger, for a copy of a request that was sent at asked.
func (w *witness) released(m *machine, asked moment, reply *exchange.Reply) {
	if len(reply.Grants) == 0 {
		return
	}
	c, o := w.customerOf(reply.Job), w.ownerOf(m.enrollment, asked)
	w.checkEntitled(c, m, asked)
	for _, grant := range reply.Grants {
		w.note("release keys", "job", c.id, "task", grant.Task, "machine", m.id, "enrollment", m.enrollment)
		r := release{enrollment: m.enrollment, task: grant.Task, asked: asked, sent: w.now()}
		if !grant.Task.IsCombine() {
			r.groups = []uint32{grant.Task.Index()}
		}
		for _, input := range grant.Inputs {
			r.groups = append(r.groups, input.Group)
			c.checkResult(job.Result{Task: ident.GroupTask(input.Group), Sealed: input.Sealed})
		}
		c.record.releases = append(c.record.releases, r)
		c.checkCombiner(o, r)
	}
	// The ledger knew the owner when it served any of the requests sent since the merge, and by the last of those
	// it had charged all that came back before this one was sent.
	read := c.record.groupsOf(o, func(r release) bool { return r.sent < asked || r.asked > o.since })
	if len(read) > int(c.terms.Cap) {
		w.Failf("cap: the owner %v was sent keys of job %v, and has those of %d groups; the cap is %d", o.members, c.id, len(read), c.terms.Cap)
	}
}

func (w *witness) checkEntitled(c *customer, m *machine, asked moment) {
	for _, b := range w.bans {
		if b.since < asked && !b.lifted && (b.machine == m.id || slices.Contains(b.enrollments, m.enrollment)) {
			w.Failf("revocation: machine %d of enrollment %d was sent keys that it asked for after it was barred", m.id, m.enrollment)
		}
	}
	for _, v := range c.record.viewsBefore(asked) {
		if v.status.State.Ended() {
			w.Failf("cancel: machine %d was sent keys of job %v that it asked for after the job was shown as %s", m.id, c.id, v.status.State)
		}
		for _, overrun := range v.status.Overruns {
			if slices.Contains(overrun.Enrollments, m.enrollment) {
				w.Failf("cap: enrollment %d was sent keys of job %v that it asked for after its overrun was shown", m.enrollment, c.id)
			}
		}
	}
}

func (c *customer) checkCombiner(o owner, combine release) {
	if !combine.task.IsCombine() {
		return
	}
	for _, r := range c.record.releases {
		if !r.task.IsCombine() && r.sent < combine.asked && o.has(r.enrollment) && slices.Contains(combine.groups, r.task.Index()) {
			c.Failf("independence: the owner %v was sent %v of job %v, and has read its input %v", o.members, combine.task, c.id, r.task)
		}
	}
}

// groupsOf returns, in order, the distinct groups in those of an owner's releases that count.
func (r *record) groupsOf(o owner, counts func(release) bool) []uint32 {
	groups := map[uint32]bool{}
	for _, release := range r.releases {
		if o.has(release.enrollment) && counts(release) {
			for _, group := range release.groups {
				groups[group] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(groups))
}

func (r *record) viewsBefore(m moment) []*view {
	n := len(r.views)
	for n > 0 && r.views[n-1].answered > m {
		n--
	}
	return r.views[:n]
}

// checkResult takes a result that a customer or a combiner was shown.
func (c *customer) checkResult(shown job.Result) {
	first, known := c.record.results[shown.Task]
	if known {
		if first.Failure != shown.Failure || !bytes.Equal(first.Sealed, shown.Sealed) || !slices.Equal(first.Inputs, shown.Inputs) {
			c.Failf("one result: the result of task %v of job %v has changed", shown.Task, c.id)
		}
		return
	}
	c.record.results[shown.Task] = shown
	if shown.Failure == exchange.NoFailure && len(c.backers(shown, 0)) < c.terms.Quorum() {
		c.Failf("independence: task %v of job %v was accepted with bytes that only %v sent", shown.Task, c.id, c.backers(shown, 0))
	}
}

// backers returns the distinct owners, as known before a moment, who sent a result's bytes.
func (c *customer) backers(result job.Result, before moment) (owners []owner) {
	for _, e := range c.record.reporters[vote{result.Task, string(result.Sealed)}] {
		if !slices.ContainsFunc(owners, func(o owner) bool { return o.has(e) }) {
			owners = append(owners, c.witness.ownerOf(e, before))
		}
	}
	return owners
}
