package escrow

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/ledger/mesh"
)

// The sender of a copy sees only its own buffers, which a slow line empties in bursts. It would take each pause for a sick
// taker, and share the line with a second offer. So the taker says that it waits for the line, and never that it waits for its disk.

const (
	reportEvery = offerNextAfter / 4
	// A line that brings no frame within frameWithin has stalled.
	frameWithin = 2 * time.Second
)

// reportWaits returns the request's body. done must come before the answer.
func reportWaits(w http.ResponseWriter, r *http.Request) (_ io.Reader, done func()) {
	reporting, endReports := mesh.ReportHeadway(w, r, reportEvery)
	ctx, stop := context.WithCancel(reporting)
	body := &awaitedBody{Reader: r.Body}
	go func() {
		for sleep.For(ctx, reportEvery/2) {
			if since := body.since.Load(); since != nil && time.Since(*since) < frameWithin {
				headway.Note(ctx)
			}
		}
	}()
	return body, func() {
		stop()
		endReports()
	}
}

type awaitedBody struct {
	io.Reader
	// since is set during a read.
	since atomic.Pointer[time.Time]
}

func (b *awaitedBody) Read(p []byte) (int, error) {
	b.since.Store(new(time.Now()))
	defer b.since.Store(nil)
	return b.Reader.Read(p)
}
