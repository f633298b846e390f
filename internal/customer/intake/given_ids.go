package intake

import "slices"

// GivenIDs reads them all again, and returns what tells whether a document has just that ID, with the spaces around it.
func (in *Input) GivenIDs() (func(id string) bool, error) {
	reader, ids := in.source.newReader(), make([]uint64, in.Rows())
	for row := range in.Rows() {
		r, err := in.recordOf(reader, row)
		if err != nil {
			return nil, err
		}
		ids[row] = DigestOfID(r.givenID())
	}
	slices.Sort(ids)
	return func(id string) bool { return has(ids, DigestOfID([]byte(id))) }, nil
}

// GivenID reads one of them again.
func (in *Input) GivenID(row uint32) (string, error) {
	r, err := in.recordOf(in.source.newReader(), row)
	return string(r.givenID()), err
}
