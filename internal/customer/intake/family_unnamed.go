package intake

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"slices"
)

// A family column shows itself, whatever its name, its values and the order of the rows: it names other rows, or ties
// them into sets. So every column that was passed over is held against the families that were found.

// sampleOf is how many of so many rows are weighed. Two of one family meet in it equally often in any large input.
func sampleOf(rows int) int { return min(rows, int(40*math.Sqrt(float64(rows)))) }

// A columnKey tells the columns of joined exports apart.
type columnKey struct {
	section *header
	name    string
}

// A survey weighs a sample of rows, once their families are known.
type survey struct {
	*scanner
	byID    []uint32
	columns []*unusedColumn
	byKey   map[columnKey]*unusedColumn
	// numbered has the sample's rows by each number that they go by.
	numbered map[uint64]uint32
	// next reads the row below one that is being weighed.
	next *reader
	// nests tells of each JSON key that was seen whether it names attachments.
	nests map[string]bool
	// disputed is the refusal for the first number that may contradict the family column.
	disputed error
}

// checkOtherFamilies refuses an input in which a column holds families that would be split.
func (s *scanner) checkOtherFamilies(byID []uint32) error {
	rows := s.in.Documents - s.in.Files
	if s.options.NoFamilies || rows == 0 {
		return nil
	}
	v := survey{scanner: s, byID: byID, byKey: map[columnKey]*unusedColumn{}, numbered: map[uint64]uint32{}, nests: map[string]bool{}, next: s.in.source.newReader()}
	sample, early := sampleOf(rows), s.kinds.laterFirstRows()
	for row := uint32(s.in.Files); row < s.in.Rows(); row++ {
		// The ID picks the sample, so the order of the rows does not. Reading a huge row again would take its memory again.
		isSampled := (s.id(row)%uint64(rows) < uint64(sample) || early[row]) && s.in.places.at(row).size < hugeBytes
		if !isSampled && !*s.isTelling.at(row) {
			continue
		}
		if err := v.weigh(row, isSampled); err != nil {
			return err
		}
	}
	for _, c := range v.columns {
		scale := float64(rows) / float64(sample)
		if c.isRare {
			scale = 1
		}
		if c.holdsFamilies(&v, scale) {
			return v.refusal(c)
		}
	}
	return v.disputed
}

// weigh takes only attachments and rare columns from a row that is not of the sample.
func (v *survey) weigh(row uint32, isSampled bool) error {
	record, err := v.reader.recordAt(v.in.places.at(row).offset)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrChanged, err)
	}
	if isSampled {
		v.numbered[nameHash(record.id)] = row
	}
	lacksFamilies := !record.hasFamilyColumn || !v.kinds.hasFamilies(record) && v.options.FamilyColumn == ""
	for column, cell := range v.reader.parser.cells() {
		isFamily := column == record.columns[familyRole]
		if cell = bytes.TrimSpace(cell); isPlaceholder(cell) || !isFamily && slices.Contains(record.columns[:], column) {
			continue
		}
		c := v.column(columnKey{record.section, column}, row)
		isCounted := isSampled || c.isRare
		switch {
		case !isCounted && (!c.isOfAttachments || c.numbersDocuments):
		case c.numbersDocuments:
			v.numbered[nameHash(cell)] = row
		case !isFamily && (c.isExplained && (!c.namesKin || !lacksFamilies) || c.measures && (isNumber(cell) || dateOrAmount.Match(cell))):
		// A flag has settled which column it is, but for an export that lacks that one.
		case isCounted && !isFamily && lacksFamilies && (v.options.FamilyColumn == "" || record.section != nil || c.isOfAttachments):
			c.add(row, cell)
			fallthrough
		case isFamily || c.isOfAttachments || v.options.FamilyColumn == "":
			v.noteNamed(c, record, row, cell)
		}
	}
	return v.checkNested(row)
}

func (v *survey) column(key columnKey, row uint32) *unusedColumn {
	c := v.byKey[key]
	if c == nil {
		sense := senseOf(key.name)
		c = &unusedColumn{
			name: key.name, first: row, numbersDocuments: idNames.has(plainName(key.name)),
			isOfAttachments: sense.has(attaches), isExplained: sense.has(explains), namesKin: sense.has(namesKin), measures: sense.has(measures), directs: sense.has(directs),
		}
		c.isSpan, c.describes = c.isOfAttachments && sense.has(endsRange), sense.has(measures|describes) && !c.isOfAttachments
		c.isOfMail, c.listsFiles = sense.has(mails), listsFiles.MatchString(plainName(key.name))
		c.counts, c.holdsNames = headsCounts(key.name), sense.has(describes) || headsNames.MatchString(plainName(key.name))
		c.isRare = v.fillings.isRare(key, v.in.Documents-v.in.Files)
		v.byKey[key], v.columns = c, append(v.columns, c)
	}
	return c
}

