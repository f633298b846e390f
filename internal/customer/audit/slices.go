package audit

import (
	"maps"
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// These are the rules that hold between the slices of a job. Slices share no group, so an owner's exposure is the sum of
// what it has read of each. That stays within the cap if the shares do, and if an owner who passes one share gets nothing more of any slice.

// checkCut demands that the slices have each of the job's groups once, on the job's terms, and that their shares sum to at most its cap.
func checkCut(manifests []*pack.Manifest) error {
	first := manifests[0]
	whole := first.Slice.Whole(first.Terms)
	var groups, shares, documents uint64
	for i, m := range manifests {
		place := first.Slice
		place.Index, place.First = uint32(i), uint32(groups)
		switch {
		case m.Slice != place || int(place.Count) != len(manifests) || m.Terms.Groups == 0:
			return inSlice(i, violation(Manifest, "the slice does not begin where those before it end, or is another job's"))
		case m.Slice.Whole(m.Terms) != whole || m.Incarnation != first.Incarnation || (m.Rerun == nil) != (first.Rerun == nil):
			return inSlice(i, violation(Manifest, "the slice has other terms than the job"))
		// An upload may break off anywhere, so each share must be in proportion.
		case uint64(m.Terms.Cap)*uint64(whole.Groups) > uint64(whole.Cap)*uint64(m.Terms.Groups):
			return inSlice(i, violation(Cap, "the slice has a share of %d for %d groups, and the job's cap is %d for %d", m.Terms.Cap, m.Terms.Groups, whole.Cap, whole.Groups))
		}
		groups, shares, documents = groups+uint64(m.Terms.Groups), shares+uint64(m.Terms.Cap), documents+m.Terms.Documents
	}
	switch {
	case groups != uint64(whole.Groups) || documents != whole.Documents || whole.Validate() != nil:
		return violation(Manifest, "the slices have %d groups of %d documents, and the job has %d of %d", groups, documents, whole.Groups, whole.Documents)
	case shares > uint64(whole.Cap):
		return violation(Cap, "the slices' shares sum to %d groups, and the cap is %d", shares, whole.Cap)
	}
	return nil
}

// checkAcross comes after each slice's replay. A restore cuts each slice's record off at its own moment, and those need not fit together.
// Nor need the merges that follow a slice's end, since a restore may have lost one.
func (run *run) checkAcross(isRestored bool) error {
	merges := slices.MaxFunc(run.slices, func(a, b *replay) int { return len(a.liveMerges()) - len(b.liveMerges()) }).liveMerges()
	isDealt := slices.ContainsFunc(run.slices, func(r *replay) bool { return r.counts.Draws > 0 })
	agreed := make([]int, len(run.slices))
	for i, r := range run.slices {
		for agreed[i] < min(len(merges), len(r.merges)) && slices.Equal(r.merges[agreed[i]], merges[agreed[i]]) {
			agreed[i]++
		}
		switch {
		case isRestored:
		case agreed[i] < len(r.liveMerges()):
			return inSlice(i, violation(Cap, "merge number %d is not the one that another slice has", agreed[i]+1))
		case isDealt && r.state.Ended() && !r.hasCharges():
			return inSlice(i, violation(Cap, "the slice never had the charges of earlier runs, and another was dealt"))
		}
	}
	return run.checkRulings(merges, agreed)
}

// liveMerges returns those that came before the slice's end.
func (r *replay) liveMerges() [][]uint32 {
	if r.state.Ended() {
		return r.merges[:r.mergesAtEnd]
	}
	return r.merges
}

// checkRulings goes through the merges, and holds each ruling to what all slices show of the owners who had been merged by then.
// agreed has how many of them each slice has.
func (run *run) checkRulings(merges [][]uint32, agreed []int) error {
	t := tally{run: run, owners: newOwners(), amounts: map[reader][]amount{}, suspects: map[reader]bool{}}
	readings, rulings := make([]int, len(run.slices)), make([]int, len(run.slices))
	for n := range len(merges) + 1 {
		if n > 0 {
			t.merge(merges[n-1])
		}
		for i, r := range run.slices {
			for ; n <= agreed[i] && readings[i] < len(r.readings) && r.readings[readings[i]].merges == n; readings[i]++ {
				t.note(i, r.readings[readings[i]])
			}
		}
		for i, r := range run.slices {
			for ; n <= agreed[i] && rulings[i] < len(r.rulings) && r.rulings[rulings[i]].merges == n; rulings[i]++ {
				if err := t.check(r.rulings[rulings[i]]); err != nil {
					return inSlice(i, err)
				}
			}
		}
	}
	return nil
}

// A tally has the least that each owner is known to have had of each slice, after some of the merges.
type tally struct {
	run     *run
	owners  *owners
	amounts map[reader][]amount
	// suspects are over their share of some slice, or forbidden readers of one.
	suspects map[reader]bool
}

func (t *tally) merge(enrollments []uint32) {
	joined, isSuspect := make([]amount, len(t.run.slices)), false
	for _, e := range enrollments {
		part := t.owners.rootOf(ident.Enrollment(e))
		for i, a := range t.amounts[part] { // They may have read the same groups. The slice's next reading has the true amount.
			joined[i] = amount{max(joined[i].groups, a.groups), max(joined[i].forbidden, a.forbidden)}
		}
		isSuspect = isSuspect || t.suspects[part]
		delete(t.amounts, part)
		delete(t.suspects, part)
	}
	owner := t.owners.merge(enrollments)
	t.amounts[owner] = joined
	if isSuspect {
		t.suspects[owner] = true
	}
}

func (t *tally) note(slice int, r reading) {
	owner := t.owners.rootOf(r.enrollment)
	if t.amounts[owner] == nil {
		t.amounts[owner] = make([]amount, len(t.run.slices))
	}
	t.amounts[owner][slice] = r.amount
	if r.groups > int(t.run.slices[slice].terms.Cap) || r.forbidden > 0 {
		t.suspects[owner] = true
	}
}

// check allows further bars and greater totals, which a slice whose record is behind or lost may account for.
func (t *tally) check(r ruling) error {
	said := map[reader]amount{}
	for _, bar := range r.bars {
		owner := t.owners.rootOf(bar.enrollment)
		a := said[owner]
		if bar.forbidden {
			a.forbidden = max(a.forbidden, int(bar.groups))
		} else {
			a.groups = max(a.groups, int(bar.groups))
		}
		said[owner] = a
	}
	for _, owner := range slices.Sorted(maps.Keys(t.suspects)) {
		var total amount
		isOver := false
		for i, a := range t.amounts[owner] {
			total = amount{total.groups + a.groups, total.forbidden + a.forbidden}
			isOver = isOver || a.groups > int(t.run.slices[i].terms.Cap)
		}
		var err error
		switch lowest := t.owners.list[owner].lowest; {
		case isOver && said[owner].groups < total.groups:
			err = violation(Cap, "owner %d is over its share of a slice, with %d groups of the job, and the ruling bars it for %d", lowest, total.groups, said[owner].groups)
		case said[owner].forbidden < total.forbidden:
			err = violation(Readers, "owner %d may not read, and was given %d groups of the job, and the ruling bars it for %d", lowest, total.forbidden, said[owner].forbidden)
		}
		if err != nil {
			return atEntry(r.entry, err)
		}
	}
	return nil
}
