package upload

import (
	"context"
	"sync"
	"time"

	"capline/internal/customer/jobdir"
)

const (
	firstLanes = 2
	// quickUpload is how soon an upload must end to show that the link has room for one more.
	quickUpload = 10 * time.Second
)

// lanes holds a token for each further upload that may start. Many at once on a thin link starve each other,
// so that they pass for stalled and are sent again, and none is stored for minutes.
type lanes chan struct{}

func newLanes() lanes {
	l := make(lanes, jobdir.WorkingPacks)
	for range firstLanes {
		l.open()
	}
	return l
}

func (l lanes) open() {
	select {
	case l <- struct{}{}:
	default:
	}
}

func (l lanes) run(ctx context.Context, upload func() error) error {
	select {
	case <-l:
		defer l.open()
	case <-ctx.Done():
		return ctx.Err()
	}
	start := time.Now()
	err := upload()
	if err == nil && time.Since(start) < quickUpload {
		l.open()
	}
	return err
}

// turns lets packs start in their order, whichever is sealed first. None is dealt before those ahead of it have arrived.
type turns struct {
	// opened has a channel for each pack's first group, which is closed when the pack before has started.
	opened sync.Map
}

func (t *turns) of(first uint32) chan struct{} {
	turn, _ := t.opened.LoadOrStore(first, make(chan struct{}))
	return turn.(chan struct{})
}

func (t *turns) give(first uint32) { close(t.of(first)) }

func (t *turns) await(ctx context.Context, first uint32) error {
	select {
	case <-t.of(first):
		t.opened.Delete(first)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
