package control

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// Shares are some of a ledger's memory, in bytes, of which one token may hold only a part.
type shares struct {
	// what says what the memory is for, in the plural.
	what string
	all  *semaphore.Weighted
	each int64
	// patience is how long a token waits for its own earlier calls, before it is told to come back.
	patience time.Duration

	mu      sync.Mutex
	byToken map[ident.Hash]*share
}

type share struct {
	*semaphore.Weighted
	users int
}

func newShares(what string, bytes, parts int64, patience time.Duration) *shares {
	return &shares{what: what, all: semaphore.NewWeighted(bytes), each: bytes / parts, patience: patience, byToken: map[ident.Hash]*share{}}
}

// take waits for room until ctx ends. What is larger than a part takes the whole of one.
func (s *shares) take(ctx context.Context, token ident.Hash, bytes int64) (give func(), err error) {
	bytes = min(bytes, s.each)
	own := s.join(token)
	waiting, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	if !own.TryAcquire(bytes) && own.Acquire(waiting, bytes) != nil {
		s.leave(token)
		return nil, api.Errorf(api.Unavailable, "this account has too many %s in progress at once", s.what)
	}
	giveOwn := func() {
		own.Release(bytes)
		s.leave(token)
	}
	if s.all.Acquire(ctx, bytes) != nil {
		giveOwn()
		return nil, api.Errorf(api.Unavailable, "the ledger has too many %s in progress at once", s.what)
	}
	return func() {
		s.all.Release(bytes)
		giveOwn()
	}, nil
}

func (s *shares) join(token ident.Hash) *share {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byToken[token] == nil {
		s.byToken[token] = &share{Weighted: semaphore.NewWeighted(s.each)}
	}
	s.byToken[token].users++
	return s.byToken[token]
}

func (s *shares) leave(token ident.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byToken[token].users--; s.byToken[token].users == 0 {
		delete(s.byToken, token)
	}
}
