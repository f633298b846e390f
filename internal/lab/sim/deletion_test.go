package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/layout"
	"capline/internal/proto/pack"
)

func TestADeletionOutwaitsAShortOutageOfItsShardAndNamesALongOne(t *testing.T) {
	t.Parallel()
	t.Run("running", func(t *testing.T) { deleteDuringOutages(t, false) })
	t.Run("archived", func(t *testing.T) { deleteDuringOutages(t, true) })
}

func deleteDuringOutages(t *testing.T, archived bool) {
	problem := "has not caught up"
	if archived {
		problem = "may still be writing"
	}
	play(t, 6, func(w *world) {
		w.open()
		// The first three ledgers have the directory.
		var links [][2]*host
		for _, near := range w.ledgers[:3] {
			for _, far := range w.ledgers[3:] {
				links = append(links, [2]*host{near.host, far.host}, [2]*host{far.host, near.host})
			}
		}
		groups := w.health().Layout.Groups
		for _, outage := range []time.Duration{5 * time.Second, time.Minute} {
			var id client.JobID
			for isFar := false; !isFar; {
				j, err := w.submit(w.ctx, w.customer)
				w.demand(err, "submitting")
				id = j.ID()
				isFar = slices.Min(groups[must.Get(w.customer.Status(w.ctx, id)).Shard].Members) > layout.NodeID(3)
			}
			if archived {
				w.archive(id)
				time.Sleep(10 * time.Second) // The shard tells the directory that it has dropped the job.
			}
			time.AfterFunc(outage, w.network.cut(links))
			err := w.customer.Delete(w.ctx, id)
			pending, isPending := errors.AsType[*client.PendingDeletion](err)
			if named := isPending && strings.Contains(pending.Problem, problem); outage < time.Minute && err != nil || outage == time.Minute && !named {
				w.failf("with its shard away for %v, the deletion gives %v", outage, err)
			}
			time.Sleep(2 * outage)
			w.demand(w.customer.Delete(w.ctx, id), "deleting again")
		}
	})
}

// A placer may have seen the manifest just before the store lost it.
func TestADeletionWaitsForPacksThoughTheStoreHasLostTheManifest(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		before := w.storeNow()
		j, err := w.submit(w.ctx, w.customer)
		w.demand(err, "submitting")
		w.takeStoreBack(before)
		late, landed := pack.Layout{Job: j.ID()}, make(chan struct{})
		time.AfterFunc(pack.StoreWithin, func() {
			w.changeStore(func(blobs map[string][]byte) { blobs[late.Key()] = []byte("a pack") })
			close(landed)
		})
		w.demand(w.customer.Delete(w.ctx, j.ID()), "deleting")
		select {
		case <-landed:
			w.expectStoreAsAt(before, pack.Prefix(j.ID()))
		default:
			w.failf("the deletion was done while a pack was on its way")
		}
	})
}

func TestADeletionLeavesNoNoteOfItsUpload(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		j := w.cancelled(&suspect{Client: w.customer})
		w.demand(w.customer.Delete(w.ctx, j.ID()), "deleting")
		w.expectStoreAsAt(nil, "uploads/")
	})
}
