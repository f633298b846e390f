package submit

import (
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
)

// A lastRun is how a document stood in the latest job that ran its family beside members with earlier rows.
type lastRun struct {
	job  *Earlier
	text uint64
}

// keepRestored runs again a member whose text is back to an earlier one. It has a row for that text,
// but the rest of its family has the records of the batch that changed it.
func (s *submission) keepRestored(h *History, fates []sent.Fate) {
	last := lastRuns(h)
	if len(last) == 0 {
		return
	}
	for _, family := range s.scanned.LargeFamilies(1, nil) {
		job := last[s.scanned.Digest(family.Rows[0]).ID].job
		if job == nil || slices.ContainsFunc(family.Rows, func(row uint32) bool { return fates[row] != sent.Leave || last[s.scanned.Digest(row).ID].job != job }) {
			continue
		}
		changed := slices.DeleteFunc(slices.Clone(family.Rows), func(row uint32) bool {
			own := s.scanned.Digest(row)
			return last[own.ID].text == own.Text
		})
		// Another matter may have the same IDs, but hardly with one of the texts.
		if len(changed) < len(family.Rows) {
			for _, row := range changed {
				fates[row] = sent.Keep
			}
		}
	}
}

// lastRuns goes by the digests of IDs. Only a job's folder tells, which is also where those records are read from.
func lastRuns(h *History) map[uint64]lastRun {
	last := map[uint64]lastRun{}
	for _, j := range h.Jobs {
		if j.Folder == nil || j.Kept == 0 {
			continue
		}
		groups, _ := j.Folder.job.KeptGroups(nil) // A damaged folder tells as little as none.
		if !slices.ContainsFunc(groups, func(g jobdir.Group) bool { return len(g.Beside) > 0 }) {
			continue
		}
		roll, _ := j.Folder.job.Roll()
		for _, g := range groups {
			if len(g.Beside) == 0 || int(g.Place) >= len(roll) {
				continue
			}
			stamps := roll.AppendStamps(nil, int(g.Place))
			for i, id := range g.IDs[:min(len(g.IDs), len(stamps))] {
				last[intake.DigestOfID([]byte(id))] = lastRun{j, stamps[i].Text}
			}
		}
	}
	return last
}
