package client

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"capline/internal/customer/jobdir"
	"capline/internal/lab/functiontest"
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
	s := submitGroups(t, corpus(10, 100), halfCap)
	changed := corpus(10, 100)
	changed[3][0].Bytes[9] ^= 1
	for _, lost := range []string{"nothing", jobdir.OutlineFile} {
		_ = os.Remove(s.j.folder().Path(lost))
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
		must(0, os.CopyFS(backup, os.DirFS(j.Dir())))
		status := must(c.Submit(t.Context(), j, inputOf(groups), nil))
		flipBit(t, j.folder().Path(jobdir.PartsDir, jobdir.PartName(1)))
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
	sound := must(os.ReadFile(j.folder().Path(jobdir.RecordFile)))
	for bit := range 8 * len(sound) {
		data := slices.Clone(sound)
		data[bit/8] ^= 1 << (bit % 8)
		must(0, os.WriteFile(j.folder().Path(jobdir.RecordFile), data, 0o600))
		if opened, err := OpenJob(j.Dir()); err == nil && !reflect.DeepEqual(opened.folder().Record(), j.folder().Record()) {
			t.Fatalf("this opens: %s", data)
		}
	}
}

func TestFinishRefusesAChangedDocument(t *testing.T) {
	s, changed := submitGroups(t, corpus(10, 100), halfCap), corpus(10, 100)
	changed[3][0].Bytes[9] ^= 1
	if _, err := s.c.Finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(changed)}); CodeOf(err) != Invalid || must(s.j.HasLocalResults()) {
		t.Errorf("got %v", err)
	}
}

func TestLocalResultsNeverReplaceEachOther(t *testing.T) {
	s := submitGroups(t, corpus(4, 60), halfCap, Document{ID: "kept", Bytes: []byte("never sent")})
	options := FinishOptions{Documents: documentsOf(append(slices.Clone(s.groups), []Document{{Bytes: []byte("never sent")}}))}
	must(0, s.j.Keep([][]string{{"kept"}}))
	must(s.c.FinishKept(t.Context(), s.j, options))
	must(s.c.Finish(t.Context(), s.j, options))
	want := s.labels(s.j)
	must(0, os.Remove(s.j.folder().Path(jobdir.LocalDir, must(s.j.folder().Local().LocalFiles())[0])))
	if must(s.c.Finish(t.Context(), s.j, options)); !reflect.DeepEqual(s.labels(s.j), want) {
		t.Errorf("got %v, want %v", s.labels(s.j), want)
	}

	must(0, s.j.folder().SaveValue(jobdir.KeptIDs{Groups: [][]string{{"another"}}}, jobdir.KeptFile))
	if all := s.labels(s.j); all[len(all)-1].State != Pending {
		t.Errorf("a document that took another's place has %+v", all[len(all)-1])
	}
	must(0, os.RemoveAll(s.j.folder().Path(jobdir.LocalDir)))
	must(0, os.Remove(s.j.folder().Path(jobdir.KeptFile)))
	if _, err := s.c.Summary(t.Context(), must(OpenJob(s.j.Dir()))); CodeOf(err) != Incomplete {
		t.Errorf("with the kept groups lost: %v", err)
	}
}

func TestFinishRunsTheModuleThatItIsGivenAndItsRowsStay(t *testing.T) {
	module := functiontest.Build(t, functiontest.Probe)
	s := submitGroups(t, corpus(4, 60), halfCap)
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

func TestTheLoserOfARaceIsNotTakenUp(t *testing.T) {
	m, root, in := newCluster(t, 1), t.TempDir(), indexed(fourPacks())
	for range 8 {
		must(0, must(NewJob(root, in, halfCap)).folder().NoteOffer(m.incarnation, Hash{1}))
	}
	if j := must(FindUnsubmitted(root, in, JobOptions{Cap: Percent(50), FreshBudget: true})); j != nil {
		t.Error("a fresh budget was given a folder that has none")
	}
	winner := must(NewJob(root, in, halfCap))
	m.breakOff(winner, in)
	if j := must(FindUnsubmitted(root, in, halfCap)); j.ID() != winner.ID() {
		t.Error("a job that never opened was preferred to the one that did")
	}
}

func TestRowsThatCameWhileFinishRanStay(t *testing.T) {
	s := submitGroups(t, corpus(4, 60), halfCap)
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
	s := submitGroups(t, corpus(4, 60), halfCap)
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
	s := submitGroups(t, corpus(4, 60), halfCap)
	looked, shown := make(chan struct{}), 0
	readMeanwhile := func() {
		defer close(looked)
		s.accept(s.j, GroupTask(1), s.right[1])
		brief, stop := context.WithTimeout(t.Context(), 500*time.Millisecond) // On a slow machine that only hides the bug.
		defer stop()
		for _, err := range s.c.Labels(brief, s.j) {
			if err == nil {
				shown++
			}
		}
	}
	must(s.c.Finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(s.groups), Module: functiontest.Build(t, functiontest.Probe), Progress: func(groups int) {
		if groups == len(s.groups) {
			s.afterPage.Store(&readMeanwhile)
		}
	}}))
	if s.afterPage.Load() != nil {
		t.Fatal("the rows were saved with no last look")
	}
	if <-looked; shown > 0 {
		t.Errorf("%d rows were shown", shown)
	}
	// A copy has the lock's file as a killed finish leaves it, or lacks it. Reading makes none.
	want, backup := s.labels(s.j), filepath.Join(t.TempDir(), "job")
	must(0, os.CopyFS(backup, os.DirFS(s.j.Dir())))
	s.checkStayed(must(OpenJob(backup)), want)
	must(0, os.Remove(filepath.Join(backup, jobdir.SavingLockFile)))
	s.checkStayed(must(OpenJob(backup)), want)
	if _, err := os.Stat(filepath.Join(backup, jobdir.SavingLockFile)); err == nil {
		t.Error("a reader wrote in the folder")
	}
}

func TestFinishWithTheJobsOwnFunctionGivesWayToOtherRuns(t *testing.T) {
	s := submitGroups(t, corpus(4, 60), halfCap)
	rerun := s.completingRerun()
	s.cancelled = true
	var shown []Label
	must(s.c.Finish(t.Context(), rerun, FinishOptions{Documents: documentsOf(s.groups), Progress: func(groups int) {
		if groups == len(s.groups) {
			must(s.c.Finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(s.groups), Module: functiontest.Build(t, functiontest.Probe)}))
			shown = s.labels(rerun)
		}
	}}))
	s.checkStayed(rerun, shown)

	// A later run gets a result while the job is being finished.
	s = submitGroups(t, corpus(4, 60), halfCap)
	s.completingRerun()
	must(s.c.Finish(t.Context(), s.j, FinishOptions{Documents: documentsOf(s.groups), Progress: func(groups int) { s.accept(s.j, GroupTask(uint32(groups-1)), s.right[groups-1]) }}))
	if behind := must(must(s.j.folder().Local().LocalResults())[0][0].Read()).Behind; len(behind) != 1 {
		t.Errorf("the saved row is behind %v", behind)
	}
}

// completingRerun makes only a folder. The mock gives every job the same results.
func (s submitted) completingRerun() *Job {
	return must(asJob(s.j.folder().NewRerun(jobdir.Record{Terms: s.j.Terms(), Input: s.j.ID(), Completes: s.j.ID()}, nil, Data{})))
}
