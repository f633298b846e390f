package shard

import (
	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// windowSize is how many turns are read before any is served, so that their cache misses can overlap.
const windowSize = 32

// A turn is one machine's request, as the log has it.
type turn struct {
	machine    ident.Machine
	enrollment ident.Enrollment
	request    exchange.Request
}

func (t *turn) read(r *codec.Reader) {
	t.machine, t.enrollment = codec.Uint[ident.Machine](r), codec.Uint[ident.Enrollment](r)
	t.request.ReadVerified(r)
}

// serve takes turns in order. Each loop before the last fetches what the next one reads.
func (s *State) serve(turns []turn) {
	for i := range turns {
		s.session(turns[i].machine).enrollment = turns[i].enrollment
	}
	for i := range turns {
		if m := &s.sessions[turns[i].machine]; m.run != nil {
			m.run.job.WarmTasks(m.hand)
		}
	}
	for i := range turns {
		if m := &s.sessions[turns[i].machine]; m.run != nil {
			m.run.job.WarmAnswers(m.hand)
		}
	}
	for i := range turns {
		s.turn(turns[i].machine, &turns[i].request)
	}
}
