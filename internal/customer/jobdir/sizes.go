package jobdir

import (
	"slices"

	"capline/internal/customer/intake"
)

// A Size is an amount of a job's input.
type Size struct {
	Groups    int64 `json:"groups"`
	Documents int64 `json:"documents"`
	// Bytes is zero if it is not known.
	Bytes int64 `json:"bytes,omitempty"`
}

// Sizes has the documents and bytes of each group, in the input's order. The cap counts groups,
// so these tell what it comes to.
type Sizes struct {
	Documents []uint32 `json:"documents"`
	Bytes     []uint32 `json:"bytes,omitempty"`
}

// SizesOf measures a scanned input.
func SizesOf(in *intake.Input) (sizes Sizes) {
	sizes.Documents, sizes.Bytes = slices.Grow(sizes.Documents, in.Groups), slices.Grow(sizes.Bytes, in.Groups)
	for group := range in.Groups {
		sizes.Add(in.Measure(group))
	}
	return sizes
}

// Add appends a group.
func (s *Sizes) Add(documents int, bytes int64) {
	s.Documents, s.Bytes = append(s.Documents, uint32(documents)), append(s.Bytes, uint32(bytes))
}

// Most returns the most documents, and the most bytes, that so many groups can hold.
func (s Sizes) Most(groups uint32) Size {
	return s.Bounds()(min(groups, uint32(len(s.Documents))))
}

// Bounds returns Most, for a caller that asks many times.
func (s Sizes) Bounds() func(groups uint32) Size {
	largest := func(sizes []uint32) func(uint32) int64 {
		sizes = slices.Clone(sizes)
		slices.Sort(sizes)
		return func(groups uint32) int64 { return sum(sizes[max(0, len(sizes)-int(groups)):]) }
	}
	documents, bytes := largest(s.Documents), largest(s.Bytes)
	return func(groups uint32) Size { return Size{int64(groups), documents(groups), bytes(groups)} }
}

// Whole returns the size of all groups together.
func (s Sizes) Whole() Size { return Size{int64(len(s.Documents)), sum(s.Documents), sum(s.Bytes)} }

func sum(sizes []uint32) (total int64) {
	for _, size := range sizes {
		total += int64(size)
	}
	return total
}

// SaveSizes keeps the sizes of the job's groups in its folder.
func (j Contents) SaveSizes(sizes Sizes) error { return j.SaveValue(sizes, sizesFile) }

// Sizes returns what SaveSizes kept, or else the documents of each group without their bytes.
func (j Contents) Sizes() (sizes Sizes, err error) {
	if err := j.Input().LoadValue(&sizes, sizesFile); err != nil || len(sizes.Documents) == int(j.record.Terms.Groups) {
		return sizes, err
	}
	sizes = Sizes{}
	for g, err := range j.Groups() {
		if err != nil {
			return Sizes{}, err
		}
		sizes.Documents = append(sizes.Documents, uint32(len(g.IDs)))
	}
	return sizes, nil
}

// SizeOf adds up some groups of the job, which are given by the cluster's numbers. sizes must be the job's.
func (j Contents) SizeOf(sizes Sizes, groups []uint32) Size {
	size := Size{Groups: int64(len(groups))}
	for _, group := range groups {
		group = j.InputGroup(group)
		size.Documents += int64(sizes.Documents[group])
		if sizes.Bytes != nil {
			size.Bytes += int64(sizes.Bytes[group])
		}
	}
	return size
}

// Minus takes b from a.
func Minus(a, b Size) Size {
	return Size{Groups: a.Groups - b.Groups, Documents: a.Documents - b.Documents, Bytes: a.Bytes - b.Bytes}
}

// Plus adds two sizes.
func Plus(a, b Size) Size {
	return Size{Groups: a.Groups + b.Groups, Documents: a.Documents + b.Documents, Bytes: a.Bytes + b.Bytes}
}
