// Command real-links runs the same jobs on a drill's simulated machines and on real `capline worker` processes
// behind a relay that delays and limits their traffic, and prints how long each took.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/drill"
	"capline/internal/lab/drill/customer"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/lab/drill/stage"
	"capline/internal/worker/volunteer"
)

var (
	binary  = flag.String("capline", "capline", "the capline binary of this commit")
	repeats = flag.Int("repeats", 3, "pairs of runs")
	only    = flag.String("only", "", "run only the trial with this limit")
)

// Each trial has another limit. A real worker spends the CPU time of its cost, and a simulated one sleeps as long.
var trials = []struct {
	limit, machine, job string
	cost                uint32
}{
	{"delay", `"rtt_ms": 600, "down_mbit": 100, "up_mbit": 20`, `"groups": 2000, "doc_bytes": [40, 200]`, 1},
	{"download", `"rtt_ms": 60, "down_mbit": 4, "up_mbit": 2`, `"groups": 600, "doc_bytes": [1500, 35000]`, 1},
	{"upload", `"rtt_ms": 60, "down_mbit": 100, "up_mbit": 0.2`, `"groups": 1000, "docs_per_group": 1000, "doc_bytes": 8`, 1},
	{"cores", `"rtt_ms": 120, "down_mbit": 20, "up_mbit": 2`, `"groups": 300, "doc_bytes": [1500, 35000]`, 2000},
}

const file = `{"cluster": {"placers": 1}, "fleet": [{"name": "home", "owners": 4, "cores": 3, %s}],
	"jobs": [{"name": "mail", "text": "mail", "cap": 1, "merge_margin": 1, "combine": false, "work_ms_per_kb": %v, %s}]}`

func main() {
	flag.Parse()
	ctx := context.Background()
	fmt.Println("limit     simulated s  real s  ratio")
	for _, trial := range trials {
		for n := 0; n < *repeats && (*only == "" || *only == trial.limit); n++ {
			draw := func(msPerKB float64) *scenario.Cast {
				return must.Get(must.Get(scenario.Parse(fmt.Appendf(nil, file, trial.machine, msPerKB, trial.job))).Draw())
			}
			real, msPerKB := runWorkers(ctx, draw(0), trial.cost)
			if trial.cost == 1 { // the simulated machine runs that much of the function itself
				msPerKB = 0
			}
			simulated := simulate(ctx, draw(msPerKB))
			fmt.Printf("%-9s %11.2f %7.2f %6.2f\n", trial.limit, simulated, real, simulated/real)
		}
	}
}

func simulate(ctx context.Context, cast *scenario.Cast) (seconds float64) {
	dir := must.Get(os.MkdirTemp("", "real-links"))
	defer os.RemoveAll(dir)
	summary := must.Get(drill.Run(ctx, cast, drill.Options{Stage: stage.Options{Binary: *binary}, Out: dir, Log: io.Discard}))
	if !summary.Passed {
		log.Fatal(summary.Broken)
	}
	return summary.Jobs[0].Seconds
}

// runWorkers also returns how long the workers took over each KB by their own account, on this host as busy as it is.
func runWorkers(ctx context.Context, cast *scenario.Cast, cost uint32) (seconds, msPerKB float64) {
	dir := must.Get(os.MkdirTemp("", "real-links"))
	defer os.RemoveAll(dir)
	s := must.Get(stage.Open(ctx, cast, stage.Options{Binary: *binary, Dir: dir, Failed: func(error) {}}))
	defer s.Close()
	for _, machine := range cast.Machines {
		defer startWorker(ctx, s, machine, dir)()
	}
	plan := cast.Work[0]
	plan.Terms.Function.Cost = cost
	job := must.Get(customer.Seal(ctx, cast, cast.Corpus(), &plan, customer.Options{
		Client: must.Get(s.Customer(ctx, "mail")), Dir: dir, Record: func(history.Log) {},
	}))
	const toConnect = 8 * time.Second
	time.Sleep(toConnect)
	err := job.Submit(ctx, func() {})
	for ; err == nil && job.View().Open(); err = job.Refresh(ctx) {
		time.Sleep(100 * time.Millisecond)
	}
	if err != nil {
		log.Fatal(err)
	}
	var busy time.Duration
	for _, machine := range cast.Machines {
		var stats volunteer.Status
		status := must.Get(exec.Command(*binary, "worker", "status", "--json", "--dir", filepath.Join(dir, nameOf(machine))).Output())
		if err := json.Unmarshal(status, &stats); err != nil {
			log.Fatal(err)
		}
		busy += stats.Contributed.Busy
	}
	return time.Duration(job.View().Since - job.View().Submitted).Seconds(), busy.Seconds() * 1e6 / float64(2*job.InputBytes)
}

func nameOf(machine scenario.Machine) string { return fmt.Sprint("worker-", machine.Index) }

func startWorker(ctx context.Context, s *stage.Stage, machine scenario.Machine, dir string) (stop func()) {
	name := nameOf(machine)
	token := must.Get(s.Operator.Invite(ctx, client.Owner, name))[0].Token
	relay := must.Get(startRelay(token.Addrs[0], machine.Link))
	token.Addrs = []string{relay.Addr().String()}
	worker := exec.Command(*binary, "worker", token.Encode(), "--cores", fmt.Sprint(machine.Cores), "--dir", filepath.Join(dir, name))
	if err := worker.Start(); err != nil {
		log.Fatal(err)
	}
	return func() { _, _, _ = worker.Process.Kill(), worker.Wait(), relay.Close() }
}
