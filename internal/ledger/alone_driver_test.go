package ledger_test

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"time"

	"capline/internal/exchange"
	"capline/internal/ident"
	"capline/internal/keys"
	"capline/internal/wire"
)

type machine struct {
	id      ident.Machine
	owner   ident.Enrollment
	channel keys.Channel

	sealed    []byte
	reports   int
	sent, due time.Time
}

// A driver plays a placer and its machines, at one shard.
type driver struct {
	*load
	shard    ident.Shard
	machines []machine
	// waiting holds the machines whose next request is ready, in the order in which they are due.
	waiting []uint64

	request      exchange.Request
	reply        exchange.Reply
	verdict      wire.Verdict
	plain, sends []byte
}

func (d *driver) run(ctx context.Context, conn net.Conn) error {
	out, in := wire.NewSender(conn), wire.NewReader(conn, wire.LinkBuffer, 1<<20)
	defer out.Close()
	for i := range d.machines {
		d.machines[i].due = time.Now().Add(d.interval * time.Duration(i) / time.Duration(len(d.machines)))
		d.prepare(uint64(i))
	}
	for ctx.Err() == nil {
		now := time.Now()
		for d.sends = d.sends[:0]; len(d.waiting) > 0 && !d.machines[d.waiting[0]].due.After(now); d.waiting = d.waiting[1:] {
			m := &d.machines[d.waiting[0]]
			m.sent, m.due = now, m.due.Add(d.interval)
			d.sends = (&wire.Forward{ID: d.waiting[0], Shard: d.shard, Machine: m.id, Enrollment: m.owner, Sealed: m.sealed}).Append(d.sends)
		}
		out.Send(d.sends)
		_ = conn.SetReadDeadline(now.Add(time.Millisecond))
		frames, err := in.Next()
		if err == nil {
			err = d.receive(frames)
		}
		if err != nil && !os.IsTimeout(err) {
			return err
		}
	}
	return nil
}

func (d *driver) receive(frames wire.Batch) (err error) {
	var acknowledged int
	var wait time.Duration
	for kind, body := range frames.All() {
		if kind != wire.KindVerdict {
			continue
		}
		if err := d.verdict.Decode(body); err != nil || d.verdict.Status == wire.Refused {
			return cmp.Or(err, errors.New("a request was refused"))
		}
		if d.verdict.Status == wire.Retry {
			d.waiting = append(d.waiting, d.verdict.ID)
			continue
		}
		m := &d.machines[d.verdict.ID]
		if d.plain, err = m.channel.OpenReply(d.plain[:0], keys.ReceiptOf(m.sealed), d.verdict.Sealed); err != nil {
			return err
		}
		if err := d.reply.Decode(d.plain); err != nil {
			return err
		}
		if acknowledged += m.reports; wait == 0 {
			wait = time.Since(m.sent)
		}
		d.prepare(d.verdict.ID)
	}
	d.attempts.Add(int64(acknowledged))
	if wait > 0 {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.waits = append(d.waits, wait)
	}
	return nil
}

var aloneResult [aloneResultBytes]byte

// prepare seals the request that follows d.reply.
func (d *driver) prepare(index uint64) {
	m := &d.machines[index]
	d.request = exchange.Request{Seq: d.reply.Seq + 1, Want: d.tasks, Cores: d.tasks, Job: d.reply.Job, Reports: d.request.Reports[:0]}
	witnesses := d.witnesses[d.reply.Job]
	for _, grant := range d.reply.Grants {
		d.request.Reports = append(d.request.Reports, exchange.Report{Task: grant.Task, Sealed: aloneResult[:], Witness: witnesses[grant.Task.Index()]})
	}
	d.plain = d.request.Append(d.plain[:0])
	m.sealed, m.reports = m.channel.SealRequest(m.sealed[:0], d.shard, d.plain), len(d.request.Reports)
	d.waiting = append(d.waiting, index)
}
