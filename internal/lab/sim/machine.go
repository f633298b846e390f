package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"capline/internal/base/must"
	"capline/internal/migrate/shard"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
)

// idleLook is about how often a parked machine's placer looks at the bulletin.
const idleLook = 300 * time.Millisecond

// A vice is what a machine does with about half its tasks during the storm.
type vice int

const (
	honest vice = iota
	lies
	fails
	disowns
	hoards
	// forges reports on input that is not the customer's.
	forges
	// colludes tells the same lie as its accomplices, every time.
	colludes
)

// A machine stands in for an agent and its placer. It works for all shards at once, which a real one does not.
type machine struct {
	*world
	id         ident.Machine
	enrollment ident.Enrollment
	channel    keys.Channel
	vice       vice
	cores      uint8
	slowness   float64

	// A clone is shut down when the calm begins, and a machine that is gone never comes back.
	clone, gone bool
	awayUntil   time.Duration
	lanes       []*lane
	// sent holds every request so far, for replays.
	sent []*request
}

// A lane is one boot's dealings with one shard.
type lane struct {
	*machine
	shard *shardGroup
	// spent is the Seq of the last reply, and open the request that awaits one.
	spent uint64
	open  *request
	// restUntil and spentAt keep an idle machine parked. spentAt is one more than the bulletin's epoch, or zero.
	restUntil time.Duration
	spentAt   uint64
}

type request struct {
	lane   *lane
	sealed []byte
}

func (w *world) addMachine(id ident.Machine, enrollment ident.Enrollment, vice vice) *machine {
	m := &machine{
		world: w, id: id, enrollment: enrollment, channel: w.vault.MachineSecret(id, enrollment).Channel(),
		vice: vice, cores: 1 << w.Rand.IntN(3), slowness: 0.3 + 2*w.Rand.Float64(),
	}
	w.machines = append(w.machines, m)
	m.boot()
	return m
}

// boot forgets all hands and numbers, and asks each shard for the open hand.
func (m *machine) boot() {
	m.lanes = nil
	for _, s := range m.shards {
		l := &lane{machine: m, shard: s}
		m.lanes = append(m.lanes, l)
		l.after(m.upTo(idleLook), func() { l.send(&exchange.Request{}) })
	}
}

// after runs f once the machine is back from any pause, unless this boot has ended.
func (l *lane) after(delay time.Duration, f func()) {
	l.After(delay, func() {
		switch {
		case !slices.Contains(l.lanes, l) || l.gone || l.clone && l.calm || l.closing:
		case l.Now() < l.awayUntil && !l.calm:
			l.after(time.Second, f)
		default:
			f()
		}
	})
}

// send repeats a request until it is answered.
func (l *lane) send(q *exchange.Request) {
	q.Cores = l.cores
	l.witness.reported(l.machine, q)
	r := &request{l, l.channel.SealRequest(nil, l.shard.id, q.Append(nil))}
	l.open, l.sent = r, append(l.sent, r)
	var repeat func()
	repeat = func() {
		if l.open == r {
			r.transmit()
			l.after(l.between(patience/2, patience), repeat)
		}
	}
	repeat()
}

// transmit sends one copy of a request. The witness sees every reply that leaves a ledger, even one that is then lost.
func (r *request) transmit() {
	l, asked := r.lane, r.lane.witness.now()
	l.shard.reach(l.world, func(g *gate) {
		g.forward(l.id, l.enrollment, r.sealed, func(sealed []byte, dry shard.Dry, rest time.Duration) {
			var reply exchange.Reply
			check(reply.Decode(must.Get(l.channel.OpenReply(nil, keys.ReceiptOf(r.sealed), sealed))))
			l.witness.released(l.machine, asked, &reply)
			epoch := l.shard.bulletin.Epoch
			l.travel(func() {
				l.after(0, func() {
					if l.open == r {
						l.take(&reply, dry, rest, epoch)
					}
				})
			})
		})
	})
}

