package intake

import "strconv"

// An IDType has the types of integer that can hold all of some IDs and give back their very text. With none, they are text.
// Jobs' folders store it. That of two sets of IDs together is the two ANDed.
type IDType uint8

// The types.
const (
	Int64IDs IDType = 1 << iota
	Uint64IDs

	// AnyIntegerIDs is the type of no IDs at all.
	AnyIntegerIDs = Int64IDs | Uint64IDs
)

// with takes a record's ID for a number unless its file says that it is text. A load file cannot, and dataframes read its digits as numbers.
func (t IDType) with(r *record) IDType {
	if t == 0 || r.isListed || r.idIsText {
		return 0
	}
	var own IDType
	var digits [20]byte
	if n, err := strconv.ParseInt(string(r.id), 10, 64); err == nil && string(strconv.AppendInt(digits[:0], n, 10)) == string(r.id) {
		if own = Int64IDs; n >= 0 {
			own = AnyIntegerIDs
		}
	} else if n, err := strconv.ParseUint(string(r.id), 10, 64); err == nil && string(strconv.AppendUint(digits[:0], n, 10)) == string(r.id) {
		own = Uint64IDs
	}
	return t & own
}
