package ledger_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/childtest"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

var smallLedgers = localcluster.Options{Env: func(string) []string { return []string{"GOMEMLIMIT=256MiB"} }}

func (r *rig) open(groups int, options client.JobOptions) *client.Job {
	job, err := client.NewJob(r.t.TempDir(), documents(groups), options)
	check(r.t, err)
	_, err = r.customer.Submit(r.t.Context(), job, documents(groups), nil)
	check(r.t, err)
	return job
}

func (r *rig) status(job *client.Job) client.JobStatus {
	status, err := r.customer.Status(r.t.Context(), job.ID())
	check(r.t, err)
	return status
}

func (r *rig) enroll(invitation client.Invitation, hooks agent.Hooks) (agent.Identity, *agent.Agent) {
	identity, err := agent.NewIdentity(invitation.Token.Encode())
	check(r.t, err)
	identity, err = agent.Enroll(r.t.Context(), identity)
	check(r.t, err)
	a, err := agent.New(identity, agent.Config{Fresh: true, Hooks: hooks})
	check(r.t, err)
	return identity, a
}

func TestJunkReportsFillNoLogAndCostNoResultWhileLeadersDie(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	held := r.open(rigGroups, client.JobOptions{Cap: client.Percent(1)})
	invitations, err := r.operator.Invite(t.Context(), client.Owner, "faulty")
	check(t, err)
	identity, machine := r.enroll(invitations[0], agent.Hooks{})
	junk := exchange.Request{Reports: make([]exchange.Report, exchange.MaxGrants)}
	for i := range junk.Reports {
		junk.Reports[i] = exchange.Report{Job: held.ID(), Task: ident.CombineTask(uint32(i)), Sealed: make([]byte, exchange.MaxSealedResult)}
	}
	const each = 40
	shard := r.status(held).Shard
	r.underLoad(func() {
		for _, p := range r.Ledgers {
			p.Kill()
			for range each {
				junk.Seq++
				sealed := keys.MachineSecret(identity.Secret).Channel().SealRequest(nil, shard, junk.Append(nil))
				r.await("an answer to junk", func() bool {
					return machine.SendVia(t.Context(), r.Placers[0].Addr, wire.Request{Letters: []wire.Letter{{Shard: shard, Sealed: sealed}}}) == nil
				})
			}
			check(t, p.Start())
			r.whole()
		}
	})
	for _, node := range r.whole().Nodes {
		for _, replica := range node.Replicas {
			if sent := int64(3 * each * exchange.MaxRequest); replica.Group == shard && replica.DiskBytes > sent/4 {
				t.Errorf("ledger %d keeps %d bytes of the shard that was sent %d of junk", node.ID, replica.DiskBytes, sent)
			}
		}
	}
}

func TestAJobWithNoRoomIsRefusedAndGetsInWhenAnotherEnds(t *testing.T) {
	r := newRig(t, smallLedgers)
	first := r.open(350_000, client.JobOptions{Cap: client.Percent(0.5), Checks: 4})
	input := filepath.Join(t.TempDir(), "documents.csv")
	var rows strings.Builder
	rows.WriteString("id,text\n")
	for group, err := range documents(350_000).All {
		check(t, err)
		rows.WriteString(group[0].ID + ",text\n")
	}
	check(t, os.WriteFile(input, []byte(rows.String()), 0o600))
	home := t.TempDir()
	login, err := r.customer.SharedLogin(t.Context(), t.TempDir())
	check(t, err)
	submit := func() (string, int) {
		cmd := childtest.Command(context.Background(), r.binary, "submit", input, "--docs-per-group", "1", "--checks", "4", "--token", login, "--home", home)
		out, _ := cmd.CombinedOutput() // The code says how it went.
		return string(out), cmd.ProcessState.ExitCode()
	}
	if out, code := submit(); code != 6 || !strings.Contains(out, "no room for the job now") {
		t.Fatalf("exit code %d:\n%s", code, out)
	}
	_, err = r.customer.Cancel(t.Context(), first.ID())
	check(t, err)
	r.await("the same upload to get in", func() bool {
		out, code := submit()
		return code == 0 && strings.Contains(out, "Carrying on")
	})
}

func TestOfManySubmitsAtOnceExactlyThoseThatFitGetIn(t *testing.T) {
	r := newRig(t, smallLedgers)
	const groups, submits, fit = 120_000, 12, 6
	var customers sync.WaitGroup
	for range submits {
		job, err := client.NewJob(t.TempDir(), documents(groups), client.JobOptions{FreshBudget: true, Cap: client.Percent(0.5), Checks: 4})
		check(t, err)
		customers.Go(func() {
			if _, err := r.customer.Submit(t.Context(), job, documents(groups), nil); err != nil && client.CodeOf(err) != client.Refused {
				t.Error(err)
			}
		})
	}
	customers.Wait()
	if jobs, err := r.customer.Jobs(t.Context()); err != nil || len(jobs) != fit {
		t.Errorf("%d jobs got in, and %d fit: %v", len(jobs), fit, err)
	}
}

func TestAJobWhoseResultsWouldFillTheLedgersIsRefusedAndAnAdmittedOneFinishes(t *testing.T) {
	r := newRig(t, smallLedgers)
	modest := r.open(20_000, client.JobOptions{Cap: client.Percent(100), NoCombine: true})
	undeclared := functiontest.Tiny{Text: `{"abi": 1, "combine": true}`}.Assemble()
	hog, err := client.NewJob(t.TempDir(), documents(200_000), client.JobOptions{FreshBudget: true, Cap: client.Percent(100), NoCombine: true, Module: undeclared})
	check(t, err)
	if _, err := r.customer.Submit(t.Context(), hog, documents(200_000), nil); client.CodeOf(err) != client.Refused || !strings.Contains(err.Error(), "--result-bytes") {
		t.Errorf("a job with results too large gave %v", err)
	}
	var fleet sync.WaitGroup
	t.Cleanup(fleet.Wait)
	var oversized atomic.Int32
	for _, invitation := range invite(t, r.operator, 16) {
		// Four owners give results of the largest size. These are alike, so they would confirm each other.
		_, a := r.enroll(invitation, agent.Hooks{
			Attempt: func(_ context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
				result, failure := run()
				if invitation.Enrollment%4 == 0 {
					oversized.Add(1)
					result = make([]byte, spec.MaxResult)
				}
				return result, failure, true
			},
		})
		fleet.Go(func() { _ = a.Run(t.Context()) })
	}
	r.await("the job to be archived", func() bool { return r.status(modest).Archived })
	if status := r.status(modest); status.State != client.Finished {
		t.Errorf("the other job is %s: %s", status.State, status.Reason)
	}
	results, err := r.results(t.Context(), modest)
	check(t, err)
	for task, result := range results {
		if len(result) > 100 {
			t.Fatalf("%v has a result of %d bytes", task, len(result))
		}
	}
	if len(results) != 20_000 || oversized.Load() == 0 {
		t.Errorf("there are %d results, and %d oversized ones were sent", len(results), oversized.Load())
	}
}
