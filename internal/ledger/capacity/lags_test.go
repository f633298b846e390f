package capacity

import (
	"slices"
	"testing"
	"time"

	"capline/internal/ledger/directory"
	"capline/internal/proto/layout"
)

func noteLags(r *Room, now time.Time, polls int, byLedger ...time.Duration) {
	for range polls {
		for i, took := range byLedger {
			r.NoteLag(layout.NodeID(i+1), took, now)
		}
	}
}

func TestALedgerLagsOnlyIfItIsLongFarSlowerThanMost(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name  string
		polls int
		took  []time.Duration
		want  []layout.NodeID
	}{
		{"one slow host", 20, []time.Duration{300 * ms, 1500 * ms, 250 * ms}, []layout.NodeID{2}},
		{"one of two", 20, []time.Duration{300 * ms, 1500 * ms}, []layout.NodeID{2}},
		{"one slow step", 1, []time.Duration{300 * ms, 1500 * ms, 250 * ms}, nil},
		{"a slow store", 20, []time.Duration{2000 * ms, 3000 * ms, 2500 * ms}, nil},
		{"a quick cluster", 20, []time.Duration{2 * ms, 200 * ms, 3 * ms}, nil},
		{"the only leader", 20, []time.Duration{0, 3000 * ms, 0}, nil},
	} {
		r, now := new(Room), time.Unix(1e9, 0)
		noteLags(r, now, c.polls, c.took...)
		if got := r.Laggards(now); !slices.Equal(got, c.want) {
			t.Errorf("%s: the laggards are %v", c.name, got)
		}
		if got := r.Laggards(now.Add(2 * lagStands)); len(got) > 0 {
			t.Errorf("%s: %v are never forgiven", c.name, got)
		}
	}
}

func TestNewJobsPassOverALaggardThoughItLeadsLeast(t *testing.T) {
	m := newMarket(t, 3, usableOf(32))
	m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Memory: new(int64(1 << 40))}})
	ledBySecond := func() (groups uint64) {
		l := m.state.Layout()
		for _, shard := range l.ReadyShards() {
			if l.Groups[shard].Members[0] == 2 {
				groups += m.state.ShardLoad(shard)
			}
		}
		return groups
	}
	noteLags(m.Room, m.now, 20, 300*time.Millisecond, 2*time.Second, 300*time.Millisecond)
	if m.expect(1, 12, 1000, 12, ""); ledBySecond() > 0 {
		t.Errorf("the laggard was given %d groups", ledBySecond())
	}
	noteLags(m.Room, m.now, 20, 300*time.Millisecond, 300*time.Millisecond, 300*time.Millisecond)
	if m.expect(1, 1, 1000, 1, ""); ledBySecond() == 0 {
		t.Error("it got no job once it kept up")
	}
}
