package replicasim

import (
	"slices"
	"time"

	"capline/internal/ledger/replica"
	"capline/internal/ledger/replica/internal/stored"
)

// Disasters is Chaos, in which now and then one whole copy of the logs is harmed too: all disks are wiped or go back
// at once, or the store loses or damages its logs or marks, or goes back. The other copy is whole at each such moment.
//
// Meanwhile it checks that a chain which was whole stays so until the store is harmed.
func (s *Sim) Disasters(d time.Duration) {
	c := &disasters{Sim: s, wasWhole: map[replica.GroupID]bool{}}
	faults := []func(){c.wipeAll, c.wipeAll, c.rollBackAll, c.harmStore(c.loseSome), c.harmStore(c.damageOne), c.harmStore(c.takeStoreBack)}
	stopFaults := s.Every(2*time.Second, func() { faults[s.Rand.IntN(len(faults))]() })
	stopChecks := s.Every(100*time.Millisecond, c.checkChains)
	stopCopies := s.Every(2*time.Second, c.takeCopies)
	s.chaos(d, 3*time.Second)
	stopFaults()
	stopChecks()
	stopCopies()
}

type disasters struct {
	*Sim
	wasWhole map[replica.GroupID]bool
	disks    []Backup
	stores   []map[string]object
}

func (c *disasters) takeCopies() {
	c.stores = append(c.stores, c.store.contents())
	if c.chance(0.3) {
		c.disks = nil
		for _, n := range c.nodes {
			c.disks = append(c.disks, c.Backup(n.id, 0))
		}
	}
}

// storeHas reports whether the store could give a group's log back, as far as the head and the witness have come.
func (s *Sim) storeHas(group replica.GroupID, confirmed uint64) bool {
	source := stored.Source{Log: logOf(group), From: s.store}
	source.Head, _ = source.ReadHead(never)
	pieces, _ := source.List(never)
	for source.Head.Index >= max(1, confirmed) {
		chain := pieces.Chain(source.Head.Point())
		if chain.End() != source.Head.Point() {
			break
		}
		damaged, isDamage := stored.DamagedPiece(source.Replay(never, chain, nil, nil))
		if !isDamage {
			return true
		}
		pieces = pieces.Without(damaged)
	}
	return false
}

func (c *disasters) checkChains() {
	for _, g := range c.groups {
		whole := c.storeHas(g.groupID(), g.lastCommitted())
		if c.wasWhole[g.groupID()] && !whole {
			c.Failf("the store has lost a part of group %d's log, though nothing harmed it", g.groupID())
		}
		c.wasWhole[g.groupID()] = whole
	}
}

func (c *disasters) storeIsWhole() bool {
	return !slices.ContainsFunc(c.groups, func(g simulated) bool { return !c.storeHas(g.groupID(), g.lastCommitted()) })
}

func (c *disasters) wipeAll() {
	if c.storeIsWhole() {
		for _, n := range c.nodes {
			c.Wipe(n.id)
		}
	}
}

func (c *disasters) rollBackAll() {
	if c.storeIsWhole() {
		for _, b := range c.disks {
			c.Rollback(b)
		}
	}
}

func (c *disasters) harmStore(harm func()) func() {
	return func() {
		if c.harmed(0) == 0 {
			harm()
			clear(c.wasWhole)
		}
	}
}

func (c *disasters) loseSome() {
	prefixes := append([]string{"", "logs/", "marks/"}, c.anyKey())
	prefix := prefixes[c.Rand.IntN(len(prefixes))]
	c.note("the store loses", "prefix", prefix)
	c.store.lose(prefix)
}

func (c *disasters) anyKey() string {
	keys := append(c.store.keys(""), "none")
	return keys[c.Rand.IntN(len(keys))]
}

func (c *disasters) damageOne() {
	key := c.anyKey()
	if data := c.store.objects[key].data; len(data) > 0 {
		c.note("the store cuts a blob short", "key", key)
		c.store.write(key, data[:c.Rand.IntN(len(data))])
	}
}

func (c *disasters) takeStoreBack() {
	if len(c.stores) > 0 {
		c.note("the store goes back")
		c.store.objects = c.stores[c.Rand.IntN(len(c.stores))]
		c.stores = nil
	}
}
