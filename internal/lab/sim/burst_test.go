package sim

import (
	"fmt"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
)

func TestJobsThatWaitTogetherAreComparedWithoutFetchingEachOthersLists(t *testing.T) {
	const jobs = 20
	play(t, 3, func(w *world) {
		profile := w.newFolder()
		newJob := func(text string) (*client.Job, client.Input) {
			input := client.InputOf([][]client.Document{{{ID: text, Bytes: []byte(text)}}})
			return must.Get(client.NewJob(profile, input, client.JobOptions{Cap: client.Percent(100), NoCombine: true})), input
		}
		first, firstInput := newJob("the first")
		var reads atomic.Int64
		w.bucket.approached = func(_ *host, a access) {
			if !a.writes && strings.Contains(a.key, "/heads/") && path.Base(a.key) == first.ID().String() {
				reads.Add(1)
			}
		}
		w.open()
		w.volunteer(2)
		w.finish(w.customer)
		mend := w.refuse(refusal{prefix: "register/"})
		var waiting sync.WaitGroup
		send := func(j *client.Job, input client.Input) {
			waiting.Go(func() { must.Get(w.customer.Submit(w.ctx, j, input, nil)) })
		}
		send(first, firstInput)
		time.Sleep(2 * time.Second)
		for i := range jobs {
			send(newJob(fmt.Sprint("document ", i)))
		}
		again, input := newJob("the first")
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
