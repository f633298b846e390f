package sim

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
)

// changeStore gives change the store's contents, behind the servers' backs.
func (w *world) changeStore(change func(blobs map[string][]byte)) {
	w.bucket.mu.Lock()
	defer w.bucket.mu.Unlock()
	change(w.bucket.blobs)
}

func (w *world) storeNow() (now map[string][]byte) {
	w.changeStore(func(blobs map[string][]byte) { now = maps.Clone(blobs) })
	return now
}

func (w *world) takeStoreBack(to map[string][]byte) {
	w.changeStore(func(blobs map[string][]byte) {
		clear(blobs)
		maps.Copy(blobs, to)
	})
}

// expectStoreAsAt demands that the store has what it had, and no more, under the keys that contain any of some words.
func (w *world) expectStoreAsAt(then map[string][]byte, words ...string) {
	now := w.storeNow()
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(now)), maps.Keys(then)) {
		resealed := strings.HasPrefix(key, "logs/") && len(now[key]) == len(then[key])
		if !resealed && !bytes.Equal(now[key], then[key]) && slices.ContainsFunc(words, func(word string) bool { return strings.Contains(key, word) }) {
			w.failf("%s has %d bytes, and had %d others", key, len(now[key]), len(then[key]))
		}
	}
}

// loseWithAllCopies takes the blobs under a prefix from the store, and every copy from the ledgers.
func (w *world) loseWithAllCopies(prefix string) {
	w.changeStore(func(blobs map[string][]byte) {
		maps.DeleteFunc(blobs, func(key string, _ []byte) bool { return strings.HasPrefix(key, prefix) })
	})
	for _, p := range w.ledgers {
		w.demand(os.RemoveAll(filepath.Join(p.volume.dir, "copies")), "removing copies")
	}
}

// copiesOf counts the ledgers' copies of the blobs under a prefix.
func (w *world) copiesOf(prefix string) (count int) {
	for _, p := range w.ledgers {
		for _, path := range must.Get(filepath.Glob(filepath.Join(p.volume.dir, "copies", "*"))) {
			if content, _ := os.ReadFile(path); bytes.HasPrefix(content, []byte("capline-copy 1 "+prefix)) {
				count++
			}
		}
	}
	return count
}

func TestAStoreThatLosesItsLastWritesLosesNothingThatWasConfirmed(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		deleted := w.finish(w.customer)
		w.resultsOf(deleted)
		before := w.storeNow()
		w.demand(w.customer.Delete(w.ctx, deleted.ID()), "deleting")
		_, newcomer := w.account(client.Customer, "newcomer")
		w.finish(newcomer)
		kept := w.finish(w.customer)
		shown := w.resultsOf(kept)
		time.Sleep(8 * time.Minute)
		confirmed := w.storeNow()

		w.takeStoreBack(before)
		if !slices.Equal(w.resultsOf(kept), shown) {
			w.failf("the results have changed")
		}
		_, err := w.customer.Transcript(w.ctx, kept.ID())
		w.demand(err, "reading the transcript of a job whose manifest the store lost")
		time.Sleep(time.Minute)
		w.expectStoreAsAt(confirmed, "archives/", "keys/", "claims/", deleted.ID().String())
		w.awaitWhole()
		w.finish(newcomer)
		if time.Sleep(12 * time.Minute); w.copiesOf("") > 0 {
			w.failf("%d copies stay", w.copiesOf(""))
		}
	})
}

func TestAJobWhoseInputTheStoreLosesStandsStillAndSaysWhy(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		before := w.storeNow()
		j, err := w.submit(w.ctx, w.customer)
		w.demand(err, "submitting")
		if w.copiesOf("keys/")+w.copiesOf("jobs/") > 0 {
			w.failf("a ledger has copied the job's key or input")
		}
		var restarts []func()
		for _, p := range w.servers() {
			restarts = append(restarts, kill(p))
		}
		w.takeStoreBack(before)
		inTurn(restarts...)()
		w.volunteer(2)
		time.Sleep(time.Minute)
		if status := must.Get(w.customer.Status(w.ctx, j.ID())); status.Grants > 0 || !strings.Contains(status.Reason, "blob store") {
			w.failf("the job is %s (%s), with %d grants", status.State, status.Reason, status.Grants)
		}
		w.finish(w.customer)
	})
}

