package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"capline/internal/base/blob"
)

const (
	trialTimeout = time.Minute
	// A store that has failed is tried again after a pause that doubles between these, since each trial writes to it.
	shortestRetrial, longestRetrial = time.Second, time.Minute
)

// A trial keeps a host's marks out of a store until that has shown that it can keep them. It is made once in each boot.
type trial struct {
	mu sync.Mutex
	// ended is closed when the present trial has a verdict. It is nil before the first.
	ended   chan struct{}
	verdict error
	// A verdict against the store stands until retryAt.
	retryAt time.Time
	pause   time.Duration
}

var errTrying = errors.New("it is being tried")

// suits returns the verdict on a store, after a new trial if one is due. On a slow store that goes on after ctx has ended.
func (h *Host) suits(ctx context.Context, store blob.Store, t *trial) error {
	t.mu.Lock()
	if t.ended == nil || t.verdict != nil && !errors.Is(t.verdict, errTrying) && !time.Now().Before(t.retryAt) {
		t.ended, t.verdict = make(chan struct{}), errTrying
		races := blob.FewRaces
		if t.pause > 0 { // A store that was found wanting must not pass by luck.
			races = blob.ManyRaces
		}
		ended := t.ended
		h.storeCalls.Go(func() {
			defer close(ended)
			t.judge(h.tryStore(store, races))
		})
	}
	ended := t.ended
	t.mu.Unlock()
	select {
	case <-ended:
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.verdict
}

func (h *Host) tryStore(store blob.Store, races int) error {
	ctx, cancel := context.WithTimeout(h.ctx, trialTimeout)
	defer cancel()
	return blob.TryCells(ctx, store, fmt.Sprintf("marks/%s/trial-%d", h.config.Marks.Name, h.config.Node), races)
}

func (t *trial) judge(verdict error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.verdict = verdict
	if errors.Is(verdict, blob.ErrUnsuitable) {
		t.pause = min(max(2*t.pause, shortestRetrial), longestRetrial)
		t.retryAt = time.Now().Add(t.pause)
	} else if verdict == nil {
		t.pause = 0
	}
}

// BurstKey is a cell that only this node uses, and that its other trials leave alone.
func (m Marks) BurstKey(node NodeID) string { return fmt.Sprintf("marks/%s/burst-%d", m.Name, node) }
