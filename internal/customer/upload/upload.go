// Package upload brings a job's blobs into the store through the placers that work, and tells the ledger of its packs.
package upload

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

	"golang.org/x/sync/errgroup"

	"capline/internal/base/sleep"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/pki"
)

const (
	// firstStall is how long a request may make no headway before it goes elsewhere. It doubles for slow links,
	// which one silent placer does not show: a blob must have stalled before.
	firstStall = 5 * time.Second
	maxStall   = 2 * time.Minute
	// shunFor is how long a placer that failed is passed over.
	shunFor = 30 * time.Second
	// finalRejections is how many placers must reject a blob, since one placer's word is not authenticated.
	finalRejections = 3
)

var errStalled = errors.New("the placer stopped answering")

// errEnded is for a slice that takes no more of its upload.
type errEnded struct{ error }

func (e errEnded) Unwrap() error { return e.error }

// An Uploader spreads one job's blobs over the placers that work.
type Uploader struct {
	caller *api.Caller
	job    *jobdir.Job
	slices []*slice
	addrs  []string
	lanes  lanes
	// Resuming tells that the store may have packs that the ledger has not heard of.
	Resuming bool

	mu       sync.Mutex
	turn     int
	failedAt []time.Time
	stall    time.Duration
	// pace has the seconds a byte of each placer's latest upload, or zero if that failed.
	pace []float64
	// checkedAt is when checkLedgers last asked.
	checkedAt time.Time
}

// A slice has blobs and a ticket of its own.
type slice struct {
	jobdir.Slice
	turns turns
	// ticket is empty until it is needed. The Uploader's mu guards it.
	ticket string
}

// New takes the ticket that the cluster gave for the job, which is its first slice's.
func New(caller *api.Caller, j *jobdir.Job, ticket string) *Uploader {
	u := newUploader(caller)
	u.job = j
	for _, s := range j.Slices() {
		u.slices = append(u.slices, &slice{Slice: s})
	}
	u.slices[0].ticket = ticket
	return u
}

func newUploader(caller *api.Caller) *Uploader {
	addrs := caller.Placers()
	return &Uploader{
		caller: caller, addrs: addrs, lanes: newLanes(),
		turn: rand.N(len(addrs)), failedAt: make([]time.Time, len(addrs)), stall: firstStall, pace: make([]float64, len(addrs)),
	}
}

// eachSlice does some work for each slice that has a ticket or can get one. One that has ended needs nothing, while the others go on.
// The first goes ahead, so that the rest find the data that they share in the store.
func (u *Uploader) eachSlice(ctx context.Context, work func(context.Context, *slice) error) error {
	try := func(ctx context.Context, s *slice) error {
		err := u.ensureTicket(ctx, s)
		if err == nil {
			err = work(ctx, s)
		}
		if _, hasEnded := errors.AsType[errEnded](err); hasEnded && len(u.slices) > 1 {
			return nil
		}
		return err
	}
	if err := try(ctx, u.slices[0]); err != nil {
		return err
	}
	later, ctx := errgroup.WithContext(ctx)
	later.SetLimit(partsAtOnce)
	for _, s := range u.slices[1:] {
		later.Go(func() error { return try(ctx, s) })
	}
	return later.Wait()
}

// Manifests returns nil once each slice's is durable.
func (u *Uploader) Manifests(ctx context.Context, offer jobdir.Offer) error {
	return u.eachSlice(ctx, func(ctx context.Context, s *slice) error {
		m := offer[s.Place.Index]
		return u.put(ctx, s, pack.Manifests, m.Hash, m.Data)
	})
}

// Module gives each slice the job's.
func (u *Uploader) Module(ctx context.Context, wasm []byte) error {
	return u.eachSlice(ctx, func(ctx context.Context, s *slice) error {
		return u.put(ctx, s, pack.Modules, ident.Hash(u.job.Terms().Function.Module), wasm)
	})
}

// put returns nil once the blob is durable.
func (u *Uploader) put(ctx context.Context, s *slice, kind pack.Kind, hash ident.Hash, data []byte) error {
	_, err := u.send(ctx, s, kind.Key(s.ID, hash), data)
	return err
}

// putPack returns the hash of the pack that the store holds for these groups. That is an earlier sealing
// of them, if one arrived before an upload broke off.
func (u *Uploader) putPack(ctx context.Context, s *slice, p *jobdir.Part, data []byte) (stored ident.Hash, err error) {
	if err := s.turns.await(ctx, p.First); err != nil {
		return stored, err
	}
	err = u.lanes.run(ctx, func() error {
		s.turns.give(p.First + p.Groups)
		stored, err = u.send(ctx, s, pack.Packs.Key(s.ID, p.Hash), data)
		return err
	})
	return stored, err
}

// findPack returns the hash of the pack that an earlier run stored for these groups, or zero.
func (u *Uploader) findPack(ctx context.Context, s *slice, p *jobdir.Part) (stored ident.Hash, err error) {
	if u.Resuming {
		stored, err = u.send(ctx, s, pack.Layout{Job: s.ID, First: p.First - s.Place.First}.Key(), nil)
	}
	if stored != (ident.Hash{}) {
		s.turns.give(p.First + p.Groups)
	}
	return stored, err
}

