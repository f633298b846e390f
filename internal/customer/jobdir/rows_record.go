package jobdir

import (
	"cmp"
	"maps"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/matter"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// earlierRowsFile is in some folders of release 525c1981. Its keys are the uploads that have the rows of the documents that ran beside their families.
const earlierRowsFile = "beside"

// SeesFamilies reports whether a function is given a group's documents together.
func SeesFamilies(f spec.Spec) bool { return !f.IsBuiltIn() && !f.Format.IsOneByOne() }

// RecordOfRows makes from a folder the record that the job's list lacks, or that this login cannot read.
// It has only the documents that the job ran. A program's folder, or one with no roll, gives none.
func (j Listing) RecordOfRows() (r matter.Record, found bool, _ error) {
	j.Job = j.Input()
	if !j.HasRoll() {
		return r, false, nil
	}
	var earlier map[ident.Job][]uint64
	err := j.LoadValue(&earlier, earlierRowsFile)
	header := matter.Header{Same: slices.Collect(maps.Keys(earlier)), SeesFamilies: SeesFamilies(j.Terms().Function), NoTies: j.Reading().LacksFamilyColumn()}
	return matter.Record{Job: j.id, Header: header, Uploaded: j.Terms().Groups > 0, Families: j.eachFamily}, err == nil, err
}

// CheckRecordOfRows returns what keeps the folder from giving its record.
func (j Listing) CheckRecordOfRows() error {
	r, found, err := j.RecordOfRows()
	if !found {
		return err
	}
	return r.Families(func([]matter.Row) {})
}

func (j Listing) eachFamily(visit func([]matter.Row)) error {
	rolled, err := j.Contents().Roll()
	origin, lacksOrigin := j.Contents().CheckedOrigin(true)
	kept, lacksKept := j.Contents().KeptGroups(nil)
	if err = cmp.Or(err, lacksOrigin, lacksKept); err != nil {
		return err
	}
	// waiting has the families of which some members have yet to come, as from other groups.
	waiting := map[Family][]matter.Row{}
	var descriptors []intake.Descriptor
	take := func(g Group) {
		if int(g.Place) >= len(rolled) {
			return
		}
		descriptors = rolled.AppendDescriptors(descriptors[:0], int(g.Place))
		for i, id := range g.IDs[:min(len(g.IDs), len(descriptors))] {
			r := matter.Row{ID: origin.keyOf(id), Text: descriptors[i].Text, Name: intake.KinName(id), Heads: true, Role: g.RoleOf(i)}
			if name := origin.DistinctFamilyOf(id); name != "" {
				r.Tie, r.Heads = intake.KinName(name), false
			}
			family, size := origin.KinOf(id)
			waiting[family] = append(waiting[family], r)
			if len(waiting[family]) >= size {
				visit(waiting[family])
				delete(waiting, family)
			}
		}
	}
	for g, err := range j.Contents().GroupsSoFar() {
		if err != nil {
			return err
		}
		take(g)
	}
	for _, g := range kept {
		take(g)
	}
	for _, family := range waiting {
		visit(family)
	}
	return nil
}

// RoleOf returns that of one of a group's documents.
func (g Group) RoleOf(document int) matter.Role {
	switch _, isBeside := slices.BinarySearch(g.Beside, document); {
	case isBeside:
		return matter.Beside
	case g.Kept:
		return matter.Kept
	}
	return matter.Sent
}
