package sim

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/muster"
	"capline/internal/worker/agent"
)

func (w *world) revoke(names ...string) {
	w.demand(w.operator.SetStanding(w.ctx, client.StandingRequest{Role: client.Owner, Standing: client.Revoked, Names: names}), "revoking")
}

// finishAfterTheStop is finish, for a customer who may be stopped once.
func (w *world) finishAfterTheStop() *client.Job {
	j, err := w.submit(w.ctx, w.customer)
	if client.CodeOf(err) == client.Refused {
		j, err = w.submit(w.ctx, w.customer)
	}
	w.demand(err, "submitting")
	w.awaitEnd(j)
	return j
}

func TestAnOldStoreIsShownThoughTheLastRestoresInquestWasStillOpen(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 5)
		w.awaitEnd(w.finish(w.customer))
		w.backUp()
		fleet[2:].kill()
		w.restoreFrom(0)
		w.revoke("owner2", "owner3", "owner4")
		upload, before := w.finishAfterTheStop(), w.takeImage()
		w.awaitEnd(must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job)
		back, keys := fleet[:2].kill(), fleet.keys()
		w.putBack(before)()
		w.restoreFrom(0)
		back()
		time.Sleep(30 * time.Second)
		_, err := w.customer.Rerun(w.ctx, upload, client.RerunOptions{Name: "again"})
		if time.Sleep(30 * time.Second); client.CodeOf(err) != client.Refused || fleet.keys() > keys {
			w.failf("a rerun gives %v", err)
		}
	})
}

func TestAMachineThatSleptThroughAKnownLossCondemnsNoLaterRestore(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.backUp()
		// With only four awake, a job would have no read to spare under half its cap, and might rightly wait for the sleeper.
		fleet, before := w.addKeepers("owner", 6), w.takeImage()
		w.awaitEnd(w.finish(w.customer))
		time.Sleep(2 * time.Minute)
		wakes, back := fleet[:1].kill(), fleet[1:].kill()
		w.putBack(before)()
		w.restoreFrom(0)
		back()
		upload := w.finishAfterTheStop()
		w.restoreFrom(0)
		wakes()
		time.Sleep(time.Minute)
		w.vouch()
		rerun, err := w.customer.Rerun(w.ctx, upload, client.RerunOptions{})
		w.demand(err, "running a later upload again")
		w.awaitEnd(rerun.Job)
	})
}

func TestAJobThatTurnsUpAfterItsLossWasWrittenOffIsNotRunAgain(t *testing.T) {
	t.Parallel()
	for backup, name := range []string{"only the log has it", "the backup has it too"} {
		t.Run(name, func(t *testing.T) {
			play(t, 3, func(w *world) {
				w.open()
				fleet := w.addKeepers("owner", 5)
				w.backUp()
				monday, upload := w.takeImage(), w.finish(w.customer)
				w.awaitEnd(upload)
				w.backUp()
				tuesday := w.storeNow()
				w.awaitEnd(must.Get(w.customer.Rerun(w.ctx, upload, client.RerunOptions{})).Job)
				back := fleet.kill()
				w.putBack(monday)()
				w.restoreFrom(0)
				back()
				later := w.finishAfterTheStop()
				w.changeStore(func(blobs map[string][]byte) {
					for key, found := range tuesday {
						if blobs[key] == nil && !strings.HasPrefix(key, "clusters/") && !strings.Contains(key, "marks/") {
							blobs[key] = found
						}
					}
				})
				w.restoreFrom(backup)
				time.Sleep(time.Minute)
				want := []client.Code{client.NotFound, client.Refused}[backup] // Pieces that no head names are not read.
				if _, err := w.customer.Rerun(w.ctx, upload, client.RerunOptions{Name: "again"}); client.CodeOf(err) != want {
					w.failf("a rerun gives %v", err)
				}
				_, err := w.customer.Rerun(w.ctx, later, client.RerunOptions{})
				w.demand(err, "running a later upload again")
			})
		})
	}
}

