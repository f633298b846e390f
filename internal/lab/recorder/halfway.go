//go:build linux

package main

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/client"
	"capline/internal/proto/api"
)

// A halfway is an open job whose input gives no more for now, so that a fault is sure to meet its upload.
type halfway struct {
	*run
	// goOn lets the rest of the input be read.
	goOn func()
}

// openHalfway returns once the job is open, or has failed to. Its upload has at most so many of its first slices until goOn.
func (c *customer) openHalfway(groups, ahead int) halfway {
	docs := documents{seed: dice.Uint64(), groups: groups, size: 120}
	j, err := client.NewJob(c.home+"/jobs", docs.input(), client.JobOptions{
		Cap: client.Percent(min(100, 800/float64(*ownerCount))), Function: client.Function{Cost: 1}, NoCombine: true, Weight: 10,
	})
	must(err)
	var r *run
	released := make(chan struct{})
	numbers := sync.OnceValue(func() map[uint32]uint32 { return r.numbers() })
	docs.steady, docs.beforeGroup = true, func(g int) {
		if !r.isOpen.Load() { // The documents are read for their list first.
			return
		}
		if cut := r.slices(); ahead >= len(cut) || numbers()[uint32(g)] >= cut[ahead].Place.First {
			<-released
		}
	}
	r = c.note(j, docs, now(), "")
	var uploading atomic.Bool
	uploading.Store(true)
	go r.submit(&uploading)
	strays.Go(func() {
		say("halfway %s", brief(r.follow(&uploading)))
		r.lookAtAll()
	})
	await(30*time.Second, func() bool { return r.isOpen.Load() || !uploading.Load() })
	return halfway{r, sync.OnceFunc(func() { close(released) })}
}

// mergeUnevenly puts an owner over its share of one slice before the other is uploaded, so that only its bar keeps it from that one.
// Other jobs' slices are dealt evenly, and an owner who is over a share of one has no room in any.
func mergeUnevenly() {
	h := pick(customers).openHalfway(2**sliceGroups, 1)
	defer h.goOn()
	var first api.SliceStatus
	if !h.isOpen.Load() || !await(30*time.Second, func() bool {
		s, err := h.status()
		if err != nil || len(s.Slices) < 2 {
			return false
		}
		first = s.Slices[0]
		return s.Accepted >= first.Groups*3/4
	}) {
		say("no slice of %s got ahead", h.id)
		return
	}
	if names := h.readersOfMoreThan(int(first.Cap)); names != nil {
		say("merging %v, who have read over %d groups of the first slice of %s", names, first.Cap, h.id)
		merge(names...)
		invite(len(names) - 1)
	}
}

// readersOfMoreThan returns the fewest of a run's largest readers who together have more than so many groups, or nil.
func (r *run) readersOfMoreThan(most int) (names []string) {
	fleetMu.Lock()
	owners := slices.Clone(owners)
	fleetMu.Unlock()
	given := map[string][]uint32{}
	for _, o := range owners {
		if g, err := r.c.Load().GivenTo(bg, r.job.ID(), o.name); err == nil {
			given[o.name] = g.Groups
		}
	}
	union := map[uint32]bool{}
	for _, name := range slices.SortedFunc(maps.Keys(given), func(a, b string) int { return len(given[b]) - len(given[a]) }) {
		for _, g := range given[name] {
			union[g] = true
		}
		if names = append(names, name); len(union) > most && len(names) > 1 {
			return names
		}
	}
	return nil
}
