package job

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"capline/internal/proto/ident"
)

// MaxSlices is the most slices that a job is cut into.
const MaxSlices = 32

// A Slice says which part of a large job an order or a manifest is. Each slice runs as a job of its own, with its own
// ID, groups from zero, and share of the cap. The first has the ID and the secret of the whole job.
type Slice struct {
	// Job is the whole job, which has Count slices.
	Job   ident.Job `json:"job"`
	Index uint32    `json:"index"`
	Count uint32    `json:"count"`
	// First is the number in the whole job of this slice's group 0.
	First uint32 `json:"first"`
	// Groups, Documents and Cap are the whole job's.
	Groups    uint32 `json:"groups"`
	Documents uint64 `json:"documents"`
	Cap       uint32 `json:"cap_groups"`
}

// IsZero reports whether the job is in one piece.
func (s Slice) IsZero() bool { return s == Slice{} }

// Whole returns the whole job's terms, given the slice's own.
func (s Slice) Whole(own Terms) Terms {
	if !s.IsZero() {
		own.Groups, own.Documents, own.Cap = s.Groups, s.Documents, s.Cap
	}
	return own
}

// Task returns the number that one of the slice's tasks has in the whole job. The slices' combines take turns.
func (s Slice) Task(own ident.Task) ident.Task {
	if own.IsCombine() {
		return ident.CombineTask(own.Index()*max(1, s.Count) + s.Index)
	}
	return ident.GroupTask(s.First + own.Index())
}

// WholeID is the job that the customer knows this one by: itself, unless it is a later slice.
func (o *Order) WholeID() ident.Job { return cmp.Or(o.Slice.Job, o.ID) }

// OfSlice returns the terms of a slice with so many of the job's groups and documents. Its share of the cap is rounded down,
// so the shares of any disjoint slices sum to at most the cap.
func (t Terms) OfSlice(groups uint32, documents uint64) Terms {
	t.Groups, t.Documents, t.Cap = groups, documents, t.CapOfStored(groups)
	return t
}

// A Cut has the number of groups in each of a job's slices, in order. It is empty for a job in one piece.
type Cut []uint32

// Slice describes one of the slices of a job that has these terms.
func (c Cut) Slice(id ident.Job, whole Terms, index int) Slice {
	if len(c) == 0 {
		return Slice{}
	}
	s := Slice{Job: id, Index: uint32(index), Count: uint32(len(c)), Groups: whole.Groups, Documents: whole.Documents, Cap: whole.Cap}
	for _, groups := range c[:index] {
		s.First += groups
	}
	return s
}

// Cut returns the cut into the most slices, up to so many, that passes [Terms.CheckCut]. It is empty if none does.
func (t Terms) Cut(most int) Cut {
	// A share that the margin divides loses nothing to the rounding of its limit.
	unit := max(2, t.MergeMargin)
	for count := uint32(max(0, min(most, MaxSlices))); count >= 2 && t.Cap > 0; count-- {
		units, cut, rest := t.Cap/unit, make(Cut, count), t.Groups
		for i := range count - 1 {
			share := uint64((units+i)/count) * uint64(unit)
			cut[i] = min(rest, uint32((share*uint64(t.Groups)+uint64(t.Cap)-1)/uint64(t.Cap)))
			rest -= cut[i]
		}
		cut[count-1] = rest
		if t.CheckCut(cut) == nil {
			return cut
		}
	}
	return nil
}

// checkCovers reports why a cut is not one of all the job's groups.
func (t Terms) checkCovers(cut Cut) error {
	if len(cut) < 2 || len(cut) > MaxSlices {
		return fmt.Errorf("the job has %d slices, and may have 2 to %d", len(cut), MaxSlices)
	}
	var sum uint64
	for _, groups := range cut {
		sum += uint64(groups)
	}
	if sum != uint64(t.Groups) || slices.Contains(cut, 0) {
		return fmt.Errorf("the slices have %d groups, and the job has %d, or a slice has none", sum, t.Groups)
	}
	return nil
}

// CheckCut reports why an upload may not be cut so. No slice may need more owners than the whole job, to finish or to keep its merge margin.
// That turns on rounding, so it need not hold for a rerun, which has its upload's cut and terms of its own.
func (t Terms) CheckCut(cut Cut) error {
	if err := t.checkCovers(cut); err != nil {
		return err
	}
	whole := t.Plan(0)
	for _, groups := range cut {
		own := t.OfSlice(groups, 0).Plan(0)
		losesMargin := own.OwnersForMargin > whole.OwnersForMargin || own.OwnersForMargin == 0 && whole.OwnersForMargin > 0
		if own.Refusal != "" || own.OwnersNeeded > whole.OwnersNeeded || losesMargin {
			return fmt.Errorf("a slice of %d groups would need more owners than the whole job, since its share of the cap is rounded down", groups)
		}
	}
	return nil
}

// CheckSlices reports why some terms, each with its Slice, are not all the slices of one job, in order.
func CheckSlices(id ident.Job, places []Slice, terms []Terms) error {
	whole, cut := places[0].Whole(terms[0]), make(Cut, len(terms))
	var documents uint64
	for i, own := range terms {
		cut[i], documents = own.Groups, documents+own.Documents
	}
	if err := cmp.Or(whole.Validate(), whole.checkCovers(cut)); err != nil {
		return err
	}
	for i, own := range terms {
		if places[i] != cut.Slice(id, whole, i) || own != whole.OfSlice(own.Groups, own.Documents) {
			return fmt.Errorf("slice %d is not where the slices before it end, or has other terms than its share of the job's", i)
		}
	}
	if documents != whole.Documents {
		return errors.New("the slices' documents are not as many as the job's")
	}
	return nil
}

// A Bar shuts an owner out of every slice of a job for good, since a merge has put it over its share of the cap or of the limit in one,
// or has shown that it is a forbidden reader of one.
type Bar struct {
	Owner ident.Enrollment `json:"owner"`
	// Groups is how many it has read of all slices, over all runs. If it is Forbidden, it sums the slices' findings of that in this run.
	Groups    uint32 `json:"groups"`
	Forbidden bool   `json:"forbidden,omitempty"`
	// Acknowledged tells that the customer has resumed the job since.
	Acknowledged bool `json:"acknowledged,omitempty"`
}

// IsFinding reports whether the bar holds a job with this cap. An owner who is over only a slice's share does not.
func (b Bar) IsFinding(wholeCap uint32) bool { return b.Forbidden || b.Groups > wholeCap }
