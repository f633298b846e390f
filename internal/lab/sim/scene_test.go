package sim

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/lab/childtest"
	"capline/internal/lab/drill/fleet"
	"capline/internal/lab/drill/scenario"
	"capline/internal/lab/long"
	"capline/internal/lab/turn"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
	"capline/internal/worker/agent"
)

const sceneVariable = "CAPLINE_SIM_SCENE"

// play runs a scripted story in place of a storm, with so many ledgers, and in a process of its own as a seed is.
// The clock is the simulation's, so a busy machine changes nothing in it.
// A test whose subtests play calls t.Parallel itself, or every other story waits until they have ended.
func play(t *testing.T, ledgers int, script func(*world)) {
	if failure := perform(t, ledgers, script); failure != "" {
		t.Error(failure)
	}
}

// perform returns how a story failed, if it did. In the story's own process it does not return.
func perform(t *testing.T, ledgers int, script func(*world)) (failure string) {
	long.Test(t)
	if os.Getenv(sceneVariable) == "" {
		t.Parallel()
		turn.Take(t)
		if history, err := playIn(t, must.Get(os.Executable()), t.Name()); err != nil {
			return fmt.Sprintf("%v, after:\n%s", err, history[max(0, len(history)-8000):])
		}
		return ""
	}
	p := newPlan(1)
	p.file.Cluster = scenario.Cluster{Ledgers: ledgers, Replicas: 3, Placers: 2}
	p.serverDelay, p.fsync, p.storeDelay, p.clockOff, p.dreamer = time.Millisecond, time.Millisecond, time.Millisecond, 0, 0
	outcome := inWorld(t, p, ".", os.Stderr, func(w *world) {
		time.AfterFunc(time.Hour, func() { w.failf("the scene does not end") })
		script(w)
		w.end("")
	})
	os.Exit(min(1, len(outcome.Failure)))
	return ""
}

// playIn runs a test's story in a process of its own, and returns its history.
func playIn(t *testing.T, binary, test string, env ...string) ([]byte, error) {
	command := childtest.Command(t.Context(), binary, "-test.run=^"+test+"$")
	command.Dir, command.Env = t.TempDir(), slices.Concat(os.Environ(), env, []string{sceneVariable + "=1", "GOMAXPROCS=1"})
	return command.CombinedOutput()
}

// open founds the cluster, and returns once each group has the leader that the layout prefers.
func (w *world) open() {
	w.found()
	w.awaitWhole()
	time.Sleep(3 * time.Second)
}

// expectProblem demands that the cluster's status says something.
func (w *world) expectProblem(words string) {
	if problems := w.health().Problems(); !slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, words) }) {
		w.failf("the status does not say %q: %q", words, problems)
	}
}

// expectLeadsNothing demands that other ledgers lead every group.
func (w *world) expectLeadsNothing(node layout.NodeID) {
	health := w.health()
	for _, group := range health.Layout.Groups {
		if leader := health.Leader(group.ID); leader == 0 || leader == node {
			w.failf("the leader of group %d is %d", group.ID, leader)
		}
	}
}

// account invites one, and returns its token and a client with little patience.
func (w *world) account(role client.Role, name string) (api.Token, *client.Client) {
	token := must.Get(w.operator.Invite(w.ctx, role, name))[0].Token
	if role == client.Owner {
		return token, nil
	}
	return token, w.clientOf(name, token.Encode())
}

func (w *world) clientOf(name, token string) *client.Client {
	return must.Get(client.New(token, client.Options{Dial: w.visitor(name).dial, Patience: 20 * time.Second, SentDir: w.newFolder()}))
}

// volunteer starts a machine for each of so many new owners.
func (w *world) volunteer(owners int) []*agent.Agent { return w.volunteerWith(owners, agent.Hooks{}) }

func (w *world) volunteerWith(owners int, hooks agent.Hooks) (machines []*agent.Agent) {
	for i := range owners {
		token, _ := w.account(client.Owner, fmt.Sprint("volunteer-", i))
		line := w.visitor("machine")
		identity := must.Get(agent.EnrollVia(w.ctx, line.dial, must.Get(agent.NewIdentity(token.Encode()))))
		machine := must.Get(agent.New(identity, agent.Config{Cores: 1, Loader: &w.loader, Dial: line.dial, Saved: new(fleet.Disk), Hooks: hooks}))
		go func() { _ = machine.Run(w.ctx) }()
		machines = append(machines, machine)
	}
	return machines
}

// submit sends a job of a few new documents.
func (w *world) submit(ctx context.Context, customer *client.Client) (*client.Job, error) {
	groups := make([][]client.Document, 4)
	for i := range groups {
		groups[i] = []client.Document{{ID: fmt.Sprint(i), Bytes: fmt.Append(nil, api.NewSecret().Hash())}}
	}
	input := client.InputOf(groups)
	j := must.Get(client.NewJob(w.newFolder(), input, client.JobOptions{Cap: client.Percent(100), NoCombine: true}))
	_, err := customer.Submit(ctx, j, input, nil)
	return j, err
}

// finish demands that a new job finishes within a minute.
func (w *world) finish(customer *client.Client) *client.Job {
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	j, err := w.submit(ctx, customer)
	w.demand(err, "submitting")
	if status, err := customer.Wait(ctx, j.ID()); status.State != client.Finished {
		w.failf("a job is %s (%s): %v", status.State, status.Reason, err)
	}
	return j
}
