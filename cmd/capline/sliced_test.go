package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/api"
)

// newSlicingCluster cuts each job of 200 groups or more into slices, once it has a few machines.
func newSlicingCluster(t *testing.T) person {
	p := newCluster(t)
	operator := clientOf(t, p.ok("invite", "--role", "operator", "slicer"))
	_, err := api.SetSlicing.Call(t.Context(), operator.Caller(), api.Slicing{Groups: 100, Machines: 1})
	must(t, err)
	return p
}

// readOfSlices is read for a job in slices, in the whole job's numbers.
func (f *loggedFleet) readOfSlices(input jobStatus, owners ...string) (groups []uint32) {
	for _, slice := range input.Slices {
		for _, group := range f.read(slice.ID.String(), owners...) {
			groups = append(groups, slice.First+group)
		}
	}
	return groups
}

func TestAJobInSlicesIsOneJobToItsCustomer(t *testing.T) {
	t.Parallel()
	p, thirdParty := newSlicingCluster(t), newPerson(t)
	fleet := p.newLoggedFleet(12)
	input := []string{fileOf(t, "mail.jsonl", strings.Join(linesOf(numbered(0, 300)), "\n")), "--group-size", "1"}
	submit, want := append([]string{"submit", "--cap", "80%"}, input...), p.ok(append([]string{"try"}, input...)...)
	id := p.ok(submit...)
	var rows []string
	for news := (client.News{Cursor: client.Start}); !news.Ended; {
		var more []string
		more, news = p.rowsSince(id, news.Cursor)
		if rows = append(rows, more...); news.Stale {
			t.Error("the rows are stale")
		}
	}
	status := p.awaitJob(id, archived)
	if len(status.Slices) != 3 || status.State != client.Finished || status.Accepted != 300 || status.Terms.Cap != 240 {
		t.Fatalf("the job is %+v", status)
	}
	if slices.Sort(rows); p.ok("results", id) != want || !slices.Equal(rows, sortedLines(strings.SplitN(want, "\n", 2)[1])) {
		t.Error("the rows differ from a local run's")
	}
	if said := p.ok("status", id); !strings.Contains(said, "3, which are dealt side by side") {
		t.Errorf("the status is\n%s", said)
	}
	if again, jobs := p.ok(submit...), p.ok("jobs"); again != id || strings.Count(jobs, "finished") != 1 {
		t.Errorf("the repeat gives %s, and the jobs are\n%s", again, jobs)
	}
	checkSealedResultsAreInOrder(t, clientOf(t, p.ok("login", "--share")), status)

	bundle := filepath.Join(t.TempDir(), "job.bundle")
	own := ask[auditReport](p, "audit", id, "--save", bundle)
	if own.Verdict != audit.Verified || !own.ResultsCompared || own.Reads != status.Reads || own.LargestExposure() != status.LargestExposure || own.Terms != status.Terms {
		t.Fatalf("the audit gives %+v, %+v", own, own.Recount)
	}
	if text := thirdParty.ok("audit", "--bundle", bundle, "--cluster", own.Cluster.String(), "--manifest", own.Manifest.String(), "--against", own.Kept); !strings.HasPrefix(text, "VERIFIED") || !strings.Contains(text, "in 3 slices") {
		t.Errorf("the third party reads:\n%s", text)
	}

	p.exits(4, "a slice of job "+id, "audit", status.Slices[1].ID.String())

	second := p.ok("rerun", id, "--name", "again", "--no-combine", "--wait")
	if again := p.awaitJob(second, archived); len(again.Slices) != 3 || p.ok("results", second) != want {
		t.Errorf("the rerun is %+v, or has other rows", again)
	}
	// A reply can be lost, so a worker may have heard of less than it was given.
	given := ask[struct{ Groups []uint32 }](p, "given", second, "o3").Groups
	heard := fleet.readOfSlices(status, "o3")
	if len(heard) == 0 || slices.ContainsFunc(heard, func(group uint32) bool { return !slices.Contains(given, group) }) {
		t.Errorf("the worker had the keys to %v, and is said to have been given %v", heard, given)
	}

	merge := []string{"owners", "merge"}
	for i := range 12 {
		merge = append(merge, fmt.Sprint("o", i))
	}
	p.ok(merge...)
	over := decode[auditReport](t, p.exits(8, "", "audit", second, "--json").stdout)
	if over.Verdict != audit.Qualified || len(over.Overruns) != 1 || len(over.Overruns[0].Groups) != 300 || len(over.Dependent) != 300 || !over.Rerun.Whole {
		t.Errorf("after the merge the audit gives %+v, %+v", over, over.Recount)
	}
	if shown := decode[jobStatus](t, p.run("status", second, "--json").stdout); len(shown.Exposed[299]) != 1 {
		t.Errorf("the status names the documents of %d groups", len(shown.Exposed))
	}
	p.ok("delete", id, "--yes", "--with-reruns")
	p.exits(6, "already sent", submit...)
}

