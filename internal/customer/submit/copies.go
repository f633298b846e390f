package submit

import (
	"cmp"
	"context"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
)

// secretTexts returns each row's text as a number. That is zero for a blank one, and for those whose copies the customer lets go.
func secretTexts(ctx context.Context, in *intake.Input, sendCopiesOf []string) ([]uint64, error) {
	texts, err := sent.SourceOf(in).Texts(ctx)
	if err != nil {
		return nil, err
	}
	var named []uint32
	for _, id := range sendCopiesOf {
		row, wanted := uint32(0), intake.DigestOfID([]byte(id))
		for row < in.Rows() && in.Digest(row).ID != wanted {
			row++
		}
		if row == in.Rows() {
			return nil, api.Errorf(api.Invalid, "the input has no document %q for --send-copies-of", id)
		}
		named = append(named, row)
	}
	reendorsed, err := sent.SourceOf(in).Reendorsed(ctx, named)
	isLetGo := map[uint64]bool{}
	for _, row := range append(reendorsed, named...) {
		isLetGo[texts[row]] = true
	}
	for row, text := range texts {
		if isLetGo[text] {
			texts[row] = 0
		}
	}
	return texts, err
}

// keepWithCopies keeps on this machine the rows of families that no owner may read, and so also every other
// document that has one of their secretTexts, with its own family.
func keepWithCopies(ctx context.Context, in *intake.Input, texts []uint64, fates []sent.Fate, rows []uint32, emit func(Event)) error {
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
	holders, err := sent.SourceOf(in).Holders(ctx, originals)
	if err != nil {
		return err
	}
	others, isCopy := 0, map[uint32]bool{}
	for row := range in.Rows() {
		original, holds := holders[row]
		if _, isExact := copies[texts[row]]; isExact {
			original, holds = row, true
		}
		if holds && texts[row] != 0 && fates[row] == sent.Send {
			others, isCopy[row] = others+keep(row), true
			copies[texts[original]]++
		}
	}
	if others == 0 {
		return nil
	}
	for _, family := range in.LargeFamilies(1, nil) {
		if slices.ContainsFunc(family.Rows, func(row uint32) bool { return isCopy[row] }) {
			for _, row := range family.Rows {
				others += keep(row)
			}
		}
	}
	slices.SortStableFunc(originals, func(a, b uint32) int { return cmp.Compare(copies[texts[b]], copies[texts[a]]) })
	emit(KeptCopies{others, originals, func(row uint32) int { return copies[texts[row]] }})
	return nil
}
