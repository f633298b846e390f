package fleet

import (
	"context"
	"slices"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/lab/drill/timeline"
)

// surveyEvery is how often each machine is looked at.
const surveyEvery = time.Second

// A survey samples what a subfleet's cores do.
type survey struct {
	mu       sync.Mutex
	machines []*machine
	spent    timeline.Spent
}

func (s *survey) include(m *machine) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.machines = append(s.machines, m)
}

func (s *survey) total() timeline.Spent {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spent
}

// run counts each look for all the time since the one before, until ctx ends.
func (s *survey) run(ctx context.Context) {
	for last := time.Now(); sleep.For(ctx, surveyEvery); {
		s.mu.Lock()
		machines := slices.Clip(s.machines)
		s.mu.Unlock()
		now := time.Now()
		var spent timeline.Spent
		for _, m := range machines {
			busy, rest := m.activity()
			worth := m.Speed * now.Sub(last).Seconds()
			spent[timeline.Computing] += worth * float64(busy)
			spent[rest] += worth * float64(m.Cores-busy)
		}
		last = now
		s.mu.Lock()
		s.spent.Add(spent)
		s.mu.Unlock()
	}
}

// activity returns how many of the machine's cores compute, and what the rest do.
func (m *machine) activity() (busy int, rest timeline.Activity) {
	busy, paused, asking := m.cores.state()
	running := m.running.Load()
	switch {
	case running == nil:
		return 0, timeline.Offline
	case paused:
		return 0, timeline.Paused
	case busy >= m.Cores:
		return m.Cores, timeline.Computing
	}
	switch backlog := running.Backlog(); {
	case !backlog.Connected:
		return busy, timeline.CutOff
	case backlog.Inputs > 0 || backlog.FetchesData:
		return busy, timeline.Receiving
	case backlog.Results > 0:
		return busy, timeline.Sending
	case asking:
		return busy, timeline.AwaitingWork
	}
	return busy, timeline.NotAsking
}
