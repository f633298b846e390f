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

// ProvedPlacers are the other added placers.
func (s *State) ProvedPlacers() []string {
	return slices.DeleteFunc(slices.Clone(s.Placement.AddedPlacers), func(addr string) bool { return slices.Contains(s.Unproved, addr) })
}

func (s *State) dropUnproved(drop func(addr string) bool) {
	s.Unproved = slices.DeleteFunc(slices.Clone(s.Unproved), drop)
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
		s.Placement.Version++
	}
}
