package presence

import (
	"sync"
	"time"
)

const (
	// An answer is kept so long for each machine, which is a hundred times what a pass takes: 5 s for a million, and next to nothing in a small fleet.
	keptPerMachine = 5 * time.Microsecond
	mostAnswers    = 8
)

// sharedPasses lets plans that ask the same of a large fleet share one pass over its machines, which holds the directory's lock.
type sharedPasses[Q comparable, A any] struct {
	mu      sync.Mutex
	answers map[Q]A
	until   time.Time
}

// answer returns what pass does, or lately did. The caller must not change that.
func (s *sharedPasses[Q, A]) answer(question Q, now time.Time, pass func() (answer A, machines int)) A {
	s.mu.Lock()
	defer s.mu.Unlock()
	if answer, known := s.answers[question]; known && now.Before(s.until) {
		return answer
	}
	answer, machines := pass()
	if !now.Before(s.until) || len(s.answers) == mostAnswers {
		s.answers, s.until = map[Q]A{}, now.Add(time.Duration(machines)*keptPerMachine)
	}
	s.answers[question] = answer
	return answer
}
