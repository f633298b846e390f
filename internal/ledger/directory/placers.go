package directory

import "slices"

// A PlacersFact is the added placers as they stood, and the version that set them.
type PlacersFact struct {
	Added   []string `json:"added,omitempty"`
	Changed uint64   `json:"changed"`
}

// LastPlacing returns the last version that set the added placers.
func (s *settings) LastPlacing() uint64 { return s.PlacersChanged }

func (s *settings) notePlacers() {
	s.Noting = s.nextVersion()
	s.PlacersChanged = s.Noting
}

func (s *settings) inheritPlacers(fact *PlacersFact) {
	if fact.Changed <= s.PlacersChanged {
		return
	}
	s.Latest, s.PlacersChanged = max(s.Latest, fact.Changed), fact.Changed
	if !slices.Equal(fact.Added, s.Placement.AddedPlacers) {
		s.Placement.AddedPlacers = fact.Added
		s.Placement.Version++
	}
}
