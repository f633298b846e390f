package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"capline/internal/migrate/job"
	"capline/internal/migrate/roster"
	"capline/internal/proto/ident"
)

func (s *State) sync(update *Update) {
	if update.From > s.version || update.To < s.version {
		return
	}
	s.syncedAt = s.world.Now
	// Standings too many for one command come ahead in parts, which leave the version as it is.
	s.syncStandings(update)
	if update.To == s.version {
		return
	}
	s.version = update.To
	for i, merge := range update.Merges {
		if update.FirstMerge+i == s.MergeCount() {
			s.world.Roster.Merge(merge)
			for _, run := range s.runs {
				run.job.ApplyMerge()
			}
		}
	}
	for _, order := range update.Open {
		s.open(order)
	}
	for _, id := range update.Drop {
		s.drop(id)
	}
}

func (s *State) syncStandings(update *Update) {
	anyBarred := false
	for _, e := range update.Enrollments {
		standing := s.world.Roster.Standing(e.ID)
		standing.Presence, standing.Barred = e.Presence, e.Barred
		s.world.Roster.SetStanding(e.ID, standing)
		anyBarred = anyBarred || e.Barred
	}
	for _, m := range update.Machines {
		s.session(m.ID).barred = m.Barred
		anyBarred = anyBarred || m.Barred
	}
	if !anyBarred {
		return
	}
	for machine := range s.sessions {
		if m := &s.sessions[machine]; m.run != nil && s.barred(m) {
			s.closeHand(ident.Machine(machine))
		}
	}
}

func (s *State) barred(m *session) bool {
	return m.barred || s.world.Roster.Standing(m.enrollment).Barred
}

func (s *State) open(order job.Order) {
	if s.byID[order.ID] != nil {
		return
	}
	r := &run{job: job.Open(&s.world, order), fastPace: evenPace, misfits: map[ident.Machine]misfit{}}
	s.runs, s.byID[order.ID] = append(s.runs, r), r
	// Stirring in a secret keeps machines from foreseeing which job they will be dealt.
	stir := sha256.Sum256(append(order.Seed[:], "lots"...))
	s.lots ^= binary.BigEndian.Uint64(stir[:])
}

func (s *State) drop(id ident.Job) {
	dropped := s.byID[id]
	if dropped == nil {
		return
	}
	dropped.job.Cancel("deleted")
	for machine := range s.sessions {
		if s.sessions[machine].run == dropped {
			s.closeHand(ident.Machine(machine))
		}
	}
	delete(s.byID, id)
	s.runs = slices.DeleteFunc(s.runs, func(r *run) bool { return r == dropped })
}

// suspect marks whether the job's plans should count on an enrollment.
func (s *State) suspect(e ident.Enrollment, suspect bool) {
	if standing := s.world.Roster.Standing(e); standing.Suspect != suspect {
		s.world.Roster.SetStanding(e, roster.Standing{Presence: standing.Presence, Barred: standing.Barred, Suspect: suspect})
	}
}
