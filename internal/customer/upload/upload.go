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
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/sleep"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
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

// An Uploader spreads one job's blobs over the placers that work.
type Uploader struct {
	caller *api.Caller
	job    *jobdir.Job
	addrs  []string
	lanes  lanes
	turns  turns
	// Resuming tells that the store may have packs that the ledger has not heard of.
	Resuming bool

	mu       sync.Mutex
	ticket   string
	turn     int
	failedAt []time.Time
	stall    time.Duration
	// pace has the seconds a byte of each placer's latest upload, or zero if that failed.
	pace []float64
	// checkedAt is when checkLedgers last asked.
	checkedAt time.Time
}

// New takes the ticket that the cluster gave for the job.
func New(caller *api.Caller, j *jobdir.Job, ticket string) *Uploader {
	addrs := caller.Placers()
	return &Uploader{
		caller: caller, job: j, addrs: addrs, lanes: newLanes(),
		ticket: ticket, turn: rand.N(len(addrs)), failedAt: make([]time.Time, len(addrs)), stall: firstStall, pace: make([]float64, len(addrs)),
	}
}

// Put returns nil once the blob is durable.
func (u *Uploader) Put(ctx context.Context, kind pack.Kind, hash ident.Hash, data []byte) error {
	_, err := u.send(ctx, kind.Key(u.job.ID(), hash), data)
	return err
}

// putPack returns the hash of the pack that the store holds for these groups. That is an earlier sealing
// of them, if one arrived before an upload broke off.
func (u *Uploader) putPack(ctx context.Context, p *jobdir.Part, data []byte) (stored ident.Hash, err error) {
	if err := u.turns.await(ctx, p.First); err != nil {
		return stored, err
	}
	err = u.lanes.run(ctx, func() error {
		u.turns.give(p.First + p.Groups)
		stored, err = u.send(ctx, pack.Packs.Key(u.job.ID(), p.Hash), data)
		return err
	})
	return stored, err
}

// findPack returns the hash of the pack that an earlier run stored for these groups, or zero.
func (u *Uploader) findPack(ctx context.Context, p *jobdir.Part) (stored ident.Hash, err error) {
	if u.Resuming {
		stored, err = u.send(ctx, pack.Layout{Job: u.job.ID(), First: p.First}.Key(), nil)
	}
	if stored != (ident.Hash{}) {
		u.turns.give(p.First + p.Groups)
	}
	return stored, err
}

// send repeats a request until it is answered, and returns the hash of what is stored. With no data it only asks.
func (u *Uploader) send(ctx context.Context, key string, data []byte) (ident.Hash, error) {
	var failingSince time.Time
	stalls := 0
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
		stalled := errors.Is(err, errStalled)
		if stalled {
			stalls++
		}
		u.shun(placer, stalled && stalls >= min(2, len(u.addrs)), stall)
		switch {
		case status == http.StatusUnauthorized: // A long upload outlives its ticket.
			if err := u.RenewTicket(ctx); err != nil {
				return stored, err
			}
		case status == http.StatusServiceUnavailable && time.Since(failingSince) >= firstStall:
			if err := u.checkLedgers(ctx); err != nil {
				return stored, err
			}
		case status/100 == 4:
			if rejections++; rejections == finalRejections && status == http.StatusFailedDependency {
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
func (u *Uploader) pick() (placer int, ticket string, stall time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	placer = u.turn
	for range u.addrs {
		u.turn = (u.turn + api.Stride(len(u.addrs))) % len(u.addrs)
		if time.Since(u.failedAt[u.turn]) >= shunFor {
			return u.turn, u.ticket, u.stall
		}
		if u.failedAt[u.turn].Before(u.failedAt[placer]) {
			placer = u.turn
		}
	}
	return placer, u.ticket, u.stall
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

// RenewTicket fails once the job has ended.
func (u *Uploader) RenewTicket(ctx context.Context) error {
	prepared, err := api.Prepare.Call(ctx, u.caller, api.PrepareRequest{Secret: u.job.Record().Secret})
	if err != nil {
		return err
	}
	if prepared.Ticket == "" {
		return api.Errorf(api.Conflict, "job %s has ended, and takes no more of its upload", u.job.ID())
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ticket = prepared.Ticket
	return nil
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

// partsAtOnce keeps a distant link busy, in little memory.
const partsAtOnce = 8

// MendData is Data for a job that is open. It reads the job's file only if the store lacks some of it.
func (u *Uploader) MendData(ctx context.Context) error {
	if whole, err := u.hasData(ctx, ident.Hash(u.job.Record().Terms.Function.Data.Index)); whole || err != nil {
		return err
	}
	return u.Data(ctx)
}

func (u *Uploader) hasData(ctx context.Context, index ident.Hash) (bool, error) {
	whole, err := u.send(ctx, pack.DataIndexes.Key(u.job.ID(), index), nil)
	return whole == index, err
}

// Data sends the parts that the store lacks, so an upload that broke off carries on, and data that any job has stored is not sent again.
func (u *Uploader) Data(ctx context.Context) error {
	data, err := u.job.Data()
	if err != nil || data.IsZero() {
		return err
	}
	file, err := os.Open(data.Path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	for losses := 0; ; losses++ {
		if err := u.sendData(ctx, data, file); api.CodeOf(err) != api.Incomplete || losses == MostLosses {
			return err
		}
	}
}

// sendData fails as Incomplete if the store loses the index meanwhile.
func (u *Uploader) sendData(ctx context.Context, data function.DataFile, file io.ReaderAt) error {
	if err := u.Put(ctx, pack.DataIndexes, ident.Hash(data.Index), data.PartHashes.Encode()); err != nil {
		return err
	}
	if whole, err := u.hasData(ctx, ident.Hash(data.Index)); whole || err != nil {
		return err
	}
	parts, ctx := errgroup.WithContext(ctx)
	parts.SetLimit(partsAtOnce)
	for number, hash := range data.PartHashes {
		parts.Go(func() error {
			if stored, err := u.send(ctx, pack.DataParts.Key(u.job.ID(), hash), nil); err != nil || stored == hash {
				return err
			}
			offset, size := data.Part(number)
			part := make([]byte, size)
			if _, err := file.ReadAt(part, offset); err != nil {
				return err
			}
			return u.Put(ctx, pack.DataParts, hash, part)
		})
	}
	return parts.Wait()
}
