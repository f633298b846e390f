package placer

import (
	"sync/atomic"
	"time"

	"capline/internal/placer/bids"
	"capline/internal/proto/wire"
)

// A shard that hears that input waits copies hardly any late attempt. So a ledger is told of the placer's own delay, and of that
// of the shards which it leads, or one slow shard would hold up the end of every job. See journal/million-on-many-hosts.md.

// delays is what the ledgers are told of waits. The switchboard's lock guards changes, and a ping reads it without.
type delays struct {
	placer *placer
	// byLink has the worst of the routes that each link leads. A map is never changed.
	byLink      atomic.Pointer[map[*link]time.Duration]
	undelivered undelivered
}

// note takes the time that a request to a shard has taken, and its machine's notice. The machine's other answers may have lingered for it,
// and a placer that is behind may be the cause itself.
func (d *delays) note(route *route, took time.Duration, notice wire.Notice, now bids.Moment) {
	route.delay.note(took)
	if !d.placer.fitness.behind(now) {
		took = min(took, lingerFor(notice))
	}
	d.placer.inputDelay.note(took)
}

// fade first passes each shard's on to its leader's link.
func (d *delays) fade(routes []*route, tick time.Duration) {
	worst := map[*link]time.Duration{}
	for _, route := range routes {
		if route.leader != nil {
			worst[route.leader] = max(worst[route.leader], route.delay.get())
		}
		route.delay.fade(tick)
	}
	d.byLink.Store(&worst)
	d.placer.inputDelay.fade(tick)
}

func (b *switchboard) fadeDelays(tick time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.delays.fade(b.router.routes, tick)
}

func (d *delays) forLink(l *link) time.Duration {
	delay := d.placer.inputDelay.get()
	if worst := d.byLink.Load(); worst != nil {
		delay = max(delay, (*worst)[l])
	}
	return delay
}

// undelivered is the deals whose first input is not in hand. A store that is suddenly slow shows in them long before any delivery ends.
type undelivered struct {
	deals int
	// since is the sum of the times of their verdicts.
	since bids.Moment
	// meanNanos is how long they have waited, as of the last tick.
	meanNanos atomic.Int64
}

func (u *undelivered) count(deals int, offer *bids.Offer) {
	if offer.Made() {
		u.deals, u.since = u.deals+deals, u.since+bids.Moment(deals)*offer.SettledAt()
	}
}

func (u *undelivered) measure(now bids.Moment) {
	u.meanNanos.Store(int64(bids.Moment(u.deals)*now-u.since) / int64(max(1, u.deals)))
}

// holdBack returns the pulse that was the last when those deals came, so that a ledger counts their wait as the placer's lag.
func (u *undelivered) holdBack(pulse uint64) uint64 {
	return pulse - min(max(pulse, 1)-1, uint64(max(0, u.meanNanos.Load())/int64(wire.PulseEvery)))
}

// A worstDelay is about the longest of those noted lately.
type worstDelay struct{ nanos atomic.Int64 }

func (w *worstDelay) get() time.Duration { return time.Duration(w.nanos.Load()) }

func (w *worstDelay) note(delay time.Duration) {
	if int64(delay) > w.nanos.Load() {
		w.nanos.Store(int64(delay))
	}
}

// fade is given a tick's length as it should be, so a placer that is behind forgets more slowly.
func (w *worstDelay) fade(tick time.Duration) { w.nanos.Add(-w.nanos.Load() / int64(fadesIn/tick)) }

const fadesIn = 2 * time.Second
