package sim

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
)

func (s *slicedScene) keysSoFar() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.keys)
}

// replaceDeadWitness leaves machines asking again for what they hold. While slow is set, the directory answers only after some seconds.
func (s *slicedScene) replaceDeadWitness(slow *atomic.Bool) (_ *client.Job, keys int) {
	s.bucket.watch(func(_ *host, a access) {
		if slow.Load() && strings.HasPrefix(a.key, "marks/") && strings.HasSuffix(a.key, "/0") {
			time.Sleep(2 * time.Second)
		}
	})
	j := s.submitSliced()
	s.until(j.ID(), "under way", func(status client.JobStatus) bool { return status.Accepted > 0 })
	s.takeDown(s.witnessAt(firstWitness))
	time.Sleep(10 * time.Second)
	keys = s.keysSoFar()
	slow.Store(true)
	s.choose(secondWitness)
	slow.Store(false)
	time.Sleep(30 * time.Second)
	return j, keys
}

func (s *slicedScene) expectKeysStill(keys int) {
	if more := s.keysSoFar() - keys; more > 0 {
		s.failf("%d keys left before the operator vouched", more)
	}
}

func TestAShardWhoseWitnessWasReplacedDeadSendsNoKeyBeforeItHasHeardFromTheDirectory(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		j, keys := s.replaceDeadWitness(new(atomic.Bool))
		s.expectKeysStill(keys)
		s.insist("vouching", func() error { return s.operator.Vouch(s.ctx) })
		s.expectSound(j)
	})
}

// By then the directory has taken over the doubt, so the shard's log no longer shows it.
func TestALaterLeaderOfAnUnprovenShardSendsNoKeyBeforeItHasHeardFromTheDirectory(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		var slow atomic.Bool
		j, keys := s.replaceDeadWitness(&slow)
		slow.Store(true)
		for _, p := range s.ledgers {
			killAll([]*program{p})()
			time.Sleep(5 * time.Second)
		}
		s.expectKeysStill(keys)
		slow.Store(false)
		s.insist("vouching", func() error { return s.operator.Vouch(s.ctx) })
		s.expectSound(j)
	})
}
