package cli

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/layout"
	"capline/internal/proto/rollcall"
)

func TestAPlacerThatHasJustStoppedIsNotTakenForRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		addr := netip.MustParseAddrPort("127.0.0.1:443")
		for presentFor, want := range map[time.Duration]bool{0: false, rollcall.MissedWithin: false, time.Hour: true} {
			missedAt := time.Now().Add(presentFor)
			survey := func(context.Context) layout.Health {
				return layout.Health{Nodes: []layout.NodeHealth{{Attendance: map[netip.AddrPort]bool{addr: time.Now().Before(missedAt)}}}}
			}
			if _, running := awaitMissed(t.Context(), survey, addr.String()); running != want {
				t.Errorf("a placer that the ledgers count for %v more is taken for running: %t", presentFor, running)
			}
		}
	})
}
