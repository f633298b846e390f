package intake

import "strings"

// Kin is all that joins a row to a family. Lists of sent documents keep keyed forms of its hashes.
type Kin struct {
	// Name is what families call the document, and Family what its cell says, or zero if that is empty.
	Name, Family uint64
	// IsParent tells that the cell names the document's parent.
	IsParent bool
	// IsCounter tells that the name is a mere number, in an input that knows of no families.
	IsCounter bool
}

// KinName returns what a Kin has for an ID, or for a family's name.
func KinName(name string) uint64 { return nameHash([]byte(strings.TrimSpace(name))) }

// KinReader returns a function for one goroutine.
func (in *Input) KinReader() func(row uint32) (Kin, error) {
	reader := in.source.newReader()
	return func(row uint32) (Kin, error) {
		r, err := in.recordOf(reader, row)
		kin := Kin{Name: nameHash(r.name()), IsCounter: !in.HasFamilyColumn && isNumber(r.name())}
		if *in.namesFamily.at(row) {
			kin.Family, kin.IsParent = nameHash(r.family), r.familyIsParent
		}
		return kin, err
	}
}
