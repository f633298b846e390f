//go:build linux

// The recorder runs unchanged servers under load and faults, and writes down what machines, customers and the operator saw.
// It judges next to nothing: that is for the Python in check, which shares no code with the product. scripts/record runs both.
package main

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"capline/internal/worker/datacache"
)

var (
	seed        = flag.Uint64("seed", 1, "fixes the order of faults")
	ledgerCount = flag.Int("ledgers", 3, "3 or 5")
	ownerCount  = flag.Int("owners", 100, "invited at the start")
	matters     = flag.Int("matters", 6, "sets of documents under way at once")
	faultCount  = flag.Int("count", 16, "how many faults are drawn from -faults")
	faults      = flag.String("faults", ordinaryFaults, "a list of the kinds in faults.go")
	certain     = flag.String("also", "", "a list of faults that each come once, among those that are drawn")
	second      = flag.String("second", "", "a list of faults that overlap with the others: store, store1 or backup")
	gap         = flag.Float64("gap", 5, "mean seconds between faults")
	mergeEvery  = flag.Float64("merge", 5, "mean seconds between merges")
	slowness    = flag.Float64("slow", 4, "multiplies the time of a task")
	scale       = flag.Float64("scale", 1, "multiplies the size of a job")
	caps        = flag.Int("caps", 6, "1 to 6: fewer leaves only the tightest caps")
	largeShare  = flag.Float64("large", 0.4, "the share of jobs with large results")
	bulk        = flag.Float64("bulk", 0, "also carry this share of the drill large-results, with faults until that is done")
	moduleShare = flag.Float64("modules", 0.25, "the share of jobs with a module and data")
	guarded     = flag.Float64("readers", 0.3, "the share of jobs and reruns that exclude owners or require a tag")
	sliceGroups = flag.Int("slices", 0, "have the cluster cut a slice for each so many groups of a job")
	zoned       = flag.Bool("zones", false, "put the servers in three zones")
	witnessed   = flag.Bool("witness", false, "give the cluster a witness, which the faults in witness.go need")
	liars       = flag.Bool("liars", true, "have owners in league lie")
	linger      = flag.Bool("linger", false, "never cancel a running job that stands still")
	upset       = flag.Float64("upset", 0, "the chance of a further fault while a restored cluster opens")
	wasm        = flag.String("wasm", "", "testdata/fn, built")
)

func main() {
	flag.StringVar(&dir, "dir", "", "a new folder")
	flag.IntVar(&base, "port", 17000, "the first of 100, on loopback")
	flag.Parse()
	dice = rand.New(&lockedSource{source: rand.NewPCG(*seed, 0)})
	prepareFolder()
	go watchHost()
	operator.logIn(found(*ledgerCount, 3))
	whole("60s")
	say("the proxies knew the source of %d connections, and not of %d", identified.Load(), unknown.Load())
	for i := range 3 {
		customers = append(customers, newCustomer(fmt.Sprint("cust", i)))
	}
	cutSmallJobs()
	invite(*ownerCount)
	tagMost()
	nap(2, 2)

	var busy sync.WaitGroup
	startLoad(&busy)
	if *bulk > 0 {
		carryBulk()
	}
	for _, kind := range planFaults() {
		nap(0, 2**gap)
		fault(kind)
		dropOldBackups()
	}
	calm.Store(true)
	say("calm")
	if !whole("120s") {
		bad("the cluster becomes whole", "after the faults")
		flush()
		os.Exit(1) // Customers would wait for it for ever. The servers end with this process.
	}
	awaitMending()
	busy.Wait()
	strays.Wait()
	lastLook()
	flush()
	each(everyServer(), (*server).kill)
	say("done")
}

func prepareFolder() {
	var err error
	dir, err = filepath.Abs(cmp.Or(dir, "recording"))
	must(err)
	must(os.MkdirAll(dir+"/tmp", 0o700))
	f, err := os.Create(dir + "/record.jsonl")
	must(err)
	record, cache, lastLedger = bufio.NewWriterSize(f, 1<<20), &datacache.Cache{Dir: dir + "/cache", Limit: 1 << 30}, *ledgerCount
	go func() {
		for range time.Tick(2 * time.Second) {
			flush()
		}
	}()
	say("began %s", t0.UTC().Format("15:04:05.000"))
	if *wasm == "" {
		return
	}
	// A crash or a call-off ends a sandbox. Hundreds of machines share a few cores here, and could not compile the module for each new one.
	loader.CodeCache = dir + "/code"
	module, err = os.ReadFile(*wasm)
	must(err)
}

func split(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

func planFaults() []string {
	own, drawn, plan := rand.New(rand.NewPCG(*seed, 1)), split(*faults), split(*certain)
	for range *faultCount {
		plan = append(plan, drawn[own.IntN(len(drawn))])
	}
	own.Shuffle(len(plan), func(a, b int) { plan[a], plan[b] = plan[b], plan[a] })
	say("faults: %s", strings.Join(plan, " "))
	return plan
}

// startLoad starts everyone who acts until the faults are over.
func startLoad(busy *sync.WaitGroup) {
	repeat := func(longestRest float64, do func()) {
		busy.Go(func() {
			for ; !calm.Load(); nap(0, longestRest) {
				do()
			}
		})
	}
	for i := range *matters {
		repeat(3, customers[i%3].matter)
	}
	for range 2 {
		repeat(2, tenant)
		repeat(0.4, func() {
			if all := everyRun(); len(all) > 0 {
				pick(all[max(0, len(all)-pick([]int{8, 20, 1000})):]).look()
			}
		})
	}
	repeat(20, readUsage)
	if *second != "" {
		repeat(3**gap, func() {
			alone.Lock()
			defer alone.Unlock()
			fault(pick(split(*second)))
		})
	}
	for _, actor := range []func(){prober, churn, merger, barrer, tagger} {
		busy.Go(actor)
	}
}

func lastLook() {
	lists()
	for _, p := range everyPass() {
		p.try()
	}
	var looking sync.WaitGroup
	slots := make(chan struct{}, 3)
	for _, r := range everyRun() {
		looking.Go(func() { slots <- struct{}{}; r.lookAtAll(); <-slots })
	}
	looking.Wait()
	readUsage()
	rec("end", now(), M{"blobs": store.keys(""), "written": store.written("p/jobs/")})
}
