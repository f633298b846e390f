package presence

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/rpc"
	"capline/internal/policy"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A new leader needs a whole round of heartbeats to hear every machine. So each leader tells the directory's other ledgers
// which machines it has heard. That is only shown, and decides nothing, so it stays out of the log.

const (
	// The list is told when it has changed, which is looked for every tellEvery, and otherwise every retellEvery.
	tellEvery, retellEvery = time.Second, 20 * time.Second
	// restPerMachine slows that in a large fleet, where every look finds a change.
	restPerMachine = 10 * time.Microsecond
)

// hearsay is what one leader had itself heard. None passes on another's, so elections cannot keep a dead machine online.
type hearsay struct {
	teller
	// Online has a bit for each machine.
	Online []byte
	// Whole is set once the leader had listened for long enough to have heard every machine that is online.
	Whole bool
	at    time.Time
}

// A teller is one tenure of a leader. A ledger that is elected again has heard nothing yet, which must not replace what it told before.
type teller struct {
	From   layout.NodeID
	Tenure uint32
}

func (h hearsay) has(id ident.Machine) bool {
	return int(id/8) < len(h.Online) && h.Online[id/8]&(1<<(id%8)) != 0
}

var hearsayRPC = rpc.Path[hearsay, api.None]("/v1/control/online")

// Mount takes the word of the directory's leader.
func (t *Tracker) Mount(mux *http.ServeMux) {
	hearsayRPC.Mount(mux, func(_ context.Context, h hearsay) (api.None, error) {
		t.keep(h)
		return api.None{}, nil
	})
}

func (t *Tracker) keep(h hearsay) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h.at = time.Now()
	t.told[h.teller] = h
	t.dropOldHearsay()
}

func (t *Tracker) dropOldHearsay() {
	maps.DeleteFunc(t.told, func(_ teller, h hearsay) bool { return time.Since(h.at) > policy.LostAfter })
}

func (t *Tracker) recentHearsay() []hearsay {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dropOldHearsay()
	return slices.Collect(maps.Values(t.told))
}

func (p *presence) online(at time.Time) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	own, bits := Sightings{machines: p.machines, now: p.tickAt(at)}, make([]byte, (len(p.machines)+7)/8)
	for id := range ident.Machine(len(p.machines)) {
		if own.Online(id) {
			bits[id/8] |= 1 << (id % 8)
		}
	}
	return bits
}

// tell keeps the other ledgers informed during one tenure.
func (t *Tracker) tell(ctx context.Context, p *presence) {
	var wg sync.WaitGroup
	defer wg.Wait()
	var last hearsay
	for sleep.For(ctx, max(tellEvery, restPerMachine*time.Duration(8*len(last.Online)))) {
		now := time.Now()
		next := hearsay{teller{t.Node, p.tenure}, p.online(now), !p.isYoung(now), now}
		if bytes.Equal(next.Online, last.Online) && next.Whole == last.Whole && time.Since(last.at) < retellEvery {
			continue
		}
		last = next
		t.keep(next)
		for _, node := range t.Mesh.Layout().Members(layout.Directory) {
			if node.ID != t.Node {
				wg.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
					defer cancel()
					_, _ = hearsayRPC.CallAt(ctx, t.Mesh, node.Addr, next) // One that misses it is told again.
				})
			}
		}
	}
}
