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
	for _, j := range h.Jobs {
		if len(left) == 0 {
			break
		}
		had, err := s.hadFamilies(j, left)
		if err != nil || had == nil {
			return err
		}
		left = slices.DeleteFunc(left, func(intake.Family) (isWhole bool) {
			isWhole, had = had[0], had[1:]
			return isWhole
		})
	}
	if len(left) == 0 {
		return nil
	}
	o := s.Options
	_, program, err := jobdir.Function{Spec: o.Function, Module: o.Module, Data: o.Data, Params: o.Params}.Pin(ctx, nil)
	if err != nil || program.Each() {
		return err
	}
	return &Refusal{Regrouped(left)}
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
