package jobdir

import "capline/internal/customer/intake"

// KnownIDType is IDType, and tells whether the folder has a record of it.
func (j Reading) KnownIDType() (_ intake.IDType, isKnown bool) {
	var read *reading
	if j.Input().LoadValue(&read, readingFile) != nil || read == nil {
		return 0, false
	}
	return read.IDType, true
}
