package submit

import (
	"cmp"
	"context"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// noteKeptFamilies is for a later batch that has only new members of one. Just the job's folder has their names.
func (s *submission) noteKeptFamilies(list sent.List) error {
	if list.KnowsKept() && (list.Kept == 0 || list.Documents == 0 || len(s.scanned.Columns.Family) == 0) {
		return nil
	}
	local, err := s.folderOf(list.Job)
	if local == nil {
		return err
	}
	groups, err := local.KeptIDs()
	if len(groups) == 0 {
		return err
	}
	names, err := local.CheckedOrigin(true)
	if err != nil {
		return err
	}
	// Others are kept for a known text. Their names are no more than numbers that another matter has too.
	large := max(int(uint64(list.Documents)*uint64(local.Terms().Cap)/uint64(local.Terms().Groups)), intake.DefaultDocsPerGroup)
	members, isLarge := map[string]int{}, map[string]bool{}
	for _, ids := range groups {
		// Only a family that no group can hold is in several.
		for _, id := range ids {
			if name := names.FamilyOf(id); name != "" && members[name] > 0 {
				isLarge[name] = true
			}
		}
		for _, id := range ids {
			name := names.FamilyOf(id)
			if members[name]++; name != "" && members[name] > large {
				isLarge[name] = true
			}
		}
	}
	for name := range isLarge {
		s.keptFamilies[name] = append(s.keptFamilies[name], list.Job)
	}
	return nil
}

// withhold keeps on this machine what was kept before, and the new members of those families.
func (s *submission) withhold(ctx context.Context, withheld map[ident.Job][]uint32, fates []sent.Fate) error {
	if s.doubt != nil || len(withheld)+len(s.keptFamilies) == 0 {
		return s.doubt
	}
	texts, err := secretTexts(ctx, s.scanned, s.SendCopiesOf)
	if err != nil {
		return err
	}
	for job, rows := range withheld {
		withheld[job] = slices.DeleteFunc(rows, func(row uint32) bool { return texts[row] == 0 })
	}
	if len(s.keptFamilies) > 0 {
		err = s.scanned.NamedFamilies(func(name []byte, rows []uint32) error {
			for _, job := range s.keptFamilies[string(name)] {
				withheld[job] = append(withheld[job], rows...)
			}
			return nil
		})
	}
	var kept []uint32
	var jobs []ident.Job
	for job, rows := range withheld {
		if rows = slices.DeleteFunc(rows, func(row uint32) bool { return fates[row] != sent.Send }); len(rows) > 0 {
			kept, jobs = append(kept, rows...), append(jobs, job)
		}
	}
	slices.Sort(kept)
	if kept = slices.Compact(kept); len(kept) > 0 {
		found := KeptBefore{len(kept), jobs}
		// These choices may be meant for the kept documents, or for others.
		if s.Large != KeepLarge && (s.Large != RefuseLarge || s.Options.FreshBudget) {
			return &Refusal{found}
		}
		s.emit(found)
	}
	keepWithCopies(s.scanned, texts, fates, kept, s.emit)
	return err
}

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
			return nil, api.Errorf(api.Invalid, "the input has no document %q for --send-copies-of", id)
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
func keepWithCopies(in *intake.Input, texts []uint64, fates []sent.Fate, rows []uint32, emit func(Event)) {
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
	slices.SortStableFunc(originals, func(a, b uint32) int { return cmp.Compare(copies[texts[b]], copies[texts[a]]) })
	emit(KeptCopies{others, originals, func(row uint32) int { return copies[texts[row]] }})
}
