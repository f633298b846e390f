package intake

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// A Sample is some of an input's documents, drawn at random and without replacement.
type Sample struct {
	in   *Input
	seed uint64
	// last is the highest lot that was drawn.
	last uint64
	Size int
}

// Sample draws by a hash of each ID, so the same seed gives the same documents in any order or format, and a larger sample has all of a smaller.
func (in *Input) Sample(size int, seed uint64) Sample {
	s := Sample{in: in, seed: seed, Size: min(size, int(in.Rows()))}
	lots := make([]uint64, in.Rows())
	for row := range in.Rows() {
		lots[row] = s.lotOf(in.Digest(row).ID)
	}
	slices.Sort(lots)
	s.last = lots[s.Size-1]
	return s
}

func (s Sample) lotOf(id uint64) uint64 {
	var both [16]byte
	binary.BigEndian.PutUint64(both[:], s.seed)
	binary.BigEndian.PutUint64(both[8:], id)
	return xxh3.Hash(both[:])
}

// Has reports whether a row was drawn.
func (s Sample) Has(row uint32) bool { return s.lotOf(s.in.Digest(row).ID) <= s.last }

// WithFamilies returns what also has the other members of those rows' families.
func (s Sample) WithFamilies() func(row uint32) bool {
	has := make([]bool, s.in.Rows())
	for family := range s.in.families.ends {
		if rows := s.in.families.rowsOf(family); slices.ContainsFunc(rows, s.Has) {
			for _, row := range rows {
				has[row] = true
			}
		}
	}
	return func(row uint32) bool { return has[row] }
}
