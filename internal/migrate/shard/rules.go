package shard

import (
	"fmt"

	"capline/internal/migrate/job"
)

// Rules are an edition of what Apply does.
type Rules = job.Rules

// LatestRules is the newest edition that this release can apply.
const LatestRules = job.ThirdRules

// Rules is the edition in force.
func (s *State) Rules() Rules { return s.world.Rules }

func (s *State) adopt(rules Rules) {
	if rules > LatestRules {
		panic(fmt.Sprintf("the log has moved to edition %d of the rules, and this release knows only %d: upgrade this ledger", rules, LatestRules))
	}
	s.world.Rules = max(s.world.Rules, rules)
}
