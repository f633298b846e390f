//go:build unix

package independent

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
)

// A mishap has two owners and a job that needs both for every group, so no retry by another can hide a loss.
type mishap struct {
	*recorder
	customer *client.Client
	machines []agent.Identity
	order    *order
	running  sync.WaitGroup
	log      *slog.Logger
	cores    int
}

const mishapGroups = 40

// These are faults that users of other volunteer schedulers have met, each at its exact moment.
func TestMishapsOfVolunteers(t *testing.T) {
	t.Parallel()
	binary := clustertest.Binary(t)
	for claim, play := range map[string]func(*mishap, context.Context){
		"a power cut during a report costs no result and no charge": (*mishap).cutPowerWhileReporting,
		"a cloned machine is charged to one owner and reported":     (*mishap).cloneMachine,
		"a job completes though all crash after its last result":    (*mishap).crashAfterLastResult,
		"tasks are reported one by one, and the rest stay held":     (*mishap).reportOneByOne,
		"machines that were cut off from a cancel stop when healed": (*mishap).cancelWhileCutOff,
	} {
		t.Run(claim, func(t *testing.T) {
			t.Parallel()
			m := &mishap{recorder: newRecorder(t, clustertest.Start(t, localcluster.Options{Binary: binary}), 1)}
			m.customer = m.connect(m.cluster.CustomerToken, patience, m.cluster.Placers[1].Addr)
			for _, o := range m.enroll("owner", 2, 1) {
				m.machines = append(m.machines, o.machines[0])
			}
			var log strings.Builder
			m.log = slog.New(slog.NewTextHandler(&log, nil))
			var err error
			m.order, err = m.prepare(m.dice(0), mishapGroups, client.JobOptions{Cap: client.Percent(100), NoCombine: true})
			must(t, err)
			must(t, m.submit(m.customer, m.order))
			ctx, stop := context.WithCancel(m.ctx)
			defer m.running.Wait()
			defer stop()
			play(m, ctx)
			must(t, m.follow(m.customer, m.order, m.dice(1), nil))
			stop()
			m.running.Wait()
			m.closeBooks(m.customer)
			m.judge()
			if strings.Contains(log.String(), "damaged input") {
				t.Errorf("a machine blamed an honest placer, and left it:\n%s", &log)
			}
			if final := last(m.history.Jobs[m.order.ID()].Statuses); final.Owners > 2 || final.Reads > 2*mishapGroups {
				t.Errorf("%d owners made %d reads", final.Owners, final.Reads)
			}
		})
	}
}

// boot runs a machine through the first placer until ctx ends.
func (m *mishap) boot(ctx context.Context, machine agent.Identity, hooks agent.Hooks) *agent.Agent {
	a, err := agent.New(machine, agent.Config{Cores: m.cores, Hooks: hooks, Logger: m.log, Placers: []string{m.cluster.Placers[0].Addr}})
	must(m.t, err)
	m.running.Go(func() { _ = a.Run(ctx) }) // one that ends early leaves the job unfinished
	return a
}

func (m *mishap) await(what string, holds func() bool) {
	for !holds() {
		if !sleep(m.ctx, 20*time.Millisecond) {
			m.t.Fatal("gave up waiting until ", what)
		}
	}
}

// A dyingConn, once doomed, sends only a part of its next write, and then the machine's power goes.
type dyingConn struct {
	net.Conn
	doomed   *atomic.Bool
	quarters int
	powerOff func()
}

func (c dyingConn) Write(p []byte) (int, error) {
	if !c.doomed.Load() {
		return c.Conn.Write(p)
	}
	defer c.powerOff()
	n, _ := c.Conn.Write(p[:len(p)*c.quarters/4])
	return n, net.ErrClosed
}

func (m *mishap) cutPowerWhileReporting(ctx context.Context) {
	for _, quarters := range []int{0, 2, 4} {
		for _, machine := range m.machines {
			life, powerOff := context.WithCancel(ctx)
			hooks, doomed := m.hooks(machine), new(atomic.Bool)
			note := hooks.Reporting
			hooks.Reporting = func(id ident.Job, reports []exchange.Report) { note(id, reports); doomed.Store(true) }
			hooks.WrapConn = func(conn net.Conn) net.Conn { return dyingConn{conn, doomed, quarters, powerOff} }
			m.boot(life, machine, hooks)
		}
		m.running.Wait()
	}
	for _, machine := range m.machines {
		m.boot(ctx, machine, m.hooks(machine))
	}
}

