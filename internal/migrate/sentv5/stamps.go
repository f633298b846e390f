package sentv5

import (
	"bytes"
	"slices"
	"unicode"
)

// A production gives each page a Bates number, such as SMITH-0000017. Those differ between copies, and with each
// custodian's prefix, so no sample shows where they start. They are known by their shape and their place.

const (
	// leastStamped is the length under which a text may owe its meaning to such a number.
	leastStamped = 3 * runBytes
	// longestLegend bounds what stands with the number, as "HIGHLY CONFIDENTIAL - ATTORNEYS' EYES ONLY" does.
	longestLegend = 96
)

func isSpace(b byte) bool { return b == ' ' || '\t' <= b && b <= '\r' }
func isBreak(b byte) bool { return '\n' <= b && b <= '\r' }

// isBates takes two letters or more, and then a number.
func isBates(word []byte, leastDigits int) bool {
	const longest, mostDigits = 40, 12
	prefix := bytes.TrimRight(word, "0123456789-_.")
	digits := countDigits(word[len(prefix):])
	return len(word) <= longest && leastDigits <= digits && digits <= mostDigits && len(prefix) >= 2 && isASCII(prefix) &&
		isSmall(lowerCase[prefix[0]]) && isSmall(lowerCase[prefix[1]]) && countDigits(prefix) == 0 && !bytes.ContainsAny(prefix, ":=/#$,")
}

// unstamped leaves out each Bates number that starts or ends a text, or has no more than a legend on its line. It returns text itself if there is none.
func unstamped(text []byte) []byte {
	const innerDigits = 4
	whole := bytes.TrimSpace(text)
	if len(whole) < leastStamped {
		return text
	}
	var out []byte
	taken := 0
	for end := 1; end <= len(whole); end++ {
		if !isDigit(whole[end-1]) || end < len(whole) && !isSpace(whole[end]) {
			continue
		}
		start := end
		for start > 0 && !isSpace(whole[start-1]) {
			start--
		}
		if word := whole[start:end]; (start == 0 || end == len(whole)) && isBates(word, 1) || isBates(word, innerDigits) && standsApart(whole, start, end) {
			out, taken = append(out, whole[taken:start]...), end
		}
	}
	if taken == 0 {
		return text
	}
	out = append(out, whole[taken:]...)
	if 4*len(out) < 3*len(whole) { // It is a list of such numbers.
		return text
	}
	return out
}

// standsApart reports whether the rest of a word's line is short, and in capitals.
func standsApart(text []byte, start, end int) bool {
	from, to := start, end
	for from > 0 && start-from <= longestLegend && !isBreak(text[from-1]) {
		from--
	}
	for to < len(text) && to-end <= longestLegend && !isBreak(text[to]) {
		to++
	}
	return start-from+to-end <= longestLegend && !bytes.ContainsFunc(text[from:start], isOfBody) && !bytes.ContainsFunc(text[end:to], isOfBody)
}

func isOfBody(r rune) bool { return unicode.IsLetter(r) && !unicode.IsUpper(r) }

// bodyOf is an unstamped text without the numbers and the legends at its ends.
func bodyOf(text []byte) []byte {
	text = withoutLegends(unstamped(text))
	body := bytes.TrimFunc(text, func(r rune) bool { return !isOfBody(r) })
	if cut := len(text) - len(body); len(body) < leastStamped || cut > 2*longestLegend || 2*cut > len(body) {
		return text
	}
	return body
}

// formsOfRare turns a marker's bodies into forms, in place. It leaves out those that several different texts have,
// since these may be notices that only their numbers tell apart.
func formsOfRare(bodies []fingerprint) []fingerprint {
	slices.SortFunc(bodies, fingerprint.compare)
	forms := bodies[:0]
	for len(bodies) > 0 {
		n, sharers := 1, 1
		for ; n < len(bodies) && bodies[n].text == bodies[0].text; n++ {
			if bodies[n].id != bodies[n-1].id {
				sharers++
			}
		}
		for i := 0; i < n && sharers <= mostSharers; i++ {
			forms = append(forms, fingerprint{text: bodies[i].text, row: bodies[i].row})
		}
		bodies = bodies[n:]
	}
	return forms
}

// beforeStamping returns what a text may have been, to the byte but for white space at its ends, before it got a stamp at one of them.
func beforeStamping(text []byte) (texts [][]byte) {
	whole := bytes.TrimSpace(text)
	first, last := bytes.IndexByte(whole, '\n'), bytes.LastIndexByte(whole, '\n')
	for _, kept := range []stretch{
		{0, last}, {first + 1, len(whole)}, {0, bytes.LastIndexFunc(whole, unicode.IsSpace)}, {bytes.IndexByte(whole, ' ') + 1, len(whole)},
		{0, endOfLastWord(whole)},
	} {
		if kept.width() < leastStamped || kept.width() == len(whole) || len(whole)-kept.width() > longestLegend {
			continue
		}
		stamp, inner := bytes.TrimSpace(slices.Concat(whole[:kept.start], whole[kept.end:])), slices.Clip(bytes.TrimSpace(kept.of(whole)))
		isStamp := isASCII(stamp) && bytes.ContainsFunc(stamp, unicode.IsUpper) && !bytes.ContainsFunc(stamp, isOfBody) || isBates(stamp, 1) && !bytes.ContainsRune(stamp, ' ')
		if isStamp && !slices.ContainsFunc(texts, func(other []byte) bool { return bytes.Equal(other, inner) }) {
			texts = append(texts, inner)
		}
	}
	return texts
}

// endOfLastWord passes over the words that are all capitals and digits.
func endOfLastWord(text []byte) int {
	at := bytes.LastIndexFunc(text, isOfBody) + 1
	for at < len(text) && !isSpace(text[at]) {
		at++
	}
	return at
}
