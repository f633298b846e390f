package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	// randomSpan is how long faults go on, and about as long as the jobs would take without them.
	randomSpan = 30
	// repairSeconds is left after a lost disk comes back, for it to catch up before the next is lost.
	repairSeconds = 6
)

// Random returns a drill of overlapping faults of every kind, under load from honest, dishonest and churning machines.
// Every fault is undone, and disks are lost no faster than the cluster is promised to survive, so every job must finish.
func Random(seed int64, replicas int) *File {
	dice := Dice(seed)
	file := &File{
		About:   fmt.Sprintf("Random faults on %d replicas, from seed %d.", replicas, seed),
		Seed:    seed,
		Cluster: Cluster{Ledgers: replicas, Placers: 3, Replicas: replicas},
		Fleet:   randomFleet(), Deadline: 400,
	}
	for i, groups := range []Range{{60_000, 90_000}, {5000, 20_000}, {5000, 20_000}} {
		class := NewJobClass(fmt.Sprintf("customer%d", i), groups)
		class.Count, class.DocBytes, class.WorkMs, class.Combine = 2, Range{40, 200}, Range{100, 400}, i < 2
		class.SubmitAt = Moment{AfterSeconds, float64(i * randomSpan / 3)}
		file.Jobs = append(file.Jobs, class)
	}
	schedule := schedule{Rand: rand.New(&dice), disksAtOnce: replicas / 2}
	for schedule.now = schedule.between(1, 3); schedule.now < randomSpan; schedule.now += schedule.between(0.2, 6) {
		file.Events = append(file.Events, schedule.next()...)
	}
	return file
}

func randomFleet() []OwnerClass {
	home, farm, laptop := NewOwnerClass("home", 2000), NewOwnerClass("farm", 4), NewOwnerClass("laptop", 300)
	liar, broken := NewOwnerClass("liar", 15), NewOwnerClass("broken", 10)
	home.Speed = Range{0.5, 2}
	farm.Machines, farm.Replay = Range{50, 150}, 0.02
	laptop.On, laptop.Off = 20, 4
	liar.Lie, broken.Fail = 0.5, 1
	return []OwnerClass{home, farm, laptop, liar, broken}
}

type schedule struct {
	*rand.Rand
	now         Seconds
	disksAtOnce int
	// calm is when the last fault of a ledger so far will have been undone and repaired.
	calm Seconds
}

func (s *schedule) between(low, high float64) Seconds {
	return Seconds(math.Round(10*(low+s.Float64()*(high-low))) / 10)
}

func pick[T any](s *schedule, choices ...T) T { return choices[s.IntN(len(choices))] }

func (s *schedule) event(do Action) Event {
	return Event{At: &Moment{AfterSeconds, math.Round(10*float64(s.now)) / 10}, Do: do, For: new(s.between(0.3, 5))}
}

func (s *schedule) next() []Event {
	event := s.event(pick(s, Kill, Kill, Pause, Isolate, Wipe, Rollback, PauseMachines, DropMachines, Merge))
	switch event.Do {
	case Wipe, Rollback:
		return s.lostDisks()
	case Merge:
		// Two enrollments together stay under the cap by the default margin, so no job is held. Each has its own pair.
		pair := 2 * int(10*s.now)
		event.For, event.Owners = nil, []string{fmt.Sprintf("home-%d", pair), fmt.Sprintf("home-%d", pair+1)}
	case PauseMachines, DropMachines:
		event.Share = new(pick(s, 0.05, 0.2, 1))
	default:
		event.Target = pick(s, Leader, Leader, Follower, AllLedgers, OnePlacer, AllPlacers)
		if event.Target != OnePlacer && event.Target != AllPlacers {
			s.calm = max(s.calm, s.now+*event.For+repairSeconds)
		}
	}
	return []Event{event}
}

// lostDisks waits for calm, takes as many disks as a quorum can spare, and leaves time to repair them.
func (s *schedule) lostDisks() (events []Event) {
	s.now = max(s.now, s.calm)
	for range 1 + s.IntN(s.disksAtOnce) {
		event := s.event(pick(s, Wipe, Rollback))
		event.Target = pick(s, Leader, Follower)
		if event.Do == Rollback {
			event.Age = new(s.between(1, 10))
		}
		s.calm = max(s.calm, s.now+*event.For+repairSeconds)
		events = append(events, event)
	}
	return events
}
