package submit

import (
	"capline/internal/customer/matter"
	"capline/internal/customer/sent"
)

// noteLettered takes each match of the survey. A record tells which texts are exactly the same, but only with their included columns.
// So with such columns, or no record, the same letters pass for the same text.
func (s *submission) noteLettered(m *sent.Match) {
	if s.Matter == "" || m.Known == 0 || m.Matter > 0 && len(s.scanned.Columns.Included) == 0 {
		return
	}
	if s.lettered == nil {
		s.lettered = make([]bool, len(m.Likeness))
	}
	for row := range s.lettered {
		s.lettered[row] = s.lettered[row] || m.HasLetters(uint32(row))
	}
}

// findChanged notes a batch of which over a quarter resembles texts that were sent, and equals none. Volunteers may read none of those,
// and no row can be taken for them. Few corrections are so many: the export was made with other settings.
func (s *submission) findChanged(h *History) error {
	if s.HasChangedTexts || 4*h.Count(sent.Copy) <= len(h.Likeness) {
		return nil
	}
	texts, err := matter.Gather(s.standing.records, func(r matter.Row) uint64 { return r.Text })
	found := ChangedExport{Of: len(h.Likeness)}
	for row, like := range h.Likeness {
		_, text := s.scanned.Digests(uint32(row))
		if like != sent.Copy || text == 0 || texts.Has(text) || s.lettered != nil && s.lettered[row] {
			continue
		}
		found.Documents++
		if found.Documents == 1 {
			found.Row = uint32(row)
		}
	}
	if 4*found.Documents > found.Of {
		s.standing.stray = found
	}
	return err
}

// findReusedIDs notes a batch that gives more of the matter's IDs to unrelated texts than it has as they were.
// Volumes that each count from 1 look so, and the later would take the earlier one's rows out of the matter.
func (s *submission) findReusedIDs(h *History) {
	st, found, same := s.standing, ReusedIDs{}, 0
	for row, like := range h.Likeness {
		switch isChanged := st.Has(uint32(row), matter.Changed); {
		case isChanged && like == sent.New:
			found.Documents++
			if found.Documents == 1 {
				found.Row = uint32(row)
			}
		case !isChanged && st.Has(uint32(row), matter.Known):
			same++
		}
		if st.Has(uint32(row), matter.Changed) {
			st.replaces++
		}
	}
	if found.Documents > same && !s.HasChangedTexts {
		st.stray = found
	}
}
