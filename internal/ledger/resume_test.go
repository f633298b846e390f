//go:build unix

package ledger_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
)

func (r *rig) salvage() (backup string) {
	backup = filepath.Join(r.t.TempDir(), "backup")
	args := []string{"backup", backup}
	for _, p := range r.Ledgers {
		p.Kill()
		args = append(args, "--salvage", p.Config)
	}
	r.capline(args...)
	return backup
}

func (r *rig) checkRefusesToStart(folder, because string) {
	r.t.Helper()
	if out, code := r.try("ledger", "--config", folder, "--listen", "127.0.0.1:0", "--metrics", "127.0.0.1:0"); code == 0 || !strings.Contains(out, because) {
		r.t.Errorf("%s exits with %d:\n%s", folder, code, out)
	}
}

func TestASalvageThatReachesItsMarksLosesNoJobAndServesOnlyOnce(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	job, seen := r.halfRun()
	backup, former := r.salvage(), filepath.Join(t.TempDir(), "former")
	check(t, os.CopyFS(former, os.DirFS(filepath.Dir(r.Ledgers[0].Config))))
	twin := r.writeRestored(backup)
	r.restore(backup)
	r.finish(job)
	r.checkEndedWith(job, seen, client.Finished)

	r.checkRefusesToStart(former, "has moved to another host")
	r.checkRefusesToStart(filepath.Join(twin, "ledger-1"), "have run since")
	r.whileDown(func() { r.checkRefusesToStart(filepath.Join(twin, "ledger-1"), "have run since") })
	if r.restore(r.salvage()); !r.resumed() {
		t.Error("a second salvage was not resumed")
	}
	if r.restore(backup); r.resumed() {
		t.Error("a salvage that the marks have passed was resumed")
	}
	r.checkEndedWith(job, seen, client.Finished)
}

func TestARestoredSalvageLeavesAloneTheLedgersThatRanOn(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	restored := r.writeRestored(r.salvage())
	r.whileDown(func() {})
	r.startFleet()
	r.checkRefusesToStart(filepath.Join(restored, "ledger-1"), "have run since")
	r.whileDown(func() {})
	_, err := r.runJob()
	check(t, err)
}

func TestASalvageWhoseResumptionWasBegunAndDroppedStillRestores(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	backup := r.salvage()
	dropped := must.Get(setup.LoadLedger(filepath.Join(r.writeRestored(backup), "ledger-1")))
	store := must.Get(dropped.OpenStore())
	check(t, dropped.MakeResumption(t.Context(), store, restore.Marks(store, dropped.Vault())))
	r.restore(backup)
	invite(t, r.operator, 1)
}

func TestASalvageHidesNoRollback(t *testing.T) {
	r, blobs := newRigWithFolder(t)
	job := r.waitingJob()
	var rollBack func()
	r.whileDown(func() { rollBack = r.keep(append(r.disks(), blobs)...) })
	r.finish(job)
	for _, p := range r.Ledgers {
		p.Kill()
	}
	rollBack()
	since := time.Now()
	if r.startRestored(r.writeRestored(r.salvage())); !r.resumed() {
		t.Fatal("the salvage was not resumed")
	}
	r.awaitStatus("a machine has proved")
	r.checkHalted(job, since, "a machine has proved")
}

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
