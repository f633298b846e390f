package check

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"capline/internal/proto/ident"
)

const (
	// resent marks a reply with nothing that its machine did not have before.
	resent = math.MaxInt64
	// retried marks a reply of further cards, of which machines cannot tell since when they could be dealt.
	retried = resent - 1
)

// measureWaiting counts grants, and finds how long machines and work waited for each other.
//
// A grant proves that its machine could take its card. So from when the machine was idle and the card existed,
// both, until the key came, the job had undealt work and an idle machine that might take it.
func (t *trial) measureWaiting() {
	type wait struct{ since, got int64 }
	var waits []wait
	for i, dealable := range t.dealableSince() {
		if dealable == resent {
			continue
		}
		h := t.replies[i]
		if lifted, _ := slices.BinarySearch(t.Ending.HeldUntil, h.got); lifted > 0 {
			dealable = max(dealable, t.Ending.HeldUntil[lifted-1])
		}
		if h.unread {
			h.idle = h.got // nobody waited for it, though it ends a stall
		}
		asked := max(h.idle, h.asked)
		since := max(h.idle, dealable)
		switch {
		case dealable == retried: // the bid may have stood since long before the card
			since, asked = h.got, h.got
		case dealable <= h.idle:
			asked = h.idle // its card existed all along, so it has waited since its first bid
		}
		waits = append(waits, wait{since, h.got})
		if !h.unread {
			t.verdict.Waits = append(t.verdict.Waits, uint32(min(max(h.got-asked, 0)/1000, math.MaxUint32)))
		}
	}

	// Between two grants in a row, the stall starts with the earliest wait that the second or a later one ends.
	slices.SortFunc(waits, func(a, b wait) int { return cmp.Compare(a.got, b.got) })
	earliest := int64(math.MaxInt64)
	for i, w := range slices.Backward(waits) {
		earliest = min(earliest, w.since)
		start := earliest
		if i > 0 {
			start = max(start, waits[i-1].got)
		}
		if stall := time.Duration(w.got - start); stall > t.verdict.LongestStall {
			t.verdict.LongestStall, t.verdict.StallBegan = stall, start
		}
	}
}

// dealableSince returns, for each reply, the earliest time at which one of its new cards existed.
func (t *trial) dealableSince() []int64 {
	since := slices.Repeat([]int64{resent}, len(t.replies))
	var order []uint32
	for n := range t.keys.limit() {
		order = order[:0]
		for k := range t.keys.at(n) {
			order = append(order, k.reply)
		}
		slices.SortFunc(order, func(a, b uint32) int { return cmp.Compare(t.replies[a].got, t.replies[b].got) })
		cards, formed := 0, t.formedAt(ident.Task(n))
		for i, h := range order {
			if slices.ContainsFunc(order[:i], func(before uint32) bool { return t.replies[before].machine == t.replies[h].machine }) {
				continue
			}
			t.verdict.Grants++
			cards++
			if cards > t.Terms.Quorum() {
				formed = retried
			}
			since[h] = min(since[h], formed)
		}
	}
	return since
}

// formedAt returns when a task could first be dealt: once it was uploaded, or for a combine at the last report on its inputs.
func (t *trial) formedAt(task ident.Task) int64 {
	formed := t.Ending.Opened
	if uploads := t.Ending.Uploaded; !task.IsCombine() {
		if len(uploads) > 0 {
			ahead := t.uploadedBefore(task.Index())
			first := sort.Search(len(uploads)-1, func(i int) bool { return uploads[i].Groups > ahead })
			formed = uploads[first].At
		}
		return formed
	}
	for _, group := range t.inputsOf(task) {
		for r := range t.reports.at(uint32(ident.GroupTask(group))) {
			formed = max(formed, r.sent, r.acked)
		}
	}
	return formed
}

// uploadedBefore returns how many of the job's groups go up before one does.
func (t *trial) uploadedBefore(group uint32) uint32 {
	for _, s := range t.Slices {
		if group < s.First+s.Groups {
			return (group - s.First) * s.Count
		}
	}
	return group
}