func (l *lane) take(reply *exchange.Reply, dry shard.Dry, rest time.Duration, epoch uint64) {
	l.open, l.spent, l.restUntil, l.spentAt = nil, reply.Seq, l.Now()+rest/l.haste, 0
	if dry == shard.Spent {
		l.spentAt = epoch + 1
	}
	if len(reply.Grants) == 0 {
		l.park()
		return
	}
	c := l.customerOf(reply.Job)
	took := time.Duration(float64(c.taskTime) * l.slowness * float64((len(reply.Grants)-1)/int(l.cores)+1))
	if l.calm {
		took /= maxHaste
	}
	l.after(took, func() {
		q := exchange.Request{Seq: l.spent + 1, Want: exchange.MaxHand, Job: reply.Job, WorkedMicros: uint64((took * l.haste).Microseconds())}
		if l.chance(0.1) {
			q.Want = 0 // as when its next turn is at another shard
		}
		for _, grant := range reply.Grants {
			if report := work(c, grant); l.misreport(c, grant, &report) {
				q.Reports = append(q.Reports, report)
			}
		}
		l.send(&q)
	})
}

// park asks for work only when the bulletin gives cause, so that a shard which fails to say so stalls its jobs.
func (l *lane) park() {
	l.after(l.upTo(2*idleLook), func() {
		b := &l.shard.bulletin
		if slices.Contains(b.Called, l.enrollment) || b.Cards > 0 && l.Now() >= l.restUntil && l.spentAt != b.Epoch+1 {
			l.send(&exchange.Request{Seq: l.spent + 1, Want: exchange.MaxHand})
		} else {
			l.park()
		}
	})
}

// work does a task with the keys that were sent. A group holds a number, which is its result, and a combine adds results.
func work(c *customer, grant exchange.Grant) exchange.Report {
	report := exchange.Report{Task: grant.Task}
	var sum uint64
	if !grant.Task.IsCombine() {
		plaintext, seen, err := keys.GroupKey(grant.Key).Open(nil, c.records[grant.Task.Index()])
		check(err)
		sum, report.Witness = binary.BigEndian.Uint64(plaintext), seen
	}
	for _, input := range grant.Inputs {
		sum += binary.BigEndian.Uint64(must.Get(keys.ResultKey(input.Key).Open(c.id, ident.GroupTask(input.Group), input.Sealed)))
	}
	report.Sealed = sealResult(c.id, grant, sum)
	if c.poisoned(grant.Task) {
		report.Failure = exchange.BadInput
	}
	return report
}

func sealResult(id ident.Job, grant exchange.Grant, value uint64) []byte {
	key := keys.ResultKey(grant.Key)
	if !grant.Task.IsCombine() {
		key = keys.GroupKey(grant.Key).Result()
	}
	return key.Seal(id, grant.Task, binary.BigEndian.AppendUint64(nil, value))
}

// sharedLie is what colluding machines answer.
const sharedLie = 1

// misreport applies the machine's vice to a true report, and returns false to leave it out.
func (m *machine) misreport(c *customer, grant exchange.Grant, report *exchange.Report) bool {
	if m.calm || m.vice == honest || m.vice != colludes && m.chance(0.5) {
		return true
	}
	c.record.mistreated[grant.Task] = true
	if m.vice == lies || m.vice == colludes {
		report.Failure = exchange.NoFailure
	}
	switch m.vice {
	case lies:
		report.Sealed = sealResult(c.id, grant, m.Rand.Uint64())
	case colludes:
		report.Sealed = sealResult(c.id, grant, sharedLie)
	case forges:
		report.Witness[0]++
	case fails:
		report.Failure = exchange.Crashed
	case disowns:
		report.Failure = exchange.Disowned
	}
	return m.vice != hoards
}

// harassMachine does something to a random machine.
func (w *world) harassMachine() {
	if w.calm || len(w.machines) == 0 {
		return
	}
	m := pick(w, w.machines)
	switch kind := w.Rand.IntN(10); {
	case m.gone:
	case kind < 2:
		w.note("reboot a machine", "machine", m.id)
		m.boot()
	case kind < 5:
		m.awayUntil = w.Now() + w.upTo(w.upTo(40*time.Second))
		w.note("pause a machine", "machine", m.id, "until", m.awayUntil)
	case kind < 6:
		w.note("clone a machine", "machine", m.id)
		w.addMachine(m.id, m.enrollment, m.vice).clone = true
	case len(m.sent) > 0:
		w.note("replay requests", "machine", m.id)
		for range 3 {
			pick(w, m.sent).transmit()
		}
	}
}
