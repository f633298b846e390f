package function

import (
	"bytes"
	"fmt"
	"unicode"
	"unicode/utf8"

	"capline/internal/proto/spec"
)

const (
	maxLabelBytes = 255
	// maxDistinctLabels lets one byte stand for a label within a group.
	maxDistinctLabels = 256
	summaryRule       = "a summary is UTF-8 text with no control characters but tab and newline"
)

// moduleResult is what a module made of one group.
//
// It is encoded as three parts: a field with one code for each document, a
// field with the summary, and a field for each distinct label in the order of
// first use. So a family of a thousand attachments spells each label once.
type moduleResult struct {
	labels  []string
	summary []byte
}

// parseOutput reads a line for each document, then the summary if there is one.
func parseOutput(output []byte, docs int, wantSummary bool) (moduleResult, error) {
	var result moduleResult
	distinct := map[string]bool{}
	for i := range docs {
		if len(output) == 0 {
			return result, fmt.Errorf("%w: %d labels for %d documents; print one line for each", ErrBadOutput, i, docs)
		}
		var line []byte
		if line, output, _ = bytes.Cut(output, []byte("\n")); !isLabel(line) {
			return result, fmt.Errorf("%w: label %d is not 1 to %d bytes of UTF-8 without control characters", ErrBadOutput, i+1, maxLabelBytes)
		}
		result.labels = append(result.labels, string(line))
		distinct[result.labels[i]] = true
	}
	switch {
	case len(distinct) > maxDistinctLabels:
		return result, fmt.Errorf("%w: more than %d different labels in one group", ErrOutputTooLarge, maxDistinctLabels)
	case len(output) > 0 && !wantSummary:
		return result, fmt.Errorf("%w: more lines than the group's %d documents, from a module with no combine", ErrBadOutput, docs)
	case !isText(output):
		return result, fmt.Errorf("%w: %s", ErrBadOutput, summaryRule)
	}
	result.summary = output
	return result, nil
}

func (r moduleResult) encode() []byte {
	codeOf := map[string]byte{}
	var codes, dictionary []byte
	for _, label := range r.labels {
		if _, known := codeOf[label]; !known {
			codeOf[label] = byte(len(codeOf))
			dictionary = appendField(dictionary, label)
		}
		codes = append(codes, codeOf[label])
	}
	return append(appendField(appendField(nil, codes), r.summary), dictionary...)
}

func decodeResult(encoded []byte) (moduleResult, error) {
	codes, rest, _ := cutField(encoded)
	summary, rest, ok := cutField(rest)
	if !ok || len(codes) == 0 || len(encoded) > spec.MaxResult || !isText(summary) {
		return moduleResult{}, errBadResult
	}
	var dictionary []string
	for len(rest) > 0 {
		var label []byte
		if label, rest, _ = cutField(rest); !isLabel(label) {
			return moduleResult{}, errBadResult
		}
		dictionary = append(dictionary, string(label))
	}
	labels := make([]string, len(codes))
	for i, code := range codes {
		if int(code) >= len(dictionary) {
			return moduleResult{}, errBadResult
		}
		labels[i] = dictionary[code]
	}
	return moduleResult{labels, summary}, nil
}

func isLabel(b []byte) bool {
	return len(b) > 0 && len(b) <= maxLabelBytes && utf8.Valid(b) && !bytes.ContainsFunc(b, unicode.IsControl)
}

// isText reports whether b is safe to print on a terminal.
func isText(b []byte) bool {
	return utf8.Valid(b) && !bytes.ContainsFunc(b, func(r rune) bool {
		return unicode.IsControl(r) && r != '\n' && r != '\t'
	})
}
