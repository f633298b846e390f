package jobdir

import (
	"iter"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
	"capline/internal/proto/spec"
)

// A Group is the IDs of the documents of the group at one place in the input.
type Group struct {
	Place uint32
	IDs   []string
	// Unsealed tells that the upload has not come to the group, so that its IDs are not known.
	Unsealed bool
	Kept     bool
	// Beside has the places in a kept group of documents that have no row, and are only read with their family.
	Beside []int
}

func AppendIDs(dst []byte, docs []intake.Document) []byte {
	dst = codec.AppendLen(dst, len(docs))
	for _, doc := range docs {
		dst = append(codec.AppendLen(dst, len(doc.ID)), doc.ID...)
	}
	return dst
}

func readIDs(dst []string, encoded []byte) []string {
	return nextIDs(dst, new(codec.NewReader(encoded)))
}

func nextIDs(dst []string, r *codec.Reader) []string {
	for range r.Len(spec.MaxGroupDocs) {
		dst = append(dst, string(r.Bytes(intake.MaxIDBytes)))
	}
	return dst
}

// eachIDs shows visit what appendIDs wrote for each group that has been sealed, under the cluster's numbers and in their order.
func (j Contents) eachIDs(visit func(number uint32, encoded []byte) error) error {
	return j.eachIDsNear(everyGroup, visit)
}

// eachIDsNear is eachIDs for the parts that have a wanted group.
func (j Contents) eachIDsNear(wants groupFilter, visit func(number uint32, encoded []byte) error) error {
	if j.record.DiscardIDs {
		return api.Errorf(api.Invalid, "the job was sealed without its documents' IDs: read its results by group")
	}
	for p, err := range j.Input().Contents().partsWith(wants) {
		if err != nil {
			return err
		}
		for number, rest := p.First, p.IDs; number < p.First+p.Groups; number++ {
			r := codec.NewReader(rest)
			for range r.Len(spec.MaxGroupDocs) {
				r.Bytes(len(rest))
			}
			length := len(rest) - len(r.Rest())
			if r.Err() != nil {
				return damagedFile(j.Input().Path(PartsDir, PartName(p.number)))
			}
			if err := visit(number, rest[:length]); err != nil {
				return err
			}
			rest = rest[length:]
		}
	}
	return nil
}

// Groups is groupsSoFar for a caller that needs every ID.
func (j Contents) Groups() iter.Seq2[Group, error] {
	return func(yield func(Group, error) bool) {
		for g, err := range j.GroupsSoFar() {
			if err == nil && g.Unsealed {
				err = j.ErrUnsealed()
			}
			if !yield(g, err) || err != nil {
				return
			}
		}
	}
}

// GroupsSoFar yields the IDs of every group, in the order of the input. It reuses their slice.
func (j Contents) GroupsSoFar() iter.Seq2[Group, error] {
	return func(yield func(Group, error) bool) {
		ordered, err := j.InInputOrder(j.eachIDs)
		if err != nil {
			yield(Group{}, err)
			return
		}
		defer ordered.Discard()
		var g Group
		var encoded []byte
		for ; g.Place < j.record.Terms.Groups; g.Place++ {
			encoded, err = ordered.Get(encoded, g.Place)
			g.IDs, g.Unsealed = readIDs(g.IDs[:0], encoded), len(encoded) == 0
			if !yield(g, err) || err != nil {
				return
			}
		}
	}
}

// DocumentIDs returns the IDs of the documents in each of the groups that the cluster knows by these numbers,
// such as those that an overrun names.
func (j Contents) DocumentIDs(groups []uint32) (map[uint32][]string, error) {
	found := make(map[uint32][]string, len(groups))
	for _, number := range groups {
		if number >= j.record.Terms.Groups {
			return nil, api.Errorf(api.Invalid, "the job has no group %d", number)
		}
		found[number] = nil
	}
	missing, sorted := len(found), slices.Sorted(slices.Values(groups))
	wants := func(first, count uint32) bool {
		at, _ := slices.BinarySearch(sorted, first)
		return at < len(sorted) && sorted[at]-first < count
	}
	err := j.eachIDsNear(wants, func(number uint32, encoded []byte) error {
		if _, wanted := found[number]; wanted {
			found[number], missing = readIDs(nil, encoded), missing-1
		}
		return nil
	})
	if err == nil && missing > 0 {
		err = j.ErrUnsealed()
	}
	return found, err
}

// BareOrNamedGroups is groupsSoFar for a caller that can do without the IDs, if they were not kept.
func (j Contents) BareOrNamedGroups() iter.Seq2[Group, error] {
	if !j.record.DiscardIDs {
		return j.GroupsSoFar()
	}
	return func(yield func(Group, error) bool) {
		for group := range j.record.Terms.Groups {
			if !yield(Group{Place: group}, nil) {
				return
			}
		}
	}
}
