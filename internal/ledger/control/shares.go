package control

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// Shares are some room on a ledger, of which one token may hold only a part.
type shares struct {
	// what says what the room is for, in the plural.
	what        string
	all         *semaphore.Weighted
	total, each int64
	// patience is how long a token waits for its own earlier calls, before it is told to come back.
	patience time.Duration

	mu      sync.Mutex
	byToken map[ident.Hash]*share
}

type share struct {
	*semaphore.Weighted
	users int
}

func newShares(what string, total, parts int64, patience time.Duration) *shares {
	return &shares{what: what, all: semaphore.NewWeighted(total), total: total, each: total / parts, patience: patience, byToken: map[ident.Hash]*share{}}
}

// take waits for room until ctx ends. What is larger than a part takes the whole of one.
func (s *shares) take(ctx context.Context, token ident.Hash, amount int64) (give func(), err error) {
	own, ofOwn, ofAll := s.join(token), min(amount, s.each), min(amount, s.total)
	waiting, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	if !own.TryAcquire(ofOwn) && own.Acquire(waiting, ofOwn) != nil {
		s.leave(token)
		return nil, api.Errorf(api.Unavailable, "this account has too many %s in progress at once", s.what)
	}
	giveOwn := func() {
		own.Release(ofOwn)
		s.leave(token)
	}
	if s.all.Acquire(ctx, ofAll) != nil {
		giveOwn()
		return nil, api.Errorf(api.Unavailable, "the ledger has too many %s in progress at once", s.what)
	}
	return sync.OnceFunc(func() {
		s.all.Release(ofAll)
		giveOwn()
	}), nil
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
	s.byToken[token].users--
	if s.byToken[token].users == 0 {
		delete(s.byToken, token)
	}
}
