package gate

import (
	"errors"
	"fmt"
	"math"
	"net"
	"sync/atomic"
	"time"

	"capline/internal/base/codec"
	"capline/internal/migrate/shard"
	"capline/internal/proto/exchange"
	"capline/internal/proto/keys"
	"capline/internal/proto/layout"
	"capline/internal/proto/wire"
)

const (
	maxLinks = 2048
	// Silence is counted in pulses and not by the clock, so that a pause of this process is not blamed on placers.
	absentAfterPulses = int32(time.Second / wire.PulseEvery)
	deadAfterPulses   = int32(15 * time.Second / wire.PulseEvery)
)

// A link is one placer's connection. One goroutine reads it, and owns every field but the first three.
type link struct {
	gate         *Gate
	out          *wire.Sender
	silentPulses atomic.Int32

	forward   wire.Forward
	request   exchange.Request
	plaintext []byte
	// verdicts answers the forwards that never reach a shard.
	verdicts []byte
	// staged gathers one read's turns by shard, so that each shard is locked once.
	staged  [wire.MaxShard + 1]*batch
	touched []*Shard
}

// ServeLink serves a connection from a placer until it ends.
func (g *Gate) ServeLink(conn net.Conn) {
	l := &link{gate: g, out: wire.NewSender(conn)}
	defer l.out.Close()
	if !g.attach(l) {
		return
	}
	defer g.detach(l)
	log := g.config.Logger.With("placer", conn.RemoteAddr().String())
	log.Info("a placer connected")
	for in := wire.NewReader(conn, wire.LinkBuffer, wire.MaxRequestFrame); ; {
		frames, err := in.Next()
		if err == nil {
			err = l.serve(frames)
		}
		if err != nil {
			log.Info("a placer's link ended", "reason", err)
			return
		}
	}
}

func (l *link) serve(frames wire.Batch) error {
	l.silentPulses.Store(0)
	for kind, body := range frames.All() {
		switch {
		case kind == wire.KindPing:
		case kind != wire.KindForward || l.forward.Decode(body) != nil:
			return fmt.Errorf("frame of kind %d: %w", kind, codec.ErrMalformed)
		case l.forward.Shard == layout.Directory:
			l.heartbeat()
		default:
			l.stage()
		}
	}
	for _, s := range l.touched {
		staged := l.staged[s.id]
		if !s.enqueue(staged) {
			for _, t := range staged.turns {
				l.turnBack(t.id, wire.Retry)
			}
		}
		staged.reset()
	}
	if len(l.verdicts) > 0 {
		l.out.Send(l.verdicts)
	}
	l.touched, l.verdicts = l.touched[:0], l.verdicts[:0]
	return nil
}

func (l *link) open() (authentic bool) {
	f := &l.forward
	plaintext, err := l.gate.config.Vault.OpenRequest(l.plaintext[:0], f.Machine, f.Enrollment, f.Shard, f.Sealed)
	if err == nil {
		l.plaintext = plaintext
	}
	return err == nil
}

func (l *link) stage() {
	f := &l.forward
	s := l.gate.shards[f.Shard].Load()
	if s == nil || !s.open.Load() {
		l.turnBack(f.ID, wire.Retry)
		return
	}
	if !l.open() || l.request.Decode(l.plaintext) != nil {
		l.turnBack(f.ID, wire.Refused)
		return
	}
	if dropped := l.gate.config.Vault.Sift(&l.request); dropped > 0 {
		l.gate.metrics.sifted.Add(float64(dropped))
	}
	if f.NoDraw {
		l.request.Want = 0
	}
	t := turn{out: l.out, id: f.ID, receipt: keys.ReceiptOf(f.Sealed)}
	if reports := len(l.request.Reports); reports > 0 && !s.passes.use(f.Machine, l.request.Seq, reports) {
		l.gate.metrics.screened.Inc()
		if !s.detain(suspect{t, f.Machine, f.Enrollment, l.request}) {
			l.turnBack(f.ID, wire.Retry)
		}
		return
	}
	if l.staged[s.id] == nil {
		l.staged[s.id] = new(batch)
	}
	staged := l.staged[s.id]
	if len(staged.turns) == 0 {
		l.touched = append(l.touched, s)
	}
	staged.steps = shard.AppendTurn(staged.steps, f.Machine, f.Enrollment, &l.request)
	staged.turns = append(staged.turns, t)
	staged.noteWork(time.Duration(min(l.request.WorkedMicros, math.MaxUint32)) * time.Microsecond)
}

func (l *link) heartbeat() {
	f, config := &l.forward, &l.gate.config
	if !l.open() {
		l.turnBack(f.ID, wire.Refused)
		return
	}
	reply, err := config.Heartbeat(nil, Beat{Machine: f.Machine, Enrollment: f.Enrollment, Address: f.Address, Plaintext: l.plaintext})
	switch {
	case errors.Is(err, codec.ErrMalformed):
		l.turnBack(f.ID, wire.Refused)
	case err != nil:
		l.turnBack(f.ID, wire.Retry)
	default:
		sealed := config.Vault.Channel(f.Machine, f.Enrollment).SealReply(nil, keys.ReceiptOf(f.Sealed), reply)
		l.verdicts = (&wire.Verdict{ID: f.ID, Sealed: sealed}).Append(l.verdicts)
	}
}

func (l *link) turnBack(id uint64, status wire.Status) {
	if status == wire.Refused {
		l.gate.metrics.refusals.Inc()
	} else {
		l.gate.metrics.retries.Inc()
	}
	l.verdicts = (&wire.Verdict{ID: id, Status: status}).Append(l.verdicts)
}
