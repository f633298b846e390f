package sent

import (
	"slices"

	"capline/internal/customer/intake"
)

// findRecoded goes through the new rows that have the ID of a list's document, and shows found those whose text is that
// document's under any encoding. It is not sure of one that is too garbled to tell, which must not be sent either.
// It returns how many rows it went through.
func (x *Index) findRecoded(k kind, lacking [Leave][]fingerprint, found func(row uint32, fate Fate, isSure bool)) (namesakes int, _ error) {
	keyed := k.keyer()
	for fate, listed := range lacking {
		ids := make([]uint32, len(listed))
		for i, f := range listed {
			ids[i] = f.id
		}
		rows := x.newRowsWith(ids)
		if namesakes += len(rows); len(rows) == 0 {
			continue
		}
		idOf := make([]uint32, len(x.likeness))
		for _, f := range x.fingerprints {
			idOf[f.row] = f.id
		}
		next := 0
		had := func(text uint64) bool {
			_, isListed := slices.BinarySearchFunc(listed, fingerprint{text: keyed('t', text), id: idOf[rows[next]]}, fingerprint.compare)
			return isListed
		}
		search, results := x.files.Recoded(rows, k.encoding, had), make([]intake.Texts, len(rows))
		for range 2 { // A charset that fits a later row may fit those that were passed over.
			missed, again := false, false
			next = 0
			for texts, err := range search {
				if err != nil {
					return 0, err
				}
				isSure := len(texts) > 0 && texts[0] != 0
				missed, again = missed || !isSure, again || missed && isSure
				results[next], next = texts, next+1
			}
			if !again {
				break
			}
		}
		for i, texts := range results {
			if len(texts) > 0 {
				found(rows[i], Fate(fate), texts[0] != 0)
			}
		}
	}
	return namesakes, nil
}
