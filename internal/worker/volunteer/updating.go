package volunteer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/api"
	"capline/internal/proto/release"
	"capline/internal/worker/agent"
	"capline/internal/worker/loop"
	"capline/internal/worker/update"
)

// The states that updates add.
const (
	// Outdated is that of a worker which the cluster turns away for its protocol.
	Outdated agent.State = "outdated"
	// Updating is that of one which has stopped its work to try a new program.
	Updating agent.State = "updating"
)

const (
	// DefaultUpdateEvery is how often a worker that updates itself asks for a release.
	DefaultUpdateEvery = time.Hour
	// An outdated one asks within outdatedAskWithin, and then half as often each time.
	outdatedAskWithin = 10 * time.Second
	// A program that did not work is tried again after a time that doubles between these, since each try stops the work.
	shortestRetry, longestRetry = time.Hour, 24 * time.Hour
	// restartWithin is how long a worker may be away between two programs.
	restartWithin = time.Minute
)

// ErrRestart ends Run when the worker's program must be started again, as it now is on the disk.
var ErrRestart = errors.New("the worker must start again")

// A LastUpdate says how the last look for a release came out.
type LastUpdate struct {
	At time.Time `json:"at"`
	// Installed is the release that it installed, if any.
	Installed string `json:"installed,omitempty"`
	// Problem is empty if it did, or the worker was up to date.
	Problem string   `json:"problem,omitempty"`
	Code    api.Code `json:"code,omitempty"`
	// Failed is the last release whose program did not work, as it has Failures times, the last at FailedAt.
	Failed   release.Note `json:"failed,omitzero"`
	Failures int          `json:"failures,omitempty"`
	FailedAt time.Time    `json:"failed_at,omitzero"`
	// WasOutdated tells that the worker was outdated then.
	WasOutdated bool `json:"was_outdated,omitempty"`
}

func (u *LastUpdate) note(offered release.Note, outdated bool, err error) {
	u.At, u.Installed, u.Problem, u.Code = time.Now().Round(0), "", "", ""
	switch {
	case err == nil:
		*u = LastUpdate{At: u.At, Installed: offered.Version}
	case !errors.Is(err, update.ErrCurrent):
		u.Problem, u.Code = err.Error(), api.CodeOf(err)
	}
	if errors.Is(err, update.ErrBroken) {
		if u.Failed != offered || u.WasOutdated != outdated {
			u.Failed, u.Failures = offered, 0
		}
		u.Failures, u.FailedAt, u.WasOutdated = u.Failures+1, u.At, outdated
	}
}

// putsOff reports whether a release has failed too lately to be tried again unasked.
// One that came before the servers' upgrade may work as soon as that has made the worker outdated.
func (u *LastUpdate) putsOff(offered release.Note, outdated bool) bool {
	return offered == u.Failed && outdated == u.WasOutdated && time.Since(u.FailedAt).Abs() < loop.BackOff(shortestRetry, longestRetry, u.Failures-1)
}

var errPutOff = errors.New("the release is not tried again yet")

// stage returns the program of the cluster's release, if wanted agrees. It also returns the release, if that is sound.
func stage(ctx context.Context, r record, program string, wanted func(release.Note) bool, pace update.Pace) (staged *update.Staged, offered release.Note, err error) {
	err = r.Identity.Call(func(caller *api.Caller) error {
		offer, err := update.Check(ctx, caller, r.Settings.ReleaseKey, release.Own())
		if err != nil {
			return err
		}
		if offered = offer.Note; !wanted(offered) {
			return errPutOff
		}
		staged, err = update.Stage(ctx, caller, offer, program, pace)
		return err
	})
	return staged, offered, err
}

// An updater is a running worker's part in updates. The worker's lock guards step and asked.
type updater struct {
	program string
	// step says what it is doing, if anything. asked is set from the volunteer's order until that is done.
	step  string
	asked bool
	wake  chan struct{}
	// staged gets a program that is ready to be tried, just before the agent is stopped for it.
	staged chan *update.Staged
}

func (w *Worker) askForUpdate() {
	w.locked(func() { w.updater.asked, w.updater.step = true, cmp.Or(w.updater.step, "asking for a release") })
	select {
	case w.updater.wake <- struct{}{}:
	default:
	}
}

// An updateSchedule says when a worker that updates itself asks. The times are random, to spread a fleet's downloads.
type updateSchedule struct {
	every, within time.Duration
	outdated      bool
	at            time.Time
}

// isDue takes zero for a worker that does not update itself.
func (s *updateSchedule) isDue(now time.Time, every time.Duration, outdated bool) bool {
	due := every == s.every && !now.Before(s.at)
	switch {
	case every == 0:
		*s = updateSchedule{}
		return false
	case outdated && !s.outdated:
		s.within = min(outdatedAskWithin, every)
	case every != s.every || !outdated && s.outdated:
		s.within = every
	case due:
		s.within = min(2*s.within, every)
	default:
		return false
	}
	s.every, s.outdated, s.at = every, outdated, now.Add(s.within/2+rand.N(s.within/2))
	return due
}

