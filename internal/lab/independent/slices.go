package independent

import (
	"cmp"
	"slices"

	"capline/internal/proto/ident"
)

// JoinSlices makes one job of each that its statuses show in slices. Machines know each slice as a job of its own, with its own numbers.
// It must come once, after the last deal and report.
func (h *History) JoinSlices() {
	for _, whole := range h.Jobs {
		if len(whole.Statuses) == 0 || len(whole.Statuses[0].Slices) == 0 {
			continue
		}
		all, joined := whole.Statuses[0].Slices, Job{}
		for i, slice := range all {
			group := func(own uint32) uint32 {
				if own >= slice.Groups { // The job has no such group either.
					return whole.Terms.Groups + own
				}
				return slice.First + own
			}
			task := func(own ident.Task) ident.Task {
				if own.IsCombine() {
					return ident.CombineTask(own.Index()*uint32(len(all)) + uint32(i))
				}
				return ident.GroupTask(group(own.Index()))
			}
			if part := h.Jobs[slice.ID]; part != nil {
				joined.take(part, i, group, task)
			}
			if i > 0 {
				delete(h.Jobs, slice.ID)
			}
		}
		slices.SortStableFunc(joined.Deals, func(a, b Deal) int { return cmp.Compare(a.Answered, b.Answered) })
		slices.SortStableFunc(joined.Reports, func(a, b Report) int { return cmp.Compare(a.Sent, b.Sent) })
		whole.Deals, whole.Reports, whole.Envelopes = joined.Deals, joined.Reports, joined.Envelopes
	}
}

func (j *Job) take(part *Job, slice int, group func(uint32) uint32, task func(ident.Task) ident.Task) {
	for _, deal := range part.Deals {
		for i := range deal.Grants {
			grant := &deal.Grants[i]
			grant.Task = task(grant.Task)
			for k := range grant.Inputs {
				grant.Inputs[k].Group = group(grant.Inputs[k].Group)
			}
		}
		deal.Slice = slice
		j.Deals = append(j.Deals, deal)
	}
	for _, report := range part.Reports {
		report.Task = task(report.Task)
		j.Reports = append(j.Reports, report)
	}
	for _, envelope := range part.Envelopes {
		envelope.First = group(envelope.Task.Index()) - envelope.Task.Index()
		j.Envelopes = append(j.Envelopes, envelope)
	}
}

// isUploaded reports whether a status counts a group as stored. Each slice is uploaded from its own start.
func (s Status) isUploaded(group uint32) bool {
	for _, slice := range s.Slices {
		if group < slice.First+slice.Groups {
			return group < slice.First+slice.Stored
		}
	}
	return group < s.Stored
}

// checkShares: the slices never change, have each group once, and share out at most the cap. No enrollment gets more than its share of one.
func (t trial) checkShares() {
	all := t.Statuses[0].Slices
	var groups, shares uint32
	for _, slice := range all {
		if slice.First != groups {
			t.breach("the slices are %+v", all)
		}
		groups, shares = groups+slice.Groups, shares+slice.Cap
		for e, read := range t.exposure(nil, Never) {
			within := 0
			for group := range read {
				if slice.First <= group && group < groups {
					within++
				}
			}
			if within > int(slice.Cap) {
				t.breach("enrollment %d has %d groups of the slice %+v", e, within, slice)
			}
		}
	}
	if len(all) > 0 && (groups != t.Terms.Groups || shares > t.Terms.Cap) {
		t.breach("the slices have %d groups and shares of %d, under the terms %+v", groups, shares, t.Terms)
	}
	for _, status := range t.Statuses {
		isSame := len(status.Slices) == len(all)
		for i := 0; isSame && i < len(all); i++ {
			now := status.Slices[i]
			isSame = now.ID == all[i].ID && now.First == all[i].First && now.Groups == all[i].Groups && now.Cap == all[i].Cap
		}
		if !isSame {
			t.breach("the slices were %+v, and at %v are %+v", all, status.Span, status.Slices)
		}
	}
}

// isOn reports whether a shard has the job, or a slice of it.
func (t trial) isOn(shard ident.Shard) bool {
	for _, slice := range t.Statuses[0].Slices {
		if slice.Shard == shard {
			return true
		}
	}
	return shard == t.Statuses[0].Shard
}

// sharesOf returns each slice's part of a limit, which is the cap or so many times less.
func (t trial) sharesOf(limit int) (shares []int) {
	for _, slice := range t.Statuses[0].Slices {
		shares = append(shares, int(slice.Cap)/(int(t.Terms.Cap)/max(1, limit)))
	}
	return shares
}

// bySlice counts some groups in each slice. One that the job lacks counts in the last.
func (t trial) bySlice(groups set[uint32]) []int {
	all := t.Statuses[0].Slices
	counts := make([]int, max(1, len(all)))
	for group := range groups {
		i := 0
		for i+1 < len(all) && group >= all[i+1].First {
			i++
		}
		counts[i]++
	}
	return counts
}
