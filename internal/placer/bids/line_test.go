package bids

import (
	"slices"
	"testing"
	"time"
)

func TestSizeCountsInALineOnlyInAnOverloadAndWithinABound(t *testing.T) {
	for name, c := range map[string]struct {
		crowded, now Moment
		want         []int
	}{
		"no overload":                    {0, time.Hour, []int{1, 4, 255, 2}},
		"an overload that has just come": {time.Second, time.Hour, []int{255, 4, 2, 1}},
		"one that waited 17 times over":  {time.Hour, 17 * time.Second, []int{1, 255, 4, 2}},
	} {
		var l line
		l.push(&Bidder{cores: 1}, 0)
		for _, cores := range []int{4, 255, 2} {
			l.push(&Bidder{cores: cores}, 16*time.Second)
		}
		var order []int
		for l.length > 0 {
			queue := l.next(c.crowded, c.now)
			order = append(order, (*queue)[0].bidder.cores)
			l.pop(queue)
		}
		if !slices.Equal(order, c.want) {
			t.Errorf("with %s the cores came as %v, want %v", name, order, c.want)
		}
	}
}

func TestNoClaimOfCoresPassesAMachineThatCameMinutesEarlier(t *testing.T) {
	var l line
	l.push(&Bidder{cores: 1}, 0)
	l.push(&Bidder{cores: 255}, 150*time.Second)
	if first := (*l.next(time.Hour, time.Hour))[0].bidder; first.cores != 1 {
		t.Error("the claim came first")
	}
}
