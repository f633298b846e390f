package submit

import (
	"context"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/ident"
)

// digestsOf stand for families' members, in any order.
func digestsOf(in *intake.Input, families []intake.Family) []uint64 {
	digests := make([]uint64, len(families))
	for i, family := range families {
		for _, row := range family.Rows {
			digests[i] += in.Digest(row).ID
		}
	}
	return digests
}

// checkLeftFamilies refuses to leave out a family whose members got their rows apart, if the function would have seen them together.
func (s *submission) checkLeftFamilies(ctx context.Context, h *History, fates []sent.Fate) error {
	left := slices.DeleteFunc(s.scanned.LargeFamilies(1, nil), func(f intake.Family) bool {
		return !f.FitsAGroup || slices.ContainsFunc(f.Rows, func(row uint32) bool { return fates[row] != sent.Leave })
	})
	var doubted []ident.Job
	for _, j := range h.Jobs {
		if len(left) == 0 {
			break
		}
		had, err := s.hadFamilies(j, left)
		isSure := true
		if err == nil && had == nil {
			had, isSure, err = s.mayHaveHad(ctx, j, left)
		}
		if err != nil {
			return err
		} else if !isSure && slices.Contains(had, true) {
			doubted = append(doubted, j.Job)
		}
		left = slices.DeleteFunc(left, func(intake.Family) (isWhole bool) {
			isWhole, had = had[0], had[1:]
			return isWhole
		})
	}
	vouched, err := s.SameMatters(s.book.Jobs())
	if doubted = slices.DeleteFunc(doubted, func(id ident.Job) bool { return slices.Contains(vouched, id) }); err != nil || len(left)+len(doubted) == 0 {
		return err
	}
	o := s.Options
	_, program, err := jobdir.Function{Spec: o.Function, Module: o.Module, Data: o.Data, Params: o.Params}.Pin(ctx, nil)
	if err != nil || program.Each() {
		return err
	}
	if len(left) == 0 {
		return &Refusal{MayBeRegrouped{doubted[0]}}
	}
	return &Refusal{Regrouped(left)}
}

// mayHaveHad reports of each family whether a job that does not name its own may have had it. It is sure
// if the job's documents still give its Kinship.
func (s *submission) mayHaveHad(ctx context.Context, j *Earlier, families []intake.Family) (had []bool, isSure bool, _ error) {
	m, err := s.index.Compare(ctx, j.List)
	if err != nil {
		return nil, false, err
	}
	has := func(row uint32) bool { return m.Likeness[row] >= sent.Kept }
	isSure = j.Kinship == s.scanned.KinshipAmong(has)
	for _, f := range families {
		if isSure {
			had = append(had, !slices.ContainsFunc(f.Rows, func(row uint32) bool { return !has(row) }))
		} else { // It may have run its members beside those that had rows already.
			had = append(had, slices.ContainsFunc(f.Rows, has))
		}
	}
	return had, isSure, nil
}

// hadFamilies reports of each whether a job's input had it. It returns nil if nothing tells.
func (s *submission) hadFamilies(j *Earlier, families []intake.Family) (had []bool, _ error) {
	if j.KnowsFamilies() && j.Request != (ident.Hash{}) {
		return j.HasFamilies(digestsOf(s.scanned, families))
	} else if j.Folder == nil {
		return nil, nil
	}
	origin, err := j.Folder.job.LoadOrigin(true)
	if origin.Families == nil {
		return nil, err
	}
	nameOf := func(row uint32) string { return origin.Families[s.scanned.Digest(row).ID] }
	for _, f := range families {
		name := nameOf(f.Rows[0])
		had = append(had, name != "" && !slices.ContainsFunc(f.Rows, func(row uint32) bool { return nameOf(row) != name }))
	}
	return had, err
}
