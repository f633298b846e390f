package client

import (
	"context"
	"time"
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
	l := make(lanes, workingPacks)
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
