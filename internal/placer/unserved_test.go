package placer

import (
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

func TestAFullListOfRefusedJobsGivesUpOnlyOneThatNobodyWants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, told := unserved{jobs: map[ident.Job]*failedRead{}}, uint64(0)
		fail := func(i int) ident.Job {
			job := ident.Job{byte(i >> 8), byte(i)}
			u.failedAgain(job, u.add(job), true)
			return job
		}
		var all wire.Unserved
		for i := range wire.MaxUnserved {
			all = append(all, fail(i))
		}
		time.Sleep(time.Second)
		const ended = 1000
		u.noteRunning(all[:ended])
		u.noteRunning(all[ended+1:])
		all = append(all, fail(wire.MaxUnserved))

		var list wire.Unserved
		frames := wire.Batch(u.appendNews(nil, &told))
		if _, body := frames.Pop(); list.Decode(body) != nil || len(body) > wire.MaxRequestFrame {
			t.Fatalf("a list of %d bytes cannot be read", len(body))
		}
		for i, job := range all {
			if list.Has(job) == (i == ended) {
				t.Fatalf("job %d is listed: %v", i, list.Has(job))
			}
		}
		if again := u.appendNews(nil, &told); len(again) > 0 {
			t.Error("a list that has not changed is sent again")
		}
	})
}