func TestAnOldDoubtHoldsOnlyTheUploadsFromBeforeIt(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		gone := w.addKeepers("owner", 3)
		_, earlier := w.imageBeforeAJob(gone)
		gone.kill()
		killAll(w.servers())()
		time.Sleep(2 * muster.Patience)
		w.revoke("owner0", "owner1", "owner2")
		fleet := w.addKeepers("newcomer", 5)
		_, later := w.imageBeforeAJob(fleet)
		back := fleet.kill()
		killAll(w.servers())()
		time.Sleep(2 * muster.Patience)
		back()
		fleet.order((*agent.Agent).Resume)
		time.Sleep(time.Minute)
		if must.Get(w.customer.Status(w.ctx, later.ID())).State != client.Finished || must.Get(w.customer.Status(w.ctx, earlier.ID())).Grants > 0 {
			w.failf("only the earlier job should wait")
		}
	})
}

func TestANewerBackupBringsBackNoVoidTag(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.account(client.Owner, "mallory")
		w.backUp()
		must.Get(w.operator.SetTags(w.ctx, client.TagsRequest{Names: []string{"mallory"}, Give: []string{theTag}}))
		w.backUp()
		w.restoreWithout("logs/")
		w.awaitWhole()
		w.restoreFrom(1)
		if tags := must.Get(w.operator.Accounts(w.ctx, client.Owner))[0].Tags; len(tags) > 0 {
			w.failf("the owner has the tags %v", tags)
		}
	})
}

func TestAJobWithNoArchiveThatLostLogsForgotCanBeDeleted(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.backUp()
		j := must.Get(w.submit(w.ctx, w.customer))
		w.restoreWithout("logs/")
		w.awaitWhole()
		w.demand(w.customer.Delete(w.ctx, j.ID()), "deleting")
		for key := range w.storeNow() {
			if strings.HasPrefix(key, "jobs/"+j.ID().String()) {
				w.failf("%s stays", key)
			}
		}
	})
}

// The placers' store never gets the restored ledgers' signpost, as if those wrote it to another copy.
func TestNoCallReachesLedgersThatWereRestoredOnAnotherCopyOfTheStore(t *testing.T) {
	play(t, 3, func(w *world) {
		var placersHave map[string][]byte
		w.otherStore = func(p *process) blob.Store {
			if strings.HasPrefix(p.host.name, "placer") {
				return formerSignpost{storeLine{p, w.bucket}, &placersHave}
			}
			return storeLine{p, w.bucket}
		}
		w.open()
		w.backUp()
		restart := killAll(w.ledgers)
		placersHave = w.storeNow()
		w.install(w.backups[0])
		restart()
		for range 1500 {
			go func() {
				ctx, cancel := context.WithTimeout(w.ctx, 100*time.Millisecond)
				defer cancel()
				if _, err := w.customer.Jobs(ctx); err == nil {
					w.failf("a call was answered")
				}
			}()
			time.Sleep(20 * time.Millisecond)
		}
	})
}

type formerSignpost struct {
	blob.Store
	blobs *map[string][]byte
}

func (s formerSignpost) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if former := (*s.blobs)[key]; former != nil && strings.HasSuffix(key, "/ledgers") {
		return io.NopCloser(bytes.NewReader(former)), nil
	}
	return s.Store.Get(ctx, key)
}

func TestTagsThatAreGivenAgainAfterAVerdictStay(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 4)
		before := w.takeImage()
		w.awaitEnd(w.finish(w.customer))
		w.awaitEnd(w.finish(w.customer))
		w.putBack(before)()
		w.awaitVerdict()
		w.backUp()
		back := fleet.kill()
		w.restoreFrom(0)
		must.Get(w.operator.SetTags(w.ctx, client.TagsRequest{Names: []string{"owner0"}, Give: []string{theTag}}))
		back()
		if time.Sleep(time.Minute); len(must.Get(w.operator.Accounts(w.ctx, client.Owner))[0].Tags) == 0 {
			w.failf("the tag is gone")
		}
	})
}
