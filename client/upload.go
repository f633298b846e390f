package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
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
	turns  turns
	// resuming tells that the store may have packs that the ledger has not heard of.
	resuming bool

	mu       sync.Mutex
	ticket   string
	turn     int
	failedAt []time.Time
	stall    time.Duration
	// pace has the seconds a byte of each placer's latest upload, or zero if that failed.
	pace []float64
}

func (c *Client) newUploader(j *Job, ticket string) *uploader {
	addrs := c.caller.Placers()
	return &uploader{
		client: c, job: j, addrs: addrs, lanes: newLanes(),
		ticket: ticket, turn: rand.N(len(addrs)), failedAt: make([]time.Time, len(addrs)), stall: firstStall, pace: make([]float64, len(addrs)),
	}
}

// put returns nil once the blob is durable.
func (u *uploader) put(ctx context.Context, kind pack.Kind, hash ident.Hash, data []byte) error {
	_, err := u.send(ctx, kind.Key(u.job.id, hash), data)
	return err
}

// putPack returns the hash of the pack that the store holds for these groups. That is an earlier sealing
// of them, if one arrived before an upload broke off.
func (u *uploader) putPack(ctx context.Context, p *part, data []byte) (stored ident.Hash, err error) {
	if err := u.turns.await(ctx, p.first); err != nil {
		return stored, err
	}
	err = u.lanes.run(ctx, func() error {
		u.turns.give(p.first + p.Groups)
		stored, err = u.send(ctx, pack.Packs.Key(u.job.id, p.Hash), data)
		return err
	})
	return stored, err
}

// findPack returns the hash of the pack that an earlier run stored for these groups, or zero.
func (u *uploader) findPack(ctx context.Context, p *part) (stored ident.Hash, err error) {
	if u.resuming {
		stored, err = u.send(ctx, pack.Layout{Job: u.job.id, First: p.first}.Key(), nil)
	}
	if stored != (ident.Hash{}) {
		u.turns.give(p.first + p.Groups)
	}
	return stored, err
}

// send repeats a request until it is answered, and returns the hash of what is stored. With no data it only asks.
func (u *uploader) send(ctx context.Context, key string, data []byte) (ident.Hash, error) {
	var failingSince time.Time
	askedAt := time.Now()
	for backoff, rejections, mayMove := 20*time.Millisecond, 0, true; ; backoff = min(2*backoff, time.Second) {
		placer, ticket, stall := u.pick()
		began := time.Now()
		status, stored, err := u.try(ctx, placer, key, ticket, data, stall, mayMove)
		// It moves only once, since the whole link may have become slow.
		if outpaced := (outpacedError{}); errors.As(err, &outpaced) {
			u.shun(placer, false, stall)
			placer, mayMove = outpaced.by, false
			status, stored, err = u.try(ctx, placer, key, ticket, data, stall, mayMove)
		}
		if err == nil || ctx.Err() != nil {
			return stored, ctx.Err()
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		} else if errors.Is(err, errStalled) { // Until its stall the attempt made headway, which takes no patience.
			failingSince = failingSince.Add(max(0, time.Since(began)-stall))
		}
		u.shun(placer, errors.Is(err, errStalled), stall)
		switch {
		case status == http.StatusUnauthorized: // A long upload outlives its ticket.
			if err := u.renewTicket(ctx); err != nil {
				return stored, err
			}
		case status == http.StatusServiceUnavailable && time.Since(askedAt) >= firstStall:
			if err := u.checkLedgers(ctx); err != nil {
				return stored, err
			}
			askedAt = time.Now()
		case status/100 == 4:
			if rejections++; rejections == finalRejections {
				return stored, api.Errorf(Invalid, "the upload was rejected: %v", err)
			}
		}
		if time.Since(failingSince) >= u.client.caller.Patience {
			return stored, api.Errorf(Unavailable, "the upload is interrupted; submit again to carry on where it stopped: %v", err)
		}
		if !sleep.For(ctx, backoff/2+rand.N(backoff)) {
			return stored, ctx.Err()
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
	u.failedAt[placer], u.pace[placer] = time.Now(), 0
	if stalled {
		u.stall = max(u.stall, min(2*stall, maxStall))
	}
}

// checkLedgers fails if the ledgers have stopped for a rollback. A placer then only says that it cannot take the upload yet.
// Every lane asks while the cluster is in trouble, so the call must write nothing.
func (u *uploader) checkLedgers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, firstStall)
	defer cancel()
	if _, err := u.client.WhoAmI(ctx); CodeOf(err) == RolledBack {
		return err
	}
	return nil
}

func (u *uploader) renewTicket(ctx context.Context) error {
	prepared, err := u.client.prepare(ctx, u.job)
	if err != nil {
		return err
	}
	if prepared.Ticket == "" {
		return api.Errorf(Conflict, "job %s has ended, and takes no more of its upload", u.job.id)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ticket = prepared.Ticket
	return nil
}

func (u *uploader) try(ctx context.Context, placer int, key, ticket string, data []byte, stall time.Duration, mayMove bool) (status int, stored ident.Hash, err error) {
	addr, began := u.addrs[placer], time.Now()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	body := watch(data, stall, func() { cancel(errStalled) })
	defer body.detach()
	if mayMove {
		go u.race(ctx, placer, len(data), func(cause error) {
			body.dropUnsent()
			cancel(cause)
		})
	}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, body.trace()), http.MethodGet, "https://"+addr+pack.UploadRoot+key, nil)
	if err != nil {
		return 0, stored, err
	}
	if data != nil {
		request.Method, request.Body, request.ContentLength = http.MethodPut, io.NopCloser(body), int64(len(data))
	}
	request.Header.Set("Authorization", "Bearer "+ticket)
	request.Header.Set(pack.HeadwayHeader, "1")
	response, err := u.client.caller.HTTP().Do(request)
	if err != nil {
		if cause := context.Cause(ctx); cause != nil {
			err = fmt.Errorf("%s: %w", request.Host, cause)
		}
		return 0, stored, err
	}
	defer func() { _ = response.Body.Close() }()
	words, _ := io.ReadAll(io.LimitReader(response.Body, 300))
	if status = response.StatusCode; status == http.StatusOK && stored.UnmarshalText(words) == nil || status == http.StatusNotFound && data == nil {
		u.notePace(placer, len(data), time.Since(began))
		return status, stored, nil
	}
	return status, stored, fmt.Errorf("%s answered %d %q", request.Host, status, bytes.TrimSpace(words))
}