func checkSealedResultsAreInOrder(t *testing.T, c *client.Client, status jobStatus) {
	list := func(from client.Task) (tasks []client.Task, inputs []uint32) {
		for result, err := range c.SealedResults(t.Context(), status.ID, from) {
			must(t, err)
			tasks, inputs = append(tasks, result.Task), append(inputs, result.Inputs...)
		}
		return tasks, slices.Compact(slices.Sorted(slices.Values(inputs)))
	}
	for _, first := range []client.Task{client.GroupTask(0), client.CombineTask(0)} {
		all, inputs := list(first)
		if !slices.IsSorted(all) || len(all)+len(inputs) < 300 || first.IsCombine() && len(inputs) != 300 {
			t.Fatalf("from %v the results are %v, over %v", first, all, inputs)
		}
		for _, skipped := range []int{1, len(all) / 2, len(all) - 1} {
			if rest, _ := list(all[skipped]); !slices.Equal(rest, all[skipped:]) {
				t.Errorf("from %v the results are %v", all[skipped], rest)
			}
		}
	}
}

func TestLargeResultsOfSlicesAreCompletedByARerunOfWhatFailed(t *testing.T) {
	t.Parallel()
	p, texts := newSlicingCluster(t), numbered(0, 200)
	texts[0] += " " + hexNoise(0, 900<<10)[:900<<10]
	input := []string{folderOf(t, texts), "--group-size", "1", "--function", fileOf(t, "f.wasm", string(functiontest.Reactor(t, functiontest.Alone)))}
	want := p.ok(append([]string{"try", "--result-bytes", "1048576"}, input...)...)
	p.addWorkers("w", 6)
	first := p.ok(append([]string{"submit", "--result-bytes", "400000", "--cap", "100%"}, input...)...)
	if status := p.awaitJob(first, archived); len(status.Slices) != 2 {
		t.Fatalf("the job is %+v", status)
	}
	p.exits(7, "1 in all", "results", first)
	// The folder's sample is read back from the cluster.
	must(t, os.Remove(filepath.Join(p.home, "jobs", first, "sample")))
	second := p.ok("rerun", first, "--failed", "--result-bytes", "1048576", "--wait")
	if status := p.awaitJob(second, archived); status.Skipped != 199 || p.ok("results", second) != want {
		t.Errorf("the rerun is %+v, or has other rows than a local run", status)
	}
	p.checkSinceGivesAll(second)
	if report := ask[auditReport](p, "audit", second); report.Verdict != audit.Verified || report.Rerun.Skipped != 199 {
		t.Errorf("the audit gives %+v, %+v", report, report.Recount)
	}
}

// A hookedIndex shows each group's place to a hook before it is read.
type hookedIndex struct {
	groups [][]client.Document
	hook   func(place int) error
}

func (x hookedIndex) Measure(place int) (int, int64) { return 1, int64(len(x.groups[place][0].Bytes)) }

