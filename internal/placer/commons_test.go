package placer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFullCommonsIsTakenFromWhoeverHoldsMostOrLongest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := commons[int]{limit: 64}
		var evicted []int
		take := func(party, n int) bool {
			time.Sleep(time.Millisecond)
			return c.take(&claim[int]{evict: func() { evicted = append(evicted, party) }}, party, n)
		}
		take(1, 2)
		for range 62 {
			take(0, 1)
		}
		if !take(2, 3) || !slices.Equal(evicted, []int{0, 0, 0}) {
			t.Fatalf("beside one that holds nearly all, %v lost their claims", evicted)
		}
		for party := range 55 {
			take(3+party, 1)
		}
		if evicted = nil; take(99, 1) || evicted != nil || c.used != c.limit {
			t.Fatalf("with none holding much, %v lost their claims and %d are used", evicted, c.used)
		}
		if time.Sleep(holdLimit); !take(99, 1) || !slices.Equal(evicted, []int{1}) {
			t.Errorf("after a long time, %v lost their claims", evicted)
		}
	})
}
