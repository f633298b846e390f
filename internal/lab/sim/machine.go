package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/lab/drill/fleet"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/link"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

// A machine runs the real agent, misbehaves as its class says, and records the keys that it gets and the results that it sends.
type machine struct {
	*program
	scenario.Machine
	class     scenario.OwnerClass
	reserve   bool
	recruited atomic.Bool
	disk      fleet.Disk

	mu       sync.Mutex
	identity agent.Identity
	// barred is set before the operator first asks to suspend or revoke the machine's owner.
	barred atomic.Bool
	// forgets is set for a cheat, which starts with no stamps.
	forgets atomic.Bool
}

func (m *machine) saved() agent.Identity {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.identity
}

func (m *machine) save(identity agent.Identity) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.identity = identity
	return nil
}

func (w *world) addMachines() {
	for _, drawn := range w.cast.Machines {
		m := &machine{Machine: drawn, class: w.cast.Fleet[drawn.Class]}
		m.reserve = m.class.Name == reserveClass
		name := fmt.Sprintf("%s/%d", w.cast.Enrollments[drawn.Enrollment].Name, drawn.Index)
		m.program = &program{world: w, host: w.network.addHost(name, drawn.Link.RTT/2), boot: func(p *process) func(context.Context) error {
			return func(ctx context.Context) error { return m.run(ctx, p.host) }
		}}
		w.machines = append(w.machines, m)
	}
}

// run starts the agent again whenever its disk has crashed it.
func (m *machine) run(ctx context.Context, h *host) error {
	for {
		life, crash := context.WithCancel(ctx)
		err := m.runOnce(life, h, crash)
		crashed := life.Err() != nil && ctx.Err() == nil
		crash()
		if !crashed {
			return err
		}
	}
}

// runOnce ends as a crash would. Its connections outlive it, so that keys on their way are still recorded.
func (m *machine) runOnce(ctx context.Context, h *host, crash func()) error {
	w, line := m.world, &process{network: m.world.network, host: h}
	identity, err := m.enroll(ctx, line)
	if w.rolledBack.Load() && client.CodeOf(err) == client.RolledBack { // it came too late to enroll
		return nil
	}
	if m.forgets.Load() {
		identity.Stamps, identity.Watermark, identity.Interim = nil, exchange.Watermark{}, exchange.Watermark{}
	} else if m.class.Lie+m.class.Fail > 0 && !w.calm.Load() {
		identity.Stamps = m.forgeStamps(identity.Stamps)
	}
	if err == nil {
		var running *agent.Agent
		running = must.Get(agent.New(identity, agent.Config{Cores: m.Cores, Loader: &w.loader, Dial: line.dial, Save: m.save, Saved: frailDisk{&m.disk, w, crash}, Hooks: agent.Hooks{
			WrapConn: link.New(link.Shape{}).Carry, Granted: m.takeKeys, Unread: m.missKeys, Reporting: m.recordReports, Attempt: m.attempt,
			Each: func(id ident.Job) bool { return w.job(id).Pace.Each }, Piece: m.piece,
			Sent: func(_ string, request wire.Request) { m.repeat(ctx, running, request) },
		}}))
		err = running.Run(ctx)
	}
	if m.reserve && w.plan.ending == allRestored && client.CodeOf(err) == client.Unauthorized { // its invitation was lost
		return nil
	}
	if m.barred.Load() && (errors.Is(err, agent.ErrRevoked) || client.CodeOf(err) == client.Unauthorized || client.CodeOf(err) == client.Barred) {
		return nil
	}
	return err
}

func (m *machine) enroll(ctx context.Context, line *process) (identity agent.Identity, err error) {
	identity = m.saved()
	for identity.Machine == 0 && ctx.Err() == nil && (err == nil || client.CodeOf(err) == client.Unavailable) {
		tooLate := m.world.rolledBack.Load()
		if identity, err = agent.EnrollVia(ctx, line.dial, identity); err == nil {
			if tooLate {
				m.world.failf("rollback: the cluster still enrolled %s", m.name)
			}
			err = m.save(identity)
		}
	}
	return identity, errors.Join(err, ctx.Err())
}

