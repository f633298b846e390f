package audit_test

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/customer/audit"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/api"
)

func write(t *testing.T, data []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestABundleSurvivesItsFileAndNoChangedOrMissingByteGoesUnnoticed(t *testing.T) {
	tr := calm(1, 8, shardtest.Terms(4, 4)).finish(t)
	bundle := tr.bundle()
	data := bundle.Encode()
	if read, err := audit.ReadBundle(write(t, data)); err != nil || !reflect.DeepEqual(read, bundle) {
		t.Fatalf("the bundle reads back as %+v, %v", read, err)
	}
	for i := range data {
		if _, err := audit.DecodeBundle(data[:i]); err == nil {
			t.Fatalf("the first %d bytes pass for a bundle", i)
		}
		changed := bytes.Clone(data)
		changed[i] ^= 0x10
		if damaged, err := audit.DecodeBundle(changed); err == nil && verify(t, damaged, audit.Known{Cluster: api.AttestPin(bundle.Keys)}).Verdict != audit.Failed {
			t.Fatalf("a change to byte %d passes", i)
		}
	}
}

func TestAFileThatIsNoBundleOfThisVersionIsRefusedByName(t *testing.T) {
	for content, want := range map[string]string{
		"":                               "not an audit bundle",
		"%PDF-1.7":                       "not an audit bundle",
		"capline audit bundle\n\x03":     "version 3",
		"capline audit bundle\n\x01\x7f": "cut short",
	} {
		if _, err := audit.ReadBundle(write(t, []byte(content))); api.CodeOf(err) != api.Invalid || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, and not %q", content, err, want)
		}
	}
}

func TestACheckpointReadsTheSameFromABundleOrAsWindowsSavesIt(t *testing.T) {
	bundle := calm(1, 8, shardtest.Terms(4, 4)).bundle()
	resaved := "\uFEFF" + strings.TrimSpace(strings.ReplaceAll(string(bundle.Checkpoint), "\n", "\r\n"))
	for _, data := range [][]byte{bundle.Checkpoint, bundle.Encode(), []byte(resaved)} {
		if read, err := audit.ReadCheckpoint(write(t, data)); err != nil || !bytes.Equal(read.Note, bundle.Checkpoint) {
			t.Errorf("%.40q reads as %q, %v", data, read.Note, err)
		}
	}
}

func TestAFolderKeepsTheNewestCheckpointAndBothSidesOfAFork(t *testing.T) {
	folder := audit.Folder(filepath.Join(t.TempDir(), "audit"))
	visit := func(tr *trial) (*audit.Report, string) {
		kept, bundle := must(folder.Checkpoints()), tr.bundle()
		report := verify(t, bundle, audit.Known{Earlier: kept})
		return report, must(folder.Keep(report, bundle, kept))
	}
	honest, fork := calm(1, 100, shardtest.Terms(200, 20)), calm(1, 100, shardtest.Terms(200, 20))
	fork.Machines[0].AwayUntil = time.Second
	for _, wait := range []time.Duration{100 * time.Millisecond, 0, time.Minute} {
		honest.RunFor(wait)
		report, _ := visit(honest)
		if kept := must(folder.Checkpoints()); report.Verdict != audit.Verified || len(kept) != 1 || string(kept[0].Note) != report.Checkpoint {
			t.Fatalf("the verdict is %q, and the folder has %q", report.Verdict, kept)
		}
	}
	report, evidence := visit(fork.finish(t))
	wantViolation(t, report, audit.History)
	wantViolation(t, verify(t, must(audit.ReadBundle(evidence)), after(honest.bundle())), audit.History)
	// Going back to the first history does not unsay the second.
	report, _ = visit(honest)
	wantViolation(t, report, audit.History)
}

func FuzzBundle(f *testing.F) {
	genuine := calm(1, 8, shardtest.Terms(4, 4)).finish(f).bundle()
	f.Add(genuine.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		bundle, err := audit.DecodeBundle(data)
		if err != nil {
			return
		}
		report := verify(t, bundle, audit.Known{})
		if report.Opinion().Conclusion == "" || report.Verdict != audit.Failed && !reflect.DeepEqual(bundle.Records, genuine.Records) {
			t.Fatalf("a changed transcript has the verdict %q", report.Verdict)
		}
	})
}

// FuzzSignedTranscript gets past the signature, as the author of a hostile bundle can with keys of their own.
func FuzzSignedTranscript(f *testing.F) {
	var trials []*trial
	for seed := uint64(0); len(trials) < 12; seed++ {
		if groups := stormy(seed).job.Order().Terms.Groups; groups >= 8 && groups <= 60 {
			tr := rough(seed)
			f.Add(uint8(len(trials)), slices.Concat(encode(tr.events())...))
			trials = append(trials, tr)
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, record []byte) {
		checkFuzzed(t, trials[int(which)%len(trials)].sign([][]byte{record}))
	})
}
