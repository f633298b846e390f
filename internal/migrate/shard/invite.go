package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"capline/internal/migrate/deck"
	"capline/internal/migrate/job"
	"capline/internal/proto/ident"
)

// An owner can put a card back in a nearly empty deck whenever it likes, by lying or by sitting on a task. If that
// card went to whoever asked first, it would go to an accomplice, and the two could pass a wrong result.
// So such a deck is dealt by invitation: the shard picks owners by secret lot, and has the placers call them.

const (
	// leastPatience is the shortest wait for guests, after which twice as many others are invited.
	leastPatience = 500 * time.Millisecond
	// mostGuests bounds the bulletin. A deck that so many have not emptied is open to all.
	mostGuests = 2 * deck.SearchLimit
	// triesPerGuest bounds the search for an owner with budget left.
	triesPerGuest = 16
	// fewCards is a deck from which many owners may be unable to draw, and which is cheap to check each of them against.
	fewCards = 16
)

// invitations say who may draw from a run while it is closed to everyone else.
type invitations struct {
	closed bool
	// guests is in order, and has an owner once for each card that it may draw.
	guests    []ident.Enrollment
	invitedAt time.Duration
	// round counts the times that guests have not come since a card was last put back, and lotsDrawn all that were invited.
	round, lotsDrawn uint64
}

// reviewGuests opens or closes the run. A card that is put back voids all invitations, so none can be saved up for it.
func (s *State) reviewGuests(r *run) {
	cards, now := r.job.Cards(), s.world.Now
	putBackAt, contested := r.job.Contested()
	if !contested || cards == 0 || cards > len(s.world.Roster.Census().Reachable) {
		r.invitations = invitations{lotsDrawn: r.lotsDrawn}
		return
	}
	switch {
	case putBackAt > r.invitedAt:
		r.round = 0
	case !r.closed, len(r.guests) > 0 && now-r.invitedAt < r.patience() || s.awaitsGuests(r):
		return
	default:
		r.round++
	}
	// Half as many again spares a large deck the wait for guests who are away.
	wanted := (cards + cards/2) << r.round
	r.guests, r.invitedAt = nil, now
	if r.closed = wanted <= min(mostGuests, 2*len(s.world.Roster.Census().Reachable)); r.closed {
		s.invite(r, wanted)
	}
}

func (r *run) patience() time.Duration { return max(leastPatience, r.handTime+r.handTime/2) }

// awaitsGuests reports whether a task has gone wrong so often that the first guests are given longer, twice as long each time.
// In a busy fleet only the machines that fail or lie come at once, so drawing lots again and again would find nobody else.
// Cards that are put back meanwhile wait, since they would void the invitations.
func (s *State) awaitsGuests(r *run) bool {
	return r.round == 0 && len(r.guests) > 0 && r.job.Cards() > 0 && r.job.LittleKnown() && s.world.Now-r.invitedAt < r.job.Respite()
}

func (s *State) invite(r *run, n int) {
	owners, seed := s.world.Roster.Census().Reachable, r.job.Order().Seed
	lots := rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(append(seed[:], "guests"...), r.lotsDrawn)))
	r.lotsDrawn++
	draw := func(welcome func(ident.Enrollment) bool) {
		for tries := n * triesPerGuest; n > 0 && tries > 0 && len(owners) > 0; tries-- {
			if owner := owners[lots.Uint64()%uint64(len(owners))]; welcome(owner) {
				at, _ := slices.BinarySearch(r.guests, owner)
				r.guests, n = slices.Insert(r.guests, at, owner), n-1
			}
		}
	}
	if s.Rules() >= job.ThirdRules && r.job.Cards() <= fewCards {
		draw(r.job.Drawers())
	}
	// Guests who cannot draw are better than none: they keep the deck from broken machines, and their refusals get a combine split.
	draw(func(owner ident.Enrollment) bool { return !r.job.Spent(owner) })
}

// dealToGuest spends an invitation of the machine's owner on one card. If it cannot take any, another is invited.
func (s *State) dealToGuest(r *run, machine ident.Machine) {
	m := &s.sessions[machine]
	at, invited := slices.BinarySearch(r.guests, s.world.Roster.Owner(m.enrollment))
	if !invited {
		return
	}
	r.guests = slices.Delete(r.guests, at, at+1)
	if !s.keptFrom(r, machine) {
		m.hand = r.job.Deal(m.enrollment, m.hand, 1)
	}
	if len(m.hand) == 0 {
		s.invite(r, 1)
	}
}

func (s *State) appendGuests(called []ident.Enrollment, r *run) []ident.Enrollment {
	for _, owner := range r.guests {
		called = append(called, s.world.Roster.Members(owner)...)
	}
	return called
}
