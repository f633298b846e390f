package replay

import (
	"bytes"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/base/words"
	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/lab/hostile"
	"capline/internal/migrate"
	"capline/internal/migrate/exchange"
	"capline/internal/migrate/job"
	earlier "capline/internal/migrate/roster"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	proto "capline/internal/proto/job"
)

// cuts is how many times each recorded log is upgraded, each time at another entry.
const cuts = 12

// An upgrade is a shard of the release that has been stopped, and what its machines were sent.
type upgrade struct {
	released *shard.State
	sent     map[reading]bool
	// last has the last reply to each machine.
	last map[ident.Machine]shard.Outcome
}

type reading struct {
	job        ident.Job
	enrollment ident.Enrollment
	group      uint32
}

func (u *upgrade) apply(command []byte) {
	for _, o := range u.released.Apply(command, true) {
		u.last[o.Machine] = o
		for _, grant := range o.Grants {
			for _, group := range groupsUnder(grant.Task, grant.Inputs) {
				u.sent[reading{o.Order.ID, o.Enrollment, group}] = true
			}
		}
	}
}

func groupsUnder(task ident.Task, inputs []uint32) []uint32 {
	if task.IsCombine() {
		return inputs
	}
	return []uint32{task.Index()}
}

func eachShardLog(t *testing.T, pattern string, test func(*testing.T, recording)) {
	paths, err := filepath.Glob(filepath.Join("testdata", pattern+".gob.gz"))
	must(t, err)
	for _, path := range paths {
		for _, r := range load(t, path) {
			if strings.HasPrefix(r.Name, "shard") {
				t.Run(filepath.Base(path)[:7]+" "+r.Name, func(t *testing.T) { t.Parallel(); test(t, r) })
			}
		}
	}
}

func restored(t *testing.T, stored []byte) (*migrate.Machine, *kernel.Kernel) {
	m := newKernel()
	must(t, m.Restore(bytes.NewReader(stored)))
	return m.Machine, m.kernel
}

func TestAShardConvertsWholeWhereverItsLogIsCut(t *testing.T) {
	eachShardLog(t, "*", func(t *testing.T, r recording) {
		u := upgrade{shard.New(), map[reading]bool{}, map[ident.Machine]shard.Outcome{}}
		must(t, u.released.Restore(bytes.NewReader(r.Snapshots[0])))
		replaying, _ := restored(t, r.Snapshots[0])
		for i, command := range r.Commands {
			u.apply(command)
			replaying.Apply(command, false)
			if (i+1)*cuts/len(r.Commands) == i*cuts/len(r.Commands) {
				continue
			}
			// A replica that is killed before its first new entry comes back to this snapshot, and one killed after it to the next.
			before := snapshot(t, replaying)
			if !bytes.Equal(before, snapshot(t, u.released)) {
				t.Fatalf("after %d entries of the release, the snapshot is not the release's", i+1)
			}
			m, k := restored(t, before)
			m.Apply(kernel.NewEntry(nil), true)
			after := snapshot(t, m)
			if again, _ := restored(t, after); !bytes.HasPrefix(after, []byte(kernel.SnapshotHeader)) || !bytes.Equal(snapshot(t, again), after) {
				t.Fatalf("after %d entries, the converted shard does not survive a restart", i+1)
			}
			if i+1 == len(r.Commands) {
				if replaying.Apply(kernel.NewEntry(nil), false); !bytes.Equal(snapshot(t, replaying), after) {
					t.Fatal("a replica that never restarted converts to another state")
				}
			}
			u.compare(t, k)
		}
	})
}

func (u *upgrade) compare(t *testing.T, k *kernel.Kernel) {
	t.Helper()
	if k.Version() != u.released.Version() || k.MergeCount() != u.released.MergeCount() || len(k.Jobs()) != len(u.released.Jobs()) {
		t.Fatal("the shard has lost its place in the directory")
	}
	charged := map[reading]bool{}
	for i, old := range u.released.Jobs() {
		j := k.Jobs()[i]
		compareJobs(t, old, j)
		for n := range j.Attempts() {
			e, task := j.Attempt(n)
			for _, group := range groupsUnder(task, old.Inputs(task)) {
				charged[reading{old.Order().ID, k.Owner(e), group}] = true
			}
		}
	}
	for sent := range u.sent {
		if sent.enrollment = k.Owner(sent.enrollment); k.Job(sent.job) != nil && !charged[sent] {
			t.Fatalf("keys went out that are no longer charged: %+v", sent)
		}
	}
	for machine, last := range u.last {
		seq, barred := k.Seq(machine)
		if seq < last.Seq {
			t.Fatalf("machine %d has spent %d, and may draw again from %d", machine, last.Seq, seq)
		}
		if len(last.Grants) == 0 || k.Job(last.Order.ID) == nil || barred || k.Barred(last.Enrollment) {
			continue
		}
		same := func(held kernel.Held, grant exchange.Grant) bool {
			return held == kernel.Held{Job: k.Job(last.Order.ID).Number(), Task: grant.Task}
		}
		if e, held := k.Holdings(machine); e != last.Enrollment || !slices.EqualFunc(held, last.Grants, same) {
			t.Fatalf("machine %d was sent %v, and holds %v", machine, last.Grants, held)
		}
	}
}