// repeat may send a request again, at once or seconds later, through any placer.
func (m *machine) repeat(ctx context.Context, running *agent.Agent, request wire.Request) {
	n := m.world.network
	if len(request.Letters) == 0 || !m.misbehaves(m.class.Replay) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
		defer cancel()
		if placers := running.Placers(); n.chance(0.5) || sleep.For(ctx, n.upTo(3*time.Second)) {
			m.world.count("requests repeated", 1)
			_ = running.SendVia(ctx, placers[m.Index%uint32(len(placers))], request) // one that goes unanswered is one more lost message
		}
	}()
}

func (m *machine) misbehaves(p float64) bool {
	w := m.world
	reformed := w.plan.reforms && w.calm.Load()
	return p > 0 && !reformed && w.network.chance(p)
}

func (m *machine) attempt(ctx context.Context, id ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
	j := m.world.job(id)
	mistreats := func(p float64) bool {
		does := m.misbehaves(p)
		j.mistreated.CompareAndSwap(false, does)
		return does
	}
	if mistreats(m.class.Abandon) || !j.Pace.InPieces(task) && !m.spend(ctx, j.Pace.Of(task)) {
		return nil, exchange.NoFailure, false
	}
	if mistreats(m.class.Fail) {
		m.world.note("attempts failed", fmt.Sprint(m.name, " ", j.Name, " ", task))
		return nil, exchange.Crashed, true
	}
	result, failure := run()
	if failure != exchange.NoFailure || !mistreats(m.class.Lie) {
		return result, failure, true
	}
	m.world.note("lies", fmt.Sprint(m.name, " ", j.Name, " ", task))
	if m.class.Collude {
		return fleet.SharedLie(result, j.Pace.Dice.Stream(uint64(task))), failure, true
	}
	return fleet.OwnLie(len(result), uint64(m.Index)), failure, true
}

func (m *machine) spend(ctx context.Context, work time.Duration) bool {
	return sleep.For(ctx, time.Duration(float64(work)/m.Speed))
}

func (m *machine) piece(ctx context.Context, id ident.Job, task ident.Task, docs [][]byte, place int, run func()) {
	if m.spend(ctx, m.world.job(id).Pace.OfPiece(task, docs, place)) {
		m.world.count("pieces computed", 1)
		run()
	}
}

func (m *machine) takeKeys(asked time.Time, id ident.Job, grants []exchange.Grant) {
	for _, grant := range grants {
		m.world.job(id).take(m.Index, grant.Task)
	}
	m.recordKeys(asked, id, grants)
}

func (m *machine) missKeys(asked time.Time, id ident.Job, grants []exchange.Grant) {
	for _, grant := range grants {
		m.world.job(id).miss(m.Index, grant.Task)
	}
	m.recordKeys(asked, id, grants)
}

func (m *machine) recordKeys(asked time.Time, id ident.Job, grants []exchange.Grant) {
	j, now := m.world.job(id), time.Now().UnixNano()
	reply := history.Reply{Machine: m.Index, Idle: now, Asked: asked.UnixNano(), Got: now, Keys: history.AppendKeys(nil, grants)}
	j.record(reply.Append(nil))
	// A shard that was idle from the copy to the rollback has lost nothing, and may go on.
	if copied := m.world.disksCopied.Load(); copied > 0 && reply.Asked > copied && !m.world.rolledBack.Load() {
		j.dealtSinceCopy.Store(true)
	}
	var keys strings.Builder
	for _, key := range reply.Keys {
		fmt.Fprint(&keys, " ", key.Task)
		j.keys.Add(1)
		if key.Task.IsCombine() {
			fmt.Fprint(&keys, key.Inputs)
		} else {
			j.groupKeys.Add(1)
		}
	}
	m.world.count("keys", len(grants))
	m.world.say("keys: %s %s%s, asked %v before", m.name, j.Name, &keys, time.Since(asked).Round(time.Millisecond))
}

func (m *machine) recordReports(id ident.Job, reports []exchange.Report) {
	j, sent := m.world.job(id), history.Report{Machine: m.Index, Sent: time.Now().UnixNano(), Results: history.ResultsOf(reports)}
	j.record(sent.Append(nil))
	var tasks strings.Builder
	for _, report := range reports {
		fmt.Fprint(&tasks, " ", report.Task)
		if report.Failure != exchange.NoFailure {
			fmt.Fprintf(&tasks, "(%v)", report.Failure)
		}
	}
	m.world.say("reports: %s %s%s", m.name, j.Name, &tasks)
}
