package agent

import (
	"slices"

	"capline/internal/proto/exchange"
)

// Limits are the fields of Config that may change while an agent runs.
type Limits struct {
	Cores                int
	Memory, DownloadRate int64
}

// SetLimits takes hold at once. Work that lacks a core is halted until it has one, and a task that no longer fits in memory is given back.
func (a *Agent) SetLimits(to Limits) {
	a.loop.Change(func() {
		c := &a.config
		if to == (Limits{c.Cores, c.Memory, c.DownloadRate}) {
			return
		}
		c.Cores, c.Memory, c.DownloadRate = min(max(to.Cores, 1), MaxCores), to.Memory, to.DownloadRate
		a.runner.SetLimits(c.Cores, c.Memory)
		a.fetcher.SetLimits(c.Memory, c.DownloadRate)
		for _, l := range a.lanes {
			for _, t := range slices.Clone(l.tasks) {
				if t.stage < finished && !a.runner.Fits(&t.work) {
					a.giveBack(t, exchange.NoRoom, a.loop.Now())
				}
			}
		}
		a.rebid()
	})
}

// ReviewData follows a change in how much Config.Data may keep. Data that a task in hand reads stays while its job has work.
func (a *Agent) ReviewData() { a.loop.Change(a.fetcher.HoldAnew) }
