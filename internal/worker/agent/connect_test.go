package agent

import (
	"log/slog"
	"testing"
	"time"

	"capline/internal/proto/api"
)

func TestAfterALongOutageMachinesReconnectSoonAndNotTogether(t *testing.T) {
	const machines, slots = 2000, 10
	var arrivals [slots]int
	for range machines {
		a := &Agent{token: api.Token{Addrs: []string{"a", "b"}}, log: slog.New(slog.DiscardHandler), troubles: 10_000}
		pause := a.noteTrouble("a", errSilent)
		if pause >= 2*time.Second {
			t.Fatalf("a machine stays away for %v", pause)
		}
		arrivals[pause*slots/(2*time.Second)]++
	}
	for _, n := range arrivals {
		if n > 2*machines/slots { // 15 standard deviations above an even spread
			t.Fatalf("they come back in a crowd: %v", arrivals)
		}
	}
}

func TestPatienceGrowsAsSoonAmongManyPlacersAsAmongFew(t *testing.T) {
	patience := func(placers, timeouts int) time.Duration {
		addresses := make([]string, placers)
		a := &Agent{token: api.Token{Addrs: addresses}, placers: addresses}
		return a.newLink(move{}, a.strain(timeouts)).patience
	}
	if few, many := patience(3, 9), patience(api.MaxAddrs, 9); many != few || many != 8*leastPatience {
		t.Errorf("after nine timeouts a machine waits %v among 3 placers, and %v among %d", few, many, api.MaxAddrs)
	}
}
