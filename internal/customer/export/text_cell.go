package export

// TextCell returns any text as a cell that no spreadsheet runs.
func (s *Sheet) TextCell(text string) string { return s.cell(text) }