// noteNamed keeps the names that a cell gives, be it one, a list or a range.
func (v *survey) noteNamed(c *unusedColumn, record record, row uint32, cell []byte) {
	names, list, isList := [][]byte{cell}, cell, false
	if _, isID := v.rowOf(v.byID, nameHash(cell)); !isID && len(cell) < hugeBytes {
		list, names, isList = v.divideList(c, record, cell)
	}
	// Any small number is some document's, so a lone one counts only as a tie.
	listsNumbers := c.isOfAttachments && isList && (numbersStandAlone(list, names) || v.mayListAmongWords(c, record, list))
	isDisputed := listsNumbers && v.hasFamiliesBeside(c, record) && c.name != record.columns[familyRole] && (c.measures || mayBeNames(list))
	for _, name := range names {
		if name = v.asID(c, bare(name)); isNumber(name) && isDisputed {
			v.noteDisputed(c, record, row, name)
		} else if !isNumber(name) || listsNumbers {
			c.named, c.lists = append(c.named, identifier{value: nameHash(name), row: row}), c.lists || isList
		}
	}
	if c.name == record.columns[familyRole] && len(cell) <= 2*MaxIDBytes {
		// A range may be on the attachments alone, and a family's name in another case than its parent's ID.
		starts := [][]byte{bytes.ToUpper(cell), bytes.ToLower(cell)}
		if c.isSpan && len(cell) > 2*len(record.id) && !isNumber(cell[:len(record.id)+1]) {
			starts = append(starts, cell[:len(record.id)])
		}
		for _, start := range starts {
			parent, found := v.rowOf(v.byID, nameHash(start))
			c.spansOthers = c.spansOthers || found && !bytes.Equal(start, cell) && v.family(parent) != v.family(row)
		}
	}
	if c.isSpan && row+1 < v.in.Rows() && v.family(row+1) != v.family(row) && v.in.places.at(row+1).size < hugeBytes {
		// A range ends at a page, which need be no document's number. An error recurs when the row is fetched.
		next, err := v.next.recordAt(v.in.places.at(row + 1).offset)
		if end := cell[max(0, len(cell)-len(next.id)):]; err == nil && len(end) == len(record.id) && areAkin(end, record.id) && stemOf(end) == stemOf(next.id) {
			c.spansOthers = c.spansOthers || bytes.Compare(record.id, next.id) < 0 && bytes.Compare(next.id, end) <= 0
		}
	}
}

// divideList returns the names in a cell, and the cell without what is part of none.
func (v *survey) divideList(c *unusedColumn, record record, cell []byte) (list []byte, names [][]byte, isList bool) {
	if list = cell; c.isOfAttachments {
		list = bytes.TrimSpace(sizeOfAFile.ReplaceAll(cell, nil))
	}
	hadSize := len(list) < len(cell)
	mayList := c.isOfAttachments && !c.holdsNames && (c.name != record.columns[familyRole] || c.listsFiles)
	names = bytes.FieldsFunc(list, func(r rune) bool { return r == ',' || isListSeparator(r) })
	if len(names) == 1 {
		list = bytes.TrimSpace(bytes.TrimFunc(list, isListSeparator))
	}
	if mayList {
		names = v.withEndsOfRanges(c, record, names)
	}
	if len(names) == 1 && c.isOfAttachments {
		if names = bytes.Fields(names[0]); mayList && len(names) > 1 {
			names = v.withEndsOfRanges(c, record, names)
		}
	}
	return list, names, len(names) > 1 || len(names) == 1 && mayList && !c.measures && (hadSize || listOfOne.Match(cell))
}

// sizeOfAFile matches what mail programs show after an attachment's name.
var sizeOfAFile = regexp.MustCompile(`(?i)[(\[]\d[\d.,]* ?([kmg]i?b?|b|bytes)[)\]]| \d+(\.\d+)? ([kmg]i?b|bytes)\b`)

// listOfOne matches a name that is written as a list.
var listOfOne = regexp.MustCompile(`^\[[^ ]+\]$|^[^ ]+[;|]$`)

func bare(name []byte) []byte { return bytes.Trim(name, " \r[]{}()'\"") }

// asID drops the extension from an attachment's file, if that is named by its ID.
func (v *survey) asID(c *unusedColumn, name []byte) []byte {
	if dot := bytes.LastIndexByte(name, '.'); c.isOfAttachments && dot > 0 && !isNumber(name[:dot]) && !isNumber(name[dot:]) {
		if _, isID := v.rowOf(v.byID, nameHash(name)); !isID {
			return name[:dot]
		}
	}
	return name
}

// namesOthers reports whether a column's cells name documents of other families than their own, and the first row that does.
func (v *survey) namesOthers(c *unusedColumn) (uint32, bool) {
	others, nobody, shownBy := 0, 0, c.first
	for _, name := range c.named {
		row, found := v.rowOf(v.byID, name.value)
		if !found {
			row, found = v.numbered[name.value]
		}
		if !found {
			nobody++
		} else if v.family(row) != v.family(name.row) {
			if others++; others == 1 {
				shownBy = name.row
			}
		}
	}
	// A flag has settled which column names parents, and none can settle a list.
	if v.options.FamilyColumn != "" && !c.lists && len(c.cells) == 0 {
		return c.first, false
	}
	return shownBy, others > nobody || others > 0 && c.isOfAttachments
}

func (v *survey) refusal(c *unusedColumn) error {
	row, namesOthers := v.namesOthers(c)
	where := v.in.source.locate(v.in.places.at(row).offset)
	switch {
	case c.spansOthers || c.lists && namesOthers:
		return fmt.Errorf("%s: column %q gives a document's attachments, which would be parted from it: export a column that has the family on every row, and name it with --family-column, or pass --no-families", where, c.name)
	case v.options.FamilyColumn != "":
		return fmt.Errorf("%s: column %q looks like further families, which would be split: give them in column %q too, pass each export by itself, or pass --no-families", where, c.name, v.options.FamilyColumn)
	case len(v.in.Columns.Family) > 0 && len(c.cells) == 0:
		return fmt.Errorf("%s: the families could be those of column %q or of column %q, and they differ: pass --family-column %[2]q, or --family-column %[3]q", where, v.in.Columns.Family[0], c.name)
	}
	return fmt.Errorf("%s: column %q looks like families, which would be split: pass --family-column %[2]q, or --no-families if it is not", where, c.name)
}
