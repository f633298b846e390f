package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
)

// secretTexts returns each row's text as a number. That is zero for a blank one, and for those whose copies the customer lets go.
func secretTexts(ctx context.Context, in *intake.Input, sendCopiesOf []string) ([]uint64, error) {
	texts, err := sent.SourceOf(in).Texts(ctx)
	if err != nil {
		return nil, err
	}
	isLetGo := map[uint64]bool{}
	for _, id := range sendCopiesOf {
		row, wanted := uint32(0), intake.DigestOfID([]byte(id))
		for row < in.Rows() && in.Digest(row).ID != wanted {
			row++
		}
		if row == in.Rows() {
			return nil, usageErrorf("the input has no document %q for --send-copies-of", id)
		}
		isLetGo[texts[row]] = true
	}
	for row, text := range texts {
		if isLetGo[text] {
			texts[row] = 0
		}
	}
	return texts, nil
}

// keepWithCopies keeps on this machine the rows of families that no owner may read, and so also every other
// document that has one of their secretTexts, with its own family.
func (a *app) keepWithCopies(in *intake.Input, texts []uint64, fates []sent.Fate, rows []uint32) {
	keep := func(row uint32) (changed int) {
		if fates[row] != sent.Send {
			return 0
		}
		fates[row] = sent.Keep
		return 1
	}
	var originals []uint32
	copies := map[uint64]int{}
	for _, row := range rows {
		keep(row)
		if _, isSeen := copies[texts[row]]; !isSeen && texts[row] != 0 {
			copies[texts[row]], originals = 0, append(originals, row)
		}
	}
	others, isCopy := 0, map[uint32]bool{}
	for row := range in.Rows() {
		if _, isKept := copies[texts[row]]; isKept && fates[row] == sent.Send {
			others, isCopy[row] = others+keep(row), true
			copies[texts[row]]++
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
	const shown = 10
	slices.SortStableFunc(originals, func(a, b uint32) int { return cmp.Compare(copies[texts[b]], copies[texts[a]]) })
	lines := ""
	for _, row := range originals[:min(len(originals), shown)] {
		if id, _, _ := in.Names(row); copies[texts[row]] > 0 { // An input that has changed is reported when it is sent.
			lines += fmt.Sprintf("\n  that of document %q, in %s more", id, words.Number(copies[texts[row]]))
		}
	}
	a.notef("Keeping on this machine %s as well, for a text that they or their families share with a kept family:%s\n"+
		"If one is no secret, such as a placeholder, --send-copies-of with that document's ID sends its copies.", words.Count(others, "document"), lines)
}
