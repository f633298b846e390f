// Package timeline says where a drill's time went: what the fleet's cores did, when its machines finished, and why the last were last.
package timeline

import "time"

// An Activity is what a core does. An idle one has the first of these that is true of its machine.
type Activity int

// The activities.
const (
	Computing Activity = iota
	Offline
	Paused
	// CutOff machines have no placer that serves them.
	CutOff
	// Receiving machines have a task's key and wait for its input, or download a function's data.
	Receiving
	// Sending machines have a result that the ledger has yet to acknowledge.
	Sending
	// AwaitingWork machines have asked for work and got none yet.
	AwaitingWork
	// NotAsking machines want no more than they hold.
	NotAsking
	activities
)

var activityNames = [activities]string{"computing", "offline", "paused", "cut off", "receiving", "sending", "awaiting work", "not asking"}

// Spent is the time of each activity, in seconds of a core of speed 1.
type Spent [activities]float64

// Add adds more to s.
func (s *Spent) Add(more Spent) {
	for activity, seconds := range more {
		s[activity] += seconds
	}
}

// A Sample is what a fleet had spent by some time after the start.
type Sample struct {
	At time.Duration
	Spent
}

// A Share is a named part of a whole.
type Share struct {
	Name  string  `json:"name"`
	Share float64 `json:"share"`
}

// sharesBetween divides up the time that was spent from one sample to another.
func sharesBetween(from, to Sample) []Share {
	var parts Spent
	for activity := range parts {
		parts[activity] = to.Spent[activity] - from.Spent[activity]
	}
	return sharesOf(activityNames[:], parts[:])
}

func sharesOf(names []string, parts []float64) []Share {
	var whole float64
	for _, part := range parts {
		whole += part
	}
	shares := []Share{}
	for i, part := range parts {
		if part > 0 {
			shares = append(shares, Share{names[i], part / whole})
		}
	}
	return shares
}
