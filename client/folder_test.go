package client

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/worker/function"
)

func (s submitted) labels(j *Job) (all []Label) {
	for label, err := range s.c.Labels(s.t.Context(), j) {
		all = append(all, must(label, err))
	}
	return all
}

func documentsOf(groups [][]Document) func(uint32, []string) ([]Document, error) {
	return func(group uint32, _ []string) ([]Document, error) { return groups[group], nil }
}

func TestSubmitHoldsAnUploadedJobToItsInput(t *testing.T) {
	s := submit(t, corpus(10, 100), halfCap)
	changed := corpus(10, 100)
	changed[3][0].Bytes[9] ^= 1
	for _, lost := range []string{"nothing", outlineFile} {
		_ = os.Remove(s.j.path(lost))
		for _, other := range [][][]Document{changed, corpus(11, 100)} {
			if _, err := s.c.Submit(t.Context(), s.j, InputOf(other), nil); !errors.Is(err, ErrInputChanged) {
				t.Errorf("with %s lost, other documents gave %v", lost, err)
			}
		}
		must(s.c.Submit(t.Context(), s.j, InputOf(s.groups), nil))
	}
}

func TestSubmitMakesAnEarlyCopyOfTheFolderWhole(t *testing.T) {
	for name, inputOf := range inputKinds {
		m, groups := newCluster(t, 1), fourPacks()
		c, j, backup := m.client(Options{}), must(NewJob(t.TempDir(), inputOf(groups), halfCap)), filepath.Join(t.TempDir(), "job")
		must(0, os.CopyFS(backup, os.DirFS(j.dir)))
		status := must(c.Submit(t.Context(), j, inputOf(groups), nil))
		flipBit(t, j.path(partsDir, partName(1)))
		for _, j := range []*Job{must(OpenJob(backup)), j} {
			if j.Check(t.Context()) == nil {
				t.Fatalf("%s: the folder passes for whole", name)
			}
			must(c.Submit(t.Context(), j, inputOf(groups), nil))
			if err := j.Check(t.Context()); err != nil || len(submitted{mockCluster: m, c: c}.labels(j)) != 420 || !slices.Equal(j.Manifests(), []Hash{status.Manifest}) || m.packPuts.Load() != 4 {
				t.Errorf("%s: got %v, with the manifests %v", name, err, j.Manifests())
			}
		}
	}
}

func TestNoFlippedBitInTheRecordGoesUnseen(t *testing.T) {
	j := must(NewJob(t.TempDir(), InputOf(corpus(10, 100)), JobOptions{Cap: Percent(50), Name: "mail"}))
	sound := must(os.ReadFile(j.path(recordFile)))
	for bit := range 8 * len(sound) {
		data := slices.Clone(sound)
		data[bit/8] ^= 1 << (bit % 8)
		must(0, os.WriteFile(j.path(recordFile), data, 0o600))
		if opened, err := OpenJob(j.dir); err == nil && !reflect.DeepEqual(opened.record, j.record) {
			t.Fatalf("this opens: %s", data)
		}
	}
}

func TestFinishRefusesAChangedDocument(t *testing.T) {
	s, changed := submit(t, corpus(10, 100), halfCap), corpus(10, 100)
	changed[3][0].Bytes[9] ^= 1
	if _, err := s.c.Finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(changed)}); CodeOf(err) != Invalid || must(s.j.HasLocalResults()) {
		t.Errorf("got %v", err)
	}
}

func TestLocalResultsNeverReplaceEachOther(t *testing.T) {
	s := submit(t, corpus(4, 60), halfCap, Document{ID: "kept", Bytes: []byte("never sent")})
	options := FinishOptions{Documents: documentsOf(append(slices.Clone(s.groups), []Document{{Bytes: []byte("never sent")}}))}
	must(0, s.j.Keep([][]string{{"kept"}}))
	must(s.c.FinishKept(t.Context(), s.j, options))
	must(s.c.Finish(t.Context(), s.j, options))
	want := s.labels(s.j)
	must(0, os.Remove(s.j.path(localDir, must(s.j.localFiles())[0])))
	if must(s.c.Finish(t.Context(), s.j, options)); !reflect.DeepEqual(s.labels(s.j), want) {
		t.Errorf("got %v, want %v", s.labels(s.j), want)
	}

	must(0, s.j.saveValue(keptIDs{Groups: [][]string{{"another"}}}, keptFile))
	if all := s.labels(s.j); all[len(all)-1].State != Pending {
		t.Errorf("a document that took another's place has %+v", all[len(all)-1])
	}
	must(0, os.RemoveAll(s.j.path(localDir)))
	must(0, os.Remove(s.j.path(keptFile)))
	if _, err := s.c.Summary(t.Context(), must(OpenJob(s.j.dir))); CodeOf(err) != Incomplete {
		t.Errorf("with the kept groups lost: %v", err)
	}
}

