package model

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"capline/internal/lab/drill/scenario"
)

var (
	drillFile = flag.String("drill", "../../../../drills/laptops.json", "the file that BenchmarkDrill plays")
	seed      = flag.Int("seed", 0, "added to the file's seed")
	faults    = flag.Bool("faults", false, "BenchmarkDrill also plays lies, failures, abandoned tasks and links")
	allOnline = flag.Bool("all-online", false, "BenchmarkDrill starts with every machine online, as a drill on real processes does")
)

func draw(t testing.TB, text []byte) *scenario.Cast {
	t.Helper()
	file, err := scenario.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	file.Seed += int64(*seed)
	cast, err := file.Draw()
	if err != nil {
		t.Fatal(err)
	}
	return cast
}

// BenchmarkDrill's figures are simulated. The late jobs are those that are not submitted at the start.
func BenchmarkDrill(b *testing.B) {
	text, err := os.ReadFile(*drillFile)
	if err != nil {
		b.Fatal(err)
	}
	for cast := draw(b, text); b.Loop(); {
		outcome := Play(cast, Options{Faults: *faults, AllOnline: *allOnline})
		var last Job
		var late []time.Duration
		for _, j := range outcome.Jobs {
			if j.Ended == 0 && j.ReadsPerGroup > 0 {
				j.Ended = cast.Deadline.Duration()
			}
			last.Dealt, last.Accepted, last.Ended = max(last.Dealt, j.Dealt), max(last.Accepted, j.Accepted), max(last.Ended, j.Ended)
			if j.Opened > 0 {
				late = append(late, j.Ended-j.Opened)
			} else {
				last.ReadsPerGroup = max(last.ReadsPerGroup, j.ReadsPerGroup)
			}
			if testing.Verbose() {
				b.Logf("%s: %d groups, dealt in %v, accepted in %v, ended in %v, at %.3f reads", j.Name, j.Terms.Groups, j.Dealt-j.Opened, j.Accepted-j.Opened, j.Ended-j.Opened, j.ReadsPerGroup)
			}
		}
		b.ReportMetric(last.Ended.Seconds()/outcome.Floor, "floors")
		b.ReportMetric(last.Dealt.Seconds(), "s1-dealt")
		b.ReportMetric(last.Accepted.Seconds(), "s2-accepted")
		b.ReportMetric(last.Ended.Seconds(), "s3-ended")
		b.ReportMetric(last.ReadsPerGroup, "reads")
		b.ReportMetric(float64(outcome.Turns)/float64(outcome.Grants), "turns/grant")
		b.ReportMetric(float64(outcome.HandedBack)/float64(outcome.Grants), "unfilled/grant")
		if slices.Sort(late); len(late) > 0 {
			b.ReportMetric(late[len(late)/2].Seconds(), "late-median-s")
			b.ReportMetric(late[len(late)*9/10].Seconds(), "late-p90-s")
			b.ReportMetric(late[len(late)-1].Seconds(), "late-most-s")
		}
	}
}

// The times are simulated, so a busy host changes none. The limits are well above what these take, and well below what they took
// when slow machines' tasks were waited for, and lots named owners who had gone.
func TestJobsEndSoonAfterTheirLastCardsInUnlikeFleets(t *testing.T) {
	for name, c := range map[string]struct {
		drill  string
		within time.Duration
		reads  float64
	}{
		"fast and slow": {`{"fleet": [{"name": "home", "owners": 1000, "cores": [2, 8], "speed": [0.5, 2]}, {"name": "fast", "owners": 200, "speed": [20, 80]}],
			"jobs": [{"name": "j", "groups": 12000, "cap": 0.02, "docs_per_group": [2, 16], "doc_bytes": [1000, 50000], "work_ms": 1000, "work_ms_per_kb": 800}]}`,
			270 * time.Second, 4.3},
		"short sessions": {`{"fleet": [{"name": "laptop", "owners": 600, "cores": [2, 12], "speed": [0.5, 3], "on_s": 30, "off_s": 30}],
			"jobs": [{"name": "j", "groups": 6000, "cap": 0.04, "work_ms": [5000, 30000], "each": true, "combine_ms": 50}]}`,
			135 * time.Second, 4.8},
		"most leave": {`{"fleet": [{"name": "home", "owners": 6000}], "events": [{"at": "1s", "do": "drop_machines", "share": 0.85}],
			"jobs": [{"name": "j", "count": 3, "groups": 500, "cap": 0.02, "work_ms": 100, "submit_at": "2s"}]}`,
			10 * time.Second, 4.01},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, j := range Play(draw(t, []byte(c.drill)), Options{}).Jobs {
				t.Logf("it ended at %v, after %.3f reads a group", j.Ended, j.ReadsPerGroup)
				if j.Ended == 0 || j.Ended-j.Opened > c.within || j.ReadsPerGroup > c.reads {
					t.Fail()
				}
			}
		})
	}
}

// mixed has a few hundred cards among processors that are a hundred times slower.
const mixed = `{"name": "card", "owners": 300, "speed": [80, 300], "rtt_ms": [15, 150]}, {"name": "home", "owners": 1500, "cores": [2, 8], "speed": [0.5, 3]}`

// The limit binds the cards, so processors have the last fresh cards, and some are ten times longer than most. The limits are well above
// what this takes, and well below what it took when the cards had no room left for copies, and a processor with no pace passed for a card.
func TestCardsKeepRoomForTheEndOfAJobThatProcessorsMustShare(t *testing.T) {
	t.Parallel()
	outcome := Play(draw(t, []byte(`{"fleet": [`+mixed+`], "deadline_s": 2000, "jobs": [{"name": "j", "groups": 16000, "cap": 0.008, "doc_bytes": [16, 160],
		"work_ms": [50000, 250000], "each": true, "combine_ms": 50, "slow_share": 0.002, "slow_ms": [500000, 1500000]}]}`)), Options{})
	j := outcome.Jobs[0]
	if t.Logf("it was dealt at %v and ended at %v, after %.3f reads a group", j.Dealt, j.Ended, j.ReadsPerGroup); j.Ended == 0 || j.Ended-j.Dealt > 120*time.Second || j.ReadsPerGroup > 4.3 {
		t.Fail()
	}
}

func TestTrialsEndInSecondsBesideALargeJobOnAnotherShard(t *testing.T) {
	t.Parallel()
	const work = `"doc_bytes": [16, 160], "work_ms": [40000, 200000], "each": true, "combine_ms": 50`
	const faulty = `{"name": "faulty", "owners": 10, "speed": 200, "lie": 0.1, "fail": 0.1, "abandon": 0.05}`
	drill := `{"fleet": [` + mixed + `, ` + faulty + `], "deadline_s": 90, "jobs": [{"name": "large", "groups": 30000, "cap": 0.02, ` + work + `},
		{"name": "trial", "count": 3, "groups": 200, "cap": 0.04, "submit_at": "30s", ` + work + `}]}`
	reads := map[bool]float64{}
	for faults, within := range map[bool]time.Duration{false: 20 * time.Second, true: 55 * time.Second} {
		for _, j := range Play(draw(t, []byte(drill)), Options{Faults: faults}).Jobs[1:] {
			reads[faults] += j.ReadsPerGroup
			if t.Logf("with faults %v, it took %v", faults, j.Ended-j.Opened); j.Ended == 0 || j.Ended-j.Opened > within {
				t.Fail()
			}
		}
	}
	if reads[true] <= reads[false] {
		t.Errorf("faults cost no reads: %v", reads)
	}
}
