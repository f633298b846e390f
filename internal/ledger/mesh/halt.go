package mesh

import (
	"context"
	"errors"
	"time"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const (
	// explainAfter is how long a call looks for a leader before it asks why there is none. An election is over by then.
	explainAfter = time.Second
	// A survey explains for surveyLasts, and is renewed after half of that.
	surveyLasts = time.Second
)

// whyLeaderless returns the cause if the mark keeps every member of a group from leading. It goes by the last survey,
// and starts the next in the background, because a survey waits for frozen nodes and a call must not.
func (m *Mesh) whyLeaderless(group ident.Shard) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	age := time.Since(m.surveyedAt)
	if age > surveyLasts/2 && m.surveying.CompareAndSwap(false, true) {
		go func() {
			defer m.surveying.Store(false)
			m.Survey(context.Background())
		}()
	}
	r, halted := m.surveyed.Halted(group)
	for _, shard := range m.surveyed.Layout.ReadyShards() { // With a witness, the directory does not open beside a shard that has gone back.
		if other, _ := m.surveyed.Halted(shard); group == layout.Directory && !halted && other.Halt == layout.RolledBack && m.surveyed.Witness().Location != "" {
			group, r, halted = shard, other, true
		}
	}
	if !halted || age > surveyLasts {
		return nil
	}
	if r.Halt.Stops() {
		return api.Errorf(api.RolledBack, "the cluster has stopped, to be safe, until its operator acts: %s %s", layout.GroupName(group), r.Waiting)
	}
	err := api.Errorf(api.Unavailable, "%s %s", layout.GroupName(group), r.Waiting)
	if r.Halt == layout.StoreDown {
		return storeDown{err, group}
	}
	return err
}

// A storeDown has the store's own error, which may name a server's paths, and what to do about it.
type storeDown struct {
	error
	group ident.Shard
}

func (e storeDown) Unwrap() error { return e.error }

// ForOutsiders words an error for a caller who is no operator.
func ForOutsiders(err error) error {
	if down, is := errors.AsType[storeDown](err); is {
		return api.Errorf(api.Unavailable, "%s waits for the blob store: if this lasts, tell the cluster's operator", layout.GroupName(down.group))
	}
	return err
}
