package ledger_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// halfRun starts a job and stalls the fleet partway. It returns the job and the results that a customer has seen.
func (r *rig) halfRun() (job *client.Job, seen map[ident.Task]string) {
	r.holdCombines.Store(true)
	job, err := r.submit(r.t.Context())
	check(r.t, err)
	r.await("some results", func() bool {
		seen, err = r.results(r.t.Context(), job)
		check(r.t, err)
		return len(seen) >= 10
	})
	return job, seen
}

// restore swaps every ledger's folder for one restored from the backup, and starts the ledgers.
func (r *rig) restore(backup string, flags ...string) { r.install(r.writeRestored(backup, flags...)) }

func (r *rig) writeRestored(backup string, flags ...string) (restored string) {
	restored = filepath.Join(r.t.TempDir(), "restored")
	r.capline(append([]string{"restore", backup, restored, "--config", r.Ledgers[0].Config}, flags...)...)
	return restored
}

func (r *rig) install(restored string) {
	r.startRestored(restored)
	r.whole()
	r.holdCombines.Store(false)
}

func (r *rig) startRestored(restored string) {
	for _, p := range r.Ledgers {
		p.Kill()
	}
	for _, p := range r.Ledgers {
		check(r.t, os.RemoveAll(filepath.Dir(p.Config)))
		check(r.t, os.Rename(filepath.Join(restored, p.Name), filepath.Dir(p.Config)))
		check(r.t, p.Start())
	}
	config, err := setup.LoadLedger(r.Ledgers[0].Config)
	check(r.t, err)
	r.Mesh, err = config.Dial()
	check(r.t, err)
}

func (r *rig) checkEndedWith(job *client.Job, seen map[ident.Task]string, state client.State) {
	status, err := r.customer.Status(r.t.Context(), job.ID())
	check(r.t, err)
	if status.State != state || state == client.Cancelled && !strings.Contains(status.Reason, "restored from a backup") {
		r.t.Errorf("the job is %s: %s", status.State, status.Reason)
	}
	kept, err := r.results(r.t.Context(), job)
	check(r.t, err)
	for task, sealed := range seen {
		if kept[task] != sealed {
			r.t.Errorf("the result of %s is lost or changed", task)
		}
	}
}

func TestARestoreKeepsResultsAndOpensNoSecondBudget(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	finished, err := r.runJob()
	check(t, err)
	finishedResults, err := r.results(t.Context(), finished)
	check(t, err)
	running, seen := r.halfRun()
	backup := filepath.Join(t.TempDir(), "backup")
	r.capline("backup", backup, "--config", r.Ledgers[1].Config)

	// The backup knows nothing of what is read from here on.
	r.holdCombines.Store(false)
	later, err := r.runJob()
	check(t, err)
	whole := map[*client.Job]map[ident.Task]string{finished: finishedResults}
	for _, job := range []*client.Job{running, later} {
		r.await("an archive", func() bool { return r.status(job).Archived })
		whole[job], err = r.results(t.Context(), job)
		check(t, err)
	}
	unfinished, _ := r.halfRun()
	for _, p := range r.Ledgers {
		p.Kill()
	}
	ended := time.Now()

	r.restore(backup)
	for job, results := range whole {
		if kept, err := r.results(t.Context(), job); err != nil || len(kept) != rigGroups || !maps.Equal(kept, results) || r.status(job).State != client.Finished {
			t.Errorf("a finished job is %s with %d results, which differ: %v", r.status(job).State, len(kept), err)
		}
	}
	r.checkEndedWith(running, seen, client.Finished)
	if status := r.status(unfinished); status.State != client.Cancelled || !strings.Contains(status.Reason, "restored from a backup") {
		t.Errorf("the job that the backup does not know is %s: %s", status.State, status.Reason)
	}
	old := []*client.Job{running, later, unfinished}
	for _, job := range old {
		if status, err := r.customer.Submit(t.Context(), job, documents(rigGroups), nil); err == nil && !status.State.Ended() {
			t.Errorf("submitting an ended job again makes it %s", status.State)
		}
		if status, err := r.replaySubmit(job); err != nil || !status.State.Ended() {
			t.Errorf("a replay of its submit makes it %s: %v", status.State, err)
		}
	}
	r.checkNoKeysSince(ended, old...)
}

// checkNoKeysSince runs a job on the same machines and tokens, and checks that the old jobs deal nothing meanwhile.
func (r *rig) checkNoKeysSince(ended time.Time, old ...*client.Job) {
	before := map[*client.Job]uint64{}
	for _, job := range old {
		before[job] = r.keysSeen(job.ID())
	}
	_, err := r.runJob()
	check(r.t, err)
	for _, job := range old {
		if r.keysSeen(job.ID()) != before[job] || r.grantedSince(job.ID(), ended) {
			r.t.Error("keys of an old job left after the restore")
		}
	}
}

func TestARestoreWithoutTheLogsFindsArchivesAndOpensNoSecondBudget(t *testing.T) {
	t.Run("a later job is lost", func(t *testing.T) { checkRestoreWithoutTheLogs(t, true) })
	t.Run("a later job is taken back", func(t *testing.T) { checkRestoreWithoutTheLogs(t, false) })
}

