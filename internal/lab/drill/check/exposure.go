package check

import (
	"slices"

	"capline/internal/proto/ident"
)

// checkCap counts what each enrollment and each merged owner could read.
func (t *trial) checkCap() {
	var readers multimap[uint32]
	var one [1]uint32
	for task, k := range t.allKeys() {
		for _, group := range k.groups(task, &one) {
			readers.add(group, t.replies[k.reply].enrollment)
		}
	}
	for enrollment, groups := range t.exposures(&readers, func(e uint32) uint32 { return e }) {
		if groups > int(t.Terms.Cap) {
			t.breach(Cap, "%s has keys to %d groups, and the cap is %d", t.name(uint32(enrollment)), groups, t.Terms.Cap)
		}
	}
	for _, groups := range t.exposures(&readers, func(e uint32) uint32 { return t.owners.at(e, forever) }) {
		t.verdict.Reads += int64(groups)
		t.verdict.LargestExposure = max(t.verdict.LargestExposure, groups)
	}
	for _, owner := range t.owners.formed {
		t.checkMerged(owner, &readers)
	}
}

// exposures returns each owner's count of distinct groups.
func (t *trial) exposures(readers *multimap[uint32], ownerOf func(uint32) uint32) []int {
	counts := make([]int, len(t.Fleet.Enrollments))
	counted := make([]uint32, len(counts)) // the last group counted for each owner, plus one
	for group := range readers.limit() {
		for enrollment := range readers.at(group) {
			if owner := ownerOf(enrollment); counted[owner] != group+1 {
				counted[owner] = group + 1
				counts[owner]++
			}
		}
	}
	return counts
}

func (t *trial) checkMerged(owner formation, readers *multimap[uint32]) {
	member := make([]bool, len(t.Fleet.Enrollments))
	for _, enrollment := range owner.members {
		member[enrollment] = true
	}
	first := owner.members[0]
	groups := t.exposures(readers, func(e uint32) uint32 {
		if member[e] {
			return first
		}
		return e
	})[first]
	if groups <= int(t.Terms.Cap) {
		return
	}
	for _, h := range t.replies {
		if member[h.enrollment] && h.asked > owner.acked+int64(t.Skew) {
			t.breach(Cap, "%s asked after its merge and got a key, though its owner ends with %d groups and the cap is %d", t.name(h.enrollment), groups, t.Terms.Cap)
		}
	}
	if !slices.ContainsFunc(t.Ending.Overruns, func(reported []uint32) bool { return slices.Contains(reported, first) }) {
		t.breach(Cap, "the owner of %s has keys to %d groups and the cap is %d, but the job reports no such overrun", t.name(first), groups, t.Terms.Cap)
	}
}

// checkClosures looks for keys that were asked for, or charged, when they could no longer be had.
func (t *trial) checkClosures() {
	for _, c := range t.Closures {
		binds := func(h reply) bool {
			bound := c.Enrollments == nil && c.Machines == nil || slices.Contains(c.Enrollments, h.enrollment) || slices.Contains(c.Machines, h.machine)
			return bound && (c.Until == 0 || h.got < c.Until-int64(t.Skew))
		}
		for _, h := range t.replies {
			if binds(h) && h.asked > c.Since+int64(t.Skew) {
				t.breach(Closed, "%s got a key that it asked for after %s", t.name(h.enrollment), c.Cause)
			}
		}
		if c.Charged == nil {
			continue
		}
		before := map[Charge]bool{}
		for _, charge := range c.Charged.Charges {
			before[charge] = true
		}
		for task, k := range t.allKeys() {
			if h := t.replies[k.reply]; binds(h) && !before[Charge{h.enrollment, task}] {
				t.breach(Closed, "%s got the key to %s, which was charged after %s", t.name(h.enrollment), task, c.Cause)
			}
		}
	}
}

// checkCharges looks for every key in the transcript.
func (t *trial) checkCharges() {
	var charged multimap[uint32]
	for _, charge := range t.Transcript.Charges {
		charged.add(uint32(charge.Task), charge.Enrollment)
	}
	for task, k := range t.allKeys() {
		enrollment, found := t.replies[k.reply].enrollment, false
		for payer := range charged.at(uint32(task)) {
			found = found || payer == enrollment
		}
		if !found {
			t.breach(ChargedFirst, "%s got the key to %s, but the transcript has no such charge", t.name(enrollment), task)
		}
		if k.inputs != nil {
			t.checkInputsCharged(enrollment, task, *k.inputs)
		}
	}
}

func (t *trial) checkInputsCharged(enrollment uint32, combine ident.Task, inputs []uint32) {
	listed := t.Transcript.Inputs[combine]
	for _, group := range inputs {
		if !slices.Contains(listed, group) {
			t.breach(ChargedFirst, "%s got a key to group %d with %s, but the transcript does not put it there", t.name(enrollment), group, combine)
		}
	}
}
