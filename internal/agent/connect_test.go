package agent

import (
	"log/slog"
	"testing"
	"time"

	"capline/internal/api"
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
