package sent

import "slices"

// findRecoded goes through the new rows that have the ID of a list's document, and shows found those whose text is that
// document's under any encoding. It is not sure of one that is too garbled to tell, which must not be sent either.
func (x *Index) findRecoded(k kind, lacking [Leave][]fingerprint, found func(row uint32, fate Fate, isSure bool)) error {
	keyed := k.keyer()
	for fate, listed := range lacking {
		ids := make([]uint32, len(listed))
		for i, f := range listed {
			ids[i] = f.id
		}
		rows := x.newRowsWith(ids)
		if len(rows) == 0 {
			continue
		}
		idOf := make([]uint32, len(x.likeness))
		for _, f := range x.fingerprints {
			idOf[f.row] = f.id
		}
		had := func(text uint64) bool {
			_, isListed := slices.BinarySearchFunc(listed, fingerprint{text: keyed('t', text), id: idOf[rows[0]]}, fingerprint.compare)
			return isListed
		}
		for texts, err := range x.files.Recoded(rows, k.encoding, had) {
			if err != nil {
				return err
			} else if len(texts) > 0 {
				found(rows[0], Fate(fate), texts[0] != 0)
			}
			rows = rows[1:]
		}
	}
	return nil
}
