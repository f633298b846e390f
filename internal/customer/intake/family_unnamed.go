package intake

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
)

// A family column shows itself, whatever its name and the order of the rows: its values are identifiers, and they tie
// the documents into small sets. A value ties the rows that hold it, and the document whose number it is.

const (
	// fewestSets rules out chance, for values that could be anything. One that is a document's name needs no second.
	fewestSets = 3
	// usualFamily is the most rows that hold one value, on average.
	usualFamily = 10
)

var (
	code = regexp.MustCompile(`^(\pL[\pL\d_.-]*\d|\{?[[:xdigit:]-]{32,}\}?)$`)
	// otherMeaning is in the names of columns whose values no rule could tell from families. A name that it lacks costs a flag.
	otherMeaning = regexp.MustCompile(`dup|hash|md5|sha\d|checksum|thread|conversation|reply|user|author|custodian|customer|product(id|no|$)|` +
		`zip(code|$)|postal|postcode|phone|date|time|year|month|day|size|length|count|pages|words|^age$|price|amount|score|rating|label|category|type`)
)

// sampleOf is how many of so many rows are weighed. Two of one family meet in it equally often in any large input.
func sampleOf(rows int) int { return min(rows, int(40*math.Sqrt(float64(rows)))) }

// An identifier is a cell that holds a code, a whole number or a document's ID.
type identifier struct {
	value uint64
	// number is zero unless the cell is a bare one.
	number uint64
	row    uint32
	// isID tells that some document has this ID, in the sample or not.
	isID bool
}

// An unusedColumn has the sample's cells, in the order of their rows.
type unusedColumn struct {
	name string
	// numbersDocuments is set for a second column of IDs, and isExplained if the name says what else it holds.
	numbersDocuments, isExplained bool
	identifiers                   []identifier
	others                        int
}

func newUnusedColumn(column string) *unusedColumn {
	name := plainName(column)
	return &unusedColumn{
		name:             column,
		numbersDocuments: slices.Contains(idNames.usual, name) || idNames.spells(name),
		isExplained:      otherMeaning.MatchString(name) && !familyNames.marks.MatchString(name),
	}
}

func (c *unusedColumn) add(row uint32, cell []byte, isID func(uint64) bool) {
	number, err := strconv.ParseUint(string(bytes.TrimSuffix(cell, []byte(".0"))), 10, 64)
	if err == nil && number == 0 { // which is how a database spells "none"
		return
	} else if err != nil {
		number = 0
	}
	id := identifier{value: nameHash(cell), number: number, row: row}
	if id.isID = isID(id.value); id.isID || number > 0 || code.Match(cell) {
		c.identifiers = append(c.identifiers, id)
	} else {
		c.others++
	}
}

// looksLikeFamilies takes the sample's rows by their numbers, and how many of the input's rows each stands for.
func (c *unusedColumn) looksLikeFamilies(numbered map[uint64]uint32, scale float64) bool {
	cells := c.identifiers
	if len(cells) <= 9*c.others {
		return false
	}
	holders, runs := map[uint64]int{}, 0
	var numbers []uint64
	for i, cell := range cells {
		if holders[cell.value]++; i == 0 || cell.value != cells[i-1].value {
			runs++
		}
		if cell.number > 0 {
			numbers = append(numbers, cell.number)
		}
	}
	sets, tied, nameAParent, nameNobody := map[uint64]bool{}, 0, 0, 0
	for _, cell := range cells {
		parent, sampled := numbered[cell.value]
		// Any small number is some document's, so that counts only if the document is seen to be at the top.
		hasParent := sampled && parent != cell.row && c.isTop(parent, cell.value) || !sampled && cell.isID && cell.number == 0
		if hasParent || holders[cell.value] > 1 {
			sets[cell.value], tied = true, tied+1
		}
		if hasParent && cell.number == 0 {
			nameAParent++
		} else if !sampled && !cell.isID {
			nameNobody++
		}
	}
	values := len(holders)
	areSmall := float64(len(cells)-values)*scale <= float64((usualFamily-1)*values)
	areCategories := 2*(runs-values) > values*values // In a short input: a few values that keep coming back.
	// Sizes and counts meet only by chance, or have a long tail, where serial numbers are spread evenly.
	slices.Sort(numbers)
	areMeasures := 2*len(numbers) > len(cells) && (5*float64(tied)*scale < float64(len(cells)) || numbers[len(numbers)-1]/4 > numbers[len(numbers)/2])
	return nameAParent > nameNobody || len(sets) >= fewestSets && areSmall && !areCategories && !areMeasures
}

// isTop reports whether the row that has a number points to no other. A column of row numbers has no top but its first.
func (c *unusedColumn) isTop(row uint32, number uint64) bool {
	i, filled := slices.BinarySearchFunc(c.identifiers, row, func(cell identifier, row uint32) int { return cmp.Compare(cell.row, row) })
	return !filled || c.identifiers[i].value == number
}

// checkUnnamedFamilies refuses an input that would be read with no families, though a column looks to hold them.
func (s *scanner) checkUnnamedFamilies(byID []uint32) error {
	rows := s.in.Documents - s.in.Files
	if s.options.NoFamilies || s.options.FamilyColumn != "" || len(s.in.Columns.Family) > 0 || rows == 0 {
		return nil
	}
	isID := func(hash uint64) bool {
		_, found := slices.BinarySearchFunc(byID, hash, func(row uint32, hash uint64) int { return cmp.Compare(s.id(row), hash) })
		return found
	}
	var columns []*unusedColumn
	byName, numbered, sample := map[string]*unusedColumn{}, map[uint64]uint32{}, sampleOf(rows)
	for row := uint32(s.in.Files); row < s.in.Rows(); row++ {
		// The ID picks the sample, so the order of the rows does not. Reading a huge row again would take its memory again.
		if s.id(row)%uint64(rows) >= uint64(sample) || s.in.places.at(row).size >= hugeBytes {
			continue
		}
		record, err := s.reader.recordAt(s.in.places.at(row).offset)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrChanged, err)
		}
		numbered[nameHash(record.id)] = row
		for column, cell := range s.reader.parser.cells() {
			if len(cell) > MaxIDBytes || isPlaceholder(cell) || slices.Contains(record.columns[:], column) {
				continue
			}
			c := byName[column]
			if c == nil {
				c = newUnusedColumn(column)
				byName[column], columns = c, append(columns, c)
			}
			if cell = bytes.TrimSpace(cell); c.numbersDocuments {
				numbered[nameHash(cell)] = row
			} else if !c.isExplained && 9*c.others < sample { // Past that, the rest could not make it one of identifiers.
				c.add(row, cell, isID)
			}
		}
	}
	for _, c := range columns {
		if c.looksLikeFamilies(numbered, float64(rows)/float64(sample)) {
			return fmt.Errorf("%s: column %q looks like families, which would be split: pass --family-column %[2]q, or --no-families if it is not", s.in.source.path, c.name)
		}
	}
	return nil
}
