//go:build unix

package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

func newRigWithFolder(t *testing.T) (r *rig, blobs string) {
	blobs = filepath.Join(t.TempDir(), "blobs")
	return newRig(t, localcluster.Options{Blobs: blobs}), blobs
}

// whileDown kills every ledger, runs change, and starts them again.
func (r *rig) whileDown(change func()) {
	for _, p := range r.Ledgers {
		p.Kill()
	}
	change()
	for _, p := range r.Ledgers {
		check(r.t, p.Start())
	}
}

// keep copies folders, and returns a way to put them back as they are now.
func (r *rig) keep(folders ...string) (putBack func()) {
	copies := make([]string, len(folders))
	for i, folder := range folders {
		copies[i] = r.t.TempDir()
		check(r.t, os.CopyFS(copies[i], os.DirFS(folder)))
	}
	return func() {
		for i, folder := range folders {
			check(r.t, errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(copies[i]))))
		}
	}
}

func (r *rig) disks() (folders []string) {
	for _, p := range r.Ledgers {
		folders = append(folders, p.DataDir)
	}
	return folders
}

func (r *rig) groupFolders(group ident.Shard) (folders []string) {
	for _, disk := range r.disks() {
		folders = append(folders, filepath.Join(disk, "groups", "group-"+strconv.Itoa(int(group))))
	}
	return folders
}

// waitingJob submits a job of which no key leaves until the agents resume.
func (r *rig) waitingJob() *client.Job {
	r.startFleet()
	r.pauseFleet()
	job, err := r.submit(r.t.Context())
	check(r.t, err)
	return job
}

func (r *rig) pauseFleet() {
	for _, a := range r.agents {
		a.Pause()
	}
}

func (r *rig) finish(job *client.Job) {
	for _, a := range r.agents {
		a.Resume()
	}
	if status, err := r.customer.Wait(r.t.Context(), job.ID()); status.State != client.Finished {
		r.t.Fatalf("the job is %s: %v", status.State, err)
	}
}

// checkHalted demands that the customer's call, `cluster status` and readiness all give the cause, and that no key has left.
func (r *rig) checkHalted(job *client.Job, since time.Time, words string) {
	r.t.Helper()
	if status, err := r.customer.Status(r.t.Context(), job.ID()); api.CodeOf(err) != api.RolledBack || !strings.Contains(err.Error(), words) {
		r.t.Fatalf("the customer is told %q, %v", status.State, err)
	}
	if out, code := r.try("cluster", "status", "--config", r.Ledgers[0].Config, "--wait", "1s"); code != 1 || !strings.Contains(out, words) {
		r.t.Errorf("the exit code is %d, after:\n%s", code, out)
	}
	r.await("readiness to give the cause", func() bool {
		status, body := get(r.Ledgers[0].MetricsAddr, "/readyz")
		return status == http.StatusServiceUnavailable && strings.Contains(body, words)
	})
	if r.grantedSince(job.ID(), since) {
		r.t.Error("a key left")
	}
}

// checkUnproven demands that the status asks for the operator's word, and gives the cause, and that no key has left.
func (r *rig) checkUnproven(job *client.Job, since time.Time, cause string) {
	r.t.Helper()
	r.await("the status to ask for the operator's word", func() bool {
		return slices.ContainsFunc(r.Health(r.t.Context()).Problems(), func(p string) bool { return strings.Contains(p, cause) })
	})
	for _, a := range r.agents {
		a.Resume()
	}
	time.Sleep(2 * time.Second) // in which a job that was not held would be dealt
	if r.grantedSince(job.ID(), since) {
		r.t.Error("a key left")
	}
}

func (r *rig) wipe(ledgers ...*localcluster.Process) {
	for _, p := range ledgers {
		check(r.t, errors.Join(os.RemoveAll(p.DataDir), os.Mkdir(p.DataDir, 0o700)))
	}
}

const caughtUp, markHealed = "caught up from the blob store", "had lost a mark"

