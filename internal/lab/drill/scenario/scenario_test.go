package scenario

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"capline/internal/proto/ident"
)

func mustDraw(t *testing.T, text string) *Cast {
	t.Helper()
	file, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	cast, err := file.Draw()
	if err != nil {
		t.Fatal(err)
	}
	return cast
}

func TestEveryDrillInTheRepositoryIsValid(t *testing.T) {
	paths, _ := filepath.Glob("../../../../drills/*.json")
	if len(paths) == 0 {
		t.Fatal("no drills found")
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err == nil {
			_, err = Parse(data)
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestDefaultsAreThoseOfTheFormat(t *testing.T) {
	cast := mustDraw(t, "\uFEFF"+`{"fleet": [{"name": "a", "owners": 2}], "jobs": [{"name": "j", "groups": 399}]}`)
	wantJobs := JobClass{
		Name: "j", Count: 1, Groups: Exactly(399), DocsPerGroup: Exactly(5), DocBytes: Range{100, 400},
		Cap: 0.005, Combine: true, Checks: 1, Weight: 1, Expect: []State{Finished},
	}
	if cast.Cluster != (Cluster{Ledgers: 3, Placers: 2}) || !reflect.DeepEqual(cast.Jobs[0], wantJobs) {
		t.Errorf("got %+v", cast.File)
	}
	if job := cast.Work[0]; job.Name != "j-0" || job.Terms.Cap != 1 || job.Pace.Of(0) != 0 {
		t.Errorf("got %+v", job)
	}
	if len(cast.Machines) != 2 || cast.Machines[1].Speed != 1 || cast.Enrollments[1].Name != "a-1" {
		t.Errorf("got %+v of %+v", cast.Machines, cast.Enrollments)
	}
}

func TestABadFileIsRefusedWithItsCause(t *testing.T) {
	const fleet, jobs = `"fleet": [{"name": "a", "owners": 2}]`, `"jobs": [{"name": "j", "groups": 9}]`
	withEvent := func(event string) string { return "{" + fleet + "," + jobs + `, "events": [` + event + "]}" }
	for text, want := range map[string]string{
		``:                             "empty",
		`{` + jobs + `} {}`:            "more text",
		`{` + jobs + `, "deadline":1}`: `unknown field "deadline"`,
		`{` + fleet + `}`:              "at least one class",
		`{` + jobs + `, "cluster": {"ledgers": 3, "replicas": 5}}`:                             "replicas",
		`{` + jobs + `, "fleet": [{"name": "a", "owners": 1, "lies":1}]}`:                      `unknown field "lies"`,
		`{` + jobs + `, "fleet": [{"name": "a"}]}`:                                             "fleet[0]: owners",
		`{"jobs": [{"name": "j", "groups": 9, "cpa": 1}]}`:                                     `unknown field "cpa"`,
		`{"jobs": [{"name": "j"}]}`:                                                            "jobs[0]: groups",
		`{"jobs": [{"name": "j", "groups": [9, 1]}]}`:                                          "at most high",
		`{"jobs": [{"name": "j", "groups": 9, "cap": 1.5}]}`:                                   "cap",
		`{"jobs": [{"name": "j", "groups": 9, "submit_at": "soon"}]}`:                          "not a moment",
		`{"jobs": [{"name": "j", "groups": 9, "expect": ["done"]}]}`:                           `"done"`,
		`{"jobs": [{"name": "j", "groups": 9, "text": "poems"}]}`:                              `"poems"`,
		`{"jobs": [{"name": "j", "groups": 9, "checks": 0}]}`:                                  "checks",
		`{"jobs": [{"name": "j", "groups": 9, "slow_share": 0.1}]}`:                            "needs slow_ms",
		`{` + jobs + `, "fleet": [{"name": "a", "owners": 1, "cores": 0}]}`:                    "cores",
		`{` + jobs + `, "fleet": [{"name": "a", "owners": 1, "up_mbit": 0}]}`:                  "up_mbit",
		`{` + jobs + `, "cluster": {"store_ms": -1}}`:                                          "store_ms",
		withEvent(`{"at": "1s", "do": "explode"}`):                                             `"explode"`,
		withEvent(`{"at": "1s", "do": "kill", "tgt": "leader"}`):                               `unknown field "tgt"`,
		withEvent(`{"do": "kill", "target": "leader"}`):                                        "needs at",
		withEvent(`{"at": "overrun", "do": "kill", "target": "leader"}`):                       "only a merge",
		withEvent(`{"at": "1s", "do": "wipe", "target": "ledgers_and_store"}`):                 "only a rollback",
		withEvent(`{"at": "1s", "do": "rollback", "target": "ledgers_and_store", "age_s": 1}`): "needs cluster.witness",
		withEvent(`{"at": "1s", "do": "rollback", "target": "leader"}`):                        "needs age_s",
		withEvent(`{"at": "1s", "do": "merge", "owners": ["a-0","a-2"]}`):                      `no enrollment "a-2"`,
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

func TestDrawsAreLogUniformAndFollowTheSeed(t *testing.T) {
	const text = `{"seed": 5, "fleet": [{"name": "a", "owners": 10000, "speed": [1, 100]}], "jobs": [{"name": "j", "groups": 9}],
		"events": [{"at": "1s", "do": "pause_machines", "share": 0.1}]}`
	cast, again, other := mustDraw(t, text), mustDraw(t, text), mustDraw(t, strings.Replace(text, "5", "6", 1))
	slow := len(slices.DeleteFunc(slices.Clone(cast.Machines), func(m Machine) bool { return m.Speed > 10 }))
	if slow < 4800 || slow > 5200 {
		t.Errorf("%d of 10000 speeds are under the geometric mean", slow)
	}
	drawn := func(c *Cast) []any {
		return []any{c.Machines, c.MachinesHit(0), c.Corpus().AppendDocs(nil, &c.Work[0], 3)}
	}
	for i, part := range drawn(cast) {
		if !reflect.DeepEqual(part, drawn(again)[i]) || reflect.DeepEqual(part, drawn(other)[i]) {
			t.Errorf("part %d does not follow the seed", i)
		}
	}
	if hit := slices.Compact(slices.Sorted(slices.Values(cast.MachinesHit(0)))); len(hit) != 1000 {
		t.Errorf("the event hits %d machines", len(hit))
	}
}

func TestTheIdealTimeKeepsGiantsUnderTheCap(t *testing.T) {
	const fleet = `{"fleet": [{"name": "home", "owners": 100}, {"name": "giant", "owners": 1, "machines": 50, "speed": 2}], "jobs": [`
	for jobs, want := range map[string]float64{
		// 2,000 s of work, on a fleet of speed 200.
		`{"name": "open", "groups": 1000, "work_ms": 1000, "cap": 1}`: 10,
		// The giant does 100 s of it, and the homes the other 1,900.
		`{"name": "capped", "groups": 1000, "work_ms": 1000, "cap": 0.1}`: 19,
		// The giant may do only half of the open job, since it cannot check its own work.
		`{"name": "open", "groups": 100, "work_ms": 1000, "cap": 1}, {"name": "capped", "groups": 1000, "work_ms": 1000, "cap": 0.1}`: 20,
		`{"name": "instant", "groups": 1000}`:                                                                    0,
		`{"name": "thrice", "groups": 1000, "work_ms": 1000, "cap": 1, "checks": 2}`:                             20,
		`{"name": "by-size", "groups": 1000, "doc_bytes": 400, "work_ms": 500, "work_ms_per_kb": 250, "cap": 1}`: 10,
	} {
		cast := mustDraw(t, fleet+jobs+"]}")
		if got, _, _ := leastSeconds(cast); math.Abs(got-want) > 1e-6 {
			t.Errorf("%s: got %v, want %v", jobs, got, want)
		}
	}
}

func leastSeconds(cast *Cast) (ideal, floor, onlineFloor float64) {
	var all []*Job
	for i := range cast.Work {
		all = append(all, &cast.Work[i])
	}
	return cast.LeastSeconds(all)
}

func TestTheFloorKeepsGiantsUnderTheFirstLimit(t *testing.T) {
	const fleet = `{"fleet": [{"name": "home", "owners": 100, "cores": 2}, {"name": "giant", "owners": 1, "cores": 32, "speed": 50}],
		"jobs": [{"name": "j", "groups": 1000, "work_ms": 1000, `
	for terms, giantsGroups := range map[string]float64{
		`"cap": 0.2`:                    100,
		`"cap": 0.2, "merge_margin": 4`: 50,
		`"cap": 0.05`:                   50, // half of it would take 163 owners
	} {
		if _, got, _ := leastSeconds(mustDraw(t, fleet+terms+"}]}")); math.Abs(got-(2000-giantsGroups)/200) > 1e-6 {
			t.Errorf("%s: got %v", terms, got)
		}
	}
}

func TestTheOnlineFloorCountsEachMachineByItsShareOfTimeOnline(t *testing.T) {
	_, floor, online := leastSeconds(mustDraw(t, `{"fleet": [{"name": "desk", "owners": 100}, {"name": "lap", "owners": 100, "on_s": 10, "off_s": 30}],
		"jobs": [{"name": "j", "groups": 1000, "work_ms": 1000, "cap": 0.5}]}`))
	if math.Abs(floor-10) > 1e-6 || math.Abs(online-16) > 1e-6 {
		t.Errorf("got a floor of %v, and %v online", floor, online)
	}
}

func TestACombineTakesItsOwnTimeEvenIfThatIsNone(t *testing.T) {
	for ms, want := range map[string]time.Duration{"0": 0, "50": 50 * time.Millisecond, "900000": 15 * time.Minute} {
		job := mustDraw(t, `{"fleet": [{"name": "a", "owners": 1}], "jobs": [{"name": "j", "groups": 10, "work_ms": 1000, "combine_ms": `+ms+`}]}`).Work[0]
		combine, group := job.Pace.Of(ident.CombineTask(3)), job.Pace.Of(ident.GroupTask(3))
		if combine != want || group != time.Second || float64(job.Terms.Function.Seconds) <= want.Seconds() {
			t.Errorf("%s: a combine takes %v and a group %v, under a limit of %d s", ms, combine, group, job.Terms.Function.Seconds)
		}
	}
}

func TestOnlyGroupsAreSlowOrPayForTheirBytesAndTheTimeLimitCoversThem(t *testing.T) {
	cast := mustDraw(t, `{"fleet": [{"name": "a", "owners": 1, "speed": 0.5}], "jobs": [{"name": "j", "groups": 10000,
		"doc_bytes": 200, "work_ms": 100, "work_ms_per_kb": 10, "slow_share": 0.1, "slow_ms": 300000}]}`)
	job, took := &cast.Work[0], map[time.Duration]int{}
	for n := range job.Terms.Groups {
		took[job.Pace.Of(ident.GroupTask(n))]++
		took[job.Pace.Of(ident.CombineTask(n))]++
	}
	if slow := took[300_010*time.Millisecond]; slow < 900 || slow > 1100 || took[110*time.Millisecond] != 10000-slow || took[100*time.Millisecond] != 10000 {
		t.Errorf("got %v", took)
	}
	if limit := job.Terms.Function.Seconds; limit != 602 {
		t.Errorf("the time limit is %d s", limit)
	}
}

func TestMailCompressesAsRealMailDoes(t *testing.T) {
	cast := mustDraw(t, `{"jobs": [{"name": "j", "groups": 200, "doc_bytes": 5000, "text": "mail"}]}`)
	corpus, compressed := cast.Corpus(), 0
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		t.Fatal(err)
	}
	for group := range uint32(200) {
		compressed += len(encoder.EncodeAll(slices.Concat(corpus.AppendDocs(nil, &cast.Work[0], group)...), nil))
	}
	ratio := 200 * 25_000 / float64(compressed)
	if t.Logf("it shrinks %.2f times", ratio); ratio < 2.5 || ratio > 3 {
		t.Fail()
	}
}

func TestRandomDrillsAreValidAndUseEveryAction(t *testing.T) {
	used := map[Action]bool{}
	for seed := range int64(200) {
		data, err := json.Marshal(Random(seed, 3+2*int(seed%2)))
		if err != nil {
			t.Fatal(err)
		}
		file, err := Parse(data)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, event := range file.Events {
			used[event.Do] = true
		}
	}
	if len(used) != 8 {
		t.Errorf("got only %v", used)
	}
}

func FuzzParse(f *testing.F) {
	seed, _ := json.Marshal(Random(1, 3))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := Parse(data)
		if err != nil {
			return
		}
		written, err := json.Marshal(file)
		if err == nil {
			_, err = Parse(written)
		}
		if err != nil {
			t.Errorf("a valid file does not survive being written: %v", err)
		}
	})
}
