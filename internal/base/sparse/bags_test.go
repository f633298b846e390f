package sparse_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/base/sparse"
)

func TestBagsAgreeWithListsThatAreJoinedWhole(t *testing.T) {
	for seed := range uint64(200) {
		const keys = 20
		random := rand.New(rand.NewPCG(seed, 1))
		bags := sparse.Bags[uint32]{Limit: 1 + random.Uint32N(1<<random.IntN(14))}
		lists := make([]*[]uint32, keys)
		for key := range uint32(keys) {
			lists[key] = new([]uint32)
			bag := bags.Join([]uint32{key})
			for range random.IntN(30) {
				n := random.Uint32N(bags.Limit)
				*lists[key] = append(*lists[key], n)
				bag.Add(n)
			}
		}
		for range keys {
			a, b := random.Uint32N(keys), random.Uint32N(keys)
			if from := lists[b]; from != lists[a] {
				*lists[a] = append(*lists[a], *from...)
				for key := range lists {
					if lists[key] == from {
						lists[key] = lists[a]
					}
				}
			}
			bag, all := bags.Join([]uint32{a, b}), slices.Sorted(slices.Values(*lists[a]))
			*lists[a] = slices.Compact(slices.Clone(all))
			if !slices.Equal(bag.Sorted(), *lists[a]) || !slices.Equal(slices.Sorted(slices.Values(append(bag.TakeRepeats(), bag.Distinct()...))), all) {
				t.Fatalf("with the seed %d a bag has %v, and was given %v", seed, bag.Sorted(), all)
			}
			if key := slices.Index(lists, lists[a]); bags.Of(uint32(key)) != bag || bags.Of(keys) != nil {
				t.Fatalf("with the seed %d key %d has another bag", seed, key)
			}
		}
	}
}
