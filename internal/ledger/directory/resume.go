package directory

import "capline/internal/proto/layout"

// Resume gives another layout to a directory from a salvage that lacks nothing. The logs' unconfirmed ends now hold.
func (s *State) Resume(l layout.Layout) {
	s.Placement, s.Memory = l, nil
	for i := range s.Bindings {
		s.Bindings[i].EndInDoubt = false
	}
}
