package drill_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/childtest"
	"capline/internal/lab/clustertest"
	"capline/internal/lab/drill"
	"capline/internal/lab/drill/fleet"
	"capline/internal/lab/drill/stage"
	"capline/internal/lab/turn"
	"capline/internal/ledger/setup"
)

// A user runs the capline binary.
type user struct {
	*testing.T
	binary string
	env    []string
}

func (u user) command(args ...string) *exec.Cmd {
	turn.Take(u)
	cmd := childtest.Command(u.Context(), u.binary, args...)
	cmd.Env = append(append(os.Environ(), "CAPLINE_HOME="+u.TempDir()), u.env...)
	return cmd
}

// run returns what a command printed, having checked its exit code.
func (u user) run(wantExit int, args ...string) string {
	u.Helper()
	cmd := u.command(args...)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil || cmd.ProcessState.ExitCode() != wantExit {
		u.Fatalf("capline %v: %v, want exit code %d\n%s", args, err, wantExit, out)
	}
	return string(out)
}

func (u user) file(name, text string) string {
	path := filepath.Join(u.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		u.Fatal(err)
	}
	return path
}

func (u user) drill(wantExit int, file string, flags ...string) (summary drill.Summary, out string) {
	u.Helper()
	out = u.TempDir()
	u.run(wantExit, append([]string{"drill", file, "--out", out, "--csv"}, flags...)...)
	data, err := os.ReadFile(filepath.Join(out, "summary.json"))
	if err = errors.Join(err, json.Unmarshal(data, &summary)); err != nil {
		u.Fatal(err)
	}
	return summary, out
}

// rows returns the rows, without headers, of all the CSV files that match.
func (u user) rows(pattern string) (rows [][]string) {
	paths, _ := filepath.Glob(pattern)
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		all, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
		if err != nil || len(all) == 0 {
			u.Fatalf("%s has %d rows: %v", path, len(all), err)
		}
		rows = append(rows, all[1:]...)
	}
	return rows
}

func TestOnRealProcesses(t *testing.T) {
	binary := clustertest.Binary(t)
	t.Run("smoke passes", func(t *testing.T) { smokePasses(user{T: t, binary: binary}) })
	for name, test := range map[string]func(user){
		"every event and conduct takes effect":   everyEventTakesEffect,
		"a drill that misses its deadline fails": missedDeadlineFails,
		"a class that is rarely online enrolls":  rarelyOnlineEnrolls,
		"slices join an attached cluster":        subfleetsJoin,
		"links, cores and the store take effect": realismTakesEffect,
		"data is shared and mirrored":            dataIsSharedAndMirrored,
		"keys that were never read are recorded": unreadKeysAreRecorded,
		"starved servers are slowed":             starvingSlows,
		"machines fetch data through faults":     dataIsFetched,
		"modules run in pieces, and with data":   modulesRunInPieces,
		"suspended owners get no key":            suspendedOwnersGetNoKey,
		"jobs in slices keep every promise":      jobsInSlicesPass,
		"the demo labels a small sample":         demoLabelsASample,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(user{T: t, binary: binary})
		})
	}
}

func modulesRunInPieces(u user) {
	summary, _ := u.drill(0, u.file("modules.json", `{"seed": 5, "cluster": {"ledgers": 3, "placers": 2},
		 "fleet": [{"name": "home", "owners": 30, "cores": [2, 4]}],
		 "jobs": [
		  {"name": "data", "groups": 30, "cap": 0.5, "work_ms": 200, "each": true, "data_mb": 1},
		  {"name": "vectors", "groups": 30, "cap": 0.5, "work_ms": 200, "each": true, "result_bytes": 1500},
		  {"name": "both", "groups": 30, "cap": 0.5, "work_ms": 200, "each": true, "data_mb": 1, "result_bytes": 1500},
		  {"name": "whole", "groups": 30, "cap": 0.5, "work_ms": 200, "data_mb": 1, "result_bytes": [100, 1500]}]}`))
	if phases := summary.Timeline.Phases; summary.Groups != 120 || len(phases) == 0 || phases[len(phases)-1].Last <= 0 {
		u.Errorf("%d groups finished, with the timeline %+v", summary.Groups, summary.Timeline)
	}
}

