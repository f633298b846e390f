package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/must"
)

var (
	seedsFlag   = flag.String("seeds", "1-32", "the seed to run, or FIRST-LAST")
	runsFlag    = flag.Uint64("runs", 1, "how many times to run each seed, since runs of one differ in detail")
	workersFlag = flag.Int("workers", runtime.GOMAXPROCS(0), "how many seeds run at once, on a core each")
	historyFlag = flag.Int("histories", 3, "how many failing runs print their history")
	narrateFlag = flag.Bool("narrate", false, "print the history of every run")
)

const (
	seedVariable = "CAPLINE_SIM_SEED"
	// hangAfter is real time. The fake clock stops if a goroutine waits for a mutex whose holder waits for the clock.
	hangAfter = 10 * time.Minute
)

// TestOneSeed is the process that simulate starts.
func TestOneSeed(t *testing.T) {
	seed, given := os.LookupEnv(seedVariable)
	if !given {
		t.Skip("TestSeeds runs this, in a process for each seed")
	}
	outcome := Run(t, must.Get(strconv.ParseUint(seed, 10, 64)), ".")
	_, _ = os.Stdout.Write(must.Get(json.Marshal(outcome)))
	os.Exit(0)
}

// simulate runs a seed in a process of its own, so that a panic is one more failure.
func simulate(ctx context.Context, binary string, seed uint64, environment ...string) (outcome Outcome, cpu time.Duration) {
	dir := must.Get(os.MkdirTemp("", "capline-sim"))
	defer func() { _ = os.RemoveAll(dir) }()
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, binary, "-test.run=^TestOneSeed$", "-test.timeout="+hangAfter.String())
	command.Dir, command.Stderr = dir, &stderr
	command.Env = slices.Concat(os.Environ(), environment, []string{fmt.Sprint(seedVariable, "=", seed), "GOMAXPROCS=1", "GOGC=400"})
	stdout, err := command.Output()
	if err == nil {
		err = json.Unmarshal(stdout, &outcome)
	}
	if err != nil {
		first, _, _ := strings.Cut(stderr.String(), "\n")
		return Outcome{Failure: fmt.Sprintf("%v: %s", err, first), History: string(stdout) + stderr.String()}, 0
	}
	return outcome, command.ProcessState.UserTime() + command.ProcessState.SystemTime()
}

func TestSeeds(t *testing.T) {
	from, to, isRange := strings.Cut(*seedsFlag, "-")
	if !isRange {
		to = from
	}
	first, firstErr := strconv.ParseUint(from, 10, 32)
	last, lastErr := strconv.ParseUint(to, 10, 32)
	if firstErr != nil || lastErr != nil || last < first || *runsFlag < 1 || *workersFlag < 1 {
		t.Fatal("-seeds takes a number or FIRST-LAST, and -runs and -workers are at least 1")
	}
	var (
		workers sync.WaitGroup
		next    atomic.Uint64
		mu      sync.Mutex
		failed  int
		cpu     time.Duration
	)
	runs, counts := (last-first+1)**runsFlag, map[string]int{}
	for range *workersFlag {
		workers.Go(func() {
			for run := next.Add(1); run <= runs; run = next.Add(1) {
				seed := first + (run-1) / *runsFlag
				outcome, used := simulate(t.Context(), must.Get(os.Executable()), seed)
				mu.Lock()
				cpu += used
				for what, n := range outcome.Counts {
					counts[what] += n
				}
				if *narrateFlag || outcome.Failure != "" && failed < *historyFlag {
					fmt.Printf("the history of seed %d:\n%s", seed, outcome.History)
				}
				if outcome.Failure != "" {
					failed++
					t.Errorf("seed %d: %s", seed, outcome.Failure)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[what], what)
	}
	t.Logf("%d of %d runs failed, and each took %.2f s of CPU", failed, runs, cpu.Seconds()/float64(runs))
}