func (m *mishap) cloneMachine(ctx context.Context) {
	m.history.Unsteady[m.machines[0].Enrollment] = true
	for _, machine := range append(m.machines, m.machines[0]) {
		hooks := m.hooks(machine)
		hooks.WrapConn = func(conn net.Conn) net.Conn { // each new connection brings a heartbeat forward
			time.AfterFunc(2*time.Second, func() { _ = conn.Close() })
			return conn
		}
		m.boot(ctx, machine, hooks)
	}
	m.await("the clone is reported", func() bool {
		hints, err := m.operator.Hints(m.ctx)
		must(m.t, err)
		hints = slices.DeleteFunc(hints, func(hint client.Hint) bool { return hint.Kind != api.ClonedIdentity })
		return len(hints) == 1 && slices.Equal(hints[0].Names, []string{m.machines[0].Owner})
	})
}

func (m *mishap) crashAfterLastResult(ctx context.Context) {
	life, powerOff := context.WithCancel(ctx)
	defer powerOff()
	var acknowledged atomic.Int32
	for _, machine := range m.machines {
		hooks := m.hooks(machine)
		note := hooks.Acknowledged
		hooks.Acknowledged = func(id ident.Job, reports []exchange.Report) {
			if note(id, reports); acknowledged.Add(int32(len(reports))) == 2*mishapGroups {
				(&saboteur{}).kill(m.cluster.Processes())
				powerOff()
			}
		}
		m.boot(life, machine, hooks)
	}
	m.running.Wait()
	(&saboteur{recorder: m.recorder}).start(m.cluster.Processes())
}

func (m *mishap) cancelWhileCutOff(ctx context.Context) {
	cancelled := make(chan struct{})
	var agents []*agent.Agent
	var working, attemptsAfter atomic.Int32
	for _, machine := range m.machines {
		hooks := m.hooks(machine)
		hooks.Attempt = func(ctx context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			working.Add(1)
			select {
			case <-cancelled:
			case <-ctx.Done():
			}
			attemptsAfter.Add(1)
			result, failure := run()
			return result, failure, true
		}
		agents = append(agents, m.boot(ctx, machine, hooks))
	}
	m.await("both have a task in hand", func() bool { return working.Load() == 2 })
	must(m.t, m.cluster.Placers[0].Signal(syscall.SIGSTOP))
	must(m.t, m.cancel(m.customer, m.order))
	close(cancelled)
	must(m.t, m.cluster.Placers[0].Signal(syscall.SIGCONT))
	m.await("both are idle", func() bool {
		return !slices.ContainsFunc(agents, func(a *agent.Agent) bool { return a.Stats().State != agent.Idle })
	})
	must(m.t, m.lookLast(m.customer, m.order))
	if attemptsAfter.Load() != 2 {
		m.t.Errorf("%d attempts ended after the cancel, and 2 were in hand", attemptsAfter.Load())
	}
}

// Each machine's first task goes on while all its others are reported, and through a crash of every server.
func (m *mishap) reportOneByOne(ctx context.Context) {
	m.cores = 4
	release := make(chan struct{})
	defer close(release)
	for _, machine := range m.machines {
		hooks, started := m.hooks(machine), new(atomic.Int32)
		hooks.Attempt = func(ctx context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			if n := started.Add(1); n > mishapGroups {
				m.t.Errorf("%v has started %d tasks", machine, n)
			} else if n == 1 {
				select {
				case <-release:
				case <-ctx.Done():
				}
			}
			result, failure := run()
			return result, failure, true
		}
		m.boot(ctx, machine, hooks)
	}
	m.await("the other groups are accepted", func() bool {
		status, err := m.status(m.ctx, m.customer, m.order)
		must(m.t, err)
		return status.Accepted >= mishapGroups-2
	})
	s := &saboteur{recorder: m.recorder}
	s.kill(m.cluster.Processes())
	s.start(m.cluster.Processes())
	must(m.t, m.look(m.customer, m.order))
}
