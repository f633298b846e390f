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
	// witnesses has those of each start that is in doubt.
	witnesses []feed.Enrollments
	present   map[ident.Enrollment]bool
	// judged has the witnesses' machines that have shown their stamps under this call.
	judged map[machine]bool
}

// A machine is not known by its number alone, which a lost history may have given to another.
type machine struct {
	id         ident.Machine
	enrollment ident.Enrollment
}

// Follow starts anew for each doubt that the directory raises, and ends the calls if that is zero.
func (r *Roll) Follow(doubt uint64, witnesses ...feed.Enrollments) {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.suspected.Store(false)
	if doubt == r.doubt {
		return
	}
	r.doubt, r.witnesses, r.present, r.judged = doubt, witnesses, map[ident.Enrollment]bool{}, map[machine]bool{}
	if doubt == 0 {
		r.call.Store(0)
	} else {
		r.call.Store(newCall())
	}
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
	return r.suspected.Load() || r.isWitness(enrollment) && !r.judged[machine{id, enrollment}]
}

// NoteJudged tells that a machine has answered a call with a stamp that proves no loss.
func (r *Roll) NoteJudged(call uint64, id ident.Machine, enrollment ident.Enrollment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if call == r.Call() && r.isWitness(enrollment) {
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
	if call == r.Call() && r.isWitness(from) {
		r.present[from] = true
	}
}

func (r *Roll) isWitness(e ident.Enrollment) bool {
	return slices.ContainsFunc(r.witnesses, func(set feed.Enrollments) bool { return set.Has(e) })
}

// Count returns the doubt, and how many owners of each set of its witnesses have answered.
func (r *Roll) Count(ownerOf func(ident.Enrollment) ident.Enrollment) (doubt uint64, heard []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, set := range r.witnesses {
		owners := map[ident.Enrollment]bool{}
		for e := range r.present {
			if set.Has(e) {
				owners[ownerOf(e)] = true
			}
			if len(owners) == enoughOwners {
				break
			}
		}
		heard = append(heard, len(owners))
	}
	return r.doubt, heard
}
