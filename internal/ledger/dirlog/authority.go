package dirlog

import (
	"context"
	"errors"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"

	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/lead"
	"capline/internal/policy"
	"capline/internal/proto/ident"
)

type tokenKey struct{}

// OnBehalfOf returns a context under which nothing is committed, at the directory or at a shard, once the token has ended.
// A call may wait for long between its arrival and its effect, and a leaked token is ended just when it is in use.
func OnBehalfOf(ctx context.Context, token ident.Hash) context.Context {
	return context.WithValue(ctx, tokenKey{}, token)
}

// TokenOf is zero for the cluster's own work.
func TokenOf(ctx context.Context) ident.Hash {
	token, _ := ctx.Value(tokenKey{}).(ident.Hash)
	return token
}

// Admitted returns a version at which the context's token works.
func (d *Log) Admitted(ctx context.Context) (version uint64, err error) {
	d.Inspect(func(state *directory.State) {
		if version = state.Version(); TokenOf(ctx) != (ident.Hash{}) {
			err = state.AdmitToken(TokenOf(ctx))
		}
	})
	return version, err
}

// ErrEndedSince turns a call back at a shard, for the directory's leader to check again.
var ErrEndedSince = errors.New("a token has ended since the call was last checked")

// A fence keeps a call's steps from entering a shard's log behind the news that its token has ended. Shards know no tokens,
// so it turns back every call that was checked before the last such news, for the directory's leader to check again.
type fence struct {
	// passage is shared by the calls whose steps are on their way, and taken whole to raise the fence.
	passage *semaphore.Weighted

	mu      sync.Mutex
	version uint64
	// tenure is that of the leadership in which version was made to cover what earlier leaders had heard.
	tenure <-chan struct{}
}

// Fences has a fence for each shard.
type Fences struct{ byShard sync.Map }

func (fs *Fences) of(id ident.Shard) *fence {
	f, _ := fs.byShard.LoadOrStore(id, &fence{passage: semaphore.NewWeighted(math.MaxInt64)})
	return f.(*fence)
}

// Guard returns a shard as a call may use it whose token worked at the version checked. Its Do may fail with ErrEndedSince.
func (fs *Fences) Guard(sh lead.Shard, checked uint64) lead.Shard {
	return fencedShard{sh, fs.of(sh.ID()), checked}
}

func (f *fence) look() (version uint64, tenure <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.version, f.tenure
}

// Raise returns once no call that was checked before a version can get ahead of the shard's next steps.
func (fs *Fences) Raise(ctx context.Context, id ident.Shard, to uint64) error {
	f := fs.of(id)
	if version, _ := f.look(); to <= version {
		return nil
	}
	if err := f.passage.Acquire(ctx, math.MaxInt64); err != nil {
		return err
	}
	defer f.passage.Release(math.MaxInt64)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.version = max(f.version, to)
	return nil
}

// A fencedShard is a shard as one call may use it, whose token worked at the version checked.
type fencedShard struct {
	lead.Shard
	fence   *fence
	checked uint64
}

func (s fencedShard) Do(ctx context.Context, steps []byte, read func(*kernel.Kernel, *policy.Policy)) error {
	f := s.fence
	_, tenure := s.Leader()
	if _, known := f.look(); known != tenure {
		var heard uint64
		if err := s.Shard.Do(ctx, nil, func(k *kernel.Kernel, _ *policy.Policy) { heard = k.Version() }); err != nil {
			return err
		}
		f.mu.Lock()
		f.version, f.tenure = max(f.version, heard), tenure
		f.mu.Unlock()
	}
	if err := f.passage.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.passage.Release(1)
	if version, _ := f.look(); s.checked < version {
		return ErrEndedSince
	}
	return s.Shard.Do(ctx, steps, read)
}
