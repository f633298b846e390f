package intake

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// A range runs from a family's first page to its last, which need be no document's number. It claims every document whose
// number lies in it, wherever that row is: exports are as often sorted by date or custodian.

const digits = "0123456789"

// cutNumber divides an ID at its last run of digits, and drops what follows those.
func cutNumber(id []byte) (stem, number []byte) {
	id = id[:bytes.LastIndexAny(id, digits)+1]
	stem = bytes.TrimRight(id, digits)
	return stem, id[len(stem):]
}

// pageOf lays all numberings along one line, each from the hash of its stem. An ID with no number is at zero.
func pageOf(id []byte) (page, start uint64) {
	stem, number := cutNumber(id)
	n, err := strconv.ParseUint(string(number), 10, 48)
	if err != nil {
		return 0, 0
	}
	start = xxhash.Sum64(stem) >> 1
	return start + n, start
}

// isOneNumbering reports whether two IDs have one stem, and are padded alike.
func isOneNumbering(a, b []byte) bool {
	stem, m := cutNumber(a)
	other, n := cutNumber(b)
	return bytes.Equal(stem, other) && len(m) > 0 && len(n) > 0 && (len(m) == len(n) || m[0] != '0' && n[0] != '0')
}

type pageRange struct {
	first, last uint64
	row         uint32
}

// ranges costs nothing until a row has one.
type ranges struct {
	all []pageRange
	// pages has that of each row from then on.
	pages column[uint64]
}

// noteRange takes each row in turn.
func (s *scanner) noteRange(row uint32, r *record) {
	g := &s.ranges
	if first, last := endsOf(r); len(last) > 0 && isOneNumbering(r.name(), first) {
		from, numbering := pageOf(first)
		to, start := pageOf(last)
		if start != numbering { // As in ABC001 to ABC001_0004, where attachments count afresh.
			from = start
		}
		n := len(g.all) - 1
		isRepeat := n >= 0 && g.all[n].first == from && g.all[n].last == to && s.family(g.all[n].row) == s.family(row)
		if !isRepeat && 0 < from && from < to && (start == numbering || bytes.HasPrefix(last, first)) {
			g.all = append(g.all, pageRange{from, to, row})
		}
	}
	if len(g.all) > 0 {
		page, _ := pageOf(r.name())
		g.pages.add(page)
	}
}

// endsOf returns those of a row's range, which is in two cells, or in one that repeats its ID's stem.
func endsOf(r *record) (first, last []byte) {
	if len(r.familyEnd) > 0 || !r.familyNamesDocuments || bytes.ContainsAny(r.family, ",;|") {
		return r.familyName(), r.familyEnd
	}
	key := r.name()
	stem, number := cutNumber(key)
	rest := bytes.TrimPrefix(bytes.TrimLeft(bytes.TrimPrefix(r.family, stem), digits), key[len(stem)+len(number):])
	at := bytes.Index(rest, stem)
	if len(stem) == 0 {
		at = bytes.IndexAny(rest, digits)
	}
	if at < 0 {
		return nil, nil
	}
	return r.family[:len(r.family)-len(rest)], rest[at:]
}

// checkRanges comes once every row has its family.
func (s *scanner) checkRanges() error {
	g := &s.ranges
	if len(g.all) == 0 {
		return nil
	}
	// The pages of the rows above the first range go after the rest.
	above := g.all[0].row
	for row := range above {
		r, err := s.in.recordOf(s.reader, row)
		if err != nil {
			return err
		}
		page, _ := pageOf(r.name())
		g.pages.add(page)
	}
	page := func(row uint32) uint64 { return *g.pages.at((row + g.pages.length - above) % g.pages.length) }
	rows := s.rowsBy(page)
	slices.SortFunc(g.all, func(a, b pageRange) int { return cmp.Compare(a.first, b.first) })
	checked := 0
	for _, r := range g.all {
		// Of its rows, those that an earlier range took in are of one family, so the first stands for all.
		i := sort.Search(len(rows), func(i int) bool { return page(rows[i]) >= r.first })
		for ; i < len(rows) && page(rows[i]) <= r.last; i = max(i+1, checked) {
			if s.family(rows[i]) != s.family(r.row) {
				s.askAboutParted(r.row, rows[i])
				return nil
			}
		}
		checked = max(checked, i)
	}
	return nil
}
