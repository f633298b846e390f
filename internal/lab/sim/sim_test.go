package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/childtest"
	"capline/internal/lab/long"
	"capline/internal/lab/turn"
)

var (
	seedsFlag   = flag.String("seeds", "1-32", "the seed to run, or FIRST-LAST")
	runsFlag    = flag.Uint64("runs", 1, "how many times to run each seed, since runs of one differ in detail")
	workersFlag = flag.Int("workers", runtime.GOMAXPROCS(0), "how many seeds run at once, on a core each")
	historyFlag = flag.Int("histories", 3, "how many failing runs print their history")
	narrateFlag = flag.Bool("narrate", false, "print the history of every run")
)

const seedVariable = "CAPLINE_SIM_SEED"

// TestOneSeed is the process that simulate starts.
func TestOneSeed(t *testing.T) {
	seed, given := os.LookupEnv(seedVariable)
	if !given {
		t.Skip("TestSeeds runs this, in a process for each seed")
	}
	outcome := Run(t, must.Get(strconv.ParseUint(seed, 10, 64)), ".", os.Stderr)
	_, _ = os.Stdout.Write(must.Get(json.Marshal(outcome)))
	os.Exit(0)
}

// A run is an outcome, with what the process that gave it printed and spent.
type run struct {
	Outcome
	seed    uint64
	history string
	cpu     time.Duration
}

var crash = regexp.MustCompile(`(?m)^(panic:|fatal error:|WARNING: DATA RACE).*`)

// simulate runs a seed in a process of its own, so that a panic is one more failure.
func simulate(ctx context.Context, binary string, seed uint64, environment ...string) run {
	defer turn.Wait()()
	dir := must.Get(os.MkdirTemp("", "capline-sim"))
	defer func() { _ = os.RemoveAll(dir) }()
	var stderr bytes.Buffer
	command := childtest.Command(ctx, binary, "-test.run=^TestOneSeed$")
	command.Dir, command.Stderr = dir, &stderr
	command.Env = slices.Concat(os.Environ(), environment, []string{fmt.Sprint(seedVariable, "=", seed), "GOMAXPROCS=1", "GOGC=400"})
	stdout, err := command.Output()
	r := run{seed: seed, history: stderr.String()}
	if err == nil {
		r.cpu, err = command.ProcessState.UserTime()+command.ProcessState.SystemTime(), json.Unmarshal(stdout, &r.Outcome)
	}
	if err != nil {
		r.Failure, r.history = fmt.Sprintf("%v: %s", err, crash.FindString(r.history)), r.history+string(stdout)
	}
	return r
}

func TestASeedFixesTheFaultsKeysAndLots(t *testing.T) {
	long.Test(t)
	t.Parallel()
	var histories []string
	for _, seed := range []uint64{1, 1, 2, 2, 3} {
		histories = append(histories, simulate(t.Context(), must.Get(os.Executable()), seed).history)
	}
	// Seed 1 ends in a rollback, so none of its jobs is audited.
	for pattern, run := range map[string]int{`(?m)[a-z][a-z ]+: .*, for [\d.]+m?s$`: 0, `drew by the keys \w+ and the manifest \w+`: 2} {
		find := func(run int) []string { return regexp.MustCompile(pattern).FindAllString(histories[run], -1) }
		first, again, other := find(run), find(run+1), find(run+2)
		if len(first) == 0 || !slices.Equal(first, again) || slices.Equal(first, other) {
			t.Errorf("one seed gave %q and then %q, and the next gave %q", first, again, other)
		}
	}
}

// None of the seeds that TestSeeds runs by default has an overload.
func TestAnOverloadCostsOnlyTime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, seed := range []uint64{51, 76} {
		r := simulate(t.Context(), must.Get(os.Executable()), seed)
		if r.Failure != "" || r.Counts[overloadGrants] == 0 {
			t.Errorf("seed %d had %d grants in an overload: %s\n%s", seed, r.Counts[overloadGrants], r.Failure, r.history)
		}
	}
}

func TestSeeds(t *testing.T) {
	long.Test(t)
	t.Parallel()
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
		workers        sync.WaitGroup
		next           atomic.Uint64
		mu             sync.Mutex
		failed         int
		total, longest run
	)
	runs, counts := (last-first+1)**runsFlag, map[string]int{}
	for range *workersFlag {
		workers.Go(func() {
			for n := next.Add(1); n <= runs; n = next.Add(1) {
				r := simulate(t.Context(), must.Get(os.Executable()), first + (n-1) / *runsFlag)
				mu.Lock()
				total.cpu, total.Simulated = total.cpu+r.cpu, total.Simulated+r.Simulated
				if r.Simulated > longest.Simulated {
					longest = r
				}
				for what, n := range r.Counts {
					counts[what] += n
				}
				if *narrateFlag || r.Failure != "" && failed < *historyFlag {
					fmt.Printf("the history of seed %d:\n%s", r.seed, r.history)
				}
				if r.Failure != "" {
					failed++
					t.Errorf("seed %d: %s", r.seed, r.Failure)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[what], what)
	}
	t.Logf("%v were simulated, and the longest run was of seed %d: %v", total.Simulated.Round(time.Second), longest.seed, longest.Simulated.Round(time.Second))
	t.Logf("%d of %d runs failed, and each took %.2f s of CPU", failed, runs, total.cpu.Seconds()/float64(runs))
}