// send repeats a request until it is answered, and returns the hash of what is stored. With no data it only asks.
func (u *Uploader) send(ctx context.Context, s *slice, key string, data []byte) (ident.Hash, error) {
	var failingSince time.Time
	stalls := 0
	for backoff, rejections, mayMove := 20*time.Millisecond, 0, true; ; backoff = min(2*backoff, time.Second) {
		placer, stall := u.pick()
		ticket := u.ticketOf(s)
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
		if rotated, is := errors.AsType[*pki.RotatedError](err); is {
			return stored, api.Errorf(api.Unauthorized, "%v, and then submit again to carry on where the upload stopped", rotated)
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		} else if errors.Is(err, errStalled) { // Until its stall the attempt made headway, which takes no patience.
			failingSince = failingSince.Add(max(0, time.Since(began)-stall))
		}
		stalled := errors.Is(err, errStalled)
		if stalled {
			stalls++
		}
		u.shun(placer, stalled && stalls >= min(2, len(u.addrs)), stall)
		switch {
		case status == http.StatusUnauthorized: // A long upload outlives its ticket.
			if err := u.renewTicket(ctx, s); err != nil {
				return stored, err
			}
		case status == http.StatusServiceUnavailable && time.Since(failingSince) >= firstStall:
			if err := u.checkLedgers(ctx); err != nil {
				return stored, err
			}
		case status/100 == 4:
			rejections++
			if rejections == finalRejections && status == http.StatusFailedDependency {
				return stored, api.Errorf(api.Incomplete, "the upload was rejected: %v", err)
			} else if rejections == finalRejections {
				return stored, api.Errorf(api.Invalid, "the upload was rejected: %v", err)
			}
		}
		if time.Since(failingSince) >= u.caller.Patience {
			return stored, api.Errorf(api.Unavailable, "the upload is interrupted; submit again to carry on where it stopped: %v", err)
		}
		if !sleep.For(ctx, backoff/2+rand.N(backoff)) {
			return stored, ctx.Err()
		}
	}
}

// pick returns the next placer that has not failed lately, or else the one that failed longest ago.
func (u *Uploader) pick() (placer int, stall time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	placer = u.turn
	for range u.addrs {
		u.turn = (u.turn + api.Stride(len(u.addrs))) % len(u.addrs)
		if time.Since(u.failedAt[u.turn]) >= shunFor {
			return u.turn, u.stall
		}
		if u.failedAt[u.turn].Before(u.failedAt[placer]) {
			placer = u.turn
		}
	}
	return placer, u.stall
}

func (u *Uploader) shun(placer int, stalled bool, stall time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.failedAt[placer], u.pace[placer] = time.Now(), 0
	if stalled {
		u.stall = max(u.stall, min(2*stall, maxStall))
	}
}

// checkLedgers fails if the ledgers have stopped for a rollback. A placer then only says that it cannot take the upload yet.
// Every upload asks while the cluster is in trouble, so the call writes nothing, and one lane makes it for all.
func (u *Uploader) checkLedgers(ctx context.Context) error {
	u.mu.Lock()
	isDue := time.Since(u.checkedAt) >= firstStall
	if isDue {
		u.checkedAt = time.Now()
	}
	u.mu.Unlock()
	if !isDue {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, firstStall)
	defer cancel()
	if _, err := api.WhoAmI.Call(ctx, u.caller, api.None{}); api.CodeOf(err) == api.RolledBack {
		return err
	}
	return nil
}

// RenewTickets gets those of a job that has just opened, since only they let packs in. It fails once the job has ended.
func (u *Uploader) RenewTickets(ctx context.Context) error {
	renewing, ctx := errgroup.WithContext(ctx)
	for _, s := range u.slices {
		renewing.Go(func() error { return u.renewTicket(ctx, s) })
	}
	return renewing.Wait()
}

func (u *Uploader) renewTicket(ctx context.Context, s *slice) error {
	prepared, err := api.Prepare.Call(ctx, u.caller, api.PrepareRequest{Secret: s.Secret})
	if err != nil {
		return err
	}
	if prepared.Ticket == "" {
		return errEnded{api.Errorf(api.Conflict, "job %s has ended, and takes no more of its upload", u.job.ID())}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	s.ticket = prepared.Ticket
	return nil
}

func (u *Uploader) ensureTicket(ctx context.Context, s *slice) error {
	if u.ticketOf(s) != "" {
		return nil
	}
	return u.renewTicket(ctx, s)
}

func (u *Uploader) ticketOf(s *slice) string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return s.ticket
}

func (u *Uploader) try(ctx context.Context, placer int, key, ticket string, data []byte, stall time.Duration, mayMove bool) (status int, stored ident.Hash, err error) {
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
	response, err := u.caller.HTTP().Do(request)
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