func (x hookedIndex) Reader(context.Context) func(int) ([]client.Document, error) {
	return func(place int) ([]client.Document, error) { return x.groups[place], x.hook(place) }
}

func singleGroups(from, count int) (groups [][]client.Document) {
	for i, text := range numbered(from, count) {
		groups = append(groups, []client.Document{{ID: documentID(from + i), Bytes: []byte(text)}})
	}
	return groups
}

func checkAllAreAccepted(t *testing.T, c *client.Client, j *client.Job, groups [][]client.Document) {
	t.Helper()
	status, err := c.Wait(t.Context(), j.ID())
	must(t, err)
	count := 0
	for label, err := range c.Labels(t.Context(), j) {
		if must(t, err); label.State != client.Accepted || label.ID != groups[count][0].ID {
			t.Fatalf("row %d is %+v", count, label)
		}
		count++
	}
	if count != len(groups) || len(status.Slices) != 3 {
		t.Errorf("there are %d rows, and the job is %+v", count, status)
	}
}

func TestAProgramsUploadInSlicesIsCarriedOnAfterOneSliceIsSettled(t *testing.T) {
	t.Parallel()
	p := newSlicingCluster(t)
	p.addWorkers("w", 5)
	c, index := clientOf(t, p.ok("login", "--share")), &hookedIndex{groups: singleGroups(0, 300)}
	in := client.Input{Groups: 300, Index: index, Fingerprint: [32]byte{1}}
	root, olderRoot := t.TempDir(), t.TempDir()
	j, err := client.NewJob(root, in, client.JobOptions{Cap: client.Percent(100)})
	must(t, err)
	must(t, os.CopyFS(olderRoot, os.DirFS(root)))

	var isOpen atomic.Bool
	broken := errors.New("the disk is gone")
	index.hook = func(place int) error {
		if !isOpen.Load() || place != int(j.InputGroup(299)) {
			return nil
		}
		for status, err := range c.Follow(t.Context(), j.ID()) {
			if err != nil || status.Slices[0].Settled {
				return cmp.Or(err, broken)
			}
		}
		return broken
	}
	if _, err := c.Submit(t.Context(), j, in, func(client.Progress) { isOpen.Store(true) }); !errors.Is(err, broken) {
		t.Fatalf("the upload gives %v", err)
	}
	if tally, err := c.Tally(t.Context(), j); err != nil || tally.Missing < 100 || tally.Missing > 200 {
		t.Errorf("meanwhile the rows are %+v, %v", tally, err)
	}
	index.hook = func(int) error { return nil }
	if status, err := c.Submit(t.Context(), j, in, nil); err != nil || status.Stored != 300 {
		t.Fatalf("the repeat gives %+v, %v", status, err)
	}
	checkAllAreAccepted(t, c, j, index.groups)

	// This copy of the folder is from before the cluster chose the slices.
	older, err := client.OpenJob(filepath.Join(olderRoot, j.ID().String()))
	must(t, err)
	opened := 0
	for result, err := range c.Results(t.Context(), older, client.GroupTask(0)) {
		must(t, err)
		opened += min(1, len(result.Plain))
	}
	if opened != 300 {
		t.Errorf("an older copy of the folder opens %d results", opened)
	}
	_, err = c.Submit(t.Context(), older, in, nil)
	must(t, err)
	checkAllAreAccepted(t, c, older, index.groups)

	groups := singleGroups(1000, 300)
	sealed, err := client.NewJob(root, client.InputOf(groups), client.JobOptions{Cap: client.Percent(100)})
	must(t, err)
	must(t, errors.Join(c.Cut(t.Context(), sealed), sealed.Seal(t.Context(), client.InputOf(groups), nil)))
	_, err = c.Submit(t.Context(), sealed, client.Input{}, nil)
	must(t, err)
	checkAllAreAccepted(t, c, sealed, groups)
}