// outliveDisks runs a job and a merge after a copy of every disk, and returns what puts those copies back.
func (r *rig) outliveDisks() (job *client.Job, seen map[ident.Task]string, rollBack func()) {
	job = r.waitingJob()
	r.whileDown(func() { rollBack = r.keep(r.disks()...) })
	r.finish(job)
	seen, err := r.results(r.t.Context(), job)
	check(r.t, err)
	r.await("the job to move to the store", func() bool {
		status, err := r.customer.Status(r.t.Context(), job.ID())
		return err == nil && status.Archived
	})
	_, err = r.operator.Merge(r.t.Context(), "owner-0", "owner-1")
	check(r.t, err)
	return job, seen, rollBack
}

func (r *rig) checkNothingForgotten(job *client.Job, seen map[ident.Task]string, since time.Time) {
	r.checkEndedWith(job, seen, client.Finished)
	if merges, err := r.operator.Merges(r.t.Context()); len(merges) != 1 {
		r.t.Errorf("the merges are %v, %v", merges, err)
	}
	if _, err := r.runJob(); err != nil || r.grantedSince(job.ID(), since) {
		r.t.Errorf("the next job failed, or the old one dealt again: %v", err)
	}
}

func TestLedgersThatAreAllRolledBackCatchUpFromTheStore(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	job, seen, rollBack := r.outliveDisks()
	r.whileDown(rollBack)
	since := time.Now()
	r.checkUnproven(job, since, caughtUp)
	check(t, r.operator.Vouch(t.Context()))
	r.checkNothingForgotten(job, seen, since)
}

func TestLedgersThatAreAllRolledBackServeNothingWhileTheStoreLacksItsLogs(t *testing.T) {
	r, blobs := newRigWithFolder(t)
	job, seen, rollBack := r.outliveDisks()
	logs := filepath.Join(blobs, "logs")
	r.whileDown(func() {
		rollBack()
		check(t, os.Rename(logs, logs+"-away"))
	})
	since := time.Now()
	r.checkHalted(job, since, "was rolled back")

	r.whileDown(func() { check(t, errors.Join(os.RemoveAll(logs), os.Rename(logs+"-away", logs))) })
	r.checkUnproven(job, since, caughtUp)
	check(t, r.operator.Vouch(t.Context()))
	r.checkNothingForgotten(job, seen, since)
}

func TestOneDiskThatLaggedCatchesUpFromTheStore(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	running, early := r.halfRun()
	laggard := clustertest.Leader(t, r.Cluster, r.status(running).Shard)
	laggard.Kill()
	finished, err := r.submit(t.Context())
	check(t, err)
	r.holdCombines.Store(false)
	r.await("an archive", func() bool { return r.status(finished).Archived })
	seen, err := r.results(t.Context(), finished)
	check(t, err)

	r.whileDown(func() {
		r.wipe(slices.DeleteFunc(slices.Clone(r.Ledgers), func(p *localcluster.Process) bool { return p == laggard })...)
	})
	since := time.Now()
	r.checkUnproven(running, since, caughtUp)
	check(t, r.operator.Vouch(t.Context()))
	r.finish(running)
	r.checkEndedWith(finished, seen, client.Finished)
	r.checkEndedWith(running, early, client.Finished)
	if _, err = r.runJob(); err != nil || r.grantedSince(finished.ID(), since) {
		t.Errorf("the next job failed, or the old one dealt again: %v", err)
	}
}

func TestWithAWitnessNoCallFailsThoughEveryDiskIsLostAndThenTheStoresLogs(t *testing.T) {
	blobs := filepath.Join(t.TempDir(), "blobs")
	r := newRig(t, localcluster.Options{Blobs: blobs, Witness: filepath.Join(t.TempDir(), "witness")})
	wipeAll := func() {
		r.whileDown(func() { r.wipe(r.Ledgers...) })
		r.whole()
	}
	r.underLoad(func() {
		wipeAll()
		for _, folder := range []string{"logs", "marks"} {
			check(t, os.Rename(filepath.Join(blobs, folder), filepath.Join(t.TempDir(), folder)))
		}
		r.await("the store to be healed", func() bool { return r.storeHasEveryLog(blobs) })
		wipeAll()
	})
}

