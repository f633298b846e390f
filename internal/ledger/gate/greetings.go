package gate

import "capline/internal/policy"

// After a cold start every machine greets every shard, and nearly all of those greetings tell nothing.
// A shard judges their stamps, and then spares them the turn. journal/greetings.md has the reasons.

// excuseGreetings takes those out of a flight's asks. Their stamps must have been found sound.
func (s *Shard) excuseGreetings(f *flight) {
	f.asks = f.asks[:0]
	for _, b := range f.batches {
		for i := range b.turns {
			t := &b.turns[i]
			t.excused = s.tellsNothing(t, f.dealer.policy)
			if !t.excused {
				f.asks = append(f.asks, &t.Ask)
			}
		}
	}
}

// tellsNothing reports whether a turn is a bare greeting that would change nothing at the shard but its machine's number.
// A machine that holds a task has been met. One whose number or stamp is out of step needs the reply.
func (s *Shard) tellsNothing(t *turn, p *policy.Policy) bool {
	q := &t.Request
	if !q.Excusable || t.bidSeq != 0 || len(q.Reports) > 0 || !p.KnowsNothingOf(t.Machine, t.Enrollment) {
		return false
	}
	spent, _ := s.kernel.Seq(t.Machine)
	return q.Stamp.Seq <= spent && spent < q.Seq
}
