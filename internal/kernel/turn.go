package kernel

import (
	"slices"

	"capline/internal/base/codec"
	"capline/internal/kernel/roster"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A Turn is one request of a machine that the caller has authenticated, and what the policy offers it.
type Turn struct {
	Machine    ident.Machine
	Enrollment ident.Enrollment
	Seq        uint64
	Reports    []Report
	// Offers are tried in order, until the machine has Want new tasks.
	Want   uint8
	Offers []Offer
}

// A Report is what a machine made of a task that it holds. The caller has checked that its input was the customer's.
type Report struct {
	Held
	Failure exchange.Failure
	// Faulty tells that the sealed result marks a document as failed.
	Faulty bool
	Sealed []byte
	// Location, unless it is zero, is where the caller has made a large result's records durable. In any case it has hashed them.
	Location job.Location
}

// A report's flags in an entry.
const (
	isFaulty uint8 = 1 << iota
	hasLocation
)

// An Offer is up to N draws from a job's deck or, if Deck is Won or Again, one Task.
type Offer struct {
	Job  uint32
	Deck Deck
	N    uint8
	Task ident.Task
}

// Held names a task by its job's number.
type Held struct {
	Job  uint32
	Task ident.Task
}

// Turn appends a turn. Applying an entry gives one Reply for each, in order.
func (e Entry) Turn(t *Turn) Entry {
	b := codec.AppendUint(codec.AppendUint(append(e, opTurn), t.Machine), t.Enrollment)
	b = codec.AppendLen(codec.AppendUint(b, t.Seq), len(t.Reports))
	for i := range t.Reports {
		report := &t.Reports[i]
		b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, report.Job), report.Task), report.Failure)
		if report.Failure == exchange.NoFailure {
			if b = codec.AppendBool(b, report.Faulty); report.Location != (job.Location{}) {
				b[len(b)-1] |= hasLocation
				b = append(b, report.Location[:]...)
			}
			b = codec.AppendBytes(b, report.Sealed)
		}
	}
	b = codec.AppendLen(codec.AppendUint(b, t.Want), len(t.Offers))
	for _, offer := range t.Offers {
		b = codec.AppendUint(codec.AppendUint(b, offer.Job), offer.Deck)
		b = codec.AppendUint(codec.AppendUint(b, offer.N), offer.Task)
	}
	return b
}

// read is the reverse of Entry.Turn. It reuses the turn's lists.
func (t *Turn) read(r *codec.Reader) {
	t.Machine, t.Enrollment, t.Seq = codec.Uint[ident.Machine](r), codec.Uint[ident.Enrollment](r), codec.Uint[uint64](r)
	t.Reports, t.Offers = t.Reports[:0], t.Offers[:0]
	for range r.Len(exchange.MaxHeld) {
		report := Report{Held: Held{codec.Uint[uint32](r), codec.Uint[ident.Task](r)}, Failure: codec.Uint[exchange.Failure](r)}
		if report.Failure == exchange.NoFailure {
			flags := codec.Uint[uint8](r)
			if flags&hasLocation != 0 {
				r.Fill(report.Location[:])
			}
			report.Faulty, report.Sealed = flags&isFaulty != 0, r.Bytes(exchange.MaxSealedResult)
		}
		t.Reports = append(t.Reports, report)
	}
	t.Want = codec.Uint[uint8](r)
	for range r.Len(anyLength) {
		t.Offers = append(t.Offers, Offer{codec.Uint[uint32](r), codec.Uint[Deck](r), codec.Uint[uint8](r), codec.Uint[ident.Task](r)})
	}
}

func (t *Turn) offered() (n int) {
	for _, offer := range t.Offers {
		n += int(offer.N)
	}
	return n
}

// A machine is what the shard knows of one.
type machine struct {
	seq        uint64
	enrollment ident.Enrollment
	barred     bool
	// held is the tasks that it was granted and has not reported on, oldest first.
	held []Held
}

func (k *Kernel) machine(id ident.Machine) *machine {
	k.machines = roster.Grow(k.machines, id)
	return &k.machines[id]
}

// Machines is one more than the highest machine that the shard has heard of.
func (k *Kernel) Machines() int { return len(k.machines) }

// Holdings returns a machine's enrollment and the tasks that it holds, which the caller must not change or keep.
func (k *Kernel) Holdings(id ident.Machine) (ident.Enrollment, []Held) {
	return k.machines[id].enrollment, k.machines[id].held
}

// Seq is the highest number that a machine has spent, and whether the machine itself is suspended or revoked.
func (k *Kernel) Seq(id ident.Machine) (seq uint64, barred bool) {
	m := roster.At(k.machines, id)
	return m.seq, m.barred
}

