package cli

import (
	"slices"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
)

// keepWithCopies keeps on this machine the rows of families that no owner may read, and so also every other
// document that has one of their texts, with its own family.
func (a *app) keepWithCopies(in *intake.Input, fates []sent.Fate, rows []uint32) {
	if len(rows) == 0 {
		return
	}
	keep := func(row uint32) (changed int) {
		if fates[row] != sent.Send {
			return 0
		}
		fates[row] = sent.Keep
		return 1
	}
	texts := map[uint64]bool{}
	for _, row := range rows {
		keep(row)
		texts[in.Digest(row).Text] = true
	}
	delete(texts, 0) // A blank document has nothing to expose.
	others, isCopy := 0, map[uint32]bool{}
	for row := range in.Rows() {
		if texts[in.Digest(row).Text] && keep(row) > 0 {
			others, isCopy[row] = others+1, true
		}
	}
	if others == 0 {
		return
	}
	for _, family := range in.LargeFamilies(1, nil) {
		if slices.ContainsFunc(family.Rows, func(row uint32) bool { return isCopy[row] }) {
			for _, row := range family.Rows {
				others += keep(row)
			}
		}
	}
	a.notef("Keeping on this machine %s as well, for a text that they or their families share with a kept family.", words.Count(others, "document"))
}
