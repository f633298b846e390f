//go:build unix

package ledger_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/proto/api"
)

func TestARepeatedSubmitMendsALostKeyUntilTheJobEnds(t *testing.T) {
	for name, lose := range map[string]func(key string) error{
		"removed": os.Remove,
		"zeroed":  func(key string) error { return os.WriteFile(key, make([]byte, 32), 0o600) },
		"another try's stays": func(key string) error {
			return os.Rename(key, filepath.Join(filepath.Dir(key), strings.Repeat("0", 32)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, blobs := newRigWithFolder(t)
			job := r.waitingJob()
			r.checkMends(job, blobs, lose, func() error {
				_, err := r.customer.Submit(t.Context(), job, documents(rigGroups), nil)
				return err
			})
		})
	}
}

func TestARepeatedRerunMendsALostKeyUntilItEnds(t *testing.T) {
	r, blobs := newRigWithFolder(t)
	r.startFleet()
	input, err := r.runJob()
	check(t, err)
	r.pauseFleet()
	rerun, err := r.customer.Rerun(t.Context(), input, client.RerunOptions{})
	check(t, err)
	r.checkMends(rerun.Job, blobs, os.Remove, func() error {
		_, err := r.customer.Rerun(t.Context(), input, client.RerunOptions{})
		return err
	})
}

func (r *rig) checkMends(job *client.Job, blobs string, lose func(key string) error, repeat func() error) {
	t := r.t
	keys := func() []string {
		return must.Get(filepath.Glob(filepath.Join(blobs, "keys/*/*", job.ID().String(), "*")))
	}
	r.whileDown(func() {
		for _, key := range keys() { // A try that an election cut off has left a key too, and no name tells which is the job's.
			check(t, lose(key))
		}
	})
	left := len(keys())
	if check(t, repeat()); len(keys()) == left {
		t.Fatal("the store has no new key")
	}
	r.finish(job)
	r.await("the new key to be destroyed", func() bool { return keys() == nil })
	if check(t, repeat()); keys() != nil {
		t.Error("an ended job has a key again")
	}
	request := api.SubmitRequest{Secret: r.secretOf(job), Manifest: r.status(job).Manifest}
	check(t, r.customer.Delete(t.Context(), job.ID()))
	if _, err := api.Submit.Call(t.Context(), r.customer.Caller(), request); err == nil || keys() != nil {
		t.Errorf("a deleted job is submitted again (%v), and has the keys %q", err, keys())
	}
}
