package sim

import (
	"maps"
	"slices"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/ledger/muster"
	"capline/internal/ledger/setup"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
)

// rolledBackFor is how long machines and customers try a cluster that was rolled back.
const rolledBackFor = 6 * time.Second

// An image is the ledgers' disks and the store, at one moment.
type image struct {
	disks   []*volume
	configs []setup.LedgerConfig
	blobs   map[string][]byte
}

func (w *world) takeImage() (im image) {
	for _, p := range w.ledgers {
		im.disks, im.configs = append(im.disks, w.copyVolume(p.volume)), append(im.configs, p.config)
	}
	w.bucket.mu.Lock()
	defer w.bucket.mu.Unlock()
	im.blobs = maps.Clone(w.bucket.blobs)
	return im
}

func (w *world) copyAllDisks() {
	w.image = w.takeImage()
	w.disksCopied.Store(time.Now().UnixNano())
	w.say("every ledger's disk is copied, and the store")
}

// putBackDisks kills the ledgers, and returns what starts them on an image's disks.
func (w *world) putBackDisks(im image) (restart func()) {
	var restarts []func()
	for i, p := range w.ledgers {
		restarts = append(restarts, w.swapVolume(p, w.copyVolume(im.disks[i])))
		p.config = im.configs[i]
	}
	return inTurn(restarts...)
}

// putBack is putBackDisks, with the store.
func (w *world) putBack(im image) (restart func()) {
	restart = w.putBackDisks(im)
	time.Sleep(time.Second) // in which the writes that were on their way land
	w.bucket.mu.Lock()
	defer w.bucket.mu.Unlock()
	w.bucket.blobs = maps.Clone(im.blobs)
	return restart
}

// rollBackAll puts every ledger back on its copy, which the marks must find out. Then it puts the store back too, which the machines must.
func (w *world) rollBackAll() {
	_, err := w.operator.Invite(w.ctx, client.Owner, "latecomer") // so that the directory has surely moved on
	w.demand(err, "inviting")
	w.stampAll()
	for _, j := range w.jobs {
		w.demand(j.Refresh(w.ctx), j.Name) // the last chance to hear of an overrun
	}
	w.expectNoAlarm()
	w.note("all rolled back", namesOf(w.ledgers))
	w.rolledBack.Store(true)
	restart := w.putBackDisks(w.image)
	w.rolledBackAt = time.Now()
	time.Sleep(time.Second) // in which the writes that were on their way land
	w.dropLogs()            // or the ledgers would catch up
	w.cutHeads()
	restart()
	w.tryInVain()
	// Machines would soon stop a cluster that went on, so what customers see hardly shows whether the mark did.
	if leader := w.health().Leader(layout.Directory); leader != 0 {
		w.failf("rollback: ledger %d leads the directory from behind its mark", leader)
	}
	if w.plan.witnessed {
		w.rollBackAllButTheWitness()
	} else {
		w.rollBackStoreToo()
	}
	w.tryInVain()
}

// cutHeads leaves the store its marks, without the newest entries that follow each. A mark fits the smallest cell.
func (w *world) cutHeads() {
	w.bucket.mu.Lock()
	defer w.bucket.mu.Unlock()
	for key, value := range w.bucket.blobs {
		if isUnder(key, "marks") {
			w.bucket.blobs[key] = value[:min(len(value), blob.MaxCell)]
		}
	}
}

func (w *world) tryInVain() {
	for began := time.Now(); time.Since(began) < rolledBackFor; {
		for _, j := range w.jobs {
			time.Sleep(lookEvery)
			w.demand(j.Sample(w.ctx), j.Name)
		}
	}
}

// witnesses are the machines that can be counted on to keep stamps.
func (w *world) witnesses() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.saved().Machine == 0 || m.barred.Load() })
}

// stampAll has every machine spend a number at every shard, as it does when it connects again. A rollback is provable only if it loses some.
func (w *world) stampAll() {
	shards := w.ledgers[0].config.Layout.ReadyShards()
	for range 2 { // The first news that a machine saves may be from before the copy.
		before := map[*machine]agent.Stamps{}
		for _, m := range w.witnesses() {
			before[m] = m.saved().Stamps
		}
		for len(before) > 0 {
			for m := range before {
				w.network.reset(m.host, 1)
			}
			time.Sleep(3 * time.Second)
			maps.DeleteFunc(before, func(m *machine, had agent.Stamps) bool {
				return !slices.ContainsFunc(shards, func(s ident.Shard) bool { return m.saved().Stamps[s] == had[s] })
			})
		}
	}
}

// rollBackStoreToo has one owner forget its stamps, and return before the others. Those, and the placers, may have run on or not.
func (w *world) rollBackStoreToo() {
	dice := w.plan.dice(streamRollback)
	cheat := pick(dice, w.witnesses()...).Enrollment
	first, later := []func(){w.putBack(w.image)}, []func(){}
	away := pick(dice, kill, w.raise(func(h *host) []*int { return []*int{&h.isolated} }))
	for _, m := range w.witnesses() {
		if m.Enrollment == cheat {
			m.forgets.Store(true)
			first = append(first, kill(m.program))
		} else {
			later = append(later, away(m.program))
		}
	}
	for _, p := range w.placers {
		if dice.IntN(2) == 0 {
			first = append(first, kill(p))
		}
	}
	lead := between(dice, 0, pick(dice, 100*time.Millisecond, 8*time.Second))
	w.note("all rolled back with the store", w.cast.Enrollments[cheat].Name+" cheats, and comes first by "+lead.String())
	inTurn(first...)()
	time.Sleep(lead)
	inTurn(later...)()
	w.awaitVerdict()
}

// awaitVerdict returns once calls fail because a machine has proved a rollback.
func (w *world) awaitVerdict() {
	for began := time.Now(); !w.hasVerdict(); time.Sleep(lookEvery) {
		if time.Since(began) > muster.Patience/2 {
			w.failf("rollback: no machine has proved it")
		}
	}
}

func (w *world) health() layout.Health {
	ledgers := w.dialLedgers()
	defer ledgers.Close()
	return ledgers.Survey(w.ctx)
}

func (w *world) hasVerdict() bool {
	return slices.ContainsFunc(w.health().Nodes, func(n layout.NodeHealth) bool { return n.RolledBack })
}

func (w *world) expectNoAlarm() {
	if w.hasVerdict() {
		w.failf("false alarm: the cluster has stopped for a rollback, and there was none")
	}
}

// forgeStamps gives a machine, for each shard, a stamp that would stop the cluster if it counted.
func (m *machine) forgeStamps(own agent.Stamps) agent.Stamps {
	w, forged := m.world, agent.Stamps{}
	keepHigher := func(shard ident.Shard, stamp exchange.Stamp) {
		if stamp.Seq > forged[shard].Seq {
			forged[shard] = stamp
		}
	}
	for _, shard := range w.ledgers[0].config.Layout.ReadyShards() {
		switch {
		case w.network.chance(1.0 / 3):
			forged[shard] = exchange.Stamp{Seq: own[shard].Seq + 1000, Proof: own[shard].Proof}
		case w.network.chance(0.5):
			for _, otherShards := range own {
				keepHigher(shard, otherShards)
			}
		default:
			for _, other := range w.machines {
				keepHigher(shard, other.saved().Stamps[shard])
			}
		}
	}
	w.count("stamps forged", len(forged))
	return forged
}
