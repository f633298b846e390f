package directory

import (
	"bytes"
	"slices"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

var slicedTerms = job.Terms{Groups: 1200, Documents: 1200, Cap: 120, Checks: 1, Weight: 1}

// slicing binds the jobs id to id+2 as one. Unless input is zero, it runs the three from there again.
func slicing(id, input byte, spoil func(later []Seat)) Command {
	var seats []Seat
	cut := slicedTerms.Cut(3)
	for i, groups := range cut {
		order := binding(id+byte(i), groups).Bind.Order
		order.Terms, order.Slice = slicedTerms.OfSlice(groups, uint64(groups)), cut.Slice(ident.Job{id}, slicedTerms, i)
		if input != 0 {
			order.Rerun = &job.Rerun{Input: ident.Job{input + byte(i)}, Earlier: 1}
		}
		seats = append(seats, Seat{order, ident.Shard(i + 1)})
	}
	if spoil != nil {
		spoil(seats[1:])
	}
	return Command{Bind: &Bind{Customer: acme, Order: seats[0].Order, Shard: seats[0].Shard, Later: seats[1:], Registered: true}}
}

func TestAJobsSlicesAreBoundAllOrNone(t *testing.T) {
	s := founded(t, 0)
	do(t, s, binding(9, 100))
	refused(t, s, ErrInvalid, slicing(1, 0, func(later []Seat) { later[0].Order.Terms.Cap++ }))
	refused(t, s, ErrInvalid, slicing(1, 0, func(later []Seat) { later[1].Shard = 99 }))
	refused(t, s, ErrConflict, slicing(1, 0, func(later []Seat) { later[1].Order.ID = ident.Job{9} }))
	refused(t, s, ErrConflict, slicing(1, 0, func(later []Seat) { later[1].Order.ID = later[0].Order.ID }))
	alone := slicing(1, 0, nil)
	alone.Bind.Later = nil
	refused(t, s, ErrInvalid, alone)

	saved := do(t, s, slicing(1, 0, nil)).Unsaved
	if do(t, s, slicing(1, 0, nil)).New || len(s.Slices(ident.Job{1})) > 0 {
		t.Fatal("a repeat binds the job again, or it exists before the store has it")
	}
	do(t, s, Command{Saved: &Saved{Version: saved}})
	restored := New()
	if err := restored.Restore(bytes.NewReader(snapshotOf(t, s))); err != nil || len(restored.Slices(ident.Job{1})) != 3 || len(restored.Slices(ident.Job{2})) > 0 {
		t.Fatalf("a snapshot has the slices %+v, or gives %v", restored.Slices(ident.Job{1}), err)
	}
}

func TestSlicingGainsAJobNoShareOfTheFleet(t *testing.T) {
	s := founded(t, 0)
	do(t, s, binding(9, 100))
	do(t, s, slicing(1, 0, nil))
	ending(t, s, 1)
	if shares := s.Shares(2); shares[ident.Job{2}] != 0.25 || s.Shares(1)[ident.Job{9}] != 0.5 {
		t.Errorf("two slices beside one job have the shares %v", shares)
	}
}

func TestARerunHasTheSlicesOfOneUpload(t *testing.T) {
	s := founded(t, 0)
	do(t, s, slicing(1, 0, nil))
	do(t, s, slicing(11, 0, nil))
	for _, id := range []byte{1, 2, 11, 12, 13} {
		ending(t, s, id)
	}
	refused(t, s, ErrConflict, slicing(21, 1, nil)) // The last slice still runs.
	ending(t, s, 3)
	refused(t, s, ErrInvalid, slicing(21, 1, func(later []Seat) { later[0].Order.Rerun.Input = ident.Job{12} }))
	refused(t, s, ErrInvalid, slicing(21, 1, func(later []Seat) { later[1].Order.Rerun.Input = ident.Job{2} }))
	refused(t, s, ErrInvalid, slicing(21, 1, func(later []Seat) { later[1].Order.Rerun = nil }))
	unsliced := slicing(21, 1, nil)
	unsliced.Bind.Order.Slice, unsliced.Bind.Later = job.Slice{}, nil
	refused(t, s, ErrInvalid, unsliced)
	do(t, s, slicing(21, 1, nil))
}

func TestAJobIsDeletedWithAllItsSlices(t *testing.T) {
	s := founded(t, 0)
	do(t, s, slicing(1, 0, nil))
	ending(t, s, 1)
	refused(t, s, ErrInvalid, deleting(1))
	refused(t, s, ErrInvalid, deleting(2))
	whole := deleting(1)
	whole.Delete.Later = []Delete{{Job: ident.Job{2}}, {Job: ident.Job{3}, Uploading: true}}
	do(t, s, whole)
	all := s.Slices(ident.Job{1})
	if len(all) != 3 || slices.ContainsFunc(all, func(slice Job) bool { return slice.Place != Deleting }) || all[1].Uploading || !all[2].Uploading {
		t.Errorf("the slices are %+v", all)
	}
}

func TestOnlyALargeJobOnALargeFleetIsCut(t *testing.T) {
	for _, c := range []struct{ groups, machines, shards, want int }{
		{999_999, 60_000, 6, 0}, {10_000_000, 3999, 6, 0}, {1_000_000, 4000, 6, 2}, {10_000_000, 60_000, 6, 6}, {10_000_000, 60_000, 24, 20},
	} {
		terms := job.Terms{Groups: uint32(c.groups), Cap: uint32(c.groups / 200), Checks: 1, Combine: true, Weight: 1}
		if cut := New().SlicingRule().Cut(terms, c.machines, c.shards); len(cut) != c.want {
			t.Errorf("%+v is cut into %v", c, cut)
		}
	}
}
