package follow

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A shard follows the directory twice a second. That takes a quorum and the mark of each, and all that the shard's log was given
// before, so it shows that both work.
const followsWithin = 10 * time.Second

// followed says when a shard last followed the directory, and why the last try since then failed, if it has ended.
type followed struct {
	at      time.Time
	failure error
}

// Troubles names the shards that this node leads and that cannot follow the directory.
func (f *Feed) Troubles() (troubles []string) {
	for id, value := range f.followed.Range {
		if last := value.(followed); time.Since(last.at) >= followsWithin {
			troubles = append(troubles, fmt.Sprintf("shard %d has not been able to follow the directory for %.0f s: %v",
				id, time.Since(last.at).Seconds(), cmp.Or(last.failure, errors.New("its log confirms nothing"))))
		}
	}
	slices.Sort(troubles)
	return troubles
}
