package transcript

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
)

// Recall gives an empty roster the n merges that the closed records hold, and reports whether it found them all.
func (w *Writer) Recall(into *roster.Roster, n int) (whole bool) {
	records := w.records
	for whole = true; whole && len(records) > 0 && len(into.Merges()) < n; records = records[1:] {
		err := Read(records[0], func(event Event) error {
			if event.Kind == Merge {
				merge := make(roster.Merge, len(event.List))
				for i, e := range event.List {
					merge[i] = ident.Enrollment(e)
				}
				if whole = whole && len(merge) > 0 && slices.Max(merge) <= ident.MaxEnrollment; whole {
					into.Merge(merge)
				}
			}
			return nil
		})
		whole = whole && err == nil
	}
	return whole && len(into.Merges()) == n
}
