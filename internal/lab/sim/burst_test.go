package sim

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
)

func jobOfText(profile, text string) (*client.Job, client.Input) {
	input := client.InputOf([][]client.Document{{{ID: text, Bytes: []byte(text)}}})
	return must.Get(client.NewJob(profile, input, client.JobOptions{Cap: client.Percent(100), NoCombine: true})), input
}

func TestJobsThatWaitTogetherAreComparedWithoutFetchingEachOthersLists(t *testing.T) {
	const jobs = 20
	play(t, 3, func(w *world) {
		profile := w.newFolder()
		first, firstInput := jobOfText(profile, "the first")
		var reads atomic.Int64
		w.bucket.watch(func(_ *host, a access) {
			if !a.writes && strings.Contains(a.key, "/heads/") && path.Base(a.key) == first.ID().String() {
				reads.Add(1)
			}
		})
		mend := w.foundWithoutLogs()
		var waiting sync.WaitGroup
		send := func(j *client.Job, input client.Input) {
			waiting.Go(func() { must.Get(w.customer.Submit(w.ctx, j, input, nil)) })
		}
		send(first, firstInput)
		time.Sleep(2 * time.Second)
		for i := range jobs {
			send(jobOfText(profile, fmt.Sprint("document ", i)))
		}
		again, input := jobOfText(profile, "the first")
		if _, err := w.customer.Submit(w.ctx, again, input, nil); client.CodeOf(err) != client.Refused {
			w.failf("sending a waiting job's document again gives %v", err)
		}
		time.Sleep(2 * time.Second)
		mend()
		waiting.Wait()
		if reads.Load() >= jobs/2 {
			w.failf("the first list was read %d times", reads.Load())
		}
	})
}

// A job's folder loses its list when its upload ends, which can be just after another job has borrowed that.
func TestABorrowedListWhoseFileHasGoneIsFetched(t *testing.T) {
	play(t, 3, func(w *world) {
		profile := w.newFolder()
		first, firstInput := jobOfText(profile, "the first")
		mend := w.foundWithoutLogs()
		var waiting sync.WaitGroup
		waiting.Go(func() { must.Get(w.customer.Submit(w.ctx, first, firstInput, nil)) })
		time.Sleep(2 * time.Second)
		list, aside := filepath.Join(profile, first.ID().String(), "list"), filepath.Join(profile, "aside")
		w.demand(os.Rename(list, aside), "moving the list")
		again, input := jobOfText(profile, "the first")
		if _, err := w.customer.Submit(w.ctx, again, input, nil); client.CodeOf(err) != client.Refused {
			w.failf("sending a waiting job's document again gives %v", err)
		}
		w.demand(os.Rename(aside, list), "moving the list")
		mend()
		waiting.Wait()
	})
}
