package spec

import "math/bits"

// A Format is an encoding of a job's groups and results. It never changes while the job lives, since two owners'
// results must match byte for byte. In format 0, that of the first release, results have any length.
type Format uint8

// Current is the format of the built-in, and the base of those that follow. Every result has a length that is known beforehand, so that a length shows
// nothing of the result, and the ledgers can reserve memory exactly.
const Current Format = 1

// OneByOne is Current for a module that declares "each", which is then called on one document at a time. It is a format
// so that a job which an earlier release opened, and ran in groups whatever its module said, goes on as it began.
const OneByOne Format = 2

// Matched and MatchedOneByOne take the place of those two in a module's new jobs. Output whose lines cannot be matched to
// its documents is discarded, and a result tells if a function that should have seen its group whole did not.
const (
	Matched         Format = 3
	MatchedOneByOne Format = 4
)

// Fitted and FittedOneByOne take the place of those two where a family's lines may fill its result. They leave room for the whole
// length of a summary. Fitted also bounds what a group's call prints by the job's sizes, if its lines have vectors.
// A job in one of them needs the ability Fits, which earlier workers lack, so other jobs stay in those two.
const (
	Fitted         Format = 5
	FittedOneByOne Format = 6
	LastFormat            = FittedOneByOne
)

// Unfitted is the format that calls a module as f does, and reads its output alike.
func (f Format) Unfitted() Format {
	switch f {
	case Fitted:
		return Matched
	case FittedOneByOne:
		return MatchedOneByOne
	}
	return f
}

// IsOneByOne reports whether a module is called on one document at a time.
func (f Format) IsOneByOne() bool { return f == OneByOne || f.Unfitted() == MatchedOneByOne }

// ForGroupsOf returns the spec of a new job whose groups have at most so many documents. It is in a Fitted format if a full result calls for that.
func (s Spec) ForGroupsOf(docs int) Spec {
	if s.Format == Fitted && s.Large { // The bound on a group's output may call for it too.
		return s
	}
	s.Format, s.Needs = s.Format.Unfitted(), s.Needs&^Fits
	if s.Format < Matched || NumberSize(int(s.SummaryBytes)) == NumberSize(0) || docs <= s.RoomForRecords() {
		return s
	}
	return s.InFittedFormat()
}

// InFittedFormat takes a spec in Matched or MatchedOneByOne.
func (s Spec) InFittedFormat() Spec {
	if s.Needs |= Fits; s.Format.IsOneByOne() {
		s.Format = FittedOneByOne
	} else {
		s.Format = Fitted
	}
	return s
}

// Sizes that a module's job may declare.
const (
	// MaxLabelBytes is the longest label, and the ResultBytes of a module that has only labels and declares nothing.
	MaxLabelBytes   = 255
	MaxResultBytes  = 1 << 20
	MaxSummaryBytes = 4 << 10
	// UndeclaredRoom is what format 0 allows a group's labels and summary together.
	UndeclaredRoom = 4096
)

// What the encodings in package function add to a module's own bytes, at most.
const (
	resultHeader   = 5 // whether a document failed, the count of documents and the summary's length
	recordHeader   = 3 // a code and a length
	partialHeader  = 3 // whether there is a summary, and its length
	builtInClasses = 6
)

// partialRoom is the room for each input in a module's partial. The customer sums up the groups of one that does
// not fit, so a small figure costs no result.
const partialRoom = 128

// ResultSize is the exact length of a group's result before it is sealed, or 0 in format 0. In a Large job it is that of
// the records alone, or the most that they take if they vary.
func (s Spec) ResultSize(docs int) int {
	fixed, each := s.resultTerms()
	return int(min(int64(fixed)+int64(docs)*int64(each), int64(s.MaxResult())))
}

// MaxResult is the most that ResultSize can be.
func (s Spec) MaxResult() int {
	if s.Large {
		return MaxRecords
	}
	return MaxResult
}

// RoomForRecords is how many records of ResultBytes, which must be set, fit in a result beside its summary.
func (s Spec) RoomForRecords() int {
	fixed, each := s.declaredTerms()
	return min((s.MaxResult()-fixed)/each, MaxGroupDocs)
}

// SummaryRoom is what a group's lines leave for its summary, beyond what an empty one takes. Before Fitted that lacks a
// byte of the length of a long one, and those formats' results must stay as they are.
func (s Spec) SummaryRoom() int {
	if s.Format < Fitted {
		return int(s.SummaryBytes)
	}
	return int(s.SummaryBytes) + NumberSize(int(s.SummaryBytes)) - NumberSize(0)
}

// NumberSize is how many bytes a result takes for a length, a count or a code.
func NumberSize(n int) int { return (bits.Len(uint(n)|1) + 6) / 7 }

// resultTerms gives a result's length as a part for the group, and one for each document.
func (s Spec) resultTerms() (fixed, each int) {
	switch {
	case s.Format == 0:
		return 0, 0
	case s.IsBuiltIn() && s.Large:
		return resultHeader, int(s.ResultBytes)
	case s.IsBuiltIn():
		return 0, 1
	case s.ResultBytes == 0:
		return resultHeader + UndeclaredRoom, 1 // A repeated label's code may take a byte more than in format 0.
	}
	return s.declaredTerms()
}

func (s Spec) declaredTerms() (fixed, each int) {
	fixed, each = resultHeader+int(s.SummaryBytes), recordHeader+int(s.ResultBytes)
	if s.Large {
		each++ // A length may take three bytes.
	}
	return fixed, each
}

// PartialSize is the exact length of the output of a combine over so many groups before it is sealed, or 0 in format 0.
func (s Spec) PartialSize(inputs int) int {
	switch {
	case s.Format == 0:
		return 0
	case s.IsBuiltIn():
		return builtInClasses * ((bits.Len64(uint64(inputs)*MaxGroupDocs) + 6) / 7) // A varint for each count.
	case s.ResultBytes > 0 && s.SummaryBytes > 0:
		return partialHeader + min(inputs*partialRoom, int(s.SummaryBytes))
	}
	return partialHeader + min(inputs*partialRoom, UndeclaredRoom)
}

// ResultRoom bounds what the ledgers keep in memory of a job's results, however its documents are grouped. With combine it
// adds the sum of PartialSize, however the groups are divided among combines. It leaves out what sealing adds.
func (s Spec) ResultRoom(groups, documents uint64, combine bool) int64 {
	room := s.recordsRoom(groups, documents)
	if s.Large {
		room = groups * uint64(s.SummarySize())
	}
	if combine {
		room += groups * uint64(s.PartialSize(1))
	}
	return int64(room)
}

func (s Spec) recordsRoom(groups, documents uint64) uint64 {
	fixed, each := s.resultTerms()
	return min(groups*uint64(fixed)+min(documents, groups*MaxGroupDocs)*uint64(each), groups*uint64(s.MaxResult()))
}
