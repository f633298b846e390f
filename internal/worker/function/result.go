package function

import (
	"bytes"
	"encoding/binary"
	"slices"

	"capline/internal/proto/exchange"
	"capline/internal/proto/resultfmt"
	"capline/internal/proto/spec"
)

// A module's result is a mark, the number of documents, an entry for each, a field with the summary, and zeros.
// An entry is newLine and a field with the line, or a failure's code, or firstRepeat plus the number of an earlier
// line. So a family of a thousand attachments spells each label once.
//
// Its partial is a mark, a field and zeros. A large result ends with the partial of its group alone.
const (
	markWhole     = 0
	markFaulty    = 1
	markNoPartial = 2
	// markApart takes the place of markWhole if the documents were run one by one only because their group's call failed.
	// A faulty result needs none, since that is the only way in which a part of a group can fail.
	markApart = 3

	newLine     = 0
	firstRepeat = 16
)

// ownFaults are the failures that a function brings on itself, and so has on every machine.
var ownFaults = []exchange.Failure{exchange.Crashed, exchange.MemoryLimit, exchange.ResultTooLarge, exchange.BadOutput, exchange.TooLong}

// Faulty reports whether a result of Run has a failed document. It is false for any output of Combine.
func Faulty(s spec.Spec, result []byte) bool {
	return s.Format != 0 && !s.IsBuiltIn() && len(result) > 0 && result[0] == markFaulty
}

// An entry is the line that a module printed for a document, or why there is none.
type entry struct {
	line    string
	failure exchange.Failure
}

// moduleResult is what a module made of one group. The summary covers the documents that did not fail.
type moduleResult struct {
	entries []entry
	summary []byte
	// apart is as markApart says.
	apart bool
}

func (r moduleResult) mark() byte {
	if slices.ContainsFunc(r.entries, func(e entry) bool { return e.failure != exchange.NoFailure }) {
		return markFaulty
	} else if r.apart {
		return markApart
	}
	return markWhole
}

// hasLines reports whether any document has a record, without which there is no summary either.
func (r moduleResult) hasLines() bool {
	return slices.ContainsFunc(r.entries, func(e entry) bool { return e.failure == exchange.NoFailure })
}

// lineNumbers numbers a result's different lines, in the order of first use.
type lineNumbers map[string]uint64

func (n lineNumbers) appendEntry(dst []byte, e entry) []byte {
	if e.failure != exchange.NoFailure {
		return append(dst, byte(e.failure))
	}
	if number, known := n[e.line]; known {
		return binary.AppendUvarint(dst, firstRepeat+number)
	}
	n[e.line] = uint64(len(n))
	return appendField(append(dst, newLine), e.line)
}

// sizeOf is the length of what appendEntry would add, and numbers the line as that would.
func (n lineNumbers) sizeOf(e entry) int {
	if e.failure != exchange.NoFailure {
		return 1
	}
	if number, known := n[e.line]; known {
		return spec.NumberSize(firstRepeat + int(number))
	}
	n[e.line] = uint64(len(n))
	return 1 + spec.NumberSize(len(e.line)) + len(e.line)
}

// size is the length of the result without its padding. It makes no copy of the lines, which may have 64 MiB.
func (r moduleResult) size() int {
	size, numbers := 1+spec.NumberSize(len(r.entries))+spec.NumberSize(len(r.summary))+len(r.summary), lineNumbers{}
	for _, e := range r.entries {
		size += numbers.sizeOf(e)
	}
	return size
}

// appendTo appends the result without its padding.
func (r moduleResult) appendTo(dst []byte) []byte {
	encoded, numbers := binary.AppendUvarint(append(dst, r.mark()), uint64(len(r.entries))), lineNumbers{}
	for _, e := range r.entries {
		encoded = numbers.appendEntry(encoded, e)
	}
	return appendField(encoded, r.summary)
}

func decodeResult(s spec.Spec, encoded []byte) (moduleResult, error) {
	return decodePadded(s, encoded, false)
}

// decodePadded takes any amount of padding if that followsInput, whose length the reader need not know.
func decodePadded(s spec.Spec, encoded []byte, followsInput bool) (r moduleResult, err error) {
	if len(encoded) <= s.SummarySize() {
		return r, errBadResult
	}
	encoded = encoded[:len(encoded)-s.SummarySize()]
	r.apart = encoded[0] == markApart && s.Format.Unfitted() == spec.Matched
	docs, rest, ok := cutNumber(encoded[1:])
	if docs == 0 || docs > spec.MaxGroupDocs {
		return r, errBadResult
	}
	var lines []string
	for ; ok && docs > 0; docs-- {
		var code uint64
		switch code, rest, ok = cutNumber(rest); {
		case code == newLine:
			var line []byte
			line, rest, ok = cutField(rest)
			lines = append(lines, string(line))
			r.entries = append(r.entries, entry{line: lines[len(lines)-1]})
		case code < firstRepeat:
			ok = slices.Contains(ownFaults, exchange.Failure(code))
			r.entries = append(r.entries, entry{failure: exchange.Failure(code)})
		case code-firstRepeat < uint64(len(lines)):
			r.entries = append(r.entries, entry{line: lines[code-firstRepeat]})
		default:
			ok = false
		}
	}
	if ok {
		r.summary, rest, ok = cutField(rest)
	}
	used := len(encoded) - len(rest)
	if followsInput {
		used = len(encoded)
	}
	if !ok || !resultfmt.IsText(r.summary) || !isPadding(rest) || encoded[0] != r.mark() || len(encoded) != s.PaddedSize(len(r.entries), used) {
		return moduleResult{}, errBadResult
	}
	return r, nil
}

// encodePartial pads a combine's summary to size. One that does not fit is left to the customer.
func encodePartial(summary []byte, size int) []byte {
	if encoded := appendField([]byte{markWhole}, summary); len(encoded) <= size {
		return pad(encoded, size)
	}
	return noPartial(size)
}

func noPartial(size int) []byte { return pad([]byte{markNoPartial}, size) }

func decodePartial(encoded []byte) (summary []byte, err error) {
	switch {
	case len(encoded) > 0 && encoded[0] == markNoPartial:
		return nil, ErrNoPartial
	case len(encoded) > 0 && encoded[0] == markWhole:
		if summary, rest, ok := cutField(encoded[1:]); ok && isPadding(rest) {
			return summary, nil
		}
	}
	return nil, errBadPartial
}

func pad(b []byte, size int) []byte { return append(b, make([]byte, max(0, size-len(b)))...) }

func isPadding(b []byte) bool { return len(bytes.TrimLeft(b, "\x00")) == 0 }
