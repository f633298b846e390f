package job

import (
	"slices"

	"capline/internal/base/codec"
)

// Findings can list every group of a job several times over. As JSON each number takes eight bytes and slow work, so they travel beside it.

// PackFindings moves the findings' groups and tasks from s to the end of dst. It changes nothing that s shares with other statuses.
func (s *Status) PackFindings(dst []byte) []byte {
	s.Overruns = slices.Clone(s.Overruns)
	for i := range s.Overruns {
		dst = codec.MoveSteps(dst, &s.Overruns[i].Groups)
	}
	return codec.MoveSteps(codec.MoveSteps(dst, &s.Dependent), &s.Disputed)
}

// UnpackFindings puts back what PackFindings took.
func (s *Status) UnpackFindings(r *codec.Reader) {
	for i := range s.Overruns {
		s.Overruns[i].Groups = codec.Steps(r, s.Overruns[i].Groups)
	}
	s.Dependent = codec.Steps(r, s.Dependent)
	s.Disputed = codec.Steps(r, s.Disputed)
}
