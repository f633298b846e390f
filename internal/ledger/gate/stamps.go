package gate

import (
	"context"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/kernel"
	"capline/internal/ledger/replica"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// An attendee is a machine that has answered a muster.
type attendee struct {
	wire.Hello
	exchange.Present
}

// notePresent queues a machine's answer to a muster. A late one still has a stamp to judge.
func (l *link) notePresent(frame *wire.Present) {
	s, a := l.gate.shards[frame.Shard].Load(), attendee{Hello: frame.Hello}
	if s == nil || !s.open.Load() {
		return // The next leader calls again.
	}
	plaintext, err := l.gate.config.Vault.OpenRequest(l.plaintext[:0], a.Machine, a.Enrollment, wire.MusterShard, frame.Sealed)
	if err != nil || a.Present.Decode(plaintext) != nil {
		l.gate.metrics.refusals.Inc()
		return
	}
	l.plaintext = plaintext
	s.enqueue(func() bool {
		if len(s.queue.attendees) < queueEntries*fullTurns {
			s.queue.attendees = append(s.queue.attendees, a)
		}
		return true
	})
}

// judgeStamps begins the entry with the first stamp that the shard seems to have forgotten, so that no turn comes before the verdict.
// One is enough: if the log acquits it, this leader was out of date, and the rest are not heard.
func (s *Shard) judgeStamps(f *flight) (sound bool) {
	for _, a := range f.asks {
		if s.confront(a.Machine, a.Enrollment, a.Request.Stamp) {
			return false
		}
	}
	for _, a := range f.attendees {
		if s.confront(a.Machine, a.Enrollment, a.Stamp) {
			return false
		}
		s.gate.config.Vault.ShowWatermark(a.Watermark)
		s.muster.Roll.NoteJudged(a.Call, a.Machine, a.Enrollment)
		if !a.Unsure {
			s.muster.Hear(a.Call, a.Enrollment)
		}
	}
	return true
}

// confront takes no stamp for proof only because the shard has its number as another enrollment's. An old copy that served for
// a moment may have given that number too, and a sound log then has the higher of what the two machines have spent.
func (s *Shard) confront(machine ident.Machine, enrollment ident.Enrollment, stamp exchange.Stamp) bool {
	spent, _ := s.kernel.Seq(machine)
	forgotten := stamp.Seq > spent && s.stamper.Genuine(s.id, machine, enrollment, stamp)
	if forgotten {
		s.gate.config.Logger.Warn("a machine shows a stamp that this replica lacks", "shard", s.id, "machine", machine, "stamped", stamp.Seq, "recorded", spent)
		s.entry = s.entry.Confront(machine, enrollment, stamp.Seq)
	}
	return forgotten
}

// advanceMuster counts only the time in which machines could hear the call, and only once the directory has said who they are.
func (s *Shard) advanceMuster(p *policy.Policy, conditions policy.Conditions) {
	if s.muster.HeardEnough() || s.muster.Call() != s.tenure.call || conditions.Placers == 0 || !p.Informed() || !s.muster.MayAdvance() {
		return
	}
	count := s.muster.Advance(conditions.Elapsed, p)
	if count.Over() && count.Needed > 0 {
		s.gate.config.Logger.Info("the wait for machines after a cold start is over, and none has shown this shard a rollback",
			"shard", s.id, "owners_heard", count.Present, "owners_wanted", count.Needed, "waited", count.Waited.Round(time.Millisecond))
	}
}

// calling returns the call that machines are to answer, and whether the shard takes their requests meanwhile.
func (s *Shard) calling() (call uint64, dealing bool) {
	if call = s.muster.Call(); call != 0 {
		return call, false
	}
	call = s.muster.Roll.Call()
	return call, call != 0
}

// ConfirmMuster reports whether the shard's muster is of this history.
// One that is over may date from before a snapshot from which this ledger has just resumed.
func (s *Shard) ConfirmMuster(ctx context.Context) bool {
	return s.muster.Call() != 0 || s.gate.AwaitContinuity(ctx)
}

// AwaitMuster waits until the shard's muster has heard enough, and reports whether the shard has been proved to be rolled back.
// Its errors are Do's.
func (s *Shard) AwaitMuster(ctx context.Context) (rolledBack bool, err error) {
	for !s.muster.HeardEnough() {
		if !s.IsLeader() {
			return false, &replica.NotLeaderError{}
		}
		if !sleep.For(ctx, lookForWordEvery) {
			return false, ctx.Err()
		}
	}
	// The kernel is read only now, behind every entry in which the muster had a stamp judged.
	err = s.Do(ctx, nil, func(k *kernel.Kernel, _ *policy.Policy) { rolledBack = k.RolledBack() })
	return rolledBack, err
}

// takesTurns reports whether machines' requests may go into the log.
func (s *Shard) takesTurns() bool {
	return s.open.Load() && s.muster.Call() == 0 && !s.rolledBack.Load()
}

// noteVerdict has the placers keep their requests, as they do for a shard with no leader. The caller holds the tenure's lock.
func (s *Shard) noteVerdict() {
	if !s.rolledBack.Load() {
		s.rolledBack.Store(true)
		s.gate.Announce(wire.Bulletin{Shard: s.id, Term: s.tenure.term})
		s.gate.config.Logger.Error("the shard has stopped, since a machine has proved that the cluster was rolled back: see `capline cluster status`", "shard", s.id)
	}
}