// storeHasEveryLog reads the store as a restore would.
func (r *rig) storeHasEveryLog(blobs string) bool {
	store, marks := must.Get(blob.OpenReader(blobs)), restore.Marks(nil, must.Get(setup.LoadLedger(r.Ledgers[0].Config)).Vault())
	return !slices.ContainsFunc(r.Health(r.t.Context()).Layout.Groups, func(g layout.Group) bool {
		found, err := replica.ReadStored(r.t.Context(), store, marks, replica.GroupID(g.ID), forgetful{})
		return err != nil || !found.Whole()
	})
}

// A forgetful machine takes any log.
type forgetful struct{}

func (forgetful) Apply([]byte, bool) struct{}     { return struct{}{} }
func (forgetful) Snapshot() func(io.Writer) error { return nil }
func (forgetful) Restore(io.Reader) error         { return nil }

// Ledgers that are resumed from snapshots run on, with no boot, and meet marks from a future that they never had.
// Here that future is run first, and its marks are laid under ledgers that are frozen in the past.
// The machines forget it too, or their stamps would stop the cluster before any mark could.
func TestRunningLedgersThatAreBehindTheMarksReleaseNoKey(t *testing.T) {
	r, blobs := newRigWithFolder(t)
	machines := r.identities(invite(t, r.operator, rigOwners))
	stopMachines := r.runMachines(machines, false)
	r.pauseFleet()
	job, err := r.submit(t.Context())
	check(t, err)
	var toPast, toFutureMarks func()
	r.whileDown(func() { toPast = r.keep(append(r.disks(), blobs)...) })
	r.finish(job)
	for range 300 { // so that the future's directory is well ahead
		_, err := r.customer.Status(t.Context(), job.ID())
		check(t, err)
	}
	stopMachines()
	r.whileDown(func() {
		toFutureMarks = r.keep(filepath.Join(blobs, "marks"))
		toPast()
	})
	r.agents = nil
	r.runMachines(machines, true)
	r.whole()

	r.signalLedgers(syscall.SIGSTOP)
	time.Sleep(200 * time.Millisecond) // for their last system calls
	toFutureMarks()
	since := time.Now()
	for _, a := range r.agents {
		a.Resume()
	}
	r.signalLedgers(syscall.SIGCONT)
	r.checkHalted(job, since, "was rolled back: the mark")
}

func (r *rig) signalLedgers(signal syscall.Signal) {
	for _, p := range r.Ledgers {
		check(r.t, p.Signal(signal))
	}
}

func TestOneRolledBackShardWhoseStoredLogIsLostStopsOnlyItsOwnJobs(t *testing.T) {
	r, blobs := newRigWithFolder(t)
	job := r.waitingJob()
	status, err := r.customer.Status(t.Context(), job.ID())
	check(t, err)
	var rollBack func()
	r.whileDown(func() { rollBack = r.keep(r.groupFolders(status.Shard)...) })
	_, err = r.customer.Status(t.Context(), job.ID())
	check(t, err)
	r.whileDown(func() {
		rollBack()
		check(t, os.RemoveAll(filepath.Join(blobs, "logs")))
	})
	r.checkHalted(job, time.Now(), "was rolled back")
	_, err = r.operator.Accounts(t.Context(), client.Owner)
	check(t, err)
}

func TestADirectoryThatIsOlderThanItsShardsCatchesUpAndItsJobsGoOn(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	var rollBack func()
	r.whileDown(func() { rollBack = r.keep(r.groupFolders(layout.Directory)...) })
	r.startFleet()
	job, seen := r.halfRun()
	_, err := r.operator.Merge(t.Context(), "owner-0", "owner-1")
	check(t, err)
	r.whileDown(rollBack)
	r.checkUnproven(job, time.Now(), caughtUp)
	check(t, r.operator.Vouch(t.Context()))
	r.holdCombines.Store(false)
	r.finish(job)
	r.checkNothingForgotten(job, seen, time.Now())
}

