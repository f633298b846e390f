package ledger_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/childtest"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
)

// A beside is a restored cluster whose ledgers have addresses of their own.
type beside struct {
	*rig
	dir   string
	addrs []string
}

func (r *rig) restoreBeside(backup string) beside {
	b := beside{rig: r}
	for range 3 {
		b.addrs = append(b.addrs, must.Get(r.FreeAddr()))
	}
	b.dir = r.writeRestored(backup, "--ledgers", strings.Join(b.addrs, ","))
	return b
}

// serve runs a server until the test ends, and returns a way to read its log.
func (r *rig) serve(role, config string) (log func() string) {
	return r.serveUntil(r.t.Context(), role, config)
}

func (r *rig) serveUntil(ctx context.Context, role, config string) (log func() string) {
	file := must.Get(os.Create(filepath.Join(r.t.TempDir(), "log")))
	cmd := childtest.Command(ctx, r.binary, role, "--config", config, "--metrics", "", "--supervised")
	lifeline := must.Get(cmd.StdinPipe())
	cmd.Stderr = file
	check(r.t, cmd.Start())
	r.t.Cleanup(func() { _, _, _ = lifeline.Close(), cmd.Wait(), file.Close() })
	return func() string { return string(must.Get(os.ReadFile(file.Name()))) }
}

func (b beside) start() (stop func()) {
	ctx, stop := context.WithCancel(b.t.Context())
	for _, p := range b.Ledgers {
		b.serveUntil(ctx, "ledger", filepath.Join(b.dir, p.Name))
	}
	return stop
}

func (b beside) awaitStatus(words string) {
	b.await("the status to say "+words, func() bool {
		out, _ := b.try("cluster", "status", "--config", filepath.Join(b.dir, "ledger-1"))
		return strings.Contains(out, words)
	})
}

func editConfig(t *testing.T, from, to string, fields map[string]any) {
	var config map[string]any
	check(t, json.Unmarshal(must.Get(os.ReadFile(from)), &config))
	maps.Copy(config, fields)
	check(t, os.WriteFile(to, must.Get(json.Marshal(config)), 0o600))
}

func (r *rig) standingOf(owner string) api.Standing {
	accounts := must.Get(r.operator.Accounts(r.t.Context(), client.Owner))
	return accounts[slices.IndexFunc(accounts, func(a client.Account) bool { return a.Name == owner })].Standing
}

func revoking(owner string) api.StandingRequest {
	return api.StandingRequest{Standing: api.Revoked, Role: api.Owner, Names: []string{owner}}
}

func TestARestoreEndsOnlyLedgersThatHadStoppedAndThoseForGood(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	backup := r.backUp()
	mistaken := r.restoreBeside(backup)
	stop := mistaken.start()
	mistaken.awaitStatus("are still running")
	r.numberOf("xena")
	for _, p := range r.Ledgers {
		p.Kill()
	}
	time.Sleep(25 * time.Second) // in which it could ask again, and get no answer
	mistaken.awaitStatus("are still running")
	mistaken.awaitRefusal("never open")
	stop()

	r.restoreBeside(backup).start()
	r.await("the restored cluster to serve", func() bool { return r.operator.SetStanding(t.Context(), revoking("xena")) == nil })

	var logs []func() string
	for _, p := range r.Ledgers {
		logs = append(logs, r.serve("ledger", p.Config))
	}
	for _, log := range logs {
		r.await("an old ledger to stop", func() bool { return strings.Contains(log(), "never serves again") })
	}
	if standing := r.standingOf("xena"); standing != api.Revoked {
		t.Errorf("xena is %s", standing)
	}
}

func TestAClosedClusterReadsNoJobForAScrape(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	restored := r.writeRestored(r.backUp())
	for _, p := range r.Ledgers {
		p.Kill()
	}
	mend := r.block("logs/" + restore.Marks(nil, r.ledgerConfig().Vault()).Name)
	r.startRestored(restored)
	counted := func() bool {
		return slices.ContainsFunc(r.Ledgers, func(p *localcluster.Process) bool {
			response := must.Get(http.Get("http://" + p.MetricsAddr + "/metrics"))
			defer func() { _ = response.Body.Close() }()
			return bytes.Contains(must.Get(io.ReadAll(response.Body)), []byte("capline_ledger_jobs{"))
		})
	}
	r.await("the cluster to wait for the earlier log", func() bool {
		health := r.Health(t.Context())
		return !slices.ContainsFunc(health.Nodes, func(n layout.NodeHealth) bool { return n.Error != "" }) && strings.Contains(fmt.Sprint(health.Problems()), "takes no call")
	})
	if counted() {
		t.Error("a closed cluster counts its jobs")
	}
	mend()
	r.await("the jobs to be counted", counted)
}

