package ledger_test

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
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
	r.whole()
	r.holdCombines.Store(false)
}

func (r *rig) checkEndedWith(job *client.Job, seen map[ident.Task]string) {
	status, err := r.customer.Status(r.t.Context(), job.ID())
	check(r.t, err)
	if status.State != client.Cancelled || !strings.Contains(status.Reason, "restored from a backup") {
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
	_, err = r.customer.Wait(t.Context(), running.ID())
	check(t, err)
	ended, readBefore := time.Now(), r.keysSeen(running.ID())+r.keysSeen(later.ID())

	r.restore(backup)
	r.checkEndedWith(running, seen)
	if kept, err := r.results(t.Context(), finished); err != nil || !maps.Equal(kept, finishedResults) {
		t.Errorf("the finished job has %d results, which differ: %v", len(kept), err)
	}
	if status, err := r.customer.Submit(t.Context(), running, documents(rigGroups), nil); err == nil && !status.State.Ended() {
		t.Errorf("submitting the ended job again makes it %s", status.State)
	}
	if _, err := r.customer.Submit(t.Context(), later, documents(rigGroups), nil); err == nil {
		t.Error("a job that the backup does not know was opened again")
	}
	if err := r.replaySubmit(later); api.CodeOf(err) != api.Conflict {
		t.Errorf("a replay of that job's submit gave: %v", err)
	}
	_, err = r.runJob() // the same machines and tokens
	check(t, err)
	if read := r.keysSeen(running.ID()) + r.keysSeen(later.ID()); read != readBefore {
		t.Errorf("%d more keys of the old jobs left after the restore", read-readBefore)
	}
	if r.grantedSince(running.ID(), ended) || r.grantedSince(later.ID(), ended) {
		t.Error("keys of the old jobs were sent again after the restore")
	}
}

// replaySubmit repeats the call that opened a job. The client would refuse by itself, and so never test the ledger.
func (r *rig) replaySubmit(job *client.Job) error {
	var saved struct{ Secret api.Secret }
	text, err := os.ReadFile(filepath.Join(job.Dir(), "job.json"))
	check(r.t, err)
	check(r.t, json.Unmarshal(text, &saved))
	_, err = api.Submit.Call(r.t.Context(), r.customer.Caller(), api.SubmitRequest{Secret: saved.Secret, Manifest: job.Manifests()[0]})
	return err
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

	// With the register, the restore would keep the invitation and its revocation.
	config, err := setup.LoadLedger(r.Ledgers[0].Config)
	check(t, err)
	check(t, os.RemoveAll(filepath.Join(config.Blobs, "register")))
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

func TestOneSurvivingDiskCanBeSalvagedAndRestored(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	running, seen := r.halfRun()
	status, err := r.customer.Status(t.Context(), running.ID())
	check(t, err)
	// A follower may lack the last entries, so keep the disk that has surely applied what the customer saw.
	survivor := r.Ledger(r.Health(t.Context()).Leader(status.Shard))
	for _, p := range r.Ledgers {
		if p.Kill(); p != survivor {
			check(t, os.RemoveAll(p.DataDir))
		}
	}
	backup := filepath.Join(t.TempDir(), "backup")
	r.capline("backup", backup, "--salvage", survivor.Config)
	r.restore(backup)
	r.checkEndedWith(running, seen)
	_, err = r.runJob()
	check(t, err)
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