// turn serves one request. Only a new number draws. So a request that is lost, repeated or replayed, through any placer
// and under any leader, costs nothing: it gets again what the machine holds, and nobody can ask twice to pick the better card.
func (k *Kernel) turn(t *Turn) {
	id, enrollment, seq := t.Machine, t.Enrollment, t.Seq
	// The directory gives out no higher numbers. An attempt has no room for one, and would stand for an owner who was not charged.
	m := &machine{barred: true}
	if id <= ident.MaxMachine && enrollment <= ident.MaxEnrollment && !k.rolledBack {
		m = k.machine(id)
	}
	if m.enrollment != enrollment {
		m.enrollment, m.held = enrollment, nil // what it holds was charged to another
	}
	fresh, barred := seq > m.seq, m.barred || k.Barred(enrollment)
	m.seq = max(m.seq, seq)
	k.out.begin(Reply{Machine: id, Enrollment: enrollment, Seq: m.seq, Again: !fresh, Barred: barred})

	for i := range t.Reports {
		report := &t.Reports[i]
		// A replayed failure must not close a task that the machine has since taken up again.
		if !barred && (fresh || report.Failure == exchange.NoFailure) {
			k.takeReport(m, report)
		}
	}
	if !barred && (!fresh || len(m.held) > exchange.MaxHeld-exchange.MaxGrants) {
		k.review(id, m, !fresh)
	}

	want := min(int(t.Want), exchange.MaxGrants, exchange.MaxHeld-len(m.held))
	if fresh && !barred && len(t.Offers) > 0 {
		m.held = slices.Grow(m.held, max(0, min(want, t.offered())))
	}
	for _, offer := range t.Offers {
		if fresh && !barred && want > 0 {
			want -= k.deal(id, m, offer, min(want, int(offer.N)))
		}
	}
	k.out.end()
}

func (k *Kernel) takeReport(m *machine, report *Report) {
	at, j := slices.Index(m.held, report.Held), k.numbered(report.Job)
	if at < 0 || j != nil && j.lacksRecords(m.enrollment, report) {
		return
	}
	m.held = slices.Delete(m.held, at, at+1)
	if j != nil {
		closed := Closed{Held: report.Held, Failure: report.Failure}
		closed.Answer, closed.Accepted = j.report(m.enrollment, report)
		k.out.close(closed)
	}
}

// review takes from a machine the tasks that its owner's report could no longer count for. With resend it grants the rest again.
func (k *Kernel) review(id ident.Machine, m *machine, resend bool) {
	k.warmHeld(m.held)
	m.held = slices.DeleteFunc(m.held, func(held Held) bool {
		j := k.numbered(held.Job)
		if j == nil || !j.hears(m.enrollment, held.Task) {
			k.out.close(Closed{Held: held, Withdrawn: true})
			return true
		}
		if resend {
			k.grant(id, m, j, held.Task, Again)
		}
		return false
	})
}

// deal takes up an offer, and returns how many of the n tasks it gave.
func (k *Kernel) deal(id ident.Machine, m *machine, offer Offer, n int) (dealt int) {
	j, search := k.numbered(offer.Job), offer.Deck == Searched
	if search {
		offer.Deck = Fresh
	}
	for ; j != nil && j.Dealing() && dealt < n; dealt++ {
		task, ok := offer.Task, false
		switch offer.Deck {
		case Fresh:
			j.warmDraws()
			task, ok = j.draw(m.enrollment, search)
		case Won:
			ok = j.take(m.enrollment, task)
		case Again:
			ok = !slices.Contains(m.held, Held{j.number, task}) && j.handOver(m.enrollment, task)
		}
		if !ok {
			break
		}
		m.held = append(m.held, Held{j.number, task})
		k.grant(id, m, j, task, offer.Deck)
	}
	return dealt
}

// grant is the only source of a Grant. Each caller has just seen what it asserts.
func (k *Kernel) grant(id ident.Machine, m *machine, j *Job, task ident.Task, from Deck) {
	invariant[struct{ keyGoesToReader bool }](j.hears(m.enrollment, task))
	j.noteKey(m.enrollment)
	if !k.out.wanted {
		return
	}
	grant := Grant{order: j.order, held: Held{j.number, task}, machine: id, enrollment: m.enrollment, from: from}
	if task.IsCombine() {
		grant.inputs = make([]exchange.Input, len(j.Inputs(task)))
		for i, group := range j.Inputs(task) {
			grant.inputs[i] = exchange.Input{Group: group, Sealed: j.inputOf(ident.GroupTask(group))}
		}
	}
	k.out.grants = append(k.out.grants, grant)
}