func TestFinishRunsTheModuleThatItIsGivenAndItsRowsStay(t *testing.T) {
	module := functiontest.Build(t, functiontest.Probe)
	s := submit(t, corpus(4, 60), halfCap)
	must(s.c.Finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(s.groups), Module: module}))
	shown := s.labels(s.j)
	for _, label := range shown {
		if label.State != Local || label.Module != Hash(function.ModuleSpec(module).Module) {
			t.Fatalf("got %+v", label)
		}
	}
	for group, result := range s.right {
		s.accept(s.j, GroupTask(uint32(group)), result)
	}
	if now := s.labels(s.j); !reflect.DeepEqual(now, shown) {
		t.Errorf("the rows were %v, and are now %v", shown, now)
	}
}

func TestARevisionKeepsWhatItDoesNotChange(t *testing.T) {
	first, second := functiontest.Reactor(t, functiontest.Reader), functiontest.Tiny{Text: `{"abi": 1, "result_bytes": 9}`}.Assemble()
	dataOf := func(text string) Data {
		path := filepath.Join(t.TempDir(), "data")
		must(0, os.WriteFile(path, []byte(text), 0o600))
		return must(OpenData(path))
	}
	chosen, own, other := Function{MemoryMiB: 512, Seconds: 600, ResultBytes: 700}, dataOf("weights"), dataOf("others")
	j := must(NewJob(t.TempDir(), InputOf(corpus(4, 60)), JobOptions{Cap: Percent(50), Module: first, Data: own, Function: chosen}))
	for name, c := range map[string]struct {
		options RerunOptions
		module  []byte
		memory  uint32
	}{
		"nothing":          {RerunOptions{}, first, 512},
		"a module":         {RerunOptions{Module: second}, second, 512},
		"data":             {RerunOptions{Data: other}, first, 512},
		"a limit":          {RerunOptions{Function: &Function{MemoryMiB: 128}}, first, 128},
		"a module's limit": {RerunOptions{Module: second, Function: &Function{MemoryMiB: 128}}, second, 128},
	} {
		f := must(j.rerunRecord(t.Context(), &c.options)).Terms.Function
		if f.Module != function.ModuleSpec(c.module).Module || f.MemoryMiB != c.memory || f.Seconds != 600 || f.ResultBytes != 700 || f.Data != c.options.Data.Data {
			t.Errorf("with %s changed, the function is %+v", name, f)
		}
	}
	if f := must(j.rerunRecord(t.Context(), &RerunOptions{Function: &Function{Cost: 2}})).Terms.Function; !f.IsBuiltIn() || f.Cost != 2 {
		t.Errorf("with a cost, the function is %+v", f)
	}
}

func TestAResultWithFailedDocumentsIsBetterThanNoneInAJobWithoutIDs(t *testing.T) {
	failed := function.Record{Failure: exchange.Crashed}
	result := []row{rowOf(failed, Accepted, &maker{}), rowOf(failed, Accepted, &maker{}), rowOf(function.Record{Label: "a"}, Accepted, &maker{})}
	none := without(groupIDs{}, exchange.NoFailure).rows
	for _, pair := range [][2][]row{{result, none}, {none, result}} {
		o := outcome{rows: pair[0]}
		if o.join(pair[1], func(row) bool { return true }); len(o.rows) != 3 {
			t.Errorf("got %+v", o.rows)
		}
	}
}

func TestTheLoserOfARaceIsNotTakenUp(t *testing.T) {
	m, root, in := newCluster(t, 1), t.TempDir(), indexed(fourPacks())
	for range 8 {
		must(0, must(NewJob(root, in, halfCap)).noteOffer(m.incarnation, Hash{1}))
	}
	if j := must(FindUnsubmitted(root, in, JobOptions{Cap: Percent(50), FreshBudget: true})); j != nil {
		t.Error("a fresh budget was given a folder that has none")
	}
	winner := must(NewJob(root, in, halfCap))
	m.breakOff(winner, in)
	if j := must(FindUnsubmitted(root, in, halfCap)); j.id != winner.id {
		t.Error("a job that never opened was preferred to the one that did")
	}
}

func TestRowsThatCameWhileFinishRanStay(t *testing.T) {
	s := submit(t, corpus(4, 60), halfCap)
	var shown []Label
	allRan := func(groups int) {
		if groups == len(s.groups) {
			s.accept(s.j, GroupTask(1), s.right[1])
			shown = s.labels(s.j)
		}
	}
	must(s.c.Finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(s.groups), Module: functiontest.Build(t, functiontest.Probe), Progress: allRan}))
	for i, label := range s.labels(s.j) {
		if shown[i].State == Pending && label.State != Local || shown[i].State != Pending && !reflect.DeepEqual(label, shown[i]) {
			t.Errorf("the row %+v is now %+v", shown[i], label)
		}
	}
}

