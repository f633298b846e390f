package intake

import (
	"bytes"
	"fmt"
	"regexp"
	"strconv"
)

// mostPages bounds the search for the document that follows one within a range.
const mostPages = 10_000

// withinRange matches what may stand between a range's ends.
var withinRange = regexp.MustCompile(`[-–—~:]|\.\.+|(?i) (to|thru|through) `)

func (v *survey) isID(name []byte) bool {
	_, found := v.rowOf(v.byID, nameHash(name))
	return found
}

// withEndsOfRanges puts its two ends for each range that starts at a document. A range of bare numbers may be one of years
// or sizes, so it does not count beside a family column, or under a heading that measures.
func (v *survey) withEndsOfRanges(c *unusedColumn, record record, names [][]byte) (all [][]byte) {
	lacksFamilies := !v.hasFamiliesBeside(c, record)
	for _, name := range names {
		ends := [][]byte{name}
		if name = bare(name); len(name) <= 2*MaxIDBytes && !v.isID(name) {
			for _, at := range withinRange.FindAllIndex(name, -1) {
				first, last := bare(name[:at[0]]), bare(name[at[1]:])
				if lacksFamilies && bytes.Equal(first, record.id) {
					last = v.nextUpTo(first, last)
				}
				switch {
				case len(last) == 0 || !v.isID(first):
				case isNumber(first) && lacksFamilies && !c.measures && isNumber(last) && v.isID(last), !isNumber(first) && areAkin(first, last):
					ends = [][]byte{first, last}
				case !isNumber(first) && isNumber(last): // It has only the digits that differ.
					ends = [][]byte{first, name}
				}
			}
		}
		all = append(all, ends...)
	}
	return all
}

// nextUpTo returns the first document after first in a range of pages, or else last. A family's range starts at its own
// top and ends at a page, so neither end names an attachment.
func (v *survey) nextUpTo(first, last []byte) []byte {
	stem := bytes.TrimRight(first, "0123456789")
	digits, end := first[len(stem):], bytes.TrimPrefix(last, stem)
	from, badStart := strconv.ParseUint(string(digits), 10, 63)
	to, badEnd := strconv.ParseUint(string(end), 10, 63)
	// A short number alone may be an attachment's own, as in "ABC000001-002".
	if badStart != nil || badEnd != nil || len(end) < len(digits) {
		return last
	}
	for page := from + 1; page <= min(to, from+mostPages); page++ {
		if id := fmt.Appendf(nil, "%s%0*d", stem, len(digits), page); v.isID(id) {
			return id
		}
	}
	return last
}
