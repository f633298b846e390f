package ledger_test

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/childtest"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
)

const (
	rigOwners = 40
	rigGroups = 200
	rigCap    = 0.25
	// patience only turns a hang into a failure.
	patience = 2 * time.Minute
)

// A rig is a cluster of real processes, with real agents that record every key they get.
type rig struct {
	*localcluster.Cluster
	t                  *testing.T
	binary             string
	operator, customer *client.Client

	agents []*agent.Agent
	// holdCombines freezes every agent that is dealt a combine. Then some groups have results, and no job can finish.
	holdCombines atomic.Bool

	mu   sync.Mutex
	read map[reader]map[uint32]bool
	// lastAsked has, for each job, when the latest request that got any of its keys was first sent.
	lastAsked map[ident.Job]time.Time
}

type reader struct {
	job   ident.Job
	owner ident.Enrollment
}

func newRig(t *testing.T, options localcluster.Options) *rig {
	t.Parallel()
	return newSerialRig(t, options)
}

func newSerialRig(t *testing.T, options localcluster.Options) *rig {
	r := &rig{t: t, binary: clustertest.Binary(t), read: map[reader]map[uint32]bool{}, lastAsked: map[ident.Job]time.Time{}}
	options.Binary = r.binary
	r.Cluster = clustertest.Start(t, options)
	r.operator, r.customer = connect(t, r.OperatorToken), connect(t, r.CustomerToken)
	return r
}

func connect(t testing.TB, token string) *client.Client {
	c, err := client.New(token, client.Options{})
	check(t, err)
	t.Cleanup(c.Close)
	return c
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func invite(t testing.TB, operator *client.Client, owners int) []client.Invitation {
	names := make([]string, owners)
	for i := range names {
		names[i] = "owner-" + strconv.Itoa(i)
	}
	invitations, err := operator.Invite(t.Context(), client.Owner, names...)
	check(t, err)
	return invitations
}

func (r *rig) startFleet() { r.startMachines(invite(r.t, r.operator, rigOwners)) }

func (r *rig) startMachines(invitations []client.Invitation) {
	r.runMachines(r.identities(invitations), false)
}

func (r *rig) identities(invitations []client.Invitation) (identities []agent.Identity) {
	for _, invitation := range invitations {
		identity, err := agent.NewIdentity(invitation.Token.Encode())
		check(r.t, err)
		identity, err = agent.Enroll(r.t.Context(), identity)
		check(r.t, err)
		identities = append(identities, identity)
	}
	return identities
}

// runMachines starts machines that know only their identities. Those that run again start paused.
func (r *rig) runMachines(identities []agent.Identity, again bool) (stop func()) {
	var loader function.Loader
	var running sync.WaitGroup
	r.t.Cleanup(running.Wait)
	ctx, cancel := context.WithCancel(r.t.Context())
	for _, identity := range identities {
		a, err := agent.New(identity, agent.Config{Loader: &loader, Fresh: !again, Hooks: agent.Hooks{
			Granted: func(asked time.Time, job ident.Job, grants []exchange.Grant) {
				r.record(reader{job, identity.Enrollment}, asked, grants)
			},
			Attempt: r.attempt,
		}})
		check(r.t, err)
		if again {
			a.Pause()
		}
		r.agents = append(r.agents, a)
		running.Go(func() { _ = a.Run(ctx) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (r *rig) attempt(ctx context.Context, _ ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
	for time.Sleep(10 * time.Millisecond); task.IsCombine() && r.holdCombines.Load() && ctx.Err() == nil; {
		time.Sleep(10 * time.Millisecond)
	}
	result, failure := run()
	return result, failure, true
}

func (r *rig) record(who reader, asked time.Time, grants []exchange.Grant) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if asked.After(r.lastAsked[who.job]) {
		r.lastAsked[who.job] = asked
	}
	if r.read[who] == nil {
		r.read[who] = map[uint32]bool{}
	}
	for _, grant := range grants {
		if !grant.Task.IsCombine() {
			r.read[who][grant.Task.Index()] = true
		}
		for _, input := range grant.Inputs {
			r.read[who][input.Group] = true
		}
	}
	if len(r.read[who]) > rigGroups*rigCap {
		r.t.Errorf("enrollment %d has keys to %d groups of job %s", who.owner, len(r.read[who]), who.job)
	}
}

// keysSeen counts the pairs of owner and group for which a key of the job reached an agent.
func (r *rig) keysSeen(job ident.Job) (reads uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for who, groups := range r.read {
		if who.job == job {
			reads += uint64(len(groups))
		}
	}
	return reads
}

// grantedSince reports whether a request made after that moment got a key of the job, even one that its owner had.
func (r *rig) grantedSince(job ident.Job, moment time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lastAsked[job].After(moment)
}

// documents are the same each time, so that a customer needs a fresh budget for each job of them.
func documents(groups int) client.Input {
	return client.Input{Groups: groups, All: func(yield func([]client.Document, error) bool) {
		for i := range groups {
			if id := strconv.Itoa(i); !yield([]client.Document{{ID: id, Bytes: []byte(id)}}, nil) {
				return
			}
		}
	}}
}

func (r *rig) submit(ctx context.Context) (*client.Job, error) {
	job, err := client.NewJob(r.t.TempDir(), documents(rigGroups), client.JobOptions{FreshBudget: true, Cap: client.Percent(100 * rigCap)})
	if err == nil {
		_, err = r.customer.Submit(ctx, job, documents(rigGroups), nil)
	}
	return job, err
}

// results returns the sealed result of each accepted group.
func (r *rig) results(ctx context.Context, job *client.Job) (map[ident.Task]string, error) {
	results := map[ident.Task]string{}
	for result, err := range r.customer.SealedResults(ctx, job.ID(), client.GroupTask(0)) {
		if err == nil {
			_, err = job.Open(result.Task, result.Sealed)
		}
		if err != nil {
			return nil, err
		}
		results[result.Task] = string(result.Sealed)
	}
	return results, nil
}

// runJob runs a job to its end, and checks that every group has a result and every key was charged.
func (r *rig) runJob() (*client.Job, error) {
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	job, err := r.submit(ctx)
	if err != nil {
		return nil, err
	}
	status, err := r.customer.Wait(ctx, job.ID())
	if err != nil {
		return nil, err
	}
	results, err := r.results(ctx, job)
	if seen := r.keysSeen(job.ID()); err == nil && (status.State != client.Finished || len(results) != rigGroups || seen > status.Reads) {
		err = fmt.Errorf("the job is %s with %d results, and %d reads are charged for %d keys seen", status.State, len(results), status.Reads, seen)
	}
	return job, err
}

// underLoad runs jobs one after another for as long as change takes, and one more after it. No call may fail.
func (r *rig) underLoad(change func()) {
	r.startFleet()
	var done atomic.Bool
	var customers sync.WaitGroup
	defer customers.Wait()
	defer done.Store(true)
	for range 3 {
		customers.Go(func() {
			for last := false; !last; {
				last = done.Load()
				if _, err := r.runJob(); err != nil {
					r.t.Error(err)
					return
				}
			}
		})
	}
	r.await("the first keys", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.read) > 0
	})
	change()
}

func (r *rig) await(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			jobs, _ := r.operator.Jobs(r.t.Context())
			r.t.Fatalf("gave up waiting for %s\nproblems: %q\njobs: %+v", what, r.Health(r.t.Context()).Problems(), jobs)
		}
	}
}

