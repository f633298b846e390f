package directory

import "slices"

// A PlacersFact is the added placers as they stood, and the version that set them.
type PlacersFact struct {
	Added   []string `json:"added,omitempty"`
	Changed uint64   `json:"changed"`
}

// LastPlacing returns the last version that set the added placers.
func (s *State) LastPlacing() uint64 { return s.PlacersChanged }

// UnprovedPlacers are the added placers that came from an earlier incarnation, and have yet to show that they serve this one.
// Nobody is told of them, since this may be a rehearsal, and they the real cluster's. Whoever has them already keeps them.
func (s *State) UnprovedPlacers() []string { return s.Unproved }

// ListedPlacers has the addresses of every list of added placers since the restore, each list's in its order.
// A machine may still hold any of those lists. It is empty once no placer is unproved.
func (s *State) ListedPlacers() []string { return s.Listed }

func (s *State) extendListed() {
	if len(s.Unproved) == 0 {
		s.Listed = nil
		return
	}
	rest := s.Placement.AddedPlacers
	for _, addr := range s.Listed {
		if len(rest) > 0 && rest[0] == addr {
			rest = rest[1:]
		}
	}
	s.Listed = slices.Concat(s.Listed, rest)
}

func (s *State) dropUnproved(drop func(addr string) bool) {
	s.Unproved = slices.DeleteFunc(slices.Clone(s.Unproved), drop)
	s.extendListed()
}

func (s *State) notePlacers() {
	s.Noting = s.nextVersion()
	s.PlacersChanged = s.Noting
}

func (s *State) inheritPlacers(fact *PlacersFact) {
	if fact.Changed <= s.PlacersChanged {
		return
	}
	s.Latest, s.PlacersChanged = max(s.Latest, fact.Changed), fact.Changed
	if !slices.Equal(fact.Added, s.Placement.AddedPlacers) {
		s.Placement.AddedPlacers, s.Unproved = fact.Added, fact.Added
		s.extendListed()
		s.Placement.Version++
	}
}
