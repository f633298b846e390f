// Command escrow compares one writer for each job, as in release 84cb0bb, with placers that lease
// slices of owners' budgets and of the deck and deal from them. Both get the same fleet and faults in simulated time.
//
//	go run .           # the reference fleet
//	go run . -short    # the same with short tasks
//	go run . -tight    # the fewest owners that finish
//
// journal/one-writer.md has the results.
package main

import (
	"container/heap"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"capline/internal/proto/ident"
)

type class struct {
	owners          int
	machines, speed [2]float64
}

// fleet has the reference fleet's four kinds of owner, giants first.
func fleet(farms, labs, offices, homes int) []class {
	return []class{
		{farms, [2]float64{200, 600}, [2]float64{1, 3}}, {labs, [2]float64{15, 80}, [2]float64{0.7, 2}},
		{offices, [2]float64{2, 6}, [2]float64{0.5, 2}}, {homes, [2]float64{1, 1}, [2]float64{0.5, 2}},
	}
}

type scenario struct {
	seed                      uint64
	fleet                     []class
	groups, capGroups, margin int
	taskSeconds               [2]float64
	placers, crashes          int
	roundTrip                 time.Duration
	// mergeAt is when pairs of giants are merged.
	mergeAt []time.Duration
}

func (s scenario) owners() (n int) {
	for _, c := range s.fleet {
		n += c.owners
	}
	return n
}

var designs = []struct {
	name  string
	start func(*world) design
}{{"one writer", newWriter}, {"escrow, lean", newEscrow(0)}, {"escrow, 30 s", newEscrow(30 * time.Second)}}

// run deals the job until it finishes or sticks. Placers die in turn, the first at 6 s and then every 10 s.
func (s scenario) run(start func(*world) design) *world {
	w := &world{scenario: s, rand: rand.New(rand.NewPCG(s.seed, 1)), life: make([]int, s.placers), readers: make([][]owner, s.groups), mergedInto: map[owner]owner{}}
	var o owner
	for _, c := range s.fleet {
		for range c.owners {
			o++
			for range int(math.Round(logUniform(w.rand, c.machines))) {
				w.machines = append(w.machines, &machine{id: ident.Machine(len(w.machines) + 1), owner: o, placer: w.rand.IntN(s.placers), speed: logUniform(w.rand, c.speed)})
			}
		}
	}
	w.design = start(w)
	for i := range s.crashes {
		w.after(time.Duration(6+10*i)*time.Second, func() { w.crash(i % s.placers) })
	}
	for i, at := range s.mergeAt {
		a, b := owner(2*i+1), owner(2*i+2)
		w.after(at, func() { w.design.merge(a, b, func() { w.mergedInto[b], w.merges = a, append(w.merges, w.now-at) }) })
	}
	w.askIdle(func(*machine) bool { return true })
	for !w.design.finished() && w.now-w.lastGrant < giveUp {
		next := heap.Pop(&w.events).(event)
		w.now = next.at
		next.do()
	}
	return w
}

func (w *world) print(name string) {
	reads, err := w.check(w.design.finished())
	if err != nil {
		log.Fatalf("%s: %v", name, err)
	}
	slices.Sort(w.waits)
	wait := func(percent int) float64 { return 1000 * w.waits[len(w.waits)*percent/100].Seconds() }
	fmt.Printf("%d owners, %2d placers, %5v, %2d crashes, %-12s finished %-5v %.1f s (90%% dealt %.1f), ",
		w.owners(), w.placers, w.roundTrip, w.crashes, name, w.design.finished(), w.now.Seconds(), w.mostlyDealt.Seconds())
	fmt.Printf("%.2f entries/1000 grants, %.1f B/grant, wait ms p50 %.1f p99 %.1f, reads %d, stranded %d, merges %v\n",
		1000*float64(w.entries)/float64(w.grants), float64(w.bytes)/float64(w.grants), wait(50), wait(99), reads, w.design.charged()-reads, w.merges)
}

func main() {
	tight := flag.Bool("tight", false, "find the fewest owners that finish through ten crashes")
	seed := flag.Uint64("seed", 1, "the seed of the fleet and the draws")
	short := flag.Bool("short", false, "make tasks a twentieth as long, and leave out the faults")
	flag.Parse()
	s := scenario{seed: *seed, groups: 600_000, capGroups: 3000, taskSeconds: [2]float64{2, 10}}
	for _, s.placers = range []int{4, 40} {
		for _, d := range designs {
			if *tight {
				s.margin, s.crashes, s.roundTrip = 1, 10, 500*time.Microsecond
				for owners, finished := 401, false; !finished && owners < 500; owners++ {
					s.fleet = fleet(4, 16, 80, owners-100)
					w := s.run(d.start)
					w.print(d.name)
					finished = w.design.finished()
				}
				continue
			}
			s.margin, s.fleet = 2, fleet(15, 185, 2300, 19500)
			for _, s.roundTrip = range []time.Duration{500 * time.Microsecond, 80 * time.Millisecond} {
				if s.crashes, s.mergeAt = 0, nil; *short {
					s.taskSeconds = [2]float64{0.1, 0.5}
					s.run(d.start).print(d.name)
					continue
				}
				s.run(d.start).print(d.name)
				s.crashes, s.mergeAt = 10, []time.Duration{3 * time.Second, 6100 * time.Millisecond}
				s.run(d.start).print(d.name)
			}
		}
	}
}

func takeAt[T any](from *[]T, at int) T {
	list := *from
	taken := list[at]
	list[at], *from = list[len(list)-1], list[:len(list)-1]
	return taken
}

func takeAny[T any](r *rand.Rand, from *[]T) T { return takeAt(from, r.IntN(len(*from))) }
