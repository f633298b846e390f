package submit

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/ident"
)

// checkFamiliesAreWhole refuses to label new members of an earlier job's family without the rest of it, if the function
// would have seen them together. Such rows could never be mended, since the job's input lacks the others.
func (s *submission) checkFamiliesAreWhole(ctx context.Context, withheld map[ident.Job]keeping, fates []sent.Fate) error {
	if len(s.scanned.Columns.Family) == 0 && !s.scanned.HasFamilyColumn || len(withheld)+len(s.withFamilies) == 0 {
		return nil
	}
	o := s.Options
	_, program, err := jobdir.Function{Spec: o.Function, Module: o.Module, Data: o.Data, Params: o.Params}.Pin(ctx, nil)
	if err != nil || program.Each() {
		return err
	}
	earlier, isJudged := sync.OnceValue(func() keptBefore { return s.keptBy(withheld) }), map[ident.Job]map[uint32]bool{}
	parted := map[ident.Job][]uint32{}
	for job, k := range withheld {
		if !k.isOfKnown && !slices.Contains(o.OtherMatters, job) {
			isJudged[job] = map[uint32]bool{}
			if parted[job], err = s.partedFromKept(job, k, fates, earlier, isJudged[job]); err != nil {
				return err
			}
		}
	}
	loners, err := s.loners()
	if err != nil {
		return err
	}
	for _, list := range s.withFamilies {
		rows, err := s.partedFrom(list, withheld[list.Job], isJudged[list.Job], loners)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		parted[list.Job] = append(parted[list.Job], rows...)
	}
	var found Parted // It names every job, or weekly batches would be refused once for each week.
	for _, job := range slices.SortedFunc(maps.Keys(parted), func(a, b ident.Job) int { return bytes.Compare(a[:], b[:]) }) {
		if len(parted[job]) > 0 {
			found.Jobs, found.Rows = append(found.Jobs, job), append(found.Rows, parted[job]...)
		}
	}
	if len(found.Jobs) == 0 {
		return nil
	}
	found.Families = len(setOfRows(found.Rows))
	return &Refusal{found}
}

// partedFromKept returns the first row of each family that lacks members which a job kept. It notes in isJudged those of which the job's folder tells.
func (s *submission) partedFromKept(job ident.Job, k keeping, fates []sent.Fate, earlier func() keptBefore, isJudged map[uint32]bool) (parted []uint32, _ error) {
	isMember, isCopy := setOfRows(k.members), setOfRows(k.copies)
	err := s.scanned.NamedFamilies(func(name []byte, rows []uint32) error {
		family := keptFamily{job, intake.KinName(string(name))}
		isRun := func(row uint32) bool { return fates[row] != sent.Leave }
		isListed := func(row uint32) bool { return isMember[row] && isRun(row) }
		// No list names as kept a family that was kept only for a copy in it. It is known by its name together with one of its texts.
		wasInIt := func(row uint32) bool { return isCopy[row] && earlier().has(family, s.scanned.Digest(row).Text) }
		if !slices.ContainsFunc(rows, isRun) || !slices.ContainsFunc(rows, isListed) && !slices.ContainsFunc(rows, wasInIt) {
			return nil
		}
		if isJudged[rows[0]] = len(earlier().members[family]) > 0; !earlier().isWhole(family, s.scanned, rows) {
			parted = append(parted, rows[0])
		}
		return nil
	})
	return parted, err
}

type keptFamily struct {
	job  ident.Job
	name uint64
}

// keptBefore is what earlier jobs kept. All but isCopy, which has rows of this input, comes from their folders.
type keptBefore struct {
	members    map[keptFamily][]intake.Digest
	ids, texts map[uint64]bool
	isCopy     map[uint32]bool
}

func (s *submission) keptBy(withheld map[ident.Job]keeping) keptBefore {
	kept := keptBefore{map[keptFamily][]intake.Digest{}, map[uint64]bool{}, map[uint64]bool{}, map[uint32]bool{}}
	for job, k := range withheld {
		maps.Copy(kept.isCopy, setOfRows(k.copies)) // A batch lists only the members that it added.
		local, _ := s.folderOf(job)
		if local == nil {
			continue
		}
		groups, _ := local.KeptGroups(nil) // A damaged folder tells as little as none.
		names, _ := local.LoadOrigin(true)
		roll, _ := local.Roll()
		for _, g := range groups {
			var stamps []intake.Stamp
			if int(g.Place) < len(roll) {
				stamps = roll.AppendStamps(nil, int(g.Place))
			}
			for i, id := range g.IDs {
				member := intake.Digest{ID: intake.DigestOfID([]byte(id)), Text: unknownText}
				if i < len(stamps) {
					member.Text = stamps[i].Text
				}
				kept.ids[member.ID], kept.texts[member.Text] = true, true
				if name := names.FamilyOf(id); name != "" {
					family := keptFamily{job, intake.KinName(name)}
					kept.members[family] = append(kept.members[family], member)
				}
			}
		}
	}
	return kept
}

// unknownText is for a job with no roll. Zero is a blank document's.
const unknownText = math.MaxUint64

func (k keptBefore) has(family keptFamily, text uint64) bool {
	return slices.ContainsFunc(k.members[family], func(member intake.Digest) bool { return member.Text == text })
}

// isWhole reports whether some rows have each member of a kept family, by its ID or by its text.
func (k keptBefore) isWhole(family keptFamily, in *intake.Input, rows []uint32) bool {
	members := k.members[family]
	if len(members) == 0 { // With no folder, it is known only that the family had some member.
		return slices.ContainsFunc(rows, func(row uint32) bool { return k.isCopy[row] || k.ids[in.Digest(row).ID] })
	}
	lacking, changed := k.match(members, in, rows)
	if lacking <= changed {
		return true
	}
	for _, others := range k.members { // An export that numbers its families afresh may give one another's name.
		if len(members) <= len(others) && len(others) <= len(rows) {
			if lacking, _ := k.match(others, in, rows); lacking == 0 {
				return true
			}
		}
	}
	return false
}

// match lets each row stand for one member at most. changed counts the other rows that are copies, but not exact ones, so that it is not known of what.
func (k keptBefore) match(members []intake.Digest, in *intake.Input, rows []uint32) (lacking, changed int) {
	wanted, textOf := map[uint64]int{}, map[uint64]uint64{}
	for _, member := range members {
		wanted[member.Text]++
		textOf[member.ID] = member.Text
	}
	lacking = len(members)
	take := func(text uint64) bool {
		if wanted[text] == 0 {
			return false
		}
		wanted[text]--
		lacking--
		return true
	}
	// Texts come first, since a renumbered export may give a member another's ID.
	for _, row := range slices.DeleteFunc(slices.Clone(rows), func(row uint32) bool { return take(in.Digest(row).Text) }) {
		if text, isMember := textOf[in.Digest(row).ID]; isMember && take(text) {
			continue
		}
		if k.isCopy[row] && !k.texts[in.Digest(row).Text] {
			changed++
		}
	}
	return lacking, changed
}

func setOfRows(rows []uint32) map[uint32]bool {
	set := make(map[uint32]bool, len(rows))
	for _, row := range rows {
		set[row] = true
	}
	return set
}
