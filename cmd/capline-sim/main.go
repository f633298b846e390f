// Command capline-sim runs the seeded simulator of package sim. It is for developers, and is not part of a release.
//
//	go run ./cmd/capline-sim -seeds 10000         # a long run
//	go run ./cmd/capline-sim -seed 4711 -narrate  # the story of one seed
//
// It exits with 1 if a promise was broken.
package main

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"time"

	"capline/internal/lab/sim"
)

func main() {
	first := flag.Uint64("seed", 1, "the first seed")
	count := flag.Uint64("seeds", 1, "how many seeds to run")
	workers := flag.Int("workers", runtime.GOMAXPROCS(0), "how many seeds to run at a time")
	maxFailures := flag.Int("failures", 10, "stop after so many seeds have failed")
	narrate := flag.Bool("narrate", false, "print every event of the first seed, and run no other")
	flag.Parse()
	if flag.NArg() > 0 || *count < 1 || *workers < 1 || *maxFailures < 1 {
		fmt.Fprintln(os.Stderr, "capline-sim takes only flags, and -seeds, -workers and -failures must be at least 1: see -help")
		os.Exit(2)
	}

	total := tally{events: map[string]int{}, seedsWith: map[string]int{}}
	if *narrate {
		total.add(sim.Run(*first, slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug})))
	} else {
		for _, report := range sim.Sweep(*first, *count, *workers) {
			if total.add(report); total.failures >= *maxFailures {
				break
			}
		}
	}
	total.print()
	if total.failures > 0 {
		os.Exit(1)
	}
}

type tally struct {
	seeds, failures   int
	simulated         time.Duration
	events, seedsWith map[string]int
}

func (t *tally) add(report sim.Report) {
	t.seeds++
	t.simulated += report.Simulated
	for what, count := range report.Counts {
		t.events[what] += count
		t.seedsWith[what]++
	}
	if report.Err != nil {
		t.failures++
		fmt.Println("FAIL", report.Err)
	}
}

func (t *tally) print() {
	fmt.Printf("%10s %8s\n", "times", "seeds")
	for _, what := range slices.Sorted(maps.Keys(t.events)) {
		fmt.Printf("%10d %8d  %s\n", t.events[what], t.seedsWith[what], what)
	}
	fmt.Printf("%d of %d seeds failed, in %v of simulated time\n", t.failures, t.seeds, t.simulated.Round(time.Second))
}
