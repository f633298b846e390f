package placer

import (
	"sync/atomic"
	"time"

	"capline/internal/placer/bids"
	"capline/internal/proto/ident"
)

// A shard that hears that input waits copies hardly any late attempt. So a ledger is told of the placer's own delay, and of that
// of the shards which it leads, or one slow shard would hold up the end of every job. See journal/million-on-many-hosts.md.

// noteDelay takes the time that a request to a shard has taken. The machine's other answers may have lingered for it,
// and a placer that is behind may be the cause itself.
func (b *switchboard) noteDelay(shard ident.Shard, took time.Duration, now bids.Moment) {
	if b.routes[shard].delay.note(took); !b.placer.fitness.behind(now) {
		took = min(took, lingerFor(b.notice))
	}
	b.placer.inputDelay.note(took)
}

// fadeDelays first passes each shard's on to its leader's link, so that a ping need not wait for the lock.
func (b *switchboard) fadeDelays(tick time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	worst := map[*link]time.Duration{}
	for _, route := range b.routes {
		if route.leader != nil {
			worst[route.leader] = max(worst[route.leader], route.delay.get())
		}
		route.delay.fade(tick)
	}
	b.linkDelays.Store(&worst)
	b.placer.inputDelay.fade(tick)
}

func (b *switchboard) delayFor(l *link) time.Duration {
	delay := b.placer.inputDelay.get()
	if worst := b.linkDelays.Load(); worst != nil {
		delay = max(delay, (*worst)[l])
	}
	return delay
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