func TestARestoreOutlastsTheStoresLosingItsTombstonesAndItsLogs(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		_, err := w.submit(w.ctx, w.customer) // With no volunteer, its key stays.
		w.demand(err, "submitting")
		w.backUp()
		restore := func() (stopped map[string][]byte) {
			var restarts []func()
			for _, p := range w.ledgers {
				restarts = append(restarts, kill(p))
			}
			stopped = w.storeNow()
			w.install(w.backups[0])
			inTurn(restarts...)()
			w.awaitWhole()
			return stopped
		}
		ended := w.ledgers[0].config.Vault().Incarnation().String()
		before := restore()
		w.account(client.Owner, "newcomer")
		time.Sleep(time.Minute)
		confirmed := w.storeNow()

		w.takeStoreBack(before)
		w.changeStore(func(blobs map[string][]byte) { // A cluster whose first marks are lost stops, and says so.
			for key, value := range confirmed {
				if strings.Contains(key, "mark") && !strings.Contains(key, ended) {
					blobs[key] = value
				}
			}
		})
		time.Sleep(2 * time.Minute)
		w.expectStoreAsAt(confirmed, ended, "/life")
		restore()
		if owners := must.Get(w.operator.Accounts(w.ctx, client.Owner)); len(owners) != 1 {
			w.failf("the next restore has the owners %v", owners)
		}
	})
}

func TestADeletionReachesTheCopiesOfALedgerThatWasDown(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		for _, p := range w.ledgers {
			j := w.finish(w.customer)
			archives := "archives/" + j.ID().String()
			if w.resultsOf(j); w.copiesOf(archives) != 2 {
				w.failf("the results are shown with %d copies", w.copiesOf(archives))
			}
			restart := kill(p)
			w.insist("deleting", func() error { return w.customer.Delete(w.ctx, j.ID()) })
			w.bucket.watch(func(_ *host, a access) {
				if a.writes && strings.HasPrefix(a.key, archives+"/") {
					w.failf("%s is written again", a.key)
				}
			})
			restart()
			if time.Sleep(time.Minute); w.copiesOf(archives) > 0 {
				w.failf("a copy stays")
			}
		}
	})
}

func TestTheStatusNamesAJobWhoseArchiveIsLostUntilThatIsPutBackOrDeleted(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		j := w.finish(w.customer)
		time.Sleep(12 * time.Minute)
		sound := w.storeNow()
		key := slices.DeleteFunc(slices.Collect(maps.Keys(sound)), func(key string) bool { return !strings.HasPrefix(key, "archives/"+j.ID().String()) })[0]
		unreadable := "the results of job " + j.ID().String() + " cannot be read"

		w.changeStore(func(blobs map[string][]byte) { blobs[key] = make([]byte, len(blobs[key])) })
		if _, err := w.customer.Transcript(w.ctx, j.ID()); client.CodeOf(err) != client.Damaged {
			w.failf("reading it: %v", err)
		}
		time.Sleep(time.Minute)
		w.expectProblem(unreadable)
		w.changeStore(func(blobs map[string][]byte) { blobs[key] = sound[key] })
		w.awaitWhole()

		w.changeStore(func(blobs map[string][]byte) { delete(blobs, key) })
		time.Sleep(time.Minute)
		w.expectProblem(unreadable)
		w.demand(w.customer.Delete(w.ctx, j.ID()), "deleting")
		w.awaitWhole()
	})
}

