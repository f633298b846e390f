// Command ledger-alone gives three real ledger processes the work that ../peers gives PostgreSQL and Valkey:
// fifty Zipf jobs, 40,000 machines of 22,000 owners, and attempts that are a charged grant and a stored result.
//
// It stands in for the placers and the machines. The ledgers still do all that they do in service, which the
// other stores are spared: TLS, opening requests, checking input MACs, deriving keys, sealing replies and keeping a transcript.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"capline/internal/cli/localcluster"
	"capline/internal/lab/drill/s3front"
)

var (
	binary   = flag.String("capline", "capline", "the capline executable")
	tasks    = flag.Int("k", 1, "tasks asked for in each request")
	inFlight = flag.Int("clients", 8192, "machines with a request in flight")
	lanes    = flag.Int("lanes", 4, "links to each ledger")
	groups   = flag.Int("groups", 3_000_000, "groups in the most popular job; the job of rank r has groups/r")
	delay    = flag.Duration("store-delay", 0, "use an S3 store with this delay, and not a folder")
	warmup   = flag.Duration("warmup", time.Second, "untimed start of the run")
	duration = flag.Duration("duration", 10*time.Second, "timed part of the run")
)

func main() {
	flag.Parse()
	ctx := context.Background()
	dir := must(os.MkdirTemp("", "ledger-alone"))
	options := localcluster.Options{Binary: *binary, Dir: dir, Placers: 1}
	if *delay > 0 {
		store := must(s3front.Start(s3front.Options{Dir: filepath.Join(dir, "objects"), Delay: *delay, Counted: func(string) bool { return false }}))
		defer store.Close()
		options.Blobs = store.URL()
	}
	cluster := must(localcluster.Start(ctx, options))
	defer os.RemoveAll(dir)
	defer cluster.Stop()
	work := prepare(ctx, cluster, dir)
	for _, ledger := range cluster.Ledgers {
		log.Printf("%s has its profiles at http://%s/debug/pprof", ledger.Name, ledger.MetricsAddr)
	}

	var ledgers []int
	for _, ledger := range cluster.Ledgers {
		ledgers = append(ledgers, ledger.PID())
	}
	before, ownBefore := cpuSeconds(ledgers...), cpuSeconds(os.Getpid())
	total := run(ctx, work)
	time.Sleep(300 * time.Millisecond) // followers apply a little later, and that is part of the cost
	cpu, own := cpuSeconds(ledgers...)-before, cpuSeconds(os.Getpid())-ownBefore

	slices.Sort(total.waits)
	wait := func(percent int) float64 { return total.waits[len(total.waits)*percent/100].Seconds() * 1e3 }
	fmt.Printf("RESULT capline lanes=%d clients=%d k=%d | %.0f attempts/s | p50 %.2f p99 %.2f ms | %.1f us CPU, and %.1f in this program | %.2f tasks a hand | %s\n",
		*lanes, *inFlight, *tasks, float64(total.timed)/duration.Seconds(), wait(50), wait(99),
		cpu*1e6/float64(len(total.charges)), own*1e6/float64(len(total.charges)), float64(len(total.charges))/float64(total.hands), work.audit(ctx, total.charges))
}

// cpuSeconds sums processes' user and system time (Linux only).
func cpuSeconds(pids ...int) (sum float64) {
	for _, pid := range pids {
		stat := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))))
		for _, ticks := range strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:])[11:13] {
			sum += float64(must(strconv.Atoi(ticks))) / 100
		}
	}
	return sum
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