func jobsInSlicesPass(u user) {
	summary, _ := u.drill(0, u.file("slices.json", `{"seed": 3, "deadline_s": 300, "cluster": {"ledgers": 3, "placers": 2, "slice_groups": 300, "slice_machines": 10},
		"fleet": [{"name": "home", "owners": 80}, {"name": "liar", "owners": 3, "lie": 0.5}, {"name": "farm", "owners": 2, "machines": 10}],
		"jobs": [
		  {"name": "cases", "groups": 1200, "cap": 0.2, "work_ms": [20, 100], "audit": true},
		  {"name": "vectors", "groups": 600, "cap": 0.2, "work_ms": 20, "result_bytes": 1500, "audit": true},
		  {"name": "trial", "groups": 100, "cap": 0.2}],
		"events": [{"at": "30%", "do": "merge", "owners": ["farm-0", "farm-1"]}, {"at": "50%", "do": "kill", "target": "leader", "for_s": 0.5}]}`))
	for i, slices := range []int{4, 2, 1} {
		if job := summary.Jobs[i]; job.Slices != slices || job.State != "finished" || job.Grants < 2*int64(job.Groups) || (job.AuditSeconds > 0) != (slices > 1) {
			u.Errorf("a job is %+v", job)
		}
	}
}

func dataIsFetched(u user) {
	summary, _ := u.drill(0, u.file("data.json", `{
		"fleet": [{"name": "home", "owners": 20, "down_mbit": [20, 40]}],
		"jobs": [{"name": "model", "groups": 100, "cap": 0.5, "data_mb": 9, "max_reads_per_group": 4.5}],
		"events": [{"at": "1.5s", "do": "kill", "target": "placer", "for_s": 0.5}, {"at": "2s", "do": "kill", "target": "leader", "for_s": 0.5}]}`))
	if each := summary.BytesDelivered / 20; each < 9e6/2 || each > 11e6 {
		u.Errorf("each machine read %d bytes", each)
	}
}

// Every group needs every owner, so the job finishes only if the suspension is lifted.
func suspendedOwnersGetNoKey(u user) {
	summary, _ := u.drill(0, u.file("suspend.json", `{
		"fleet": [{"name": "home", "owners": 4}],
		"jobs": [{"name": "j", "groups": 200, "cap": 1, "checks": 3, "combine": false, "work_ms": 20}],
		"events": [{"at": "10%", "do": "suspend", "owners": ["home-0", "home-1"], "for_s": 1}]}`))
	if len(summary.Events) != 1 || summary.Groups != 200 {
		u.Errorf("got %+v", summary)
	}
}

func rarelyOnlineEnrolls(u user) {
	u.drill(0, u.file("rare.json", `{
		"fleet": [{"name": "home", "owners": 16}, {"name": "rare", "owners": 4, "on_s": 0.0001, "off_s": 100000}],
		"jobs": [{"name": "j", "groups": 20, "cap": 1}]}`))
}

// The warm machines are too few for the jobs, so all others fetch.
func dataIsSharedAndMirrored(u user) {
	summary, out := u.drill(0, u.file("data.json", `{"cluster": {"mirror": true},
		"fleet": [{"name": "warm", "owners": 1, "has_data": ["model"]}, {"name": "cold", "owners": 2}],
		"jobs": [{"name": "j", "count": 2, "groups": 10, "cap": 1, "checks": 2, "combine": false, "data_mb": 9, "data": "model"}]}`), "--keep")
	if got := summary.DataBytes; got.Mirror/1e6 != 18 || got.Placers > 1e3 || summary.FirstFetch == nil {
		u.Errorf("the data's bytes are off in %+v", summary)
	}
	copies, _ := filepath.Glob(filepath.Join(out, "*", "jobs", "*", "data"))
	if len(copies) != 2 || !os.SameFile(must.Get(os.Stat(copies[0])), must.Get(os.Stat(copies[1]))) {
		u.Errorf("the jobs' folders do not share one file: %q", copies)
	}
}

