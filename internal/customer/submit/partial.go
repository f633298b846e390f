package submit

import (
	"context"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// checkKeptFamilies refuses to label new members of a family that an earlier job kept without the rest of it, if the function
// would have seen them together. Such rows could never be mended, since the job's input lacks the others.
func (s *submission) checkKeptFamilies(ctx context.Context, withheld map[ident.Job]keeping, fates []sent.Fate) error {
	var partial []string
	var copies []uint32
	for _, k := range withheld { // A batch lists only the members that it added.
		copies = append(copies, k.copies...)
	}
	isCopy := setOfRows(copies)
	for job, k := range withheld {
		if len(k.members) == 0 || k.isOfKnown {
			continue
		}
		sizes, wasKept := s.keptFamiliesOf(job)
		isMember := setOfRows(k.members)
		err := s.scanned.NamedFamilies(func(name []byte, rows []uint32) error {
			if !slices.ContainsFunc(rows, func(row uint32) bool { return isMember[row] && fates[row] != sent.Leave }) {
				return nil
			}
			// With no folder, it is known only that the family had some member.
			lacking := max(1, sizes[intake.KinName(string(name))])
			for _, row := range rows {
				if isCopy[row] || wasKept[s.scanned.Digest(row).ID] {
					lacking--
				}
			}
			id, _, err := s.scanned.Names(rows[0])
			if lacking > 0 {
				partial = append(partial, id)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	if partial = slices.Compact(slices.Sorted(slices.Values(partial))); len(partial) == 0 {
		return nil
	}
	o := s.Options
	_, program, err := jobdir.Function{Spec: o.Function, Module: o.Module, Data: o.Data, Params: o.Params}.Pin(ctx, nil)
	if err != nil || program.Each() {
		return err
	}
	return api.Errorf(api.Refused, "nothing was sent: an earlier job kept the family of document %q, and this input lacks members that the function must see with it. Such families: %d. "+
		"Add their earlier documents and pass --only-new, or take them out of the input. If it is another family of the same name, pass --other-matter with that job", partial[0], len(partial))
}

// keptFamiliesOf counts a job's kept documents by their families' names, and has the digests of their IDs. Both are empty without its folder.
func (s *submission) keptFamiliesOf(job ident.Job) (sizes map[uint64]int, wasKept map[uint64]bool) {
	local, _ := s.folderOf(job)
	if local == nil {
		return nil, nil
	}
	groups, _ := local.KeptIDs() // A damaged folder tells as little as none.
	names, _ := local.LoadOrigin(true)
	sizes, wasKept = map[uint64]int{}, map[uint64]bool{}
	for _, id := range slices.Concat(groups...) {
		sizes[intake.KinName(names.FamilyOf(id))]++
		wasKept[intake.DigestOfID([]byte(id))] = true
	}
	delete(sizes, intake.KinName(""))
	return sizes, wasKept
}

func setOfRows(rows []uint32) map[uint32]bool {
	set := make(map[uint32]bool, len(rows))
	for _, row := range rows {
		set[row] = true
	}
	return set
}
