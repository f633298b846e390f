package sentv5

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
)

// Stamps in lower case look like any other line, so they are known by their words. To go by a line's length or its digits would
// take form letters for copies.

const lineBreaks = "\n\v\f\r"

var (
	legendWords = strings.Fields("confidential privileged protective eyes produced production bates page exhibit")
	linkWords   = strings.Fields("highly strictly attorney attorneys s counsel client outside work product only order subject treatment requested copy no number of the to and for under a")
)

// withoutLegends leaves out such lines at a text's ends, and Bates numbers beside them. It returns text itself if there is none, or if too little would be left.
func withoutLegends(text []byte) []byte {
	body, hasLegend := bytes.TrimSpace(text), false
	isStamp := func(line []byte) bool {
		line = bytes.TrimSpace(line)
		found := isLegend(line)
		hasLegend = hasLegend || found
		return found || isBates(line, 1) && !bytes.ContainsRune(line, ' ')
	}
	for {
		reach := min(len(body), longestLegend+1)
		tail := len(body) - reach
		if end := bytes.IndexAny(body[:reach], lineBreaks); end >= 0 && isStamp(body[:end]) {
			body = bytes.TrimSpace(body[end:])
		} else if start := bytes.LastIndexAny(body[tail:], lineBreaks); start >= 0 && isStamp(body[tail+start:]) {
			body = bytes.TrimSpace(body[:tail+start])
		} else if hasLegend && len(body) >= runBytes {
			return body
		} else {
			return text
		}
	}
}

// isLegend takes a line with one of the legendWords, and otherwise only linkWords, numbers and capitals, or who produced it.
func isLegend(line []byte) (found bool) {
	last := ""
	for word := range bytes.FieldsFuncSeq(line, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
		lower := strings.ToLower(string(word))
		switch {
		case last == "produced" && lower == "by":
			return true
		case slices.Contains(legendWords, lower):
			found = true
		case !slices.Contains(linkWords, lower) && !isDigit(word[len(word)-1]) && bytes.ContainsFunc(word, isOfBody):
			return false
		}
		last = lower
	}
	return found
}
