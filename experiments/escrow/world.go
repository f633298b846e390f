package main

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"capline/internal/proto/ident"
)

const (
	spacing    = 2 * time.Millisecond    // the least time between entries, as in the product's gate
	commitTime = time.Millisecond        // from proposing an entry to applying it
	silence    = 3500 * time.Millisecond // until machines give up on a dead placer, and until its leases expire
	giveUp     = 10 * time.Minute        // without a grant, after which a job counts as stuck
)

type owner = ident.Enrollment

type machine struct {
	id     ident.Machine
	owner  owner
	placer int
	speed  float64
	// hand is being worked on, or else is still to be reported.
	hand      []ident.Task
	worked    time.Duration
	working   bool
	idleSince time.Duration
}

// A design is the placers and the ledger.
type design interface {
	// ask reports the machine's hand and asks for more. The answer is a call of world.hand.
	ask(*machine)
	// replace starts an empty placer in place of one that has been silent.
	replace(placer int)
	// apply ends an entry whose steps have run, sends the answers, and returns the entry's size.
	apply() int
	merge(a, b owner, acknowledged func())
	finished() bool
	// charged is the budget that owners can never get back.
	charged() int
}

// A world is what both designs share: the clock, the machines, the faults, the log's batching and the record.
type world struct {
	scenario
	rand     *rand.Rand
	now      time.Duration
	events   events
	serial   int
	machines []*machine
	design   design
	// life counts each placer's deaths and replacements, so it is odd while the placer is dead.
	life []int

	steps     []func()
	lastEntry time.Duration

	readers                [][]owner
	mergedInto             map[owner]owner
	entries, bytes, grants int
	lastGrant, mostlyDealt time.Duration
	waits, merges          []time.Duration
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() (x any) { x, *e = (*e)[len(*e)-1], (*e)[:len(*e)-1]; return x }

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + d, w.serial, do})
}

func (w *world) every(d time.Duration, do func()) { w.after(d, func() { do(); w.every(d, do) }) }

func (w *world) dead(placer int) bool { return w.life[placer]%2 == 1 }

// toLedger carries a step to the ledger, which applies it with whatever else arrives in time for the same entry.
func (w *world) toLedger(step func()) { w.after(w.roundTrip/2, func() { w.commit(step) }) }

func (w *world) commit(step func()) {
	if w.steps = append(w.steps, step); len(w.steps) > 1 {
		return
	}
	w.after(max(0, w.lastEntry+spacing-w.now), func() {
		steps := w.steps
		w.steps, w.lastEntry = nil, w.now
		w.after(commitTime, func() {
			for _, step := range steps {
				step()
			}
			w.entries++
			w.bytes += w.design.apply()
		})
	})
}

// link returns the way from the ledger to a placer's present process.
func (w *world) link(placer int) func(func()) {
	life := w.life[placer]
	return func(deliver func()) {
		w.after(w.roundTrip/2, func() {
			if w.life[placer] == life && !w.dead(placer) {
				deliver()
			}
		})
	}
}

func logUniform(r *rand.Rand, bounds [2]float64) float64 {
	return bounds[0] * math.Pow(bounds[1]/bounds[0], r.Float64())
}

// hand gives a machine its keys, and has it ask again when it has done the work.
func (w *world) hand(m *machine, tasks []ident.Task) {
	m.hand, m.worked, m.working = tasks, 0, true
	for _, task := range tasks {
		w.readers[task.Index()] = append(w.readers[task.Index()], m.owner)
		seconds := logUniform(rand.New(rand.NewPCG(w.seed, uint64(task))), w.taskSeconds)
		m.worked += time.Duration(seconds / m.speed * float64(time.Second))
	}
	w.waits, w.lastGrant = append(w.waits, w.now-m.idleSince), w.now
	if w.grants += len(tasks); w.grants <= 2*w.groups*9/10 {
		w.mostlyDealt = w.now
	}
	w.after(m.worked, func() {
		if m.working, m.idleSince = false, w.now; !w.dead(m.placer) {
			w.design.ask(m)
		}
	})
}

// crash kills a placer without a word. When its machines notice, they find an empty one in its place.
func (w *world) crash(placer int) {
	w.life[placer]++
	w.after(silence, func() {
		w.life[placer]++
		w.design.replace(placer)
		w.askIdle(func(m *machine) bool { return m.placer == placer })
	})
}

func (w *world) askIdle(chosen func(*machine) bool) {
	for _, i := range w.rand.Perm(len(w.machines)) {
		if m := w.machines[i]; !m.working && chosen(m) {
			w.design.ask(m)
		}
	}
}

// check holds the keys that machines received against the cap and independence, and counts the reads.
func (w *world) check(finished bool) (reads int, err error) {
	exposure := map[owner]int{}
	for group, readers := range w.readers {
		readers = distinct(readers, w.mergedInto)
		if reads += len(readers); finished && len(readers) < 2 {
			return 0, fmt.Errorf("the job finished, but group %d has %d independent readers", group, len(readers))
		}
		for _, o := range readers {
			if exposure[o]++; exposure[o] > w.capGroups {
				return 0, fmt.Errorf("owner %d read more than the cap of %d groups", o, w.capGroups)
			}
		}
	}
	return reads, nil
}

func distinct(enrollments []owner, mergedInto map[owner]owner) (owners []owner) {
	for _, e := range enrollments {
		if e = cmp.Or(mergedInto[e], e); !slices.Contains(owners, e) {
			owners = append(owners, e)
		}
	}
	return owners
}
