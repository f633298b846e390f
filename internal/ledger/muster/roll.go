package muster

import (
	"sync"
	"sync/atomic"

	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

// A Roll goes on calling for stamps after a muster that heard too few, while the shard deals the uploads that are new.
// It is safe for concurrent use.
type Roll struct {
	call atomic.Uint64

	mu        sync.Mutex
	doubt     uint64
	witnesses feed.Enrollments
	present   map[ident.Enrollment]bool
}

// Follow starts anew for each doubt that the directory raises, and ends the calls if that is zero.
func (r *Roll) Follow(doubt uint64, witnesses feed.Enrollments) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if doubt == r.doubt {
		return
	}
	r.doubt, r.witnesses, r.present = doubt, witnesses, map[ident.Enrollment]bool{}
	if r.call.Store(0); doubt != 0 {
		r.call.Store(newCall())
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
	if call == r.Call() && r.witnesses.Has(from) {
		r.present[from] = true
	}
}

// Count returns the doubt, and how many owners have answered for it.
func (r *Roll) Count(ownerOf func(ident.Enrollment) ident.Enrollment) (doubt uint64, heard int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	owners := map[ident.Enrollment]bool{}
	for e := range r.present {
		if owners[ownerOf(e)] = true; len(owners) == enoughOwners {
			break
		}
	}
	return r.doubt, len(owners)
}
