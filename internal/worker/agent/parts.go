package agent

import (
	"iter"
	"time"

	"capline/internal/proto/wire"
	"capline/internal/worker/fetcher"
	"capline/internal/worker/runner"
)

// assemble gives an agent its loop, its fetcher and its runner.
func (a *Agent) assemble() {
	c := &a.config
	a.uplink.letter = firstLetter
	a.loop.Born, a.loop.Log, a.loop.Advance, a.loop.Haste = time.Now(), a.log, a.advance, c.haste
	a.fetcher = fetcher.New(&a.loop, machine{a}, fetcher.Config{
		Store: c.Data, Memory: c.Memory, Rate: c.DownloadRate, Forget: c.Loader.Forget, FirstRest: c.dataRest,
		Transport: c.MirrorTransport, Fetched: c.Hooks.Fetched,
	})
	a.runner = runner.New(&a.loop, machine{a}, a.fetcher, runner.Config{
		Cores: c.Cores, Memory: c.Memory, Loader: c.Loader, Collect: c.Collect, SandboxReady: c.sandboxReady, FirstRest: c.jobRest,
		Busy: c.Hooks.Busy, Attempt: c.Hooks.Attempt, Each: c.Hooks.Each, Piece: c.Hooks.Piece, Saved: c.Saved, Device: c.Device,
	})
}

// A machine is an agent as its parts see it. It implements fetcher.Machine and runner.Machine.
type machine struct{ *Agent }

func (m machine) Connected() bool { return m.link != nil }
func (m machine) Rebid()          { m.rebid() }
func (m machine) DoubtPlacer()    { m.doubtInput() }

func (m machine) DropPlacer(why error) {
	if m.link != nil {
		m.link.fail(why)
	}
}

func (m machine) IdleFor(now moment) time.Duration {
	if m.held() > 0 {
		return 0
	}
	return now - m.runner.Totals().WorkedAt - 2*m.pace.roundTrip
}

func (m machine) FitnessChanged(now moment) {
	m.rebid()
	m.giveBackAll(func(t *task) bool { return m.runner.CannotRun(t.Function) }, now)
}

func (m machine) Reads() iter.Seq[wire.Need] {
	return func(yield func(wire.Need) bool) {
		for _, l := range m.lanes {
			for _, t := range l.tasks {
				if t.stage < finished && !t.Function.Data.IsZero() && !yield(wire.Need{Job: t.Job, Data: t.Function.Data}) {
					return
				}
			}
		}
	}
}
