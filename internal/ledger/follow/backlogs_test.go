package follow

import (
	"reflect"
	"testing"
	"time"

	"capline/internal/proto/feed"
)

func TestOnlyShardsThatHaveWorkAndStillPollHaveABacklog(t *testing.T) {
	var b backlogs
	began, old, latest := time.Unix(1, 0), feed.Backlog{Work: 9, Share: 1, Cores: 3}, feed.Backlog{Work: 5, Share: 1, Cores: 3}
	b.post(1, old, began)
	b.post(2, old, began)
	b.post(4, old, began)
	b.post(2, latest, began.Add(time.Second))
	b.post(4, feed.Backlog{}, began.Add(time.Second))
	if got := b.current(began.Add(time.Second)); !reflect.DeepEqual(got, []feed.Backlog{old, latest}) {
		t.Errorf("after a second they are %v", got)
	}
	if got := b.current(began.Add(pollTimeout)); !reflect.DeepEqual(got, []feed.Backlog{latest}) {
		t.Errorf("once the first shard is silent they are %v", got)
	}
}
