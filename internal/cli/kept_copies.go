package cli

import (
	"fmt"
	"maps"
	"slices"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
)

// mostFamilies is how many may have a text that is still a kept family's own. A placeholder or a logo is in far more,
// and would keep much of the input.
const mostFamilies = 10

// commonTexts returns those texts of some rows that more than mostFamilies families have, and how many do.
func commonTexts(in *intake.Input, rows []uint32) map[uint64]int {
	if len(rows) == 0 {
		return nil
	}
	families, last := map[uint64]int{}, map[uint64]int{}
	for _, row := range rows {
		last[in.Digest(row).Text] = -1
	}
	delete(last, 0)
	for i, family := range in.LargeFamilies(1, nil) {
		for _, row := range family.Rows {
			text := in.Digest(row).Text
			if seen, isWanted := last[text]; isWanted && seen != i {
				families[text], last[text] = families[text]+1, i
			}
		}
	}
	maps.DeleteFunc(families, func(_ uint64, count int) bool { return count <= mostFamilies })
	return families
}

// withoutCommon returns the rows whose texts are not common.
func withoutCommon(in *intake.Input, rows []uint32) []uint32 {
	common := commonTexts(in, rows)
	return slices.DeleteFunc(slices.Clone(rows), func(row uint32) bool { return common[in.Digest(row).Text] > 0 })
}

// noteCommon names each common text by the first of rows that has it.
func (a *app) noteCommon(in *intake.Input, rows []uint32) {
	const shown = 10
	common, lines := commonTexts(in, rows), ""
	texts := len(common)
	for _, row := range rows {
		if text := in.Digest(row).Text; common[text] > 0 && texts-len(common) < shown {
			id, _, _ := in.Names(row) // An input that has changed is reported when it is sent.
			lines += fmt.Sprintf("\n  that of document %q, in %s families", id, words.Number(common[text]))
			delete(common, text)
		}
	}
	if texts > 0 {
		a.notef("Not keeping the copies of %s that a kept family shares with many others, as it would a placeholder:%s", words.Count(texts, "text"), lines)
	}
}

// keepWithCopies keeps on this machine the rows of families that no owner may read, and so also every other
// document that has one of their texts, with its own family. Common texts keep nothing else.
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
	}
	a.noteCommon(in, rows)
	for _, row := range withoutCommon(in, rows) {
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
