package spec

import "math/bits"

// A Large job's result has two parts. Its records are encoded as any result is, and go to the blob store. Its summary has
// the form of a combine's output, stays with the ledgers, and is all that a combine is given.

// MaxRecords is the most bytes in a Large job's records for one group: 64 MiB, and room for their framing and summary.
const MaxRecords = 64<<20 + MaxResult

// Rounded rounds a length up to one of eight steps in each doubling, so that it shows little. journal/compression.md weighs them.
func Rounded(length int) int {
	const stepBits = 3
	length = max(length, LeastRounded)
	step := 1 << (bits.Len(uint(length)) - 1 - stepBits)
	return (length + step - 1) & -step
}

// LeastRounded is the shortest length that Rounded gives.
const LeastRounded = 128

// PaddedSize is the length to which the encoded records of so many documents are padded. They must fit in ResultSize.
func (s Spec) PaddedSize(docs, length int) int {
	if s.Varies {
		return min(Rounded(length), s.ResultSize(docs))
	}
	return s.ResultSize(docs)
}

// SummarySize is the exact length of what follows a result's records, which is nothing unless the job is Large, and has combines.
func (s Spec) SummarySize() int {
	switch {
	case !s.Large || s.Unsummed:
		return 0
	case s.IsBuiltIn():
		return s.PartialSize(1)
	case s.SummaryBytes > 0:
		return partialHeader + int(s.SummaryBytes)
	}
	return partialHeader + partialRoom
}

// StoredRoom bounds the sum of a job's records in the blob store. It leaves out what sealing adds.
func (s Spec) StoredRoom(groups, documents uint64) int64 {
	if !s.Large {
		return 0
	}
	return int64(s.recordsRoom(groups, documents))
}

// AsAsked leaves out how a module's results are kept. No customer chooses that, and releases differ in it,
// so it must not make a repeated command look like a new one.
func (s Spec) AsAsked() Spec {
	if !s.IsBuiltIn() {
		s.Large, s.Varies, s.Unsummed = false, false, false
	}
	s.Needs &^= Fits
	switch s.Format.Unfitted() {
	case Matched:
		s.Format = Current
	case MatchedOneByOne:
		s.Format = OneByOne
	}
	return s
}

// ResultMemory is what a machine needs beside ModuleMemory to make a large result of this length.
func (s Spec) ResultMemory(length int) int64 {
	switch {
	case !s.Large:
		return 0
	case s.IsBuiltIn() || s.Format.IsOneByOne(): // From pieces to sealed records, each step makes a copy and drops the last.
		return 2 * int64(length)
	}
	// The output of a whole group, which base64 makes longer, is also held on both sides of the sandbox's pipe.
	return 5 * int64(length)
}

// LeastResultMemory is the ResultMemory without which a group is not begun. Records that vary are mostly far shorter than
// declared, so where they come one by one a machine counts them as they come. Those of a module that Declines may be padded by
// the length of its input, far past what has come.
func (s Spec) LeastResultMemory(docs int) int64 {
	if s.Varies && s.Format.IsOneByOne() && s.Needs&Declines == 0 {
		return 0
	}
	return s.ResultMemory(s.ResultSize(docs))
}
