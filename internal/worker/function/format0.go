package function

import (
	"fmt"

	"capline/internal/proto/resultfmt"
	"capline/internal/proto/spec"
)

// Jobs of format 0 may have tasks that are half checked, so nothing in this file may change what it returns.
//
// A module's result is a field with one code for each document, a field with the summary, and a field for each
// different label in the order of first use. A partial is the bare summary.

// maxLabelsInFormat0 lets one byte stand for a label within a group.
const maxLabelsInFormat0 = 256

func encodeResultInFormat0(r moduleResult) ([]byte, error) {
	codeOf := map[string]byte{}
	var codes, dictionary []byte
	for _, e := range r.entries {
		if _, known := codeOf[e.line]; !known {
			codeOf[e.line] = byte(len(codeOf))
			dictionary = appendField(dictionary, e.line)
		}
		codes = append(codes, codeOf[e.line])
	}
	if len(codeOf) > maxLabelsInFormat0 {
		return nil, fmt.Errorf("%w: more than %d different labels in one group", ErrOutputTooLarge, maxLabelsInFormat0)
	}
	return fitFormat0(append(appendField(appendField(nil, codes), r.summary), dictionary...))
}

func fitFormat0(output []byte) ([]byte, error) {
	if len(output) > spec.UndeclaredRoom {
		return nil, fmt.Errorf("%w: %d bytes where the limit is %d", ErrOutputTooLarge, len(output), spec.UndeclaredRoom)
	}
	return output, nil
}

func decodeResultInFormat0(encoded []byte) (moduleResult, error) {
	codes, rest, _ := cutField(encoded)
	summary, rest, ok := cutField(rest)
	if !ok || len(codes) == 0 || len(encoded) > spec.UndeclaredRoom || !resultfmt.IsText(summary) {
		return moduleResult{}, errBadResult
	}
	var dictionary []string
	for len(rest) > 0 {
		var label []byte
		if label, rest, _ = cutField(rest); !resultfmt.IsLabel(label) {
			return moduleResult{}, errBadResult
		}
		dictionary = append(dictionary, string(label))
	}
	entries := make([]entry, len(codes))
	for i, code := range codes {
		if int(code) >= len(dictionary) {
			return moduleResult{}, errBadResult
		}
		entries[i].line = dictionary[code]
	}
	return moduleResult{entries: entries, summary: summary}, nil
}
