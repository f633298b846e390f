package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
	"capline/internal/ledger/backup"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
)

// salvageShort reads the first ledger's disk, with one group as it was in an image.
func (w *world) salvageShort(group ident.Shard, old image) (dir string) {
	disk, then, name := w.ledgers[0].config, w.newFolder(), fmt.Sprint("group-", group)
	disk.Data, dir = w.copyFolder(w.ledgers[0].volume.dir), filepath.Join(w.newFolder(), "salvage")
	w.demand(w.ledgers[0].volume.disk.Export(disk.GroupsDir()), "reading a disk")
	w.demand(old.disks[0].disk.Export(then), "reading a disk")
	w.demand(os.RemoveAll(filepath.Join(disk.GroupsDir(), name)), "losing a log")
	w.demand(os.Rename(filepath.Join(then, name), filepath.Join(disk.GroupsDir(), name)), "losing a log")
	must.Get(backup.Salvage(dir, []setup.LedgerConfig{disk}))
	return dir
}

func TestAShardThatFallsShortEndsOnlyItsOwnJobs(t *testing.T) {
	for _, copied := range []bool{true, false} {
		t.Run(fmt.Sprint(copied), func(t *testing.T) {
			play(t, 3, func(w *world) {
				w.open()
				fleet := w.addKeepers("owner", 5)
				w.account(client.Owner, "twin")
				old := w.takeImage()
				opened, cut := w.imageBeforeAJob(fleet)
				if copied {
					old = opened
				}
				other := must.Get(w.submit(w.ctx, w.customer))
				fleet[:1].order((*agent.Agent).Resume) // It gets keys and stamps, and can finish nothing alone.
				time.Sleep(5 * time.Second)
				must.Get(w.operator.Merge(w.ctx, "owner4", "twin"))
				before := must.Get(w.customer.Status(w.ctx, cut.ID()))
				restart := killAll(w.ledgers)
				from := w.salvageShort(before.Shard, old)
				if _, err := backup.Restore(w.newFolder(), from, w.ledgers[0].config, backup.Options{}); client.CodeOf(err) != client.Unavailable {
					w.failf("a restore that cannot read the store gives %v", err)
				}
				restored := w.reinstall(from, backup.Options{})
				if before.Grants == 0 || !slices.Equal(slices.Concat(restored.Ended, restored.Lost), []ident.Job{cut.ID()}) {
					w.failf("after %d grants, it ends %v and loses %v: %s", before.Grants, restored.Ended, restored.Lost, restored.NotResumed)
				}
				back := fleet.kill()
				restart()
				time.Sleep(20 * time.Second)
				restart = killAll(w.ledgers) // The shard's old stamps must stay void through a whole salvage too.
				from, _ = w.salvage(w.ledgers)
				w.reinstall(from, backup.Options{})
				inTurn(restart, back)()
				w.awaitEnd(other)
				if after := must.Get(w.customer.Status(w.ctx, cut.ID())); after.State != client.Cancelled || after.Grants > 0 {
					w.failf("the short shard's job is %s, with %d grants", after.State, after.Grants)
				}
				if _, err := w.customer.Rerun(w.ctx, cut, client.RerunOptions{}); client.CodeOf(err) != client.Refused {
					w.failf("its rerun gives %v", err)
				}
				if next := w.finish(w.customer); must.Get(w.customer.Status(w.ctx, next.ID())).Shard != before.Shard {
					w.failf("no new job has tried that shard")
				}
				w.awaitWhole()
				w.expectNoAlarm()
			})
		})
	}
}

func TestAShardThatFallsShortKeepsItsTags(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.addKeepers("owner", 3)
		must.Get(w.operator.SetTags(w.ctx, client.TagsRequest{Names: []string{"owner0", "owner1", "owner2"}, Give: []string{theTag}}))
		time.Sleep(5 * time.Second)
		old, first := w.takeImage(), w.finish(w.customer)
		w.awaitEnd(first)
		short := must.Get(w.customer.Status(w.ctx, first.ID())).Shard
		restart := killAll(w.ledgers)
		if restored := w.reinstall(w.salvageShort(short, old), backup.Options{}); !slices.Contains(restored.Short, short) {
			w.failf("the restore gives %+v", restored)
		}
		restart()
		w.awaitWhole()
		for shard := layout.Directory; shard != short; {
			input := client.InputOf([][]client.Document{{{ID: "only", Bytes: fmt.Append(nil, api.NewSecret().Hash())}}})
			j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true, Readers: client.Readers{Require: theTag}}))
			must.Get(w.customer.Submit(w.ctx, j, input, nil))
			time.Sleep(time.Minute)
			status := must.Get(w.customer.Status(w.ctx, j.ID()))
			if shard = status.Shard; status.State != client.Finished {
				w.failf("a job that requires the tag is %s: %s", status.State, status.Reason)
			}
		}
	})
}

func TestASalvageWhoseDirectoryFallsShort(t *testing.T) {
	failure := perform(t, 3, func(w *world) {
		w.open()
		old, _ := w.imageBeforeAJob(nil)
		w.account(client.Customer, "latecomer")
		killAll(w.ledgers)
		if !w.reinstall(w.salvageShort(layout.Directory, old), backup.Options{}).Resumed {
			w.failf("every job ends")
		}
	})
	knownbugs.Expect(t, "short-directory-ends-every-job", strings.Contains(failure, "every job ends"), "a whole shard's job ends")
}
