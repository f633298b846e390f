package presence

import (
	"maps"

	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// maxTagged is how many sets of tags have their censuses kept.
const maxTagged = 256

// CensusOf counts only the owners who may read a job. Plans that require the same tags share one pass over their holders.
func (t *Tracker) CensusOf(state *directory.State, readers job.Readers) Census {
	c, counted := t.censusOfTags(state, readers.Require), map[ident.Enrollment]bool{}
	for _, e := range readers.Exclude.List() {
		if owner := state.OwnerOf(e); !counted[owner] && state.MayRead(job.Readers{Require: readers.Require}, e) {
			counted[owner] = true
			c.add(state, owner, -1)
		}
	}
	return c
}

func (t *Tracker) censusOfTags(state *directory.State, tags job.Tags) Census {
	if tags == "" {
		return t.Census(state)
	}
	c, kept := Census{version: state.LastCensusChange()}, map[job.Tags]Census{}
	if last := t.tagged.Load(); last != nil {
		if known, found := (*last)[tags]; found && known.version == c.version {
			return known
		} else if len(*last) < maxTagged {
			kept = maps.Clone(*last)
		}
	}
	state.Holders(tags, func(owner ident.Enrollment) { c.add(state, owner, 1) })
	kept[tags] = c
	t.tagged.Store(&kept)
	return c
}

func (c *Census) add(state *directory.State, owner ident.Enrollment, n int) {
	switch {
	case state.Reachable(owner):
		c.Seen, c.Reachable = c.Seen+n, c.Reachable+n
	case state.Seen(owner):
		c.Seen += n
	case state.HasSuspended(owner):
		c.Suspended += n
	}
}