func realismTakesEffect(u user) {
	summary, out := u.drill(0, u.file("real.json", `{"cluster": {"cache_mib": 64, "store_ms": 5},
		"fleet": [{"name": "home", "owners": 30, "cores": 4, "rtt_ms": 100, "down_mbit": 50, "up_mbit": 5}],
		"jobs": [{"name": "j", "groups": 300, "cap": 1, "checks": 2, "text": "mail", "doc_bytes": 2000, "work_ms_per_kb": 10, "upload_mbit": 8}]}`), "--keep")
	if job := summary.Jobs[0]; job.Seconds <= 0 || job.ReadySeconds < job.Seconds {
		u.Errorf("the job ended after %v s, and was ready after %v", job.Seconds, job.ReadySeconds)
	}
	uploadSeconds := float64(summary.StoredBytes) / 1e6
	if summary.InputBytes != 3e6 || summary.StoredBytes < 1e6 || summary.Seconds < uploadSeconds-0.1 || *summary.StoreReadBytes < 1e6 || *summary.StoreReads == 0 {
		u.Errorf("the bytes are off in %+v", summary)
	}
	if work := summary.BusyShare * 120 * summary.Seconds; summary.Cores != 120 || work < 90 || math.Abs(summary.IdealSeconds-0.75) > 1e-6 || summary.Jobs[0].ReadsPerGroup < 6 {
		u.Errorf("the work is off in %+v", summary)
	}
	if accepted := summary.AcceptedBySecond; summary.KeysSent < summary.Grants || summary.Messages < 2*summary.Requests || *summary.StoreWrites == 0 ||
		len(accepted) < int(summary.Seconds) || !slices.IsSorted(accepted) || slices.Max(accepted) > 300 {
		u.Errorf("the counts are off in %+v", summary)
	}
	for _, key := range u.rows(filepath.Join(out, "keys*.csv")) {
		asked, _ := strconv.ParseInt(key[0], 10, 64)
		if got, _ := strconv.ParseInt(key[1], 10, 64); got-asked < 99e6 && summary.UnreadKeys == 0 {
			u.Fatalf("a key came quicker than the round trip: %v", key)
		}
	}
	if config, err := setup.LoadPlacer(filepath.Join(localcluster.Home(filepath.Join(out, "drill-work")), setup.PlacerName(1))); config.CacheMiB != 64 {
		u.Errorf("got a cache of %d MiB: %v", config.CacheMiB, err)
	}
}

// The ledgers are stopped for the first three seconds, and a placer is restarted while it is starved.
func starvingSlows(u user) {
	if runtime.GOOS != "linux" {
		u.Skip("only Linux can keep a process to one core")
	}
	summary, _ := u.drill(0, u.file("starved.json", `{
		"fleet": [{"name": "home", "owners": 16}], "jobs": [{"name": "j", "groups": 20, "cap": 1, "submit_at": "0.5s"}],
		"events": [{"at": "0s", "do": "starve", "target": "ledgers", "share": 0.25, "period_s": 4, "for_s": 3.5},
			{"at": "0s", "do": "starve", "target": "placers", "share": 0.8}, {"at": "1s", "do": "kill", "target": "placer", "for_s": 0.2}]}`))
	if len(summary.Events) != 3 || summary.AcceptedBySecond[1] != 0 || summary.Groups != 20 {
		u.Errorf("got %+v", summary)
	}
}

// With tasks that take no time, machines always have a request or its reply in their links, as long as there is more to deal.
// So the job must be far larger than all that they may hold ahead.
func unreadKeysAreRecorded(u user) {
	summary, _ := u.drill(0, u.file("unread.json", `{
		"fleet": [{"name": "far", "owners": 40, "rtt_ms": [200, 600]}],
		"jobs": [{"name": "j", "groups": 8000, "cap": 1, "combine": false}],
		"events": [{"at": "20%", "do": "pause_machines", "share": 1, "for_s": 1}, {"at": "20%", "do": "drop_machines", "share": 1, "for_s": 1}]}`))
	if summary.UnreadKeys == 0 {
		u.Errorf("got %+v", summary)
	}
}

func smokePasses(u user) {
	if stage.PlacersFor(2800) > 2 {
		u.Skipf("a process may open only %d files here", stage.OpenFileLimit())
	}
	summary, out := u.drill(0, "../../../drills/smoke.json")
	states := ""
	for _, job := range summary.Jobs {
		states += job.State + " "
	}
	if !summary.Passed || summary.Groups != 20_000 || summary.Grants < 40_000 || states != "finished finished refused held " {
		u.Errorf("got %+v", summary)
	}
	pairs := map[[3]string]bool{}
	for _, key := range u.rows(filepath.Join(out, "keys*.csv")) {
		pairs[[3]string{key[2], key[3], key[5]}] = true
	}
	if want := 10_000 * (summary.Jobs[0].ReadsPerGroup + summary.Jobs[1].ReadsPerGroup); len(pairs) != int(want+0.5) {
		u.Errorf("the CSV has %d reads, and the summary %v", len(pairs), want)
	}
}

