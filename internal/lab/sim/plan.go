package sim

import (
	"math/rand/v2"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/drill/scenario"
)

// An ending is what follows a run's storm.
type ending string

const (
	allReturn ending = "all return"
	// A minority of the ledgers goes for good, at a moment when all lose power.
	someGone ending = "some ledgers are gone"
	// Every ledger is put back on a disk of one moment of the storm, and then the store too.
	allRolledBack ending = "all are rolled back"
	// The cluster is restored from a backup, and perhaps again from another.
	allRestored ending = "all are restored"
)

// reserveClass are the owners who come only when a job is held for more.
const reserveClass = "reserve"

// afterClass is the job that is submitted once the storm is over.
const afterClass = "after"

// eveClass is the job that is submitted just before a restore, for the last owners who are invited to work on.
const eveClass = "eve"

// A plan is the part of a run that its seed fixes, beside the faults and the operator's acts.
type plan struct {
	seed   uint64
	file   *scenario.File
	storm  time.Duration
	ending ending
	// frail is how many ledgers, the first, may lose their data. They are a minority of every group.
	frail int
	// reforms says that machines stop lying, failing and hoarding when the storm ends.
	reforms bool
	// witnessed says that the cluster is founded with a witness.
	witnessed bool
	// overload says that the storm is nothing else.
	overload                       bool
	serverDelay, fsync, storeDelay time.Duration
	// dreamer is the ledger whose clock may be wrong, and clockOff how wrong it is from the start until the jobs have ended.
	dreamer  int
	clockOff time.Duration
}

// The seed's streams, so that one part's draws do not move another's.
const (
	streamPlan = iota
	streamFaults
	streamOperator
	streamCustomers
	streamNetwork
	streamRestores
	streamOverload
	streamRollback
	streamPieces
	streamResults
	streamTags
)

// The seeds above witnessedSeeds have a witness.
const witnessedSeeds = 1_000_000

var clockErrors = []time.Duration{-30 * day, -2 * day, 2 * day, 30 * day}

func (p plan) dice(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(p.seed, stream)) }

func pick[T any](dice *rand.Rand, choices ...T) T { return choices[dice.IntN(len(choices))] }

func between(dice *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(dice.Int64N(int64(most-least)+1))
}

func newPlan(seed uint64) plan {
	const ms = time.Millisecond
	p := plan{seed: seed, witnessed: seed > witnessedSeeds}
	dice := p.dice(streamPlan)
	p.storm, p.reforms = between(dice, 6*time.Second, 16*time.Second), dice.IntN(4) > 0
	p.ending = pick(dice, allReturn, allReturn, allReturn, someGone, allRolledBack, allRestored)
	p.serverDelay, p.fsync, p.storeDelay = pick(dice, ms/10, ms, 5*ms), pick(dice, ms, 10*ms, 40*ms), pick(dice, ms/2, 5*ms, 30*ms)
	size := pick(dice, [2]int{3, 3}, [2]int{3, 3}, [2]int{3, 3}, [2]int{3, 3}, [2]int{4, 3}, [2]int{5, 5})
	p.frail = size[1] / 2
	p.file = &scenario.File{Seed: int64(seed), Cluster: scenario.Cluster{Ledgers: size[0], Replicas: size[1], Placers: 2}, Fleet: drawFleet(dice)}
	pieces := p.dice(streamPieces)
	results := p.dice(streamResults)
	for _, name := range []string{"first", "second", "third"}[:1+dice.IntN(3)] {
		class := scenario.NewJobClass(name, scenario.Range{Low: 16, High: 90})
		class.Cap, class.Combine, class.Checks = pick(dice, 0.25, 0.4, 0.6, 1), dice.IntN(4) > 0, pick[uint32](dice, 1, 1, 1, 2)
		class.WorkMs = scenario.Range{Low: 50, High: pick[float64](dice, 100, 600, 1500)}
		class.Each = pieces.IntN(2) == 0
		class.ResultBytes = scenario.Exactly(pick[float64](results, 0, 0, 0, 0, 0, 1536, 1536, 60<<10))
		p.file.Jobs = append(p.file.Jobs, class)
	}
	overload := p.dice(streamOverload).IntN(20) == 0
	if p.ending == allRestored && !overload {
		eve := scenario.NewJobClass(eveClass, scenario.Exactly(24))
		eve.Cap, eve.WorkMs = 1, scenario.Range{Low: 200, High: 600}
		p.file.Jobs = append(p.file.Jobs, eve)
	}
	if p.ending != allRolledBack {
		last := scenario.NewJobClass(afterClass, scenario.Exactly(4))
		last.Cap = 1
		p.file.Jobs = append(p.file.Jobs, last)
	}
	p.dreamer = dice.IntN(size[0])
	if dice.IntN(5) == 0 {
		p.clockOff = pick(dice, clockErrors...)
	}
	if overload {
		p.onlyOverload()
	}
	return p
}

func drawFleet(dice *rand.Rand) (fleet []scenario.OwnerClass) {
	add := func(name string, owners int, alter func(*scenario.OwnerClass)) {
		class := scenario.NewOwnerClass(name, owners)
		class.Cores, class.Speed, class.RTTMs = scenario.Range{Low: 1, High: 3}, scenario.Range{Low: 0.5, High: 2}, scenario.Range{Low: 5, High: 200}
		alter(&class)
		if owners > 0 {
			fleet = append(fleet, class)
		}
	}
	some := func(most int) int { return dice.IntN(2) * (1 + dice.IntN(most)) }
	add("sound", 6+dice.IntN(10), func(c *scenario.OwnerClass) { c.Replay = pick(dice, 0, 0, 0.05) })
	add("household", some(2), func(c *scenario.OwnerClass) { c.Machines = scenario.Range{Low: 2, High: 3} })
	add("liar", some(2), func(c *scenario.OwnerClass) { c.Lie = pick(dice, 0.2, 1) })
	add("ring", 2*dice.IntN(2)*dice.IntN(2), func(c *scenario.OwnerClass) { c.Lie, c.Collude = 1, true })
	add("failing", some(2), func(c *scenario.OwnerClass) { c.Fail = pick(dice, 0.3, 1) })
	add("hoarder", some(1), func(c *scenario.OwnerClass) { c.Abandon = 0.2 })
	add(reserveClass, 80, func(*scenario.OwnerClass) {})
	return fleet
}

func (p plan) cast() *scenario.Cast { return must.Get(p.file.Draw()) }
