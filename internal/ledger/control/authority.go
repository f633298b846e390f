package control

import (
	"context"
	"errors"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"

	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/policy"
	"capline/internal/proto/ident"
)

type tokenKey struct{}

// onBehalfOf returns a context under which nothing is committed, at the directory or at a shard, once the token has ended.
// A call may wait for long between its arrival and its effect, and a leaked token is ended just when it is in use.
func onBehalfOf(ctx context.Context, token ident.Hash) context.Context {
	return context.WithValue(ctx, tokenKey{}, token)
}

// tokenOf is zero for the cluster's own work.
func tokenOf(ctx context.Context) ident.Hash {
	token, _ := ctx.Value(tokenKey{}).(ident.Hash)
	return token
}

// admitted returns a version at which the context's token works.
func (d *localDirectory) admitted(ctx context.Context) (version uint64, err error) {
	d.inspect(func(state *directory.State) {
		if version = state.Version(); tokenOf(ctx) != (ident.Hash{}) {
			err = state.AdmitToken(tokenOf(ctx))
		}
	})
	return version, err
}

var errEndedSince = errors.New("a token has ended since the call was last checked")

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

func (s *Server) fenceOf(id ident.Shard) *fence {
	f, _ := s.fences.LoadOrStore(id, &fence{passage: semaphore.NewWeighted(math.MaxInt64)})
	return f.(*fence)
}

func (f *fence) look() (version uint64, tenure <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.version, f.tenure
}

// raise returns once no call that was checked before a version can get ahead of the shard's next steps.
func (f *fence) raise(ctx context.Context, to uint64) error {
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
	Shard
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
		return errEndedSince
	}
	return s.Shard.Do(ctx, steps, read)
}

// awaitFenced waits until no shard can take a step under a token that ended at a version. Only those with a job
// that its account may change need to know, so a shard that is down keeps no other account from a new token.
func (d *localDirectory) awaitFenced(ctx context.Context, role directory.Role, name string, version uint64) error {
	shards := map[ident.Shard]bool{}
	d.inspect(func(state *directory.State) {
		ids, err := state.Find(role, []string{name}, math.MaxUint64)
		for j := range state.AllJobs() {
			if err == nil && j.Place == directory.Live && (&caller{role: role, id: ids[0], seen: math.MaxUint64}).sees(j) {
				shards[j.Shard] = true
			}
		}
	})
	for id := range shards {
		if err := d.awaitShard(ctx, id, version); err != nil {
			return err
		}
	}
	return nil
}
