package intake

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"capline/internal/proto/spec"
)

// A family column that ties some rows may not tie all that belong together. So it must agree with each column that has no
// role and is named for families, attachments or parents, and must be there in every file that has columns of its own.

var (
	namesRelatives = regexp.MustCompile(`attach|^att(id|doc|bates|list)|child|parent|fam.*(member|ids|list)`)
	// namesOtherTies matches those of them that are about a conversation or a place, which holds many families.
	namesOtherTies = regexp.MustCompile(`thread|conv|repl|folder|container|categor`)
	// measuresRelatives matches those of such headings under which a number is no document's.
	measuresRelatives = regexp.MustCompile(`count|cnt|size|bytes|pages|total|order|seq|index|idx|position|level|depth|^(has|is|n|no|num|number)(of)?(att|child|parent)|(attach(ment)?|child)(no|num|number)$`)
)

// otherColumns are those of a header that have no role, and are named for families or for a document's relatives.
type otherColumns struct {
	families, relatives []int
	// measures tells for each of the latter whether its numbers count something.
	measures []bool
}

func (h *header) findOthers(plain []string) {
	for _, i := range h.mayBeUnread {
		if familyNames.has(plain[i]) {
			h.others.families = append(h.others.families, i)
		} else if isForRelatives(plain[i]) && !slices.Contains(slices.Concat(h.columns[:]...), i) {
			h.others.relatives, h.others.measures = append(h.others.relatives, i), append(h.others.measures, measuresRelatives.MatchString(plain[i]))
		}
	}
}

func isForRelatives(plain string) bool {
	return namesRelatives.MatchString(plain) && !familyNames.has(plain) && !namesOtherTies.MatchString(plain) && !ofText.MatchString(plain)
}

// A relative is a name in a cell of such a column, which may be a document's.
type relative struct {
	id     uint64
	column string
}

// readOthers notes what a row says in those columns.
func (h *header) readOthers(r *record, cellOf func(column int) []byte) {
	for _, i := range h.others.families {
		r.addOtherFamily(h.names[i], cellOf(i))
	}
	for n, i := range h.others.relatives {
		r.addRelatives(h.names[i], cellOf(i), h.others.measures[n])
	}
}

func (r *record) addOtherFamily(column string, cell []byte) {
	if !isPlaceholder(cell) && !slices.Contains(nones, string(cell)) {
		r.otherFamilies = append(r.otherFamilies, column)
	}
}

func (r *record) addRelatives(column string, cell []byte, isMeasure bool) {
	note := func(id []byte) {
		if !isPlaceholder(id) && (!isMeasure || !isNumber(bytes.TrimSuffix(id, []byte(".0")))) {
			r.relatives = append(r.relatives, relative{id: nameHash(id), column: column})
		}
	}
	for item := range bytes.FieldsFuncSeq(cell, func(c rune) bool { return c == ',' || c == ';' || c == '|' || c == '\n' || c == '®' }) {
		item = bytes.Trim(item, " \t\r\"'[]{}()")
		note(item)
		if words := bytes.Fields(item); len(words) > 1 {
			areNumbers := !slices.ContainsFunc(words, func(word []byte) bool { return !isNumber(word) })
			for _, word := range words {
				if areNumbers || !isNumber(word) { // The 3 of "Exhibit 3 signed.pdf" is no ID.
					note(word)
				}
			}
		}
	}
}

// measuresAFile matches the keys within an attachment under which a number is no document's.
var measuresAFile = regexp.MustCompile(`(?i)count|size|bytes|length|pages|width|height|duration|version|order|seq|index|position|level|depth`)

// listOf spells a value of JSON as a load file's list, with its objects' keys, since those may be IDs too.
func listOf(value jsontext.Value) (list []byte) {
	if text, ok := scalar(value); ok {
		return text
	}
	key := ""
	for d := jsontext.NewDecoder(bytes.NewBuffer(value), lenient); ; {
		token, err := d.ReadToken()
		if err != nil { // The line has been decoded once, so this is its end.
			return list
		} else if token.Kind() != '"' && token.Kind() != '0' {
			continue
		}
		within, members := d.StackIndex(d.StackDepth())
		text := token.String()
		if within == '{' && members%2 == 1 {
			if key = text; d.PeekKind() == 'n' { // A struct has every row's keys, with null under those of the others.
				continue
			}
		} else if within == '{' && isNumber([]byte(text)) && measuresAFile.MatchString(key) {
			continue
		}
		list = append(append(list, text...), ';')
	}
}

// otherFamilies is what the scan has seen of such columns.
type otherFamilies struct {
	relatives column[claim]
	// named counts the rows that give each of the first names. A key such as "size" is in every row, and needs keeping only
	// until it is in more than a group holds.
	named map[uint64]int
	// alone has the first row of an export that fills a column that is named for families, if none fills it beside the family column.
	alone map[exportColumn]int64
	files []fileColumns
}

// fileColumns are those of one file of JSON Lines or Parquet.
type fileColumns struct {
	export          int
	offset          int64
	unread          []string
	hasFamilyColumn bool
}

type exportColumn struct {
	export int
	name   string
}

// filledBeside takes the place of that row's offset otherwise. The flag has then chosen between two columns.
const filledBeside = -1

