package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

// shows reports whether a story fails with a sign. Any other failure is the test's.
func shows(t *testing.T, sign string, script func(*world)) bool {
	failure := perform(t, 3, script)
	if failure != "" && !strings.Contains(failure, sign) {
		t.Fatal(failure)
	}
	return failure != ""
}

func TestNoLiveMachineIsShownOfflineAfterAColdStart(t *testing.T) {
	const sign = "live machines are shown as offline"
	shown := shows(t, sign, func(w *world) {
		w.open()
		w.volunteer(12)
		offline := func() int {
			return len(slices.DeleteFunc(must.Get(w.operator.Machines(w.ctx, "")), func(m client.Machine) bool { return m.Online || m.Unheard }))
		}
		time.Sleep(2 * time.Minute)
		before := offline()
		var revivals []func()
		for _, p := range w.ledgers {
			revivals = append(revivals, kill(p))
		}
		for _, revive := range revivals {
			revive()
		}
		for range 30 {
			if time.Sleep(time.Second); offline() > before {
				w.failf(sign)
			}
		}
	})
	knownbugs.Expect(t, "cold-start-shows-live-machines-offline", shown, sign)
}
