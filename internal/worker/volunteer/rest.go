package volunteer

import (
	"context"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/worker/agent"
)

// Resting is the state of a worker that its hours or its battery have paused.
const Resting agent.State = "resting"

// restCheckEvery is a poll, because a timer set for the next hour would miss a sleep or a change of the clock.
const restCheckEvery = 10 * time.Second

// whyRest is empty when the worker may work.
func (s Settings) whyRest(now time.Time, onBattery func() bool) string {
	switch {
	case !s.Hours.include(now.In(zone())):
		return "its hours are " + string(s.Hours)
	case !s.OnBattery && onBattery():
		return "the machine is on battery"
	}
	return ""
}

func (w *Worker) keepRests(ctx context.Context) {
	for sleep.For(ctx, restCheckEvery) {
		w.checkRest()
	}
}

func (w *Worker) checkRest() {
	why := w.giving.whyRest(time.Now(), onBattery)
	w.steer(func() {
		if why != w.resting && why != "" {
			w.log.Info("resting", "reason", why)
		} else if why != w.resting {
			w.log.Info("the rest is over")
		}
		w.resting = why
	})
}

// steer changes a reason to pause, and pauses the agent while there is any.
func (w *Worker) steer(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if change(); w.folder.Settings.Paused || w.resting != "" {
		w.agent.Pause()
	} else {
		w.agent.Resume()
	}
}
