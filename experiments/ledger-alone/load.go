package main

import (
	"context"
	"crypto/sha256"
	encoding "encoding/binary"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"capline/internal/base/codec"
	"capline/internal/lab/bidtest"
	"capline/internal/placer/supply"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
)

// sealOverhead is what sealing adds to a result.
const sealOverhead = 16

type machine struct {
	id         ident.Machine
	enrollment ident.Enrollment
	channel    keys.Channel
	shard      ident.Shard

	request exchange.Request
	results []byte
	receipt keys.Receipt
	askedAt time.Time
}

type tally struct {
	timed, hands int
	charges      []charge
	waits        []time.Duration
}

// A lane is one link to a ledger, and the machines that use it. They take turns, so that all of them are in play.
type lane struct {
	tally
	work   *workload
	out    *wire.Sender
	in     *wire.Reader
	offers []wire.Bulletin

	machines    []*machine
	waiting     []uint64
	open        int
	from, until time.Time

	reply                         exchange.Reply
	frames, plain, sealed, record []byte
}

func run(ctx context.Context, w *workload) (total tally) {
	var all []*lane
	for _, address := range w.ledgers {
		for range *lanes {
			all = append(all, dial(ctx, w, address))
		}
	}
	seat(w.machines, all)
	from := time.Now().Add(*warmup)
	var running sync.WaitGroup
	for _, l := range all {
		l.from, l.until = from, from.Add(*duration)
		running.Go(func() { l.run(ctx) })
	}
	running.Wait()
	for _, l := range all {
		total.timed, total.hands = total.timed+l.timed, total.hands+l.hands
		total.charges, total.waits = append(total.charges, l.charges...), append(total.waits, l.waits...)
	}
	return total
}

// dial opens a link and reads its greeting, which is the bulletins of the shards that the ledger leads and then a pulse.
func dial(ctx context.Context, w *workload, address string) *lane {
	conn := must(w.credential.Client().Dial(ctx, address, pki.Ledger, wire.LinkProtocol))
	l := &lane{work: w, out: wire.NewSender(conn), in: wire.NewReader(conn, wire.LinkBuffer, 8<<20)}
	for {
		for kind, body := range must(l.in.Next()).All() {
			if kind == wire.KindPulse {
				return l
			}
			var b wire.Bulletin
			if check(b.Decode(body)); b.Offer.Cards > 0 {
				l.offers = append(l.offers, b)
			}
		}
	}
}

// seat divides the machines among the shards by weight, as placers do.
func seat(machines []*machine, all []*lane) {
	type table struct {
		lane  *lane
		shard ident.Shard
	}
	var tables []table
	var sums []float64
	total := 0.0
	for _, l := range all {
		for _, b := range l.offers {
			total += b.Offer.Weight
			tables, sums = append(tables, table{l, b.Shard}), append(sums, total)
		}
	}
	for _, m := range machines {
		at, _ := slices.BinarySearch(sums, rand.Float64()*total)
		l := tables[at].lane
		m.shard, l.waiting, l.machines = tables[at].shard, append(l.waiting, uint64(len(l.machines))), append(l.machines, m)
	}
}

// run keeps the lane's share of requests in flight. After the timed part it only reports, until every hand is in.
func (l *lane) run(ctx context.Context) {
	defer l.out.Close()
	window := max(1, *inFlight*len(l.machines)/machineCount)
	var verdict wire.Verdict
	for len(l.waiting)+l.open > 0 {
		now := time.Now()
		for l.frames = l.frames[:0]; l.open < window && len(l.waiting) > 0; l.waiting = l.waiting[1:] {
			l.ask(l.waiting[0], now)
		}
		l.out.Send(l.frames)
		frames := must(l.in.Next())
		now = time.Now()
		for kind, body := range frames.All() {
			if kind == wire.KindVerdict {
				check(verdict.Decode(body))
				l.receive(ctx, &verdict, now)
			}
		}
	}
}

func (l *lane) ask(n uint64, now time.Time) {
	m := l.machines[n]
	m.request.Seq += bidtest.Stride
	if m.request.Want = uint8(*tasks); now.After(l.until) {
		m.request.Want = 0
	}
	m.request.Idle, m.request.Cores, m.request.MemoryMiB = m.request.Want, uint16(*tasks), 64<<10
	forward := bidtest.Forward(m.channel, m.id, m.enrollment, m.shard, m.request)
	forward.ID, m.receipt, m.askedAt = n, keys.ReceiptOf(forward.Letter), now
	l.frames = forward.Append(l.frames)
	l.open++
}

func (l *lane) receive(ctx context.Context, verdict *wire.Verdict, now time.Time) {
	if verdict.Status != wire.Answered {
		log.Panicf("a request came back with status %d: did a leader change?", verdict.Status)
	}
	m := l.machines[verdict.ID]
	l.plain = must(m.channel.OpenReply(l.plain[:0], m.receipt, verdict.Sealed))
	check(l.reply.Decode(l.plain))
	l.open--
	if now.After(l.from) && now.Before(l.until) {
		if l.timed += len(m.request.Reports); l.hands%16 == 0 {
			l.waits = append(l.waits, now.Sub(m.askedAt))
		}
	}
	m.request.Reports, m.results = m.request.Reports[:0], m.results[:0]
	for i := range l.reply.Parts {
		l.attempt(ctx, m, &l.reply.Parts[i], &verdict.Parts[i])
	}
	if len(l.reply.Parts) > 0 {
		l.hands++
	}
	if len(m.request.Reports) > 0 || now.Before(l.until) {
		l.waiting = append(l.waiting, verdict.ID)
	}
}

// attempt opens each group with its key, which proves the key and gives the echo, and makes up a result.
func (l *lane) attempt(ctx context.Context, m *machine, part *exchange.Part, verdict *wire.VerdictPart) {
	job, atHand := supply.Job{ID: verdict.Job, Manifest: verdict.Manifest}, false
	if l.record, atHand = l.work.records.TryAppend(l.record[:0], job, verdict.Groups); !atHand {
		l.record = must(l.work.records.Complete(ctx, l.record, supply.NewBatch(job, verdict.Groups)))
	}
	records, rank := codec.NewReader(l.record), l.work.rank[verdict.Job]
	size := part.Function.ResultSize(1) + sealOverhead
	for _, grant := range part.Grants {
		_, echo, err := keys.GroupKey(grant.Key).Open(l.sealed[:0], records.Bytes(len(l.record)))
		check(err)
		var number [4]byte
		encoding.BigEndian.PutUint32(number[:], uint32(grant.Task))
		digest, start := sha256.Sum256(number[:]), len(m.results)
		m.results = append(m.results, make([]byte, size)...)
		copy(m.results[start:], digest[:])
		m.request.Reports = append(m.request.Reports, exchange.Report{Job: part.Job, WorkedMicros: 1, Task: grant.Task, Sealed: m.results[start:], InputEcho: echo})
		l.charges = append(l.charges, charge{rank, grant.Task.Index(), m.enrollment})
	}
}
