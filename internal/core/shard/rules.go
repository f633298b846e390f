package shard

import "fmt"

// Rules are an edition of what Apply does. A log must replay exactly as it first ran, or the charges would no longer
// match the keys that were released. So a change of behaviour is a new edition, which a step in the log turns on.
type Rules uint8

const (
	firstRules Rules = iota + 1
	// cautiousHands sizes a hand only by timings that can be trusted.
	cautiousHands

	// LatestRules is the newest edition that this release can apply.
	LatestRules = cautiousHands
)

// Rules is the edition in force.
func (s *State) Rules() Rules { return s.rules }

func (s *State) adopt(rules Rules) {
	if rules > LatestRules {
		panic(fmt.Sprintf("the log has moved to edition %d of the rules, and this release knows only %d: upgrade this ledger", rules, LatestRules))
	}
	s.rules = max(s.rules, rules)
}