func TestLostMarksDoNotPassForANewClusterEvenOnDisksThatNeverSawThem(t *testing.T) {
	r, blobs := newRigWithFolder(t)
	job := r.waitingJob()
	r.whileDown(func() {
		check(t, os.RemoveAll(filepath.Join(blobs, "marks")))
		for _, disk := range r.disks() {
			notes, _ := filepath.Glob(filepath.Join(disk, "groups", "*", "marked"))
			for _, note := range notes {
				check(t, os.Remove(note))
			}
		}
	})
	r.checkUnproven(job, time.Time{}, markHealed)
	check(t, r.operator.Vouch(t.Context()))
	r.finish(job)
}

func TestAMajorityRestartsUnderLoadWithoutTheLedgerThatIsGone(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.underLoad(func() {
		gone := clustertest.Leader(t, r.Cluster, layout.Directory)
		for _, p := range r.Ledgers {
			p.Kill()
		}
		for _, p := range r.Ledgers {
			if p != gone {
				check(t, p.Start())
			}
		}
	})
}

func TestCallsNameTheStoreWhileItIsAway(t *testing.T) {
	r, blobs := newRigWithFolder(t)
	job := r.waitingJob()
	check(t, os.Rename(blobs, blobs+"-away"))
	impatient := connect(t, r.CustomerToken)
	impatient.Caller().Patience = 5 * time.Second
	if _, err := impatient.Status(t.Context(), job.ID()); api.CodeOf(err) != api.Unavailable || !strings.Contains(err.Error(), "waits for the blob store") || strings.Contains(err.Error(), blobs) {
		t.Errorf("the customer is told %v", err)
	}
	r.whileDown(func() {})
	r.await("the operator's token to learn the cause after a restart", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		health, _ := api.ClusterStatus.Call(ctx, r.operator.Caller(), api.None{})
		replica, _ := health.Halted(layout.Directory)
		return replica.Halt == layout.StoreDown
	})
	check(t, os.Rename(blobs+"-away", blobs)) // which fails if a server has made the folder anew
	r.finish(job)
}

func TestAServerWhoseShareIsNotMountedSaysSoAndLosesNothing(t *testing.T) {
	r, blobs := newRigWithFolder(t)
	unmounted := filepath.Join(t.TempDir(), "unmounted")
	strays := []*localcluster.Process{r.Ledgers[0], r.Placers[0]}
	mount := func(from, to string) {
		for _, p := range strays {
			p.Stop()
			text, err := os.ReadFile(p.Config)
			check(t, errors.Join(err, os.WriteFile(p.Config, bytes.Replace(text, []byte(from), []byte(to), 1), 0o600), p.Start()))
		}
	}
	mount(blobs, unmounted)
	for _, p := range strays {
		r.await(p.Name+" to say why it is not ready", func() bool {
			status, body := get(p.MetricsAddr, "/readyz")
			return status == http.StatusServiceUnavailable && strings.Contains(body, "is not this cluster's")
		})
	}
	if problems := r.Health(t.Context()).Problems(); !slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, unmounted) }) {
		t.Errorf("the problems are %q", problems)
	}
	r.startFleet()
	var jobs []*client.Job
	for range 4 {
		job, err := r.runJob()
		check(t, err)
		jobs = append(jobs, job)
	}
	mount(unmounted, blobs)
	r.whole()
	for _, job := range jobs {
		if results, err := r.results(t.Context(), job); len(results) != rigGroups {
			t.Errorf("a finished job has %d results: %v", len(results), err)
		}
	}
	if _, err := os.Stat(unmounted); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a server made the folder: %v", err)
	}
}