func compareJobs(t *testing.T, old *job.Job, j *kernel.Job) {
	t.Helper()
	was, is := old.Status(), jobstatus.Of(j)
	if note := proto.ReadNote(j.Note()); note.Failing != "" && !j.Ended() && j.Dealing() {
		is.State, is.Hold, is.Reason, is.Notice = proto.Held, proto.HoldFailing, was.Reason, is.Notice+1 // as a leader's policy adds
	} else if note.Failing != "" {
		is.Notice++
	} else if was.Hold == job.HoldOwners {
		was.State, was.Hold, was.Reason = job.Running, "", is.Reason // the policy finds that out anew
	}
	was.Reason = withEveryFinding(was, is.Terms.Cap)
	if strings.Contains(was.Reason, "tasks were given up:") {
		was.Reason, is.Reason = strings.Split(was.Reason, ":")[0], strings.Split(is.Reason, ":")[0] // the causes have new words
	}
	var overruns []any
	for _, o := range was.Overruns {
		overruns = append(overruns, o.Current())
	}
	released := fmt.Sprint(was.State, was.Hold, was.Notice, was.Limit, was.Accepted, was.Failed, was.Combines, was.CombinesAccepted, was.Grants, was.Reads,
		was.Owners, overruns, was.Dependent, was.Disputed, was.OpenedMs, was.EndedMs, was.Reason, old.Exposures(), slices.Collect(old.Results()))
	converted := fmt.Sprint(is.State, is.Hold, is.Notice, j.Limit(), is.Accepted, is.Failed, is.Combines, is.CombinesAccepted, is.Grants, is.Reads,
		is.Owners, is.Overruns, is.Dependent, is.Disputed, is.OpenedMs, is.EndedMs, is.Reason, slices.Collect(j.Exposures()), resultsOf(t, j))
	must(t, firstDifference(strings.ReplaceAll(released, "} {", "\n"), strings.ReplaceAll(converted, "} {", "\n")))
	if records := old.Transcript(); len(j.Transcript()) < len(records) || !slices.EqualFunc(records, j.Transcript()[:len(records)], bytes.Equal) {
		t.Fatal("the transcript does not carry on from the records that may have been signed")
	}
}

// withEveryFinding is the release's reason in today's words. The release named only the first finding, and had no singular.
func withEveryFinding(was job.Status, most uint32) string {
	if was.Hold != job.HoldOverrun {
		return strings.Replace(was.Reason, "did not confirm 1 accepted results", "did not confirm 1 accepted result", 1)
	}
	shown, advice, _ := strings.Cut(was.Reason, ";")
	open := slices.DeleteFunc(slices.Clone(was.Overruns), func(o job.Overrun) bool { return o.Acknowledged })
	for _, o := range open[1:min(len(open), 3)] {
		shown += fmt.Sprintf(", and that one owner has read %d groups, which is over the cap of %d", len(o.Groups), most)
		advice = strings.Replace(advice, "that owner", "those owners", 1)
	}
	if len(open) > 3 {
		shown += ", and that there is more, which the status lists"
	}
	if len(was.Disputed) > 0 {
		advice += ", and with " + words.Count(len(was.Disputed), "result") + " marked as disputed"
	}
	return shown + ";" + advice
}

// resultsOf gives them in the release's form.
func resultsOf(t *testing.T, j *kernel.Job) (all []job.Result) {
	for _, from := range []ident.Task{ident.GroupTask(0), ident.CombineTask(0)} {
		page, _, _ := j.Results(from, 1<<30)
		must(t, proto.ReadResults(page, func(r proto.Result) error {
			all = append(all, job.Result{Task: r.Task, Sealed: r.Sealed, Failure: exchange.Failure(r.Failure), Disputed: r.Disputed, Inputs: r.Inputs})
			return nil
		}))
	}
	return all
}

// The rig panics if a promise is broken, counting all that the release gave out.
func TestConvertedJobsKeepThePromisesAndFinish(t *testing.T) {
	eachShardLog(t, "84cb0bb", func(t *testing.T, r recording) {
		for _, at := range slices.Sorted(maps.Keys(r.Snapshots)) {
			m, k := restored(t, r.Snapshots[at])
			if m.Convert(); len(k.Jobs()) == 0 || k.Machines() == 0 {
				continue
			}
			rig := hostile.Adopt(uint64(at), k)
			rig.Storm(100)
			for _, run := range rig.Runs {
				if run.Job.Order().Terms.HighestLimit() > 0 {
					rig.Finish(run)
				}
			}
		}
	})
}

