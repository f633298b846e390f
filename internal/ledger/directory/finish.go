package directory

import "capline/internal/proto/ident"

// A slice that had ended could give no result a further check, so the slices of a job finish together. The log decides when,
// since that orders it among the merges: a merge comes either while every slice can still deal, or after all have ended.

// Finish tells that every slice of a job was settled after so many merges.
type Finish struct {
	Job    ident.Job `json:"job"`
	Merges int       `json:"merges"`
}

func (s *feeder) finish(c *Finish) Outcome {
	if c.Merges != len(s.MergeLog) {
		return refuse(ErrConflict, "there has been another merge")
	}
	var version uint64
	for _, slice := range s.Slices(c.Job) {
		if j := s.job(slice.Order.ID); j.Place == Live && j.Finishing == 0 {
			if version == 0 {
				version = s.nextPressingVersion()
			}
			j.Finishing = version
		}
	}
	return Outcome{Version: s.Latest}
}