// try runs the capline command, and returns its output and exit code.
func (r *rig) try(args ...string) (string, int) {
	var out bytes.Buffer
	cmd := childtest.Command(context.Background(), r.binary, append(args, "--home", r.t.TempDir())...)
	cmd.Stdout, cmd.Stderr = &out, &out
	_ = cmd.Run()
	return out.String(), cmd.ProcessState.ExitCode()
}

func (r *rig) capline(args ...string) {
	r.t.Helper()
	if out, code := r.try(args...); code != 0 {
		r.t.Fatalf("capline %q exits with %d:\n%s", args, code, out)
	}
}

// join runs `capline cluster` with these arguments for a new ledger, and returns that ledger, not started.
func (r *rig) join(args ...string) *localcluster.Process {
	r.t.Helper()
	addr, err := r.FreeAddr()
	check(r.t, err)
	folder := filepath.Join(r.t.TempDir(), "ledger-"+strconv.Itoa(len(r.Ledgers)+1))
	r.capline(append(append([]string{"cluster"}, args...), addr, folder, "--config", r.Ledgers[0].Config)...)
	p, err := r.AdoptLedger(folder)
	check(r.t, err)
	return p
}

// whole returns a survey that itself found a leader for every group. One that is made after WaitReady may time out.
func (r *rig) whole() (health layout.Health) {
	r.t.Helper()
	r.await("a leader for every group", func() bool {
		check(r.t, r.WaitReady(r.t.Context()))
		health = r.Health(r.t.Context())
		return !slices.ContainsFunc(health.Layout.Groups, func(g layout.Group) bool { return !g.Abandoned() && health.Leader(g.ID) == 0 })
	})
	return health
}

// slowness is in the one problem that a busy machine gives every ledger, for as long as it stays busy.
const slowness = " is slow, "

func (r *rig) hasNoProblem() bool {
	return !slices.ContainsFunc(r.Health(r.t.Context()).Problems(), func(p string) bool { return !strings.Contains(p, slowness) })
}