func TestAnArchiveOfTheReleaseTakesLaterMergesAsTheReleaseDid(t *testing.T) {
	eachShardLog(t, "84cb0bb", func(t *testing.T, r recording) {
		released := shard.New()
		must(t, released.Restore(bytes.NewReader(r.Snapshots[0])))
		for _, command := range r.Commands {
			released.Apply(command, false)
		}
		var archives [][]byte
		for _, j := range released.Jobs() {
			j.Cancel("archived")
			archives = append(archives, snapshot(t, j))
		}
		merges := append(released.HandOn().Merges, roster.Merge{1, 2, 3}, roster.Merge{4, 5, 6, 7, 8, 9, 10, 11, 1})
		var oldMerges []earlier.Merge
		for _, merge := range merges {
			oldMerges = append(oldMerges, earlier.Merge(merge))
		}
		for _, archive := range archives {
			old, err := job.LoadArchive(bytes.NewReader(archive), oldMerges)
			must(t, err)
			j, err := migrate.LoadArchive(bytes.NewReader(archive), merges, nil)
			must(t, err)
			if compareJobs(t, old, j); len(j.Transcript()) != len(old.Transcript()) || migrate.CanCatchUp(j) {
				t.Fatal("the transcript would fork from one that the release has signed")
			}
			again, err := migrate.LoadArchive(bytes.NewReader(snapshot(t, j)), merges, nil)
			must(t, err)
			compareJobs(t, old, again)
			if _, err := migrate.LoadArchive(bytes.NewReader(archive[:len(archive)-1]), merges, nil); err == nil {
				t.Fatal("an archive that is cut short loads")
			}
		}
	})
}

func TestAnArchiveOfTheReleaseKeepsItsOwnMergesWhateverTheDirectoryHas(t *testing.T) {
	eachShardLog(t, "84cb0bb", func(t *testing.T, r recording) {
		released := shard.New()
		must(t, released.Restore(bytes.NewReader(r.Snapshots[0])))
		for _, command := range r.Commands {
			released.Apply(command, false)
		}
		own, later := []roster.Merge{{1, 2, 3}}, roster.Merge{4, 5, 6, 7, 8, 9, 10, 11, 1}
		for _, j := range released.Jobs() {
			j.Cancel("archived")
			j, err := job.LoadArchive(bytes.NewReader(snapshot(t, j)), []earlier.Merge{earlier.Merge(own[0])})
			must(t, err)
			for _, news := range [][]roster.Merge{nil, {later}} {
				want, err := migrate.LoadArchive(bytes.NewReader(snapshot(t, j)), append(own, news...), nil)
				must(t, err)
				got, err := migrate.LoadArchive(bytes.NewReader(snapshot(t, j)), news, nil)
				if must(t, err); !bytes.Equal(snapshot(t, got), snapshot(t, want)) {
					t.Errorf("where the directory has only %v, the job has %v and not %v", news, got.Merges(), want.Merges())
				}
			}
		}
	})
}

func TestAJobThatTheReleaseTookButNeverOpenedIsWhollyStored(t *testing.T) {
	k := new(kernel.Kernel)
	uploaded, uploading := proto.Order{ID: ident.Job{1}, Terms: hostile.Terms(9, 3)}, proto.Order{ID: ident.Job{2}, Terms: hostile.Terms(9, 3)}
	uploaded.Terms.Documents = 0
	migrate.Shard(k).Apply(kernel.NewEntry(nil).Follow(&feed.Update{To: 1, Open: []proto.Order{uploaded, uploading}}), true)
	if old, today := k.Job(uploaded.ID).Counts().Stored, k.Job(uploading.ID).Counts().Stored; old != 9 || today != 0 {
		t.Fatalf("the release's job has %d groups stored, and today's %d", old, today)
	}
}

func TestAnEntryOfTheReleaseAfterTheUpgradeStopsTheReplicaAndSaysWhy(t *testing.T) {
	m := migrate.Shard(new(kernel.Kernel))
	m.Apply(kernel.NewEntry(nil), false)
	defer func() {
		if why := fmt.Sprint(recover()); !strings.Contains(why, "upgrade them all") {
			t.Fatalf("the replica goes on, or stops with %q", why)
		}
	}()
	m.Apply(shard.NewCommand(nil, time.Time{}, 0, true), false)
}

// BenchmarkConvert times the pause at the first new entry, for a job of 600,000 groups that 22,000 owners have half done.
func BenchmarkConvert(b *testing.B) {
	f := shardtest.New(1)
	f.Enroll(22_000, 1)
	j := f.Submit(shardtest.Terms(600_000, 3000))
	f.RunUntil(time.Hour, func() bool { return j.Status().Accepted >= 300_000 })
	var stored bytes.Buffer
	if err := f.Shard.Snapshot()(&stored); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		b.StopTimer()
		m := newKernel()
		if err := m.Restore(bytes.NewReader(stored.Bytes())); err != nil {
			b.Fatal(err)
		}
		b.StartTimer()
		m.Convert()
	}
}
