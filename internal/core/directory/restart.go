package directory

import (
	"slices"

	"capline/internal/core/layout"
	"capline/internal/ident"
)

// A Copy is what a backup has of one shard.
type Copy struct {
	Version uint64
	Jobs    []ident.Job
}

// Restart fits a directory from a backup to its shards' copies, which must know no merge or job that it does not.
// A job that its shard's copy lacks is Lost: it may have dealt since, so it must never open again.
func (s *State) Restart(l layout.Layout, copies map[ident.Shard]Copy) {
	s.Placement = l
	s.Followers.Applied = make([]uint64, len(l.Groups))
	for shard := range s.Followers.Applied {
		s.Followers.Applied[shard] = copies[ident.Shard(shard)].Version
	}
	if ahead := slices.Max(s.Followers.Applied); ahead > s.Latest {
		s.Latest = ahead
		s.restateStandings()
	}
	for i := range s.Bindings {
		if j := &s.Bindings[i]; j.Place == Live && !slices.Contains(copies[j.Shard].Jobs, j.Order.ID) {
			s.move(j, Lost)
		}
		s.Bindings[i].Order.WrappedSecret = nil
	}
	s.nextPressingVersion()
}

// restateStandings makes the next update overwrite what a shard heard from a later directory than this one.
func (s *State) restateStandings() {
	version := s.nextPressingVersion()
	s.Barring, s.Attending = version, version
	for i := range s.accounts[Owner] {
		s.accounts[Owner][i].Attended = version
	}
	for i := range s.machines {
		s.machines[i].Changed = version
	}
}