// keepUpdated returns once it has stopped the agent for a new program, or ctx has ended.
func (w *Worker) keepUpdated(ctx context.Context, stopAgent func()) {
	var schedule updateSchedule
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.updater.wake:
		case <-time.After(time.Second):
		}
		var r record
		var asked bool
		w.locked(func() { r, asked = w.folder.record, w.updater.asked })
		if !asked && (w.isHeldBack() || !schedule.isDue(time.Now(), r.Settings.updateEvery(), w.agent.Stats().Outdated)) {
			continue
		}
		wanted := func(offered release.Note) bool {
			if !asked && r.Update.putsOff(offered, w.agent.Stats().Outdated) {
				return false
			}
			w.log.Info("downloading a release", "version", offered.Version)
			w.locked(func() { w.updater.step = "downloading release " + offered.Version })
			return true
		}
		staged, offered, err := stage(ctx, r, w.updater.program, wanted, w.paceUpdate)
		if err == nil && !w.stillWants(r.Settings.ReleaseKey) {
			staged.Discard()
			err = errors.New("the release was dropped, since the worker's settings changed during the download")
		}
		if err == nil {
			w.updater.staged <- staged
			stopAgent()
			return
		}
		if ctx.Err() == nil && !errors.Is(err, errPutOff) {
			w.noteUpdate(offered, err)
			w.locked(func() {
				if asked || !w.updater.asked { // Otherwise an order has come since, perhaps with another key.
					w.updater.step, w.updater.asked = "", false
				}
			})
		}
	}
}

// stillWants reports whether the volunteer would take a release under a key. A download may take hours.
func (w *Worker) stillWants(key release.Key) (wants bool) {
	w.locked(func() {
		wants = w.folder.Settings.ReleaseKey == key && (w.updater.asked || w.folder.Settings.AutoUpdate)
	})
	return wants
}

// isHeldBack reports whether the worker must leave the machine and its line alone, unless the volunteer has asked for the update.
func (w *Worker) isHeldBack() (held bool) {
	w.locked(func() { held = !w.updater.asked && (w.folder.Settings.Paused || w.conditions.resting() != "") })
	return held
}

func (w *Worker) paceUpdate(ctx context.Context) (rate int64) {
	for w.isHeldBack() && sleep.For(ctx, time.Second) {
	}
	w.locked(func() { rate = w.giving.DownloadRate })
	return rate
}

func (w *Worker) noteUpdate(offered release.Note, err error) {
	var before, after LastUpdate
	outdated := w.agent.Stats().Outdated
	w.locked(func() {
		before = w.folder.Update
		w.folder.Update.note(offered, outdated, err)
		after = w.folder.Update
	})
	if after.Problem != "" && after.Problem != before.Problem {
		w.log.Warn("the worker is not updated", "reason", after.Problem)
	}
	w.save(true)
}

// finishUpdate follows the agent's end. It reports whether that was for a new program, which it has then tried.
// The worker starts again either way, since an agent runs only once.
func (w *Worker) finishUpdate(ctx context.Context) (restart bool) {
	var staged *update.Staged
	select {
	case staged = <-w.updater.staged:
	default:
		return false
	}
	w.log.Info("trying a release; the work in hand is kept", "version", staged.Version)
	w.loader.DropAll() // The next program would not know of its sandboxes, and never wait for them.
	var r record
	w.locked(func() { r, w.updater.step = w.folder.record, "trying release "+staged.Version })
	err := w.folder.install(ctx, staged, r)
	if err != nil && ctx.Err() != nil {
		return false
	}
	w.noteUpdate(staged.Note, err)
	if err == nil {
		w.log.Info("the worker is updated", "version", staged.Version)
	}
	return ctx.Err() == nil
}

// UpdateNow has a folder's worker take the cluster's release, and returns once it has or will not. See the status's LastUpdate.
// It tells each step to progress. If the worker is not running, the program that it replaces is the one that is named.
func UpdateNow(ctx context.Context, dir, program string, change Change, progress func(step string)) (Status, error) {
	f, status, err := reach(ctx, dir, Request{Order: Update, Change: change})
	if f != nil {
		return f.update(ctx, program, change, progress)
	}
	for step, seenAt := "", time.Now(); err == nil && (status.UpdateStep != "" || status.State == agent.Stopped); {
		if status.UpdateStep != "" && status.UpdateStep != step {
			step = status.UpdateStep
			progress(step)
		}
		if status.State != agent.Stopped {
			seenAt = time.Now()
		} else if time.Since(seenAt) > restartWithin {
			return status, fmt.Errorf("the worker has stopped, and has not started again in %v: see its log", restartWithin)
		}
		if !sleep.For(ctx, 10*lockRetry) {
			return status, ctx.Err()
		}
		status, err = Tell(ctx, dir, Request{Order: Report}, nil)
	}
	return status, err
}

// update is for a worker that is not running, and closes the folder. It leaves the worker free to start during the download.
func (f *folder) update(ctx context.Context, program string, change Change, progress func(string)) (Status, error) {
	_, err := f.obey(ctx, Request{Order: Set, Change: change})
	if err = errors.Join(err, f.close()); err != nil {
		return Status{}, err
	}
	wanted := func(offered release.Note) bool {
		progress("downloading release " + offered.Version)
		return true
	}
	staged, offered, outcome := stage(ctx, f.record, program, wanted, func(context.Context) int64 { return f.Settings.DownloadRate })
	if outcome == nil {
		defer staged.Discard()
	}
	if f, err = openFolder(ctx, f.dir, lockPatience); err != nil {
		return Status{}, err
	}
	if outcome == nil {
		progress("trying release " + offered.Version)
		outcome = f.install(ctx, staged, f.record)
	}
	if err = ctx.Err(); err == nil {
		f.Update.note(offered, false, outcome)
		err = f.write(f.record)
	}
	return f.status(agent.Stats{State: agent.Stopped}), errors.Join(err, f.close())
}
