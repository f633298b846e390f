package independent

import (
	"slices"

	"capline/client"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// checkCap holds each owner to the working limit, which is worked out here and not taken from the cluster.
// A merge may join owners who were each at the limit, and any of their machines may then take over a task that
// another was charged for. So from then on it is the union that counts, and it may not grow past the limit.
func (t trial) checkCap() {
	limit := int(t.Terms.Cap / max(1, t.Terms.MergeMargin))
	if t.Terms.MergeMargin == 0 && !t.wasLifted() {
		limit /= 2
	}
	opened := t.Statuses[0].Sent
	owners := t.ownersAt(opened)
	inherited := t.inherited(owners, Never)
	for owner, groups := range t.exposure(owners, Never) {
		if merged := t.nextMerge(owner, opened); merged != Never {
			groups = t.exposure(owners, merged)[owner]
		}
		if len(groups) > max(limit, len(inherited[owner])) {
			t.breach("owner %d got keys to %d groups, with a limit of %d and a cap of %d", owner, len(groups), limit, t.Terms.Cap)
		}
		had, has := t.bySlice(inherited[owner]), t.bySlice(groups)
		for i, share := range t.sharesOf(limit) {
			if has[i] > max(share, had[i]) {
				t.breach("owner %d got keys to %v groups of the slices, after %v, with a limit of %d and a cap of %d", owner, has, had, limit, t.Terms.Cap)
			}
		}
	}
	for _, before := range t.Counts {
		for _, now := range t.Counts {
			for owner, charged := range now.Charged {
				if charged > max(limit, before.Charged[owner]) && now.After(before.Span) && now.Answered < t.nextMerge(owner, before.Sent) {
					t.breach("owner %d went from %d groups to %d by %v, with a limit of %d and no merge", owner, before.Charged[owner], charged, now.Span, limit)
				}
			}
		}
	}
}

// checkMergedCap: an owner over the cap gets no key, not even a resend. So one that got any after a merge
// was within the cap then, and must stay within it until the next merge.
func (t trial) checkMergedCap() {
	for i, merge := range t.Merges {
		until := Never
		if i+1 < len(t.Merges) {
			until = t.Merges[i+1].Sent
		}
		owners := t.ownersAt(merge.Answered)
		read := t.exposure(owners, until)
		for _, deal := range t.Deals {
			if owner := owners.of(deal.Enrollment); deal.After(merge.Span) && len(read[owner]) > int(t.Terms.Cap) {
				t.breach("owner %d has %d groups with a cap of %d, and was given keys at %v, after the merge %+v", owner, len(read[owner]), t.Terms.Cap, deal.Span, merge)
			}
		}
	}
}

// checkCharges: every count includes every key that had arrived before it was asked for.
func (t trial) checkCharges() {
	final := t.ownersAt(Never)
	for _, count := range t.Counts {
		// A merge that is under way may or may not show, so the charge can stand under any later name of the owner.
		most := map[ident.Enrollment]int{}
		for owner, charged := range count.Charged {
			most[final.of(owner)] = max(most[final.of(owner)], charged)
		}
		for owner, groups := range t.exposure(t.ownersAt(count.Sent), count.Sent) {
			if len(groups) > most[final.of(owner)] {
				t.breach("owner %d had keys to %d groups, and at %v was charged for %d", owner, len(groups), count.Span, most[final.of(owner)])
			}
		}
	}
}

// checkOverruns: an owner over the cap is reported with its groups, and a live job waits for the customer's word.
func (t trial) checkOverruns() {
	final := last(t.Statuses)
	for owner, groups := range t.exposure(t.ownersAt(Never), Never) {
		if len(groups) <= int(t.Terms.Cap) {
			continue
		}
		var reported []uint32
		for _, overrun := range final.Overruns {
			if overrun.Owner == owner && !overrun.Forbidden {
				reported = overrun.Groups
			}
		}
		for group := range groups {
			if !slices.Contains(reported, group) {
				t.breach("owner %d read %d groups with a cap of %d, and no overrun names its group %d", owner, len(groups), t.Terms.Cap, group)
			}
		}
	}
	for _, status := range t.Statuses {
		resumed := slices.ContainsFunc(t.Resumes, func(resume Span) bool { return resume.Sent < status.Answered })
		if slices.ContainsFunc(status.Overruns, t.isHeldFor) && status.State == client.Running && !resumed {
			t.breach("at %v the job runs with an overrun that the customer has not answered", status.Span)
		}
	}
}

// checkKeys: no key serves two purposes, so none opens more than was charged, and a combiner's opens no document.
func (t trial) checkKeys() {
	type purpose struct {
		task     ident.Task
		asResult bool
	}
	purposes := map[[32]byte]purpose{}
	note := func(key [32]byte, now purpose) {
		if before, seen := purposes[key]; seen && before != now {
			t.breach("one key was given for %v and for %v", before, now)
		}
		purposes[key] = now
	}
	for _, deal := range t.Deals {
		for _, grant := range deal.Grants {
			if !grant.Kept {
				note(grant.Key, purpose{task: grant.Task})
			}
			for _, input := range grant.Inputs {
				note(input.Key, purpose{ident.GroupTask(input.Group), true})
			}
		}
	}
}

// checkRepeats: a number draws once. Its repeats list what the machine holds, which may shrink and never changes otherwise.
func (t trial) checkRepeats() {
	type number struct {
		machine ident.Machine
		slice   int
		seq     uint64
	}
	within := func(a, b Deal) bool {
		return !slices.ContainsFunc(a.Grants, func(x exchange.Grant) bool {
			return !slices.ContainsFunc(b.Grants, func(y exchange.Grant) bool { return x.Task == y.Task })
		})
	}
	seen := map[number][]Deal{}
	for _, deal := range t.Deals {
		if deal.Seq == 0 {
			continue
		}
		n := number{deal.Machine, deal.Slice, deal.Seq}
		for _, other := range seen[n] {
			drewTwice := !deal.Again && (!other.Again || deal.After(other.Span))
			grew := !within(deal, other) && (deal.After(other.Span) || !within(other, deal))
			if drewTwice || deal.Again && other.Again && grew {
				t.breach("machine %d got two deals under number %d, at %v and %v", n.machine, n.seq, other.Span, deal.Span)
			}
		}
		seen[n] = append(seen[n], deal)
	}
	// Where both are known, a list has only what the machine held before its number, and what that number drew.
	for n, deals := range seen {
		drawn := slices.IndexFunc(deals, func(deal Deal) bool { return !deal.Again })
		if drawn < 0 {
			continue
		}
		before := seen[number{n.machine, n.slice, deals[drawn].Before}]
		if deals[drawn].Before > 0 && !slices.ContainsFunc(before, func(deal Deal) bool { return deal.Again }) {
			continue
		}
		known := Deal{Grants: slices.Clone(deals[drawn].Grants)}
		for _, deal := range before {
			known.Grants = append(known.Grants, deal.Grants...)
		}
		for _, deal := range deals {
			if !within(deal, known) {
				t.breach("machine %d got a new task at %v, by repeating number %d", n.machine, deal.Span, n.seq)
			}
		}
	}
}

// checkHoards: however often it asks, a machine that has had no result confirmed holds at most 16 tasks.
// Only such machines note their numbers.
func (t trial) checkHoards() {
	for _, deal := range t.Deals {
		if deal.Seq != 0 && len(deal.Grants) > 16 {
			t.breach("machine %d, which never reports, held %d tasks at %v", deal.Machine, len(deal.Grants), deal.Span)
		}
	}
}

// checkBars: no key answers a request made after a suspension or revocation was acknowledged.
func (t trial) checkBars() {
	for _, bar := range t.Bars {
		owners := t.ownersAt(bar.Sent)
		for _, deal := range t.Deals {
			barred := deal.Machine == bar.Machine || owners.of(deal.Enrollment) == owners.of(bar.Enrollment)
			if barred && deal.After(bar.Span) && deal.Answered < bar.Lifted {
				t.breach("machine %d of enrollment %d got keys at %v, despite %+v", deal.Machine, deal.Enrollment, deal.Span, bar)
			}
		}
	}
}

// checkEnd: once a job is shown as finished or cancelled, it stays so and releases no key.
func (t trial) checkEnd() {
	end := last(t.Statuses)
	for _, status := range t.Statuses {
		if status.State.Ended() && status.Answered < end.Answered {
			end = status
		}
	}
	for _, status := range t.Statuses {
		if status.After(end.Span) && status.State != end.State {
			t.breach("it was %s at %v, and %s at %v", end.State, end.Span, status.State, status.Span)
		}
	}
	for _, deal := range t.Deals {
		if end.State.Ended() && deal.After(end.Span) {
			t.breach("it was %s at %v, and machine %d got keys at %v", end.State, end.Span, deal.Machine, deal.Span)
		}
	}
}

// checkUploadedFirst: a group is dealt only once it is uploaded, and no owner has more than the cap's share of those that are.
func (t trial) checkUploadedFirst() {
	for _, status := range t.Statuses {
		if status.Stored == t.Terms.Groups || t.Earlier != nil {
			continue
		}
		for owner, groups := range t.exposure(nil, status.Sent) {
			for group := range groups {
				if !status.isUploaded(group) {
					t.breach("enrollment %d had the key to group %d, and at %v only %d were uploaded", owner, group, status.Span, status.Stored)
				}
			}
			if uint64(len(groups))*uint64(t.Terms.Groups) > uint64(t.Terms.Cap)*uint64(status.Stored) {
				t.breach("enrollment %d had %d of the %d groups uploaded at %v, with a cap of %d in %d", owner, len(groups), status.Stored, status.Span, t.Terms.Cap, t.Terms.Groups)
			}
		}
	}
}
