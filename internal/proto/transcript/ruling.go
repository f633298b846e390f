package transcript

import (
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// wordsInBar are its owner, its groups, and 1 if it is Forbidden.
const wordsInBar = 3

// RulingList returns the List of a Ruling event.
func RulingList(bars []job.Bar) (list []uint32) {
	for _, bar := range bars {
		var forbidden uint32
		if bar.Forbidden {
			forbidden = 1
		}
		list = append(list, uint32(bar.Owner), bar.Groups, forbidden)
	}
	return list
}

// Bars is the reverse of RulingList. It reports whether the list is well formed.
func Bars(list []uint32) (bars []job.Bar, ok bool) {
	for words := range slices.Chunk(list, wordsInBar) {
		if len(words) < wordsInBar || words[0] == 0 || words[0] > uint32(ident.MaxEnrollment) || words[2] > 1 {
			return nil, false
		}
		bars = append(bars, job.Bar{Owner: ident.Enrollment(words[0]), Groups: words[1], Forbidden: words[2] == 1})
	}
	return bars, true
}

// VersionOf returns the number in the first event of a job that is this slice, or is in one piece.
func VersionOf(slice job.Slice) uint32 {
	if slice.IsZero() {
		return Version
	}
	return SliceVersion
}