func TestASlowArchiveIsNamedAndHoldsUpNoOther(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		var jobs []*client.Job
		for range 3 * len(w.health().Layout.Groups) { // Several go to each shard.
			j, err := w.submit(w.ctx, w.customer)
			w.demand(err, "submitting")
			jobs = append(jobs, j)
		}
		var slow atomic.Pointer[client.Job] // the first to be archived
		var arrived atomic.Bool
		w.bucket.watch(func(_ *host, a access) {
			if i := slices.IndexFunc(jobs, func(j *client.Job) bool { return strings.HasPrefix(a.key, "archives/"+j.ID().String()) }); i >= 0 {
				for slow.CompareAndSwap(nil, jobs[i]); slow.Load() == jobs[i] && !arrived.Load(); {
					time.Sleep(time.Second)
				}
			}
		})
		w.volunteer(2)
		time.Sleep(time.Minute)
		w.expectProblem("the results of job " + slow.Load().ID().String() + " cannot be read")
		for _, j := range jobs {
			if status := must.Get(w.customer.Status(w.ctx, j.ID())); status.Archived == (j == slow.Load()) {
				w.failf("a job that is %s is archived: %t", status.State, status.Archived)
			}
		}
		arrived.Store(true)
		w.resultsOf(slow.Load())
		w.awaitWhole()
	})
}

func TestARerunWhoseManifestTheStoreLosesFinishesOrNamesTheStore(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		first := w.finish(w.customer)
		w.resultsOf(first)
		w.bucket.watch(func(_ *host, a access) {
			if name, spare := strings.CutPrefix(a.key, "archives/manifests/"); spare && a.writes {
				w.changeStore(func(blobs map[string][]byte) { delete(blobs, "jobs/"+strings.Replace(name, "/", "/manifests/", 1)) })
			}
		})
		rerun, err := w.customer.Rerun(w.ctx, first, client.RerunOptions{Name: "again"})
		w.demand(err, "running again")
		time.Sleep(2 * time.Minute)
		if status := must.Get(w.customer.Status(w.ctx, rerun.Job.ID())); status.State != client.Finished && !strings.Contains(status.Reason, "blob store") {
			w.failf("the rerun is %s: %s", status.State, status.Reason)
		}
	})
}

func TestASubmitWhoseListIsLostWithItsCopiesSaysSoAndCanBeRepeated(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		mend := w.refuse(refusal{prefix: "clusters/claims/"})
		time.AfterFunc(5*time.Second, func() {
			w.loseWithAllCopies("archives/sent/")
			mend()
		})
		input := client.InputOf([][]client.Document{{{ID: "a", Bytes: []byte("a text")}}})
		j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100)}))
		if _, err := w.customer.Submit(w.ctx, j, input, nil); err == nil || !strings.Contains(err.Error(), "the cluster has lost it") {
			w.failf("the submit gives %v", err)
		}
		_, err := w.customer.Submit(w.ctx, j, input, nil)
		w.demand(err, "submitting again")
	})
}

func TestARefusedSubmitLeavesTheSpareManifestThatAnotherCallMayOpenTheJobWith(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		var isLowered atomic.Bool
		w.bucket.watch(func(_ *host, a access) { // An earlier quota would refuse the job before it had a spare.
			if a.writes && strings.HasPrefix(a.key, "archives/manifests/") && !isLowered.Swap(true) {
				w.demand(w.operator.SetQuota(w.ctx, client.QuotaRequest{Stored: new(int64(1))}), "setting a quota")
			}
		})
		j, err := w.submit(w.ctx, w.customer)
		isSpare := func(key string) bool { return strings.HasPrefix(key, "archives/manifests/"+j.ID().String()) }
		if client.CodeOf(err) != client.Refused || !slices.ContainsFunc(slices.Collect(maps.Keys(w.storeNow())), isSpare) {
			w.failf("the submit gives %v, or its spare has gone", err)
		}
	})
}

func TestAnUploadWhoseManifestTheStoreLosesNamesTheStore(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		var manifest string
		w.bucket.watch(func(_ *host, a access) {
			w.changeStore(func(blobs map[string][]byte) {
				if name, spare := strings.CutPrefix(a.key, "archives/manifests/"); spare && a.writes {
					manifest = "jobs/" + strings.Replace(name, "/", "/manifests/", 1)
				}
				delete(blobs, manifest) // also when the submit sends it again
			})
		})
		j, err := w.submit(w.ctx, w.customer)
		time.Sleep(time.Minute)
		if status := must.Get(w.customer.Status(w.ctx, j.ID())); !strings.Contains(status.Reason, "the blob store has lost the job's manifest") {
			w.failf("the submit gives %v, and the job is %s: %s", err, status.State, status.Reason)
		}
	})
}
