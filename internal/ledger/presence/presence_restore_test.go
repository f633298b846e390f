package presence

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/ledger/mesh"
	"capline/internal/proto/exchange"
	"capline/internal/proto/layout"
)

func TestNoHeartbeatIsAnsweredWithTheBackupsPlacers(t *testing.T) {
	const added = "new.example:443"
	w, s := newWatch(), new(Tracker)
	s.heard.Store(w.presence)
	beat := exchange.Beat{Placers: exchange.Placers(added).Digest()}

	w.state.Restart(layout.Layout{Groups: make([]layout.Group, 1)}, nil)
	w.follow(w.state)
	for _, c := range []directory.Inherit{
		{First: true},
		{Facts: []directory.Fact{{Placers: &directory.PlacersFact{Added: []string{added}, Changed: w.state.Version() + 1}}}},
		{Last: true},
	} {
		w.state.Do(directory.Command{Inherit: &c})
	}
	if w.state.Do(directory.Command{Saved: &directory.Saved{Version: w.state.Version()}}); w.state.Closed() {
		t.Fatal("the directory did not open")
	}
	if reply, err := s.Heartbeat(1, 1, beat.Append(nil), netip.Addr{}); !errors.Is(err, mesh.ErrNotHere) {
		t.Errorf("between the opening and the next scan, a machine is told %+v (%v)", reply, err)
	}
	w.follow(w.state)
	if reply, err := s.Heartbeat(1, 1, beat.Append(nil), netip.Addr{}); err != nil || reply.Relisted {
		t.Errorf("after the scan, a machine is told %+v (%v)", reply, err)
	}
}

func TestARestoredClusterGivesEveryMachineAllItsPlacers(t *testing.T) {
	w := newWatch()
	w.state.Restart(layout.Layout{Groups: make([]layout.Group, 1), AddedPlacers: []string{"a:1"}}, nil)
	expect := func(has, want exchange.Placers) {
		t.Helper()
		w.follow(w.state)
		if reply := w.beat(1, 1, exchange.Beat{Placers: has.Digest()}, netip.Addr{}, time.Now()); reply.Relisted != (has != want) || reply.Relisted && reply.Placers != want {
			t.Errorf("a machine that has %q is told %+v, and should have %q", has, reply, want)
		}
	}
	expect("", "a:1")
	w.state.Do(directory.Command{Inherit: &directory.Inherit{Facts: []directory.Fact{{Placers: &directory.PlacersFact{Added: []string{"a:1", "b:1"}, Changed: w.state.Version() + 1}}}}})
	for _, has := range []exchange.Placers{"", "a:1", "moved:1", "a:1 b:1"} {
		expect(has, "a:1 b:1")
	}
}
