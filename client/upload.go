package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

const (
	// firstStall is how long a request may make no headway before it goes elsewhere. It doubles for slow links.
	firstStall = 5 * time.Second
	maxStall   = 2 * time.Minute
	// shunFor is how long a placer that failed is passed over.
	shunFor = 30 * time.Second
	// finalRejections is how many placers must reject a blob, since one placer's word is not authenticated.
	finalRejections = 3
)

var errStalled = errors.New("the placer stopped answering")

// An uploader spreads one job's blobs over the placers that work.
type uploader struct {
	client *Client
	job    *Job
	addrs  []string
	lanes  lanes

	mu       sync.Mutex
	ticket   string
	turn     int
	failedAt []time.Time
	stall    time.Duration
}

func (c *Client) newUploader(j *Job, ticket string) *uploader {
	addrs := c.caller.Token().Addrs
	return &uploader{
		client: c, job: j, addrs: addrs, lanes: newLanes(),
		ticket: ticket, turn: rand.N(len(addrs)), failedAt: make([]time.Time, len(addrs)), stall: firstStall,
	}
}

// put returns nil once the blob is durable.
func (u *uploader) put(ctx context.Context, kind pack.Kind, hash ident.Hash, data []byte) error {
	return u.lanes.run(ctx, func() error {
		_, err := u.do(ctx, http.MethodPut, kind.Key(u.job.id, hash), data)
		return err
	})
}

// has reports whether the store holds a pack in full.
func (u *uploader) has(ctx context.Context, ref pack.Ref) (bool, error) {
	size, err := u.do(ctx, http.MethodHead, pack.Packs.Key(u.job.id, ref.Hash), nil)
	return size == int64(ref.Size), err
}

// do repeats a request until it is answered, and returns the answer's length, which is zero for a missing blob.
func (u *uploader) do(ctx context.Context, method, key string, data []byte) (int64, error) {
	var failingSince time.Time
	for backoff, rejections := 20*time.Millisecond, 0; ; backoff = min(2*backoff, time.Second) {
		placer, ticket, stall := u.pick()
		status, length, err := u.try(ctx, method, "https://"+u.addrs[placer]+pack.UploadRoot+key, ticket, data, stall)
		if err == nil || ctx.Err() != nil {
			return length, ctx.Err()
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		u.shun(placer, errors.Is(err, errStalled), stall)
		switch {
		case status == http.StatusUnauthorized: // A long upload outlives its ticket.
			if err := u.renewTicket(ctx); err != nil {
				return 0, err
			}
		case status/100 == 4:
			if rejections++; rejections == finalRejections {
				return 0, api.Errorf(Invalid, "the upload was rejected: %v", err)
			}
		}
		if time.Since(failingSince) >= u.client.caller.Patience {
			return 0, api.Errorf(Unavailable, "the upload is interrupted; submit again to carry on where it stopped: %v", err)
		}
		if !sleep.For(ctx, backoff/2+rand.N(backoff)) {
			return 0, ctx.Err()
		}
	}
}

// pick returns the next placer that has not failed lately, or else the one that failed longest ago.
func (u *uploader) pick() (placer int, ticket string, stall time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	placer = u.turn
	for range u.addrs {
		u.turn = (u.turn + 1) % len(u.addrs)
		if time.Since(u.failedAt[u.turn]) >= shunFor {
			return u.turn, u.ticket, u.stall
		}
		if u.failedAt[u.turn].Before(u.failedAt[placer]) {
			placer = u.turn
		}
	}
	return placer, u.ticket, u.stall
}

func (u *uploader) shun(placer int, stalled bool, stall time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.failedAt[placer] = time.Now()
	if stalled {
		u.stall = max(u.stall, min(2*stall, maxStall))
	}
}

func (u *uploader) renewTicket(ctx context.Context) error {
	prepared, err := u.client.prepare(ctx, u.job)
	if err != nil {
		return err
	}
	if prepared.Ticket == "" {
		return api.Errorf(Conflict, "the job was opened by another run meanwhile: submit again to see it")
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ticket = prepared.Ticket
	return nil
}

func (u *uploader) try(ctx context.Context, method, url, ticket string, data []byte, stall time.Duration) (status int, length int64, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	body := &watchedBody{rest: data, stall: stall, watchdog: time.AfterFunc(stall, func() { cancel(errStalled) })}
	defer body.detach()
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return 0, 0, err
	}
	if data != nil {
		request.Body, request.ContentLength = io.NopCloser(body), int64(len(data))
	}
	request.Header.Set("Authorization", "Bearer "+ticket)
	response, err := u.client.caller.HTTP().Do(request)
	if err != nil {
		if errors.Is(context.Cause(ctx), errStalled) {
			err = fmt.Errorf("%s: %w", request.Host, errStalled)
		}
		return 0, 0, err
	}
	defer func() { _ = response.Body.Close() }()
	switch status = response.StatusCode; {
	case status == http.StatusOK:
		return status, response.ContentLength, nil
	case status == http.StatusNotFound && method == http.MethodHead:
		return status, 0, nil
	}
	words, _ := io.ReadAll(io.LimitReader(response.Body, 300))
	return status, 0, fmt.Errorf("%s answered %d %q", request.Host, status, bytes.TrimSpace(words))
}

// A watchedBody feeds a watchdog as it is read.
type watchedBody struct {
	mu       sync.Mutex
	rest     []byte
	stall    time.Duration
	watchdog *time.Timer
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.rest) == 0 {
		return 0, io.EOF
	}
	n := copy(p, b.rest)
	b.rest = b.rest[n:]
	b.watchdog.Reset(b.stall)
	return n, nil
}

// detach lets go of the data. The HTTP transport may read on after a request has failed,
// and by then the buffer may hold another job's pack.
func (b *watchedBody) detach() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rest = nil
	b.watchdog.Stop()
}
