package submit

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
	"capline/internal/proto/ident"
	"capline/internal/worker/function"
)

// A keeping has the rows that one earlier job kept from volunteers.
type keeping struct {
	// copies have the text of a kept document, and members name a kept family.
	copies, members []uint32
	// isOfKnown tells that the job kept them only because they had been sent before.
	isOfKnown bool
}

// errNoNames is the Problem of a MayHaveKept.
var errNoNames = errors.New("an earlier capline left their names only in that folder, which this profile lacks")

// membersByFolder is for a list of an earlier release, which does not name the families that its job kept.
func (s *submission) membersByFolder(ctx context.Context, list sent.List) (none sent.Named, _ error) {
	// A program's job has no request, and no families.
	if list.KnowsFamilies() || list.KeptNothing() || list.KnowsKept() && (list.Request == ident.Hash{} || !s.scanned.HasFamilyColumn && len(s.scanned.Columns.Unread) == 0) {
		return none, nil
	}
	named, err := s.namedInFolder(ctx, list)
	if !s.scanned.MayNameFamilies() && list.KnowsKept() { // A folder that does not tell must not stop every input that has a column of dates.
		return named, ctx.Err()
	}
	return named, err
}

func (s *submission) namedInFolder(ctx context.Context, list sent.List) (none sent.Named, _ error) {
	local, err := s.folderOf(list.Job)
	if local == nil && err == nil && list.KnowsKept() {
		return none, errNoNames
	} else if local == nil {
		return none, err
	}
	groups, err := local.Contents().KeptIDs()
	if len(groups) == 0 {
		return none, err
	}
	names, err := local.Contents().CheckedOrigin(true)
	if err != nil {
		return none, err
	}
	program, err := local.Code().Program(ctx)
	if err != nil {
		return none, err
	}
	// Others are kept for a known text. Their names are no more than numbers that another matter has too.
	large := max(int(uint64(list.Documents)*uint64(local.Terms().Cap)/uint64(local.Terms().Groups)), intake.DefaultDocsPerGroup)
	large = min(large, function.MostDocuments(program))
	members, lastGroup, isInSeveral := map[string][]string{}, map[string]int{}, map[string]bool{}
	for group, ids := range groups {
		for _, id := range ids {
			if name := names.FamilyOf(id); name != "" {
				isInSeveral[name] = isInSeveral[name] || len(members[name]) > 0 && lastGroup[name] != group
				members[name], lastGroup[name] = append(members[name], id), group
			}
		}
	}
	families, isMember := map[uint64]bool{}, map[uint64]bool{}
	for name, ids := range members {
		if len(ids) > large || isInSeveral[name] { // Only a family that no group can hold is in several.
			families[intake.KinName(name)] = true
			for _, id := range ids {
				isMember[intake.KinName(id)] = true
			}
		}
	}
	if len(families) > 0 && s.scanned.NamesByKey() {
		return none, errors.New("an earlier capline noted their IDs, and not their --family-key")
	}
	return sent.SourceOf(s.scanned).MembersOf(ctx, families, isMember)
}

// checkUnreadColumns refuses to send a row that may be of a kept family, where the record cannot tell.
func (s *submission) checkUnreadColumns(fates []sent.Fate) error {
	for _, job := range s.compared {
		columns := s.mayBeMembers[job]
		for _, column := range slices.Sorted(maps.Keys(columns)) {
			if rows := slices.DeleteFunc(slices.Clone(columns[column]), func(row uint32) bool { return fates[row] != sent.Send }); len(rows) > 0 {
				return &Refusal{MayBeMembers{job, column, rows}}
			}
		}
	}
	return nil
}

// withhold keeps on this machine what was kept before, and the new members of those families. It returns the families' rows.
func (s *submission) withhold(ctx context.Context, withheld map[ident.Job]keeping, fates []sent.Fate, emit func(Event)) (secret []uint32, _ error) {
	if len(withheld) == 0 {
		return nil, nil
	}
	texts, err := secretTexts(ctx, s.scanned, s.SendCopiesOf)
	if err != nil {
		return nil, err
	}
	var kept []uint32
	var jobs []ident.Job
	families := s.scanned.LargeFamilies(1, nil)
	for _, job := range slices.SortedFunc(maps.Keys(withheld), func(a, b ident.Job) int { return bytes.Compare(a[:], b[:]) }) {
		rows, ofFamilies := withheld[job].reach(families, texts)
		secret = append(secret, ofFamilies...)
		if rows = slices.DeleteFunc(rows, func(row uint32) bool { return fates[row] != sent.Send }); len(rows) > 0 {
			kept, jobs = append(kept, rows...), append(jobs, job)
		}
	}
	slices.Sort(kept)
	if kept = slices.Compact(kept); len(kept) > 0 {
		found := KeptBefore{len(kept), jobs}
		// These choices may be meant for the kept documents, or for others. An input with no families takes no choice that could say which.
		if s.scanned.HasFamilyColumn && s.Large != KeepLarge && (s.Large != RefuseLarge || s.Options.FreshBudget) {
			return nil, &Refusal{found}
		}
		emit(found)
	}
	err = keepWithCopies(ctx, s.scanned, texts, fates, slices.Concat(kept, secret), emit)
	// What is left out is on record already, under these very IDs. Its texts still count above, since they show replies that the list cannot.
	return slices.DeleteFunc(secret, func(row uint32) bool { return fates[row] == sent.Leave }), err
}

// reach returns the rows that may not be sent, with all of their families. secret has those families that are one which the job kept,
// perhaps under another name. The others only share a text with it.
func (k keeping) reach(families []intake.Family, texts []uint64) (rows, secret []uint32) {
	rows, secret = slices.DeleteFunc(slices.Clone(k.copies), func(row uint32) bool { return texts[row] == 0 }), slices.Clone(k.members)
	if k.isOfKnown {
		return rows, nil
	}
	isCopy, isMember := make([]bool, len(texts)), make([]bool, len(texts))
	for _, row := range rows {
		isCopy[row] = true
	}
	for _, row := range k.members {
		isMember[row] = true
	}
	for _, family := range families {
		copies, isNamed := 0, false
		for _, row := range family.Rows {
			if isNamed = isNamed || isMember[row]; isCopy[row] {
				copies++
			}
		}
		if isNamed || copies > intake.DefaultDocsPerGroup {
			secret = append(secret, family.Rows...)
		} else if copies > 0 {
			rows = append(rows, family.Rows...)
		}
	}
	return append(rows, secret...), secret
}
