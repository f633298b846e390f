package shard

import (
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// OpenHands calls visit for each machine that has a hand, with the number under which it was dealt and its size.
func (s *State) OpenHands(visit func(machine ident.Machine, seq uint64, tasks int)) {
	for i := range s.sessions {
		if m := &s.sessions[i]; m.run != nil {
			visit(ident.Machine(i), m.seq, len(m.hand))
		}
	}
}

// Trim leaves in a request one report for each task of the machine's open hand, and returns how many it removed.
// A turn would ignore the rest.
func (s *State) Trim(machine ident.Machine, request *exchange.Request) int {
	sent, kept := len(request.Reports), request.Reports[:0]
	if int(machine) < len(s.sessions) {
		if m := &s.sessions[machine]; m.run != nil && m.run.job.Order().ID == request.Job {
			var reported [exchange.MaxHand]bool
			for _, report := range request.Reports {
				if at := slices.Index(m.hand, report.Task); at >= 0 && !reported[at] {
					kept, reported[at] = append(kept, report), true
				}
			}
		}
	}
	request.Reports = kept
	return sent - len(kept)
}
