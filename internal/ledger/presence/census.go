package presence

import (
	"capline/internal/ledger/directory"
)

// A Census counts owners as the directory's Census and SeenSuspended do.
type Census struct {
	Seen, Reachable, Suspended int
	// version is the last that changed anything which they go by.
	version uint64
}

// Census passes over the owners only if one has changed since it last did, so a burst of plans costs one pass.
func (t *Tracker) Census(state *directory.State) Census {
	c := Census{version: state.LastCensusChange()}
	if last := t.census.Load(); last != nil && last.version == c.version {
		return *last
	}
	_, c.Seen, c.Reachable = state.Census()
	c.Suspended = state.SeenSuspended()
	t.census.Store(&c)
	return c
}