// noteOthers takes each sound row in turn.
func (s *scanner) noteOthers(row uint32, r *record) {
	const mostCounted = 1 << 12
	for i, named := range r.relatives {
		if slices.Contains(r.relatives[max(0, i-mostUnread):i], named) { // Each attachment has the same keys.
			continue
		}
		count := s.others.named[named.id]
		if count > 0 || len(s.others.named) < mostCounted {
			s.others.named[named.id]++
		}
		if count <= spec.MaxGroupDocs {
			s.others.relatives.add(claim{named.id, row})
		}
	}
	if r.section == nil {
		if all := s.others.files; len(all) == 0 || all[len(all)-1].export != len(s.exports) {
			s.others.files = append(all, fileColumns{export: len(s.exports), offset: r.offset})
		}
		file := &s.others.files[len(s.others.files)-1]
		file.unread, file.hasFamilyColumn = withNames(file.unread, r.unread), file.hasFamilyColumn || r.hasFamilyColumn
	}
	for _, name := range r.otherFamilies {
		c := exportColumn{len(s.exports) - 1, name}
		if _, seen := s.others.alone[c]; len(r.family) > 0 {
			s.others.alone[c] = filledBeside
		} else if !seen {
			s.others.alone[c] = r.offset
		}
	}
}

// checkOthers comes once every row has its family.
func (s *scanner) checkOthers(byID []uint32) error {
	if len(s.in.Columns.Family) == 0 && s.options.FamilyColumn == "" { // Every filled column is then asked about.
		return nil
	}
	for _, c := range slices.SortedFunc(maps.Keys(s.others.alone), func(a, b exportColumn) int { return cmp.Or(a.export-b.export, cmp.Compare(a.name, b.name)) }) {
		if offset := s.others.alone[c]; offset != filledBeside {
			s.askAboutOther(offset, c.name, fmt.Sprintf("has a family where column %q has none: give the two one name, pass each export by itself", s.options.FamilyColumn))
			break
		}
	}
	s.checkFilesWithoutFamilies()
	return errors.Join(s.checkRelatives(byID), s.checkFamiliesAreNotCounted(byID))
}

// checkRelatives asks about each column in which a row names a document of another family. A count, a place or another
// numbering can be the same bytes, and nothing but the customer tells which.
func (s *scanner) checkRelatives(byID []uint32) error {
	const mostRead = 1000 // A column that is asked about may have such a name in every row.
	var asked []string
	for i, read := uint32(0), 0; i < s.others.relatives.length && read < mostRead; i++ {
		c := s.others.relatives.at(i)
		other, found := s.rowOf(byID, c.id)
		if !found || s.family(other) == s.family(c.row) {
			continue
		}
		r, err := s.in.recordOf(s.reader, c.row)
		read++
		if err != nil {
			return err
		}
		for _, named := range r.relatives {
			if named.id == c.id && !slices.Contains(asked, named.column) {
				asked = append(asked, named.column)
				s.askAboutOther(r.offset, named.column, fmt.Sprintf("names the document at %s, which would be parted from this one: export a column that has the family on every row",
					s.in.source.locate(s.in.places.at(other).offset)))
			}
		}
	}
	return nil
}

// checkFamiliesAreNotCounted is for a document with no family whose ID is a family's number. That makes it the parent only if
// families take their numbers from their parents, and not from a counter of their own, as one that has another's member shows.
func (s *scanner) checkFamiliesAreNotCounted(byID []uint32) error {
	loose, hasLoose, areCounted := uint32(0), false, false
	for row := range s.names.length {
		if !*s.in.namesFamily.at(row) {
			continue
		}
		if named, found := s.rowOf(byID, s.family(row)); found && !*s.in.namesFamily.at(named) {
			loose, hasLoose = named, true
		} else if found && s.family(named) != s.family(row) {
			areCounted = true
		}
	}
	if !hasLoose || !areCounted || s.byParent {
		return nil
	}
	r, err := s.in.recordOf(s.reader, loose)
	if err == nil && isNumber(r.name()) {
		s.askAboutFamilies(r.offset, s.in.Columns.Family[0], "seems to count families by itself, and this document has none but would join the one with its number: put a letter before each family's number")
	}
	return err
}

// checkFilesWithoutFamilies is for files of JSON Lines or Parquet, which have no header to be judged by. One with no family
// column may only have left out its nulls, unless it has a column that the others lack.
func (s *scanner) checkFilesWithoutFamilies() {
	known := map[string]bool{}
	for _, file := range s.others.files {
		for _, name := range file.unread {
			known[plainName(name)] = known[plainName(name)] || file.hasFamilyColumn
		}
	}
	for _, file := range s.others.files {
		if i := slices.IndexFunc(file.unread, func(name string) bool { return !known[plainName(name)] }); i >= 0 {
			s.askAboutOther(file.offset, file.unread[i], "may hold this file's families, since it lacks the others' family column: give the two one name, pass each file by itself")
			return
		}
	}
}

// askAboutOther is askAboutFamilies for a column that has no role.
func (s *scanner) askAboutOther(offset int64, column, finding string) {
	s.askAboutFamilies(offset, column, fmt.Sprintf("%s, pass --ignore-column %q", finding, column))
}

// askAboutFamilies asks once for each column, if families matter. Otherwise it notes that it has not asked.
func (s *scanner) askAboutFamilies(offset int64, column, finding string) {
	if s.familiesMatter() {
		s.askAbout(column, offset, "column %q %s, pass --no-families, or pass --family-key %q to read it so all the same", column, finding, s.in.Columns.ID[0])
	} else {
		s.in.Unasked = withNames(s.in.Unasked, []string{column})
	}
}
