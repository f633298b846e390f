package volunteer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"capline/internal/proto/api"
	"capline/internal/worker/agent"
)

// An Order is what a volunteer can tell its worker.
type Order string

// The orders. Each also works on a worker that is not running.
const (
	// Report changes nothing.
	Report Order = "status"
	// Pause halts the work in hand and takes no more, also after a restart, until Resume.
	Pause  Order = "pause"
	Resume Order = "resume"
	// Set changes settings.
	Set Order = "set"
	// Update has a running worker look for a release. Use UpdateNow.
	Update Order = "update"
	// Drain finishes the work in hand and stops.
	Drain Order = "drain"
	// Leave gives back the work in hand, stops, and ends the machine's identity for good.
	Leave Order = "leave"
)

// A Request is an order, with what some orders take.
type Request struct {
	Order Order `json:"-"`
	// For, unless it is zero, is how long a Pause lasts.
	For time.Duration
	// Change goes with Set and Update.
	Change Change
	// Credit has a Report ask the cluster for the owner's total.
	Credit bool
}

// changesSettings reports whether applyTo does anything.
func (r Request) changesSettings() bool {
	return r.Order == Pause || r.Order == Resume || r.Order == Set
}

func (r Request) applyTo(s *Settings) {
	switch r.Order {
	case Set:
		r.Change.applyTo(s)
	case Pause, Resume:
		s.Paused, s.PausedUntil = r.Order == Pause, time.Time{}
		if s.Paused && r.For > 0 {
			s.PausedUntil = time.Now().Add(r.For).Round(0) // By the wall clock, which also runs while the machine sleeps.
		}
	}
}

// Left is the state of a machine after Leave.
const Left agent.State = "left"

// Tell gives an order to the worker of a folder. After Drain and Leave it returns once the worker has stopped.
// It calls waiting with the worker's answer before it waits for that.
func Tell(ctx context.Context, dir string, request Request, waiting func(Status)) (Status, error) {
	f, status, err := reach(ctx, dir, request)
	if err == nil && f == nil && (request.Order == Drain || request.Order == Leave) {
		waiting(status)
		f, err = openFolder(ctx, dir, math.MaxInt64/2)
	}
	if f == nil {
		return status, err
	}
	status, err = f.obey(ctx, request)
	if err = errors.Join(err, f.close()); err == nil && request.Credit {
		status.Credited = askCredit(ctx, f.Identity)
	}
	return status, err
}

// reach returns the locked folder of a worker that is not running, or else the running worker's answer.
// A worker that is just starting or stopping holds the lock and does not answer, so it tries for a while.
func reach(ctx context.Context, dir string, request Request) (*folder, Status, error) {
	for deadline := time.Now().Add(controlTimeout); ; time.Sleep(5 * lockRetry) {
		if f, err := openFolder(ctx, dir, 0); !errors.Is(err, ErrInUse) {
			return f, Status{}, err
		}
		status, err := send(ctx, dir, request)
		if err == nil {
			return nil, status, nil
		}
		if time.Now().After(deadline) {
			return nil, status, fmt.Errorf("the worker has not taken the order; it may still be joining, or be unable to write to its folder, so look at its log: %w", err)
		}
	}
}

// obey carries out an order for a worker that is not running.
func (f *folder) obey(ctx context.Context, request Request) (Status, error) {
	if !f.joined() {
		return Status{}, ErrNotJoined
	}
	var err error
	state := agent.Stopped
	switch {
	case request.changesSettings():
		request.applyTo(&f.Settings)
		err = f.write(f.record)
	case request.Order == Leave:
		state, err = Left, f.retire(ctx)
	}
	return f.status(agent.Stats{State: state}), err
}

func (f *folder) retire(ctx context.Context) error {
	path := filepath.Join(f.dir, recordFile)
	// A cluster that does not know this machine, or has revoked its owner, has no use for it either. One that has suspended the owner may.
	if err := agent.Retire(ctx, f.Identity); err != nil && api.CodeOf(err) != api.Unauthorized && api.CodeOf(err) != api.NotFound {
		return fmt.Errorf("the worker has stopped, but the cluster has not heard that it left: %w\nTry again later, or just delete %s", err, path)
	}
	f.removeTrial()
	return errors.Join(os.Remove(path), f.dataCache().Clear(), f.savedWork().Clear())
}
