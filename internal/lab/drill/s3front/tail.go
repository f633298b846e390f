package s3front

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A tail is a share of the requests that wait longer than the rest.
type tail struct {
	share float64
	delay time.Duration
	dice  *rand.Rand
}

// Slow makes a share of the requests wait so much longer, until it is undone. Several may be in force.
func (s *Store) Slow(share float64, delay time.Duration, seed uint64) (undo func()) {
	added := &tail{share, delay, rand.New(rand.NewPCG(seed, 0))}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tails = append(s.tails, added)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.tails = slices.DeleteFunc(s.tails, func(t *tail) bool { return t == added })
	}
}

// drawDelay returns how long the next request waits.
func (s *Store) drawDelay() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	delay := s.options.Delay
	for _, t := range s.tails {
		if t.dice.Float64() < t.share {
			delay += t.delay
		}
	}
	return delay
}
