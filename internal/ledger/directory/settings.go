package directory

import (
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// settings are what holds for the whole cluster: its layout, memory, rule for slices and calendar.
type settings struct {
	settingsUses

	Placement layout.Layout
	// PlacersChanged is the last version that set the added placers.
	PlacersChanged uint64
	// Memory is what each ledger last said that it has.
	Memory  map[layout.NodeID]int64
	Slicing Slicing
	Hours   Calendar
}

// readerOf spreads the reading of archives that no shard of this incarnation wrote.
func (s *settings) readerOf(id ident.Job) ident.Shard {
	shards := s.Placement.ReadyShards()
	return shards[int(id[0])%len(shards)]
}

// SlicingRule returns the one in force.
func (s *settings) SlicingRule() Slicing { return s.Slicing.Or(defaultSlicing) }

// Layout returns the cluster's layout.
func (s *settings) Layout() layout.Layout { return s.Placement }

func (s *settings) setLayout(l layout.Layout) Outcome {
	if l.Version != s.Placement.Version+1 {
		return refuse(ErrConflict, "the cluster's layout changed meanwhile: try again")
	}
	if err := l.Validate(); err != nil {
		return refuse(ErrInvalid, "%v", err)
	}
	if s.Begun && !slices.Equal(l.AddedPlacers, s.Placement.AddedPlacers) {
		s.notePlacers()
	}
	s.Placement = l
	return Outcome{}
}