func TestAnEndedJobsResultsWaitForItsArchiveUnlessPartialOnesWillDo(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	job := r.waitingJob()
	mend := r.block("archives/" + job.ID().String())
	r.finish(job)
	impatient := must.Get(client.New(r.CustomerToken, client.Options{Patience: 1}))
	defer impatient.Close()
	for _, err := range impatient.SealedResults(t.Context(), job.ID(), client.GroupTask(0)) {
		if client.CodeOf(err) != client.Unavailable {
			t.Fatalf("reading results that a restore would lose gave: %v", err)
		}
	}
	if partial, err := r.results(client.WithPartial(t.Context()), job); len(partial) != rigGroups {
		t.Errorf("there are %d partial results: %v", len(partial), err)
	}
	mend()
	if whole, err := r.results(t.Context(), job); len(whole) != rigGroups {
		t.Errorf("there are %d results: %v", len(whole), err)
	}
}

func TestABackupsResultsAreNotDroppedForAnArchiveThatIsNotThere(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	job, seen := r.halfRun()
	backup := r.backUp()
	r.holdCombines.Store(false)
	r.await("an archive", func() bool { return r.status(job).Archived })
	for _, p := range r.Ledgers {
		p.Kill() // or it would write the archive again from its copy
	}
	check(t, os.RemoveAll(r.inStore("archives", job.ID().String())))
	r.restore(backup)
	r.checkEndedWith(job, seen, client.Cancelled)
}

// run starts a machine for a new owner, and returns it with a way to wait for its end.
func (r *rig) run(owner string) (machine *agent.Agent, ended func() error) {
	_, machine = r.enroll(must.Get(r.operator.Invite(r.t.Context(), client.Owner, owner))[0], agent.Hooks{})
	ctx, cancel := context.WithTimeout(r.t.Context(), 2*patience)
	r.t.Cleanup(cancel)
	done := make(chan error, 1)
	go func() { done <- cmp.Or(machine.Run(ctx), ctx.Err()) }()
	return machine, func() error { return <-done }
}

func TestAMachineDrainsAfterARestoreThatHasFewerShards(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	restored := r.writeRestored(r.backUp())
	added := r.join("add")
	check(t, added.Start())
	r.whole()
	machine, ended := r.run("xena")
	added.Kill()
	r.Ledgers = r.Ledgers[:3]
	r.install(restored)
	r.await("the machine to come back", func() bool { return must.Get(r.operator.Fleet(t.Context())).MachinesOnline == 1 })
	time.Sleep(3 * time.Second) // in which it connects again, and writes to each shard that it is told of
	machine.Drain()
	check(t, ended())
}

func TestTheFirstReadsAfterARestoreWaitForTheShardToHearOfItsMerges(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	r.startFleet()
	job, _ := r.halfRun()
	restored, shard := r.writeRestored(r.backUp()), r.status(job).Shard
	var everyone []string
	for _, account := range must.Get(r.operator.Accounts(t.Context(), client.Owner)) {
		everyone = append(everyone, account.Name)
	}
	must.Get(r.operator.Merge(t.Context(), everyone...))
	next := must.Get(setup.LoadLedger(filepath.Join(restored, "ledger-1")))
	// The store fails to read a cell that has two values.
	mark := r.inStore(fmt.Sprintf("marks/%s/%s/%d", ident.Hash(next.Vault().Root()), next.Incarnation, shard))
	check(t, os.CopyFS(mark, fstest.MapFS{"01": {}, "02": {}}))
	r.startRestored(restored)
	_, err := r.operator.Fleet(t.Context())
	check(t, err)
	var reading sync.WaitGroup
	for range 20 {
		reading.Go(func() {
			if status, err := r.customer.Status(t.Context(), job.ID()); status.Owners != 1 {
				t.Errorf("the job has %d owners: %v", status.Owners, err)
			}
		})
		time.Sleep(50 * time.Millisecond)
	}
	check(t, os.Rename(mark, r.inStore("aside")))
	reading.Wait()
}

func TestAMachineWhoseOwnerWasRevokedEndsAfterARestore(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	_, machine := r.enroll(must.Get(r.operator.Invite(t.Context(), client.Owner, "xena"))[0], agent.Hooks{})
	check(t, r.operator.SetStanding(t.Context(), revoking("xena")))
	r.restore(r.backUp())
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := machine.Run(ctx); !errors.Is(err, agent.ErrRevoked) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAWaivedRestoreKeepsAListOfWhichTheBackupHasACopy(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	before := r.backUp()
	job := must.Get(r.submit(t.Context()))
	must.Get(r.customer.Cancel(t.Context(), job.ID()))
	r.await("the job's deletion", func() bool { return r.customer.Delete(t.Context(), job.ID()) == nil })
	abandoned := r.backUp()
	for _, p := range r.Ledgers {
		p.Kill()
	}
	check(t, os.RemoveAll(r.inStore("archives", "sent")))
	r.loseLogs()
	r.restore(before, "--register-lost")
	must.Get(r.operator.Fleet(t.Context()))
	r.restore(abandoned, "--register-lost")
	if uploads := must.Get(api.Lists.Call(t.Context(), r.customer.Caller(), api.None{})).Uploads; len(uploads) != 1 || !uploads[0].Listed {
		t.Errorf("a submit must compare its documents with %+v", uploads)
	}
	r.await("the list to be written back", func() bool {
		return len(must.Get(filepath.Glob(r.inStore("archives", "sent", "*", "*", "heads", "*", job.ID().String())))) > 0
	})
}
