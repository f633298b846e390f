//go:build unix

package ledger_test

import (
	"io/fs"
	"maps"
	"path/filepath"
	"testing"
	"time"
)

// stamps returns when each file and folder under dir was last changed.
func stamps(dir string) map[string]time.Time {
	found := map[string]time.Time{}
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil { // a file that vanishes has changed its folder
			found[path] = info.ModTime()
		}
		return nil
	})
	return found
}

func TestAClusterThatOnlyAnswersQuestionsWritesNothing(t *testing.T) {
	// This outlasts the period of every chore that runs while a job waits.
	const quiet = 6 * time.Second
	r, blobs := newRigWithFolder(t)
	invite(t, r.operator, rigOwners)
	job, err := r.submit(t.Context())
	check(t, err)

	last, since := stamps(blobs), time.Now()
	for start := since; time.Since(since) < quiet; time.Sleep(20 * time.Millisecond) {
		_, err := r.customer.Status(t.Context(), job.ID())
		check(t, err)
		if now := stamps(blobs); !maps.Equal(now, last) {
			last, since = now, time.Now()
		}
		if since.Sub(start) > 3*quiet {
			t.Fatal("a job with no workers keeps the store being written")
		}
	}
}
