package volunteer

import (
	"cmp"
	"context"
	"math"
	"time"

	"capline/internal/base/words"
	"capline/internal/worker/agent"
)

// Resting is the state of a worker that stays out of the way by itself: for its hours, its battery, its user or other programs.
const Resting agent.State = "resting"

const (
	// restCheckEvery is a poll, because a timer set for the next hour would miss a sleep or a change of the clock.
	restCheckEvery = 10 * time.Second
	// userCheckEvery is the same for a worker that waits until nobody uses the machine.
	userCheckEvery = time.Second
	// DefaultIdleAfter is how long nobody must have used it.
	DefaultIdleAfter = 5 * time.Minute
)

// whyRest is empty when the worker's hours and battery let it work.
func (s Settings) whyRest(now time.Time, onBattery func() bool) string {
	switch {
	case !s.Hours.include(now.In(zone())):
		return "its hours are " + string(s.Hours)
	case !s.OnBattery && onBattery():
		return "the machine is on battery"
	}
	return ""
}

// whyWait is empty unless the worker waits for the machine's user to leave.
func (s Settings) whyWait(unusedFor func() (time.Duration, error)) string {
	if !s.WhenIdle {
		return ""
	}
	after := cmp.Or(s.IdleAfter, DefaultIdleAfter)
	switch unused, err := unusedFor(); {
	case err != nil:
		return "it cannot tell whether the machine is in use: " + err.Error()
	case unused < after:
		return "it waits until nobody has used the machine for " + words.Span(after)
	}
	return ""
}

// Conditions are what the worker last found of its machine.
type conditions struct {
	// scheduled, inUse and crowded each say why it works less or not at all, if it does.
	scheduled, inUse, crowded string
	// spare is how many tasks other programs leave room for, while it is crowded.
	spare int
}

// resting says why the conditions allow no work.
func (c conditions) resting() string {
	if c.crowded != "" && c.spare == 0 {
		return cmp.Or(c.scheduled, c.inUse, c.crowded)
	}
	return cmp.Or(c.scheduled, c.inUse)
}

// cores is how many of those that were chosen the worker may use, if it does not rest.
func (c conditions) cores(chosen int) int {
	if c.crowded == "" {
		return chosen
	}
	return min(chosen, max(1, c.spare))
}

// A lookout finds the conditions. Each is read only as often as it needs, and only while it matters.
type lookout struct {
	conditions
	// settings are those of the last look.
	settings            Settings
	scheduledAt, userAt time.Time
	rivals              []rival
	// blind is set once a failure to measure the rivals has been logged.
	blind bool
}

// look returns how soon the next is due.
func (l *lookout) look(s Settings, state agent.State) (next time.Duration, _ error) {
	now, changed := time.Now(), s != l.settings
	l.settings, next = s, restCheckEvery
	if changed || now.Sub(l.scheduledAt) >= restCheckEvery {
		l.scheduled, l.scheduledAt = s.whyRest(now, onBattery), now
	}
	if changed || now.Sub(l.userAt) >= userCheckEvery {
		l.inUse, l.userAt = s.whyWait(unusedFor), now
	}
	if s.WhenIdle {
		next = userCheckEvery
	}
	if !s.PausedUntil.IsZero() {
		next = min(next, time.Until(s.PausedUntil))
	}
	if s.NormalPriority || s.Paused || l.scheduled != "" || l.inUse != "" {
		l.crowded, l.rivals = "", nil
		return next, nil
	}
	err := l.lookAtRivals()
	if state == agent.Idle && l.crowded == "" {
		return min(next, idleCheckEvery), err
	}
	return yieldCheckEvery, err
}

// lookAtRivals leaves the worker its low priority alone where the system tells nothing.
func (l *lookout) lookAtRivals() (failure error) {
	if l.rivals == nil {
		l.rivals, failure = findRivals()
	}
	l.crowded, l.spare = "", math.MaxInt
	for _, r := range l.rivals {
		spare, why, err := r.spare()
		if spare < l.spare {
			l.crowded, l.spare = why, spare
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// keepLooking steers the worker by its machine's conditions, until ctx ends.
func (w *Worker) keepLooking(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.nextLook.C:
			w.look()
		case looked := <-w.changes:
			w.look()
			close(looked)
		}
	}
}

// look may wait for the system, so it holds the worker's lock only before and after.
func (w *Worker) look() {
	var settings Settings
	var pauseEnded bool
	w.locked(func() {
		pauseEnded = w.folder.Settings.endPause(time.Now())
		settings = w.folder.Settings
	})
	next, err := w.lookout.look(settings, w.agent.Stats().State)
	if err != nil && !w.lookout.blind {
		w.log.Warn("cannot tell what other programs use, so the worker yields only by its priority", "error", err)
		w.lookout.blind = true
	}
	w.nextLook.Reset(next)
	w.steer(func() {
		switch why := w.lookout.resting(); {
		case why == w.conditions.resting():
		case why != "":
			w.log.Info("resting", "reason", why)
		default:
			w.log.Info("the rest is over")
		}
		w.conditions = w.lookout.conditions
	})
	w.priority.set(!settings.NormalPriority)
	if pauseEnded {
		w.log.Info("the pause is over")
		w.save(true)
	}
}

// steer makes a change to the settings or the conditions, and has the agent follow them.
// Only the hours and the battery give the work in hand time to finish, since then nobody is waiting for the machine.
func (w *Worker) steer(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	c := w.conditions
	w.agent.SetLimits(agent.Limits{Cores: c.cores(w.giving.Cores), Memory: w.giving.Memory, DownloadRate: w.giving.DownloadRate})
	if w.folder.Settings.Paused || c.inUse != "" || c.crowded != "" && c.spare == 0 {
		w.agent.Halt()
		w.gpu.steer(w.folder.Settings, true)
		return
	}
	w.gpu.steer(w.folder.Settings, c.scheduled != "" && w.agent.HasHalted())
	if c.scheduled != "" {
		w.agent.Pause()
	} else {
		w.agent.Resume()
	}
}
