package sim

import (
	"bytes"
	"log/slog"
	"runtime"
	"testing"
)

// quickSeeds is the fixed set. cmd/capline-sim runs more.
const quickSeeds = 32

// mustHappen lists what the quick seeds must exercise between them, lest the simulation pass by doing nothing.
var mustHappen = []string{
	"kill", "lose power", "pause", "isolate", "wipe", "roll back", "flip a bit", "disk will fail", "membership changed",
	"installing a snapshot from the leader", "stall the feed", "clone a machine", "reboot a machine", "replay requests",
	"release keys", "merge acknowledged", "bar acknowledged", "submit with a wider cap", "resume from overrun",
	"recruit for a held job", "read an archive", "job finished", "job cancelled", "audit verified", "audit qualified",
	"transcript: handover", "transcript: lapse", "transcript: void",
}

func TestEveryPromiseHoldsUnderFaults(t *testing.T) {
	t.Parallel()
	happened := map[string]int{}
	for seed, report := range Sweep(1, quickSeeds, runtime.GOMAXPROCS(0)) {
		if report.Err != nil {
			t.Errorf("%v\nreplay it with: go run ./cmd/capline-sim -seed %d -narrate", report.Err, seed)
		}
		for what, count := range report.Counts {
			happened[what] += count
		}
	}
	for _, what := range mustHappen {
		if happened[what] == 0 {
			t.Errorf("no seed exercised %q", what)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	narrate := func(seed uint64) (Report, []byte) {
		var story bytes.Buffer
		report := Run(seed, slog.NewTextHandler(&story, &slog.HandlerOptions{Level: slog.LevelDebug}))
		return report, story.Bytes()
	}
	first, story := narrate(1)
	if again, retold := narrate(1); again.Fingerprint != first.Fingerprint || !bytes.Equal(story, retold) {
		t.Error("two runs of one seed differ")
	}
	if Run(1, nil).Fingerprint != first.Fingerprint {
		t.Error("narrating a run changes it")
	}
	if Run(2, nil).Fingerprint == first.Fingerprint {
		t.Error("two seeds give the same run")
	}
}
