//go:build linux

package main

import (
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"capline/client"
	"capline/internal/customer/jobdir"
)

// A loss is what the store dropped, and what it brought back, when it went back by a few seconds.
type loss struct {
	at                       int64
	lost, undeleted, starved []string
	// unused are the lost segments that no result lies in.
	unused []string
}

var (
	lossesMu sync.Mutex
	losses   []loss
	// mended counts the losses that awaitMending has dealt with.
	mended int
)

func everyLoss() []loss {
	lossesMu.Lock()
	defer lossesMu.Unlock()
	return slices.Clone(losses)
}

// loseWrites has the store forget its last writes and deletions, all confirmed. Half of the time the servers lose power with it.
func loseWrites() {
	if !settled() { // Every mark is then in the store. One that is missing rightly stops the cluster.
		return
	}
	before, since := store.snapshot(), now()
	nap(3, 15)
	await(30*time.Second, func() bool { // It is a poor loss that takes no archive.
		return slices.ContainsFunc(everyRun(), func(r *run) bool {
			return slices.ContainsFunc(store.keys("p/archives/"+r.id), func(key string) bool { return !before.has(key) })
		})
	})
	deleteSome(before)
	var down []*server
	if dice.IntN(2) == 0 {
		down = append(some(true), some(false)...)
		down = slices.DeleteFunc(down, func(s *server) bool { return s.suspended.Load() }) // That one could not start again.
	}
	each(down, (*server).kill)
	l := loss{at: now()}
	dropped := store.revert(before)
	l.lost, l.undeleted = dropped.without(before), before.without(dropped)
	l.starved = starvedBy(l.lost)
	rec("loss", since, M{"lost": l.lost, "undeleted": l.undeleted, "starved": l.starved})
	say("the store lost %d blobs and %d deletions, and %d servers lost power", len(l.lost), len(l.undeleted), len(down))
	lossesMu.Lock()
	losses = append(losses, l)
	lossesMu.Unlock()
	each(down, (*server).start)
	for _, r := range everyRun() {
		if slices.ContainsFunc(slices.Concat(l.lost, l.undeleted), func(key string) bool { return r.has(key, "archives/") }) {
			strays.Go(r.lookAtAll)
		}
	}
}

// deleteSome deletes a job that had an archive at a snapshot, and whose customer has done with it.
func deleteSome(at contents) {
	for _, r := range everyRun() {
		if r.closed.Load() && !r.deleting.Load() && slices.ContainsFunc(store.keys("p/archives/"+r.id), at.has) {
			r.delete()
			if r.deleted.Load() {
				return
			}
		}
	}
}

func under(key string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(key, "p/"+folder) })
}

// lostBlobOf reports whether the store has lost input or a key of a job. Nothing writes those again.
func lostBlobOf(j *client.Job) bool {
	return slices.ContainsFunc((*jobdir.Job)(j).Slices(), func(slice jobdir.Slice) bool { return lostBlobOfSlice(slice.ID) })
}

func lostBlobOfSlice(id client.JobID) bool {
	return slices.ContainsFunc(everyLoss(), func(l loss) bool {
		return slices.ContainsFunc(slices.Concat(l.lost, l.starved), func(key string) bool { return under(key, "jobs/", "keys/") && strings.Contains(key, id.String()) })
	})
}

// untouched returns the keys of a loss that no server has written or deleted since.
func (l loss) untouched(keys []string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return store.touched(key, l.at) })
}

// superseded reports whether the store has the archive that was recorded in a lost one's place, or newer charges of the same upload.
func (l loss) superseded(lost string) bool {
	switch blob, _, isNote := strings.Cut(lost, "~uploading"); {
	case isNote:
		return store.touched(blob, l.at) || len(store.keys("/begun/"+strings.TrimPrefix(blob, "p/"))) > 0
	case path.Dir(path.Dir(lost)) == "p/archives" && !under(lost, "archives/ended/"):
		recorded := recordedArchives()
		isRecorded := func(key string) bool { return slices.Contains(recorded, key) }
		return !isRecorded(lost) && slices.ContainsFunc(store.keys(path.Dir(lost)), isRecorded)
	}
	return slices.ContainsFunc(store.keys(path.Dir(lost)), func(key string) bool {
		return under(key, "archives/charges/") && store.touched(key, l.at) && !slices.Contains(l.lost, key)
	})
}

// seemsMended only cuts the wait short. The checker decides what should have been mended.
func (l loss) seemsMended() bool {
	ofDeleted := func(key string, sure bool) bool {
		return slices.ContainsFunc(everyRun(), func(r *run) bool {
			own := r.has(key, "jobs/", "archives/", "archives/charges/", "archives/manifests/", "archives/results/") ||
				strings.Contains(key, "/deposits/"+r.id) ||
				under(key, "jobs/data/users/") && slices.ContainsFunc(r.slices(), func(slice jobdir.Slice) bool { return path.Base(key) == slice.ID.String() })
			return own && (r.deleted.Load() || !sure && r.deleting.Load())
		})
	}
	lacking := func(key string) bool {
		if spare, is := strings.CutPrefix(key, "p/archives/manifests/"); is {
			if _, seen := opened.Load(spare[:shortID]); !seen {
				return false
			}
		}
		return under(key, "archives/", "clusters/claims/") && !ofDeleted(key, false) && !l.superseded(key) && !slices.Contains(l.unused, key)
	}
	lingering := func(key string) bool { return under(key, "keys/") || ofDeleted(key, true) }
	return !slices.ContainsFunc(l.untouched(l.lost), lacking) && !slices.ContainsFunc(l.untouched(l.undeleted), lingering)
}

// unusedSegments lists every result of the jobs that lost some. A leader that ends between its write and its copies leaves such a segment.
func (l loss) unusedSegments() (unused []string) {
	for _, r := range everyRun() {
		own := slices.DeleteFunc(slices.Clone(l.lost), func(key string) bool { return !r.has(key, "archives/results/") })
		if len(own) == 0 {
			continue
		}
		for result, err := range r.c.Load().SealedResults(client.WithPartial(bg), r.job.ID(), client.GroupTask(0)) {
			used := "p/" + result.Location.Segment().Key(r.sliceOf(result.Task.Index()).ID)
			own = slices.DeleteFunc(own, func(key string) bool { return err != nil || key == used })
		}
		unused = append(unused, own...)
	}
	return unused
}

// awaitMending gives the ledgers time to mend each loss, and records what they have left as it was.
func awaitMending() {
	for _, l := range everyLoss()[mended:] {
		l.unused = l.unusedSegments()
		await(12*time.Minute, l.seemsMended) // Samples mostly find a loss in seconds. Only the read after ten minutes is sure to.
		awaitWholeLogs()
		rec("mended", l.at, M{"lost": l.lost, "undeleted": l.undeleted, "recorded": recordedArchives(),
			"untouched": l.untouched(slices.Concat(l.lost, l.undeleted)), "stored": store.keys(""), "unused": l.unused})
		mended++
	}
}
