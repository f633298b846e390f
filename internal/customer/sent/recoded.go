package sent

import (
	"cmp"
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
		idOf, next := x.idsByRow(), 0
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

func (x *Index) idsByRow() []uint32 {
	ids := make([]uint32, len(x.likeness))
	for _, f := range x.fingerprints {
		ids[f.row] = f.id
	}
	return ids
}

// findGuessed shows found the new rows that have a list's text, under any ID, in a charset that fits some row of a sample.
func (x *Index) findGuessed(k kind, lacking [Leave][]fingerprint, found func(row uint32, fate Fate, hasItsID bool)) error {
	charsets, err := x.charsetsThatGive(k, lacking)
	if len(charsets) == 0 {
		return err
	}
	var rows []uint32
	for row, like := range x.likeness {
		if like == New {
			rows = append(rows, uint32(row))
		}
	}
	keyed, idOf := k.keyer(), x.idsByRow()
	has := func(fate Fate, text uint64) bool {
		_, isListed := slices.BinarySearchFunc(lacking[fate], text, func(f fingerprint, text uint64) int { return cmp.Compare(f.text, text) })
		return isListed
	}
	had := func(text uint64) bool {
		text = keyed('t', text)
		return has(Send, text) || has(Keep, text)
	}
	for texts, err := range x.files.RecodedAs(rows, k.encoding, charsets, had) {
		if err != nil {
			return err
		}
		for fate := Send; fate < Leave && len(texts) > 0; fate++ {
			if f := (fingerprint{text: keyed('t', texts[0]), id: idOf[rows[0]]}); has(fate, f.text) {
				_, hasItsID := slices.BinarySearchFunc(lacking[fate], f, fingerprint.compare)
				found(rows[0], fate, hasItsID)
			}
		}
		rows = rows[1:]
	}
	return nil
}

// charsetsThatGive returns all that do, since those that agree on the sample may differ on another row.
func (x *Index) charsetsThatGive(k kind, lacking [Leave][]fingerprint) (charsets []intake.Charset, _ error) {
	if len(lacking[Send])+len(lacking[Keep]) == 0 {
		return nil, nil
	}
	guesses, err := x.guessesFor(k)
	for _, listed := range lacking {
		for _, f := range listed {
			i, _ := slices.BinarySearchFunc(guesses, f.text, func(g intake.Guess, text uint64) int { return cmp.Compare(g.Text, text) })
			for ; i < len(guesses) && guesses[i].Text == f.text; i++ {
				if !slices.Contains(charsets, guesses[i].Charset) {
					charsets = append(charsets, guesses[i].Charset)
				}
			}
		}
	}
	slices.Sort(charsets)
	return charsets, err
}

func (x *Index) guessesFor(k kind) ([]intake.Guess, error) {
	if guesses, isMade := x.guesses[k]; isMade {
		return guesses, nil
	}
	guesses, err := x.files.Guesses(k.encoding)
	if err != nil {
		return nil, err
	}
	keyed := k.keyer()
	for i := range guesses {
		guesses[i].Text = keyed('t', guesses[i].Text)
	}
	slices.SortFunc(guesses, func(a, b intake.Guess) int {
		return cmp.Or(cmp.Compare(a.Text, b.Text), cmp.Compare(a.Charset, b.Charset))
	})
	x.guesses[k] = slices.Compact(guesses)
	return x.guesses[k], nil
}
