package independent

import (
	"cmp"
	"slices"

	"capline/client"
	"capline/internal/proto/ident"
)

// checkOneBudget: however often a job is submitted, it is one job, opened once, on the terms that were asked for.
func (t trial) checkOneBudget() {
	first := t.Statuses[0]
	shard, mayMove := first.Shard, first.Answered < t.Restored
	for _, s := range t.Statuses {
		if mayMove && s.Answered > t.Restored && s.Archived {
			shard, mayMove = s.Shard, false
		}
		moved := s.Shard != shard
		if s.ID != t.id || s.Terms != t.Terms || moved || s.Manifest != first.Manifest || s.OpenedMs != first.OpenedMs || s.Limit > t.Terms.Cap {
			t.breach("it was submitted as %+v, first shown as %+v, and then as %+v", t.Terms, first, s)
		}
	}
	if len(t.Listed) != len(t.Jobs) || !slices.Contains(t.Listed, t.id) {
		t.breach("%d jobs were submitted, and the list is %v", len(t.Jobs), t.Listed)
	}
}

// checkStatusGains: no later status has forgotten a grant, a result or an upload.
func (t trial) checkStatusGains() {
	for _, before := range t.Statuses {
		for _, now := range t.Statuses {
			if now.After(before.Span) && (now.Grants < before.Grants || now.Accepted < before.Accepted || now.Stored < before.Stored || now.LargestExposure < before.LargestExposure) {
				t.breach("%+v came after %+v", now, before)
			}
		}
	}
}

// checkHeld: a job with too few owners deals nothing, and says how many it lacks. Every hold has a reason.
func (t trial) checkHeld() {
	known := t.Earlier == nil // A rerun is judged only once the charges of the earlier runs have been read.
	for _, status := range t.Statuses {
		if known = known || status.State == client.Held; status.State == client.Held && status.Reason == "" {
			t.breach("it is held with no reason: %+v", status)
		}
		if t.Starved && known && status.State != client.Cancelled && (status.State != client.Held || status.OwnersMissing == 0) {
			t.breach("it lacks owners, and its status is %+v", status)
		}
	}
	if t.Starved && len(t.Deals) > 0 {
		t.breach("it lacks owners, and made %d deals", len(t.Deals))
	}
}

// checkSound: liars and broken machines, who are few, never get a sound function blamed.
func (t trial) checkSound() {
	for _, status := range t.Statuses {
		if status.Hold == "failing" || status.Parked > 0 || status.Failed > 0 {
			t.breach("its function is sound, and its status is %+v", status)
		}
	}
}

// checkProgress: a job that nobody cancelled finishes, with every group.
func (t trial) checkProgress() {
	final := last(t.Statuses)
	if final.State == client.Cancelled && len(t.Cancels) > 0 {
		return
	}
	if final.State != client.Finished {
		t.breach("it did not finish: %+v", final)
	}
	for group := range t.Terms.Groups {
		if last(t.Reads).Results[ident.GroupTask(group)].Sealed == "" {
			t.breach("group %d has no result", group)
		}
	}
}

// checkAudits: no audit fails, and the last is qualified exactly if the status admits an overrun or lost independence.
func (t trial) checkAudits() {
	final, want := last(t.Statuses), "verified"
	if len(final.Overruns)+len(final.Dependent)+len(final.Disputed) > 0 {
		want = "qualified"
	}
	if last(t.Audits) != want || slices.ContainsFunc(t.Audits, func(verdict string) bool { return verdict != "verified" && verdict != "qualified" }) {
		t.breach("the audits say %q, and the last should say %q", t.Audits, want)
	}
}

// checkFurtherCards: the audit counts, and has repeated the lot for, each card that machines got beyond a group's fresh ones.
func (t trial) checkFurtherCards() {
	owners, readers, further := t.ownersAt(Never), map[ident.Task]set[ident.Enrollment]{}, 0
	for _, deal := range t.Deals {
		for _, grant := range deal.Grants {
			add(readers, grant.Task, owners.of(deal.Enrollment))
		}
	}
	for task, all := range readers {
		further += len(all)
		if !task.IsCombine() {
			further -= min(len(all), int(t.Terms.Checks)+1)
		}
	}
	if further > t.Further || t.Unverified > 0 && !t.Upgraded {
		t.breach("machines got %d further cards, and the audit counts %d, of which %d are unverified", further, t.Further, t.Unverified)
	}
}

// checkCopies: no other job gets in with its documents.
func (t trial) checkCopies() {
	if slices.Contains(t.Copies, false) {
		t.breach("its documents were sent again under a new budget")
	}
}

// checkPeeks: another customer cannot tell that the job exists, and the operator gets no result or transcript.
func (t trial) checkPeeks() {
	for _, code := range t.Peeks {
		if code != client.NotFound && code != client.Forbidden {
			t.breach("a call with no right to the job got the code %q", code)
		}
	}
}

// checkLimitStays: whatever fails meanwhile, the limit is half the cap if the steady owners alone, who were known before
// the job, could finish under that with a tenth to spare. A margin that the customer states is never lifted.
// A limit that has risen may come down, but never below where it started.
func (t trial) checkLimitStays() {
	limit := t.Terms.Cap / cmp.Or(t.Terms.MergeMargin, 2)
	mayRise := t.Terms.MergeMargin == 0 && !t.isAmple(int(limit))
	for _, status := range t.Statuses {
		if status.Limit < limit || !mayRise && (status.Lifted || status.Limit > limit) {
			t.breach("its limit should stay at %d, and its status is %+v", limit, status)
		}
	}
}

// isAmple applies the manual's count of enough owners.
func (t trial) isAmple(limit int) bool {
	reads, room := int(t.Terms.Checks)+1, 0
	if t.Terms.Combine {
		reads *= 2
	}
	inherited := t.inherited(nil, Never)
	for e, joined := range t.Enrolled {
		if joined < t.Statuses[0].Sent && !t.Unsteady[e] && t.whyNot(e, t.Statuses[0].Span) == "" {
			room += max(0, limit-len(inherited[e]))
		}
	}
	return room*10 > 11*reads*(int(t.Terms.Groups)+limit)
}

// checkBlackouts: while the blob store is away, or every ledger is rolled back, nothing is dealt, accepted, changed or shown.
func (t trial) checkBlackouts() {
	note := func(what string, call Span) {
		for _, dark := range t.Blackouts {
			if call.Sent > dark.Sent && call.Answered < dark.Answered {
				t.breach("%s came at %v, within the blackout %v", what, call, dark)
			}
		}
	}
	for _, deal := range t.Deals {
		note("a key", deal.Span)
	}
	for _, report := range t.Reports {
		note("the acknowledgement of a report", report.Span)
	}
	for _, status := range t.Statuses {
		note("a status", status.Span)
	}
	for _, count := range t.Counts {
		note("a count of charges", count.Span)
	}
	for _, read := range t.Reads {
		note("a page of results", read.Span)
	}
	for _, merge := range t.Merges {
		note("the acknowledgement of a merge", merge.Span)
	}
	for _, bar := range t.Bars {
		note("the acknowledgement of a bar", bar.Span)
	}
}