func checkRestoreWithoutTheLogs(t *testing.T, laterIsLost bool) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	running, seen := r.halfRun()
	backup := filepath.Join(t.TempDir(), "backup")
	r.capline("backup", backup, "--config", r.Ledgers[1].Config)
	r.holdCombines.Store(false)
	later, err := r.runJob()
	check(t, err)
	r.await("the archives", func() bool { return r.status(running).Archived && (laterIsLost || r.status(later).Archived) })
	for _, p := range r.Ledgers {
		p.Kill()
	}
	ended := time.Now()
	r.loseLogs()
	if laterIsLost {
		check(t, os.RemoveAll(r.inStore("archives", later.ID().String())))
		check(t, os.RemoveAll(r.inStore("archives", "manifests", later.ID().String()))) // by which it would be taken back too
	}

	r.restore(backup, "--register-lost")
	r.checkEndedWith(running, seen, client.Finished)
	if _, err := r.customer.Submit(t.Context(), later, documents(rigGroups), nil); laterIsLost && err == nil {
		t.Error("a job that the cluster does not know was opened again")
	}
	if _, err := r.replaySubmit(later); laterIsLost && api.CodeOf(err) != api.Conflict {
		t.Errorf("a replay of that job's submit gave: %v", err)
	}
	if !laterIsLost && r.status(later).State != client.Finished {
		t.Errorf("the job that was taken back is %s", r.status(later).State)
	}
	_, _ = r.submit(t.Context()) // The customer is stopped once.
	r.checkNoKeysSince(ended, running, later)
}

func TestARestoreKeepsDeletionsAndQuotasAndDestroysTheKeysOfTheJobsThatItEnds(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	deleted, err := r.runJob()
	check(t, err)
	running, seen := r.halfRun()
	backup := filepath.Join(t.TempDir(), "backup")
	r.capline("backup", backup, "--config", r.Ledgers[1].Config)
	later, err := r.submit(t.Context())
	check(t, err)
	check(t, r.customer.Delete(t.Context(), deleted.ID()))
	r.capline("customers", "quota", "default", "--stored", "3GiB", "--token", r.OperatorToken)
	for _, p := range r.Ledgers {
		p.Kill()
	}
	ended := time.Now()

	r.restore(backup)
	r.checkEndedWith(running, seen, client.Cancelled)
	if _, err := r.customer.Status(t.Context(), deleted.ID()); api.CodeOf(err) != api.NotFound {
		t.Errorf("the deleted job's status gave: %v", err)
	}
	if check(t, r.customer.Delete(t.Context(), later.ID())); len(r.stored("jobs", later.ID().String())) > 0 {
		t.Error("the input of a job from after the backup cannot be deleted")
	}
	if keys := strings.Join(r.jobKeys(), " "); strings.Contains(keys, later.ID().String()) {
		t.Errorf("its deletion is done, and has left its key among %s", keys)
	}
	if out, _ := r.try("customers", "list", "--token", r.OperatorToken); !strings.Contains(out, "of 3.0 GiB") {
		t.Errorf("the quota is lost:\n%s", out)
	}
	r.checkNoKeysSince(ended, running, later)
	r.await("the keys to go", func() bool { return len(r.jobKeys()) == 0 })
}

// replaySubmit repeats the call that opened a job. The client would refuse by itself, and so never test the ledger.
func (r *rig) replaySubmit(job *client.Job) (api.JobStatus, error) {
	return api.Submit.Call(r.t.Context(), r.customer.Caller(), api.SubmitRequest{Secret: r.secretOf(job), Manifest: job.Manifests()[0]})
}

func (r *rig) secretOf(job *client.Job) api.Secret {
	var saved struct{ Secret api.Secret }
	text, err := os.ReadFile(filepath.Join(job.Dir(), "job.json"))
	check(r.t, err)
	check(r.t, json.Unmarshal(text, &saved))
	return saved.Secret
}

// A tape keeps the sealed calls that pass, as any placer could.
type tape struct {
	next  http.RoundTripper
	calls []*http.Request
}

func (t *tape) RoundTrip(request *http.Request) (*http.Response, error) {
	t.calls = append(t.calls, request.Clone(context.Background()))
	return t.next.RoundTrip(request)
}

