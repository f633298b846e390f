package directory

import (
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// Resume gives another layout to a directory from a salvage, which lacks nothing. The logs' unconfirmed ends now hold.
func (s *State) Resume(l layout.Layout) {
	s.Placement, s.Memory = l, nil
	for i := range s.Bindings {
		s.Bindings[i].EndInDoubt = false
	}
}

// CutShort comes before Resume, for a shard whose copy lacks what it last confirmed. Its jobs fare as in a Restart.
// It returns those that are Lost, since the copy does not have them.
func (s *State) CutShort(shard ident.Shard, isCopied func(ident.Job) bool) (lost []ident.Job) {
	defer s.forgetTouches()
	for i := range s.Bindings {
		switch j := &s.Bindings[i]; {
		case j.Shard != shard || j.Place != Live:
		case !isCopied(j.Order.ID):
			s.move(j, Lost, nil)
			lost = append(lost, j.Order.ID)
		case j.EndInDoubt:
			s.changeJob(j, func() { j.EndUnconfirmed, j.RunsForgotten = true, true })
		}
	}
	return lost
}
