package presence

import (
	"net/netip"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func TestAGPUCountsWhileItsMachineIsOnlineAndNamesIt(t *testing.T) {
	w := newWatch()
	lend := func(machine ident.Machine, name string) {
		var beat exchange.Beat
		must.Get(0, beat.Decode(exchange.Beat{GPU: name}.Append(nil)))
		beat.Token = w.beat(machine, ident.Enrollment(machine), beat, netip.Addr{}, w.now).Token
		w.beat(machine, ident.Enrollment(machine), beat, netip.Addr{}, w.now)
	}
	expect := func(when string, want int) {
		if got := w.countGPUs(w.state, job.Readers{}, w.now); got != want {
			t.Errorf("%s there are %d, want %d", when, got, want)
		}
	}
	lend(1, "first")
	lend(2, "second")
	expect("at first", 2)
	lend(1, "")
	expect("once one is no longer lent", 1)
	if s := (Sightings{machines: w.machines}); s.GPU(1) != "" || s.GPU(2) != "second" || s.GPU(9) != "" {
		t.Errorf("their names are %q and %q", s.GPU(1), s.GPU(2))
	}
	w.now = w.now.Add(policy.LostAfter + time.Minute)
	expect("after a silence", 0)
}