func everyEventTakesEffect(u user) {
	if runtime.GOOS == "windows" {
		u.Skip("Windows cannot pause a process")
	}
	summary, out := u.drill(0, "../../../drills/every-event.json")
	if len(summary.Events) != 10 || len(u.rows(filepath.Join(out, "merges*.csv"))) != 1 {
		u.Errorf("got the events %+v", summary.Events)
	}
	for _, job := range summary.Jobs {
		if job.State != "finished" && !strings.HasPrefix(job.Reason, "after a merge, independent owners did not confirm") {
			u.Errorf("only a dispute may hold a job, and %s is %s: %s", job.Name, job.State, job.Reason)
		}
	}
	reporters, wrong := map[string]bool{}, 0
	for _, report := range u.rows(filepath.Join(out, "reports*.csv")) {
		class, _, _ := strings.Cut(report[2], "-")
		reporters[class] = true
	}
	for _, read := range u.rows(filepath.Join(out, "reads*.csv")) {
		if read[4] == "0" {
			wrong++
		}
	}
	if reporters["broken"] || !reporters["late"] || !reporters["laptop"] || wrong == 0 {
		u.Errorf("reports came from %v, and colluders passed %d lies", reporters, wrong)
	}
}

func missedDeadlineFails(u user) {
	summary, _ := u.drill(1, u.file("few.json", `{"fleet": [{"name": "home", "owners": 5}], "jobs": [{"name": "cases", "groups": 1000}], "deadline_s": 2}`))
	if summary.Passed || len(summary.Broken) == 0 || !strings.HasPrefix(summary.Broken[0], "deadline") {
		u.Errorf("got %+v", summary)
	}
}

func subfleetsJoin(u user) {
	cluster := clustertest.Start(u, localcluster.Options{Binary: u.binary})
	addr, err := cluster.FreeAddr()
	if err != nil {
		u.Fatal(err)
	}
	var joined []*exec.Cmd
	for _, secret := range []string{"wrong", "right", "right"} {
		u.env = []string{fleet.SecretVariable + "=" + secret, "CAPLINE_TOKEN=" + cluster.OperatorToken}
		joined = append(joined, u.command("drill", "slice", "--join", addr))
		if err := joined[len(joined)-1].Start(); err != nil {
			u.Fatal(err)
		}
	}
	file := u.file("far.json", `{"fleet": [{"name": "home", "owners": 100}], "jobs": [{"name": "cases", "groups": 500, "cap": 0.1}],
		"events": [{"at": "0s", "do": "merge", "owners": ["home-0", "home-1"]}], "deadline_s": 120}`)
	if summary, _ := u.drill(0, file, "--attach", "--listen", addr, "--slices", "2"); summary.Groups != 500 {
		u.Errorf("got %+v", summary)
	}
	_ = joined[0].Process.Kill() // if it came too late to be turned away, it is still trying
	for i, slice := range joined {
		if err := slice.Wait(); (err == nil) != (i > 0) {
			u.Errorf("slice %d ended with %v", i, err)
		}
	}
}

func demoLabelsASample(u user) {
	text := "id,text\n"
	for i := range 30 {
		text += fmt.Sprintf("doc-%d,the %s of %d\n", i, []string{"invoice", "attorney", "birthday"}[i%3], i)
	}
	sample, dir := u.file("sample.csv", text), u.TempDir()
	_, advice, _ := strings.Cut(u.run(6, "demo", sample), "Add --cap ")
	u.run(0, "demo", sample, "--cap", strings.TrimSpace(advice), "--results", filepath.Join(dir, "demo.csv"))
	u.run(0, "try", sample, "-o", filepath.Join(dir, "try.csv"))
	got, want := u.rows(filepath.Join(dir, "demo.csv")), u.rows(filepath.Join(dir, "try.csv"))
	if len(got) != 30 || fmt.Sprint(got) != fmt.Sprint(want) {
		u.Errorf("got %v, want %v", got, want)
	}
}
