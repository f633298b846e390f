package submit

import (
	"context"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/worker/function"
)

// noteEarlierRows saves which jobs have the rows of the documents that only run beside their families, since their new records may differ.
func (s *submission) noteEarlierRows(ctx context.Context, h *History) error {
	var beside []uint32
	var stamps []intake.Stamp
	for group := range s.arranged.kept.Groups {
		stamps = s.arranged.kept.AppendStamps(stamps[:0], group)
		for _, stamp := range stamps {
			if s.arranged.fates[stamp.Row] == sent.Leave {
				beside = append(beside, stamp.Row)
			}
		}
	}
	if len(beside) == 0 {
		return nil
	}
	rows := jobdir.EarlierRows{}
	for _, j := range h.Jobs {
		m, err := s.index.Compare(ctx, j.List)
		if err != nil {
			return err
		}
		for _, row := range beside {
			if m.Known > 0 && m.Likeness[row] >= sent.Kept {
				rows[j.Job] = append(rows[j.Job], s.scanned.Digest(row).ID)
			}
		}
	}
	program, err := s.outcome.Job.Program(ctx)
	if err != nil {
		return err
	} else if function.SeesGroups(program) {
		s.emit(RunsAgain(len(beside)))
	}
	return s.outcome.Job.SaveEarlierRows(rows)
}