func TestAReplayCannotBringBackAnInvitationThatARestoreLost(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	backup := filepath.Join(t.TempDir(), "backup")
	r.capline("backup", backup, "--config", r.Ledgers[0].Config)
	recorded := &tape{next: r.operator.Caller().HTTP().Transport}
	_, err := api.NewCallerWith(r.operator.Caller().Token(), &http.Client{Transport: recorded}).Invite(t.Context(), api.Operator, "dismissed")
	check(t, err)
	check(t, r.operator.SetStanding(t.Context(), api.StandingRequest{Standing: api.Revoked, Role: api.Operator, Names: []string{"dismissed"}}))

	// With the logs, the restore would keep the invitation and its revocation.
	for _, p := range r.Ledgers {
		p.Kill() // a new leader would write them again
	}
	r.loseLogs()
	r.restore(backup, "--register-lost")
	for _, call := range recorded.calls {
		r.await("a replay to be answered", func() bool {
			call.Body, _ = call.GetBody()
			response, err := recorded.next.RoundTrip(call)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
	if operators, err := r.operator.Accounts(t.Context(), api.Operator); len(operators) != 1 {
		t.Errorf("the operators are %+v: %v", operators, err)
	}
}

func TestARestoreFromTheStoreAloneKeepsEveryResultThatWasShown(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	running, seen := r.halfRun()
	r.loseDisks(r.Ledgers...)
	ended := time.Now()
	r.capline("verify", r.inStore(), "--config", r.Ledgers[0].Config)
	r.restore(r.inStore())
	r.checkEndedWith(running, seen, client.Cancelled)
	r.checkNoKeysSince(ended, running)
}

// loseLogs takes every log out of the store, while the ledgers are down.
func (r *rig) loseLogs() { check(r.t, os.RemoveAll(r.inStore("logs"))) }

// leaveOnly kills two of three ledgers, in such a way that the third has all that is confirmed.
func (r *rig) leaveOnly(survivor *localcluster.Process) {
	others := slices.DeleteFunc(slices.Clone(r.Ledgers), func(p *localcluster.Process) bool { return p == survivor })
	others[0].Kill()
	config := must.Get(setup.LoadLedger(survivor.Config))
	marks := restore.Marks(must.Get(config.OpenStore()), config.Vault())
	r.await("the survivor to be in every quorum", func() bool {
		points, err := setup.ReadMarks(r.t.Context(), marks, config.Layout)
		health := r.Health(r.t.Context())
		return err == nil && !slices.ContainsFunc(health.Layout.Groups, func(g layout.Group) bool {
			held, _ := health.Replica(config.Node, g.ID)
			return !health.HasQuorum(g.ID) || held.Applied < points[g.ID].Index
		})
	})
	others[1].Kill()
}

func TestADamagedOrMixedBackupIsRefusedAndWritesNothing(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	dir, config := t.TempDir(), r.Ledgers[0].Config
	good, other := filepath.Join(dir, "good"), filepath.Join(dir, "other")
	r.capline("backup", good, "--config", config)
	r.capline("backup", other, "--config", config)
	original, err := os.ReadFile(filepath.Join(good, "group-2.sealed"))
	check(t, err)
	foreign, err := os.ReadFile(filepath.Join(other, "group-2.sealed"))
	check(t, err)
	flipped := append([]byte(nil), original...)
	flipped[len(flipped)/2] ^= 1

	for name, content := range map[string][]byte{"flipped": flipped, "cut": original[:len(original)-1], "empty": nil, "mixed": foreign} {
		check(t, os.WriteFile(filepath.Join(good, "group-2.sealed"), content, 0o600))
		out, code := r.try("restore", good, filepath.Join(dir, name), "--config", config)
		if _, err := os.Stat(filepath.Join(dir, name)); code == 0 || err == nil || !strings.Contains(out, "group-2.sealed is damaged") {
			t.Errorf("%s: exit code %d, folder error %v, output %s", name, code, err, out)
		}
	}
}

func TestARestoreNamesTheRerunThatAPartialBackupLacksAndAllowsNoOther(t *testing.T) {
	if testing.Short() {
		t.Skip("the backup first waits for an election")
	}
	r := newRig(t, localcluster.Options{Ledgers: 6})
	r.startFleet()
	input, err := r.runJob()
	check(t, err)
	r.pauseFleet()
	groups := r.whole().Layout.Groups
	var rerun client.Rerun
	var down []layout.NodeID
	for len(down) < 2 { // until the run is on a shard that can stop without the directory
		if rerun.Job != nil {
			must.Get(r.customer.Cancel(t.Context(), rerun.Job.ID()))
			r.await("an archive", func() bool { return r.status(rerun.Job).Archived })
			must.Get(r.submit(t.Context()))
		}
		rerun, err = r.customer.Rerun(t.Context(), input, client.RerunOptions{})
		check(t, err)
		down = slices.DeleteFunc(slices.Clone(groups[rerun.Status.Shard].Members), func(id layout.NodeID) bool { return slices.Contains(groups[0].Members, id) })
	}
	r.Ledger(down[0]).Kill()
	r.Ledger(down[1]).Kill()
	backup, restored := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored")
	r.try("backup", backup, "--config", r.Ledgers[0].Config)
	for _, p := range r.Ledgers {
		p.Kill()
	}
	for _, log := range must.Get(filepath.Glob(r.inStore("logs", "*", "*", fmt.Sprint(rerun.Status.Shard)))) {
		check(t, os.RemoveAll(log))
	}
	if out, code := r.try("restore", backup, restored, "--config", r.Ledgers[0].Config); code != 0 || !strings.Contains(out, rerun.Job.ID().String()) {
		t.Errorf("restore exits with %d:\n%s", code, out)
	}
	r.install(restored)
	if _, err := r.customer.Rerun(t.Context(), input, client.RerunOptions{}); client.CodeOf(err) != client.Refused {
		t.Errorf("another run gave: %v", err)
	}
}