func TestARowThatIsReadWhileFinishSavesStays(t *testing.T) {
	s := submit(t, corpus(4, 60), halfCap)
	asked, saved := make(chan struct{}), make(chan struct{})
	var shown []Label
	var reading sync.WaitGroup
	// The reader has begun, and its first call is held until finish has saved.
	allRan := func(groups int) {
		if groups < len(s.groups) {
			return
		}
		s.beforeCall.Store(new(func() {
			close(asked)
			<-saved
		}))
		reading.Go(func() {
			for label, err := range s.c.Labels(t.Context(), s.j) {
				if err == nil { // A call that timed out only hides the bug.
					shown = append(shown, label)
				}
			}
			if s.beforeCall.Swap(nil) != nil { // It failed before any call arrived.
				close(asked)
			}
		})
		<-asked
	}
	must(s.c.Finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(s.groups), Module: functiontest.Build(t, functiontest.Probe), Progress: allRan}))
	s.accept(s.j, GroupTask(1), s.right[1])
	close(saved)
	reading.Wait()
	s.checkStayed(s.j, shown)
}

func (s submitted) checkStayed(j *Job, shown []Label) {
	s.t.Helper()
	now := s.labels(j)
	for i, label := range shown {
		if label.State != Pending && !reflect.DeepEqual(label, now[i]) {
			s.t.Errorf("the row %+v is now %+v", label, now[i])
		}
	}
}

func TestNoRowIsShownBetweenTheLastLookOfFinishAndItsSave(t *testing.T) {
	s := submit(t, corpus(4, 60), halfCap)
	looks, shown := 0, 0
	rows := standing{ahead: func() (map[uint32][]JobID, error) { return nil, nil }, moves: true}
	rows.each = func(ctx context.Context, visit func(outcome) error) error {
		err := s.c.eachOutcome(ctx, s.j, s.j.groups(), visit)
		if looks++; looks > 1 {
			s.accept(s.j, GroupTask(1), s.right[1])
			brief, stop := context.WithTimeout(t.Context(), 500*time.Millisecond) // On a slow machine that only hides the bug.
			defer stop()
			for _, err := range s.c.Labels(brief, s.j) {
				if err == nil {
					shown++
				}
			}
		}
		return err
	}
	must(s.c.finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(s.groups), Module: functiontest.Build(t, functiontest.Probe)}, rows))
	if looks < 2 || shown > 0 {
		t.Errorf("in %d looks, %d rows were shown", looks, shown)
	}
	// A copy has the lock's file as a killed finish leaves it, or lacks it. Reading makes none.
	want, backup := s.labels(s.j), filepath.Join(t.TempDir(), "job")
	must(0, os.CopyFS(backup, os.DirFS(s.j.dir)))
	s.checkStayed(must(OpenJob(backup)), want)
	must(0, os.Remove(filepath.Join(backup, savingLockFile)))
	s.checkStayed(must(OpenJob(backup)), want)
	if _, err := os.Stat(filepath.Join(backup, savingLockFile)); err == nil {
		t.Error("a reader wrote in the folder")
	}
}

func TestFinishWithTheJobsOwnFunctionGivesWayToOtherRuns(t *testing.T) {
	s := submit(t, corpus(4, 60), halfCap)
	// A copy stands for a rerun that completes the job, and has ended.
	dir := filepath.Join(t.TempDir(), "job")
	must(0, os.CopyFS(dir, os.DirFS(s.j.dir)))
	rerun := must(OpenJob(dir))
	rerun.completes, s.cancelled = s.j, true
	var shown []Label
	must(s.c.Finish(t.Context(), rerun, FinishOptions{Documents: documentsOf(s.groups), Progress: func(groups int) {
		if groups == len(s.groups) {
			must(s.c.Finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(s.groups), Module: functiontest.Build(t, functiontest.Probe)}))
			shown = s.labels(rerun)
		}
	}}))
	s.checkStayed(rerun, shown)

	// A later run gets a result while the job is being finished.
	s = submit(t, corpus(4, 60), halfCap)
	later := map[uint32][]JobID{}
	rows := standing{
		each: func(ctx context.Context, visit func(outcome) error) error {
			return s.c.eachOutcome(ctx, s.j, s.j.groups(), visit)
		},
		ahead: func() (map[uint32][]JobID, error) { return maps.Clone(later), nil },
	}
	must(s.c.finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(s.groups), Progress: func(groups int) { later[uint32(groups-1)] = []JobID{{1}} }}, rows))
	if behind := must(s.j.localResults())[0][0].Behind; len(behind) != 1 {
		t.Errorf("the saved row is behind %v", behind)
	}
}
