package intake

import (
	"bytes"
	"slices"
)

// Kin is all that joins a row to a family. Lists of sent documents keep keyed forms of its hashes.
type Kin struct {
	// Name is what families call the document, and Family what its cell says, or zero if that is empty.
	Name, Family uint64
	// IsParent tells that the cell names the document's parent.
	IsParent bool
	// IsCounter tells that the name is a mere number, in an input that knows of no families.
	IsCounter bool
	// Column is the HeadingDigest of the one that has Family.
	Column uint64
	// Unread lasts until the next row is read.
	Unread []UnreadCell
}

// KinName returns what a Kin has for an ID, or for a family's name.
func KinName(name string) uint64 { return kinName([]byte(name)) }

// kinName is looser than nameHash, since two exports may have been through different tools. A spreadsheet drops a number's zeros.
func kinName(name []byte) uint64 {
	if name = bytes.TrimSpace(name); isNumber(name) {
		name = bytes.TrimLeft(name, "0")
	}
	return nameHash(bytes.ToLower(name))
}

// KinReader returns a function for one goroutine.
func (in *Input) KinReader() func(row uint32) (Kin, error) {
	reader, unread := in.source.newReader(), unreadCells{}
	return func(row uint32) (Kin, error) {
		r, err := in.recordOf(reader, row)
		kin := Kin{Name: kinName(r.name()), IsCounter: !in.HasFamilyColumn && isNumber(r.name())}
		if *in.namesFamily.at(row) {
			kin.Family, kin.IsParent, kin.Column = kinName(r.family), r.familyIsParent, HeadingDigest(r.columns[familyRole])
		}
		kin.Unread = unread.of(reader.parser, &r)
		return kin, err
	}
}

// NamesParents reports whether the family column's heading says that its cells are documents' names.
func (in *Input) NamesParents() bool {
	return slices.ContainsFunc(in.Columns.Family, func(column string) bool { return namesDocuments.MatchString(plainName(column)) })
}

// NamesByKey reports whether families call documents by something other than their IDs.
func (in *Input) NamesByKey() bool {
	key := in.source.options.FamilyKey
	return key != "" && !slices.ContainsFunc(in.Columns.ID, func(id string) bool { return IsSameName(id, key) })
}
