package muster

import (
	"slices"
	"sync"
	"sync/atomic"

	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// A Roll goes on calling for stamps after a muster that heard too few, while the shard deals the uploads that are new.
// It is safe for concurrent use.
type Roll struct {
	call atomic.Uint64
	// suspected is set from another replica's word that there may be a doubt, until the directory's own.
	suspected atomic.Bool

	mu    sync.Mutex
	doubt uint64
	// respondents has those of each start that is in doubt.
	respondents []feed.Enrollments
	// present has those who have answered, in the order in which they did, so that Answers only ever grows.
	present  []ident.Enrollment
	hasHeard map[ident.Enrollment]bool
	// judged has the respondents' machines that have shown their stamps under this call.
	judged map[machine]bool
}

// A machine is not known by its number alone, which a lost history may have given to another.
type machine struct {
	id         ident.Machine
	enrollment ident.Enrollment
}

// Follow starts anew for each doubt that the directory raises, and ends the calls if that is zero.
// It reports whether the doubt is news.
func (r *Roll) Follow(doubt uint64, respondents ...feed.Enrollments) (isNews bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.suspected.Store(false)
	if doubt == r.doubt {
		return false
	}
	r.doubt, r.respondents, r.present = doubt, respondents, nil
	r.hasHeard, r.judged = map[ident.Enrollment]bool{}, map[machine]bool{}
	if doubt == 0 {
		r.call.Store(0)
	} else {
		r.call.Store(newCall())
	}
	return true
}

// Suspect has every machine wait for the next Follow. It is for a replica that takes over without a muster of its own.
func (r *Roll) Suspect() { r.suspected.Store(true) }

// MayBeOpen reports whether there is a doubt, for all that this replica knows.
func (r *Roll) MayBeOpen() bool { return r.suspected.Load() || r.Call() != 0 }

// Awaits reports whether a machine must answer the call before it spends a number. A placer could otherwise show the shard
// its bid or an old letter first, which would raise its number past the stamp that proves a loss.
func (r *Roll) Awaits(id ident.Machine, enrollment ident.Enrollment) bool {
	if !r.MayBeOpen() {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.suspected.Load() || r.isRespondent(enrollment) && !r.judged[machine{id, enrollment}]
}

// NoteJudged tells that a machine has answered a call with a stamp that proves no loss.
func (r *Roll) NoteJudged(call uint64, id ident.Machine, enrollment ident.Enrollment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if call == r.Call() && r.isRespondent(enrollment) {
		r.judged[machine{id, enrollment}] = true
	}
}

// Call is zero while nobody is called.
func (r *Roll) Call() uint64 { return r.call.Load() }

// Doubt returns the one that was last followed.
func (r *Roll) Doubt() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.doubt
}

func (r *Roll) hear(call uint64, from ident.Enrollment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if call == r.Call() && r.isRespondent(from) && !r.hasHeard[from] {
		r.present, r.hasHeard[from] = append(r.present, from), true
	}
}

func (r *Roll) isRespondent(e ident.Enrollment) bool {
	return slices.ContainsFunc(r.respondents, func(set feed.Enrollments) bool { return set.Has(e) })
}

// Answers returns the doubt, and an enrollment of each owner who has answered for a set of its respondents, up to as many as it can need.
func (r *Roll) Answers(ownerOf func(ident.Enrollment) ident.Enrollment) (doubt uint64, answered []ident.Enrollment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, set := range r.respondents {
		owners := map[ident.Enrollment]bool{}
		for _, e := range r.present {
			if len(owners) == enoughOwners {
				break
			}
			if set.Has(e) && !owners[ownerOf(e)] {
				owners[ownerOf(e)] = true
				answered = append(answered, e)
			}
		}
	}
	slices.Sort(answered)
	return r.doubt, slices.Compact(answered)
}
