package intake

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
)

const (
	// fewestSets rules out chance, for values that could be anything. One that is a document's name needs no second.
	fewestSets = 3
	// largestUsualFamily is the most rows that hold one value, on average.
	largestUsualFamily = 200
)

// dateOrAmount matches the values that many documents share in any export, under any name.
var dateOrAmount = regexp.MustCompile(`(?i)^((\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.](\d\d){1,2})([ T].*)?|(19|20)\d\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])|\d{4}-\d\d|\d\d?:\d\d.*|\p{Sc}?-?[\d,]+[.,]\d\d|\d[\d.,]* ?([kmg]i?b|bytes)|` +
	`(\pL{3,9},? )?(\d\d?[ -])?(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|(oct|nov|dec)(ober|ember)?)\.?[ -]+(\d\d?|(19|20)\d\d)\b.*)$`)

// twoWords matches a phrase, where a code or a range has one word at most.
var twoWords = regexp.MustCompile(`(^| )\pL[^\d ]* (.* )?\pL[^\d ]*( |$)`)

var (
	// address matches a person's, or a list that starts with one. A message's ID has a long number or a hash, or stands alone in angle brackets.
	address = regexp.MustCompile(`^([^@<]*[^@<\s]\s*<[^@<>\s]+|['"]?[\pL._+'-]*\d{0,4}[\pL._+'-]*)@[\pL\d-]+\.[\pL\d.-]+([>'",;\s]|$)`)
	// numberedAddress may be a person's or a message's, and numberedMessage says which.
	numberedAddress = regexp.MustCompile(`^[^@<]*\d[^@<]*@`)
	numberedMessage = regexp.MustCompile(`(?i)^['"]?(m|msg|message|e?mail|id|doc)?[._-]?\d+@`)
	// fileName matches a cell that has one.
	fileName = regexp.MustCompile(`\S\.\pL[\pL\d]{1,4}($|[^._\pL\d-])`)
	// person matches a name as mail shows it, and a telephone's number.
	person = regexp.MustCompile(`^['"]?\p{Lu}[\pL'-]*,?( \pL[\pL'-]*\.?)+['"]?($|[,;]| [<(\[@])|^(\+\d|\(\d{3}\)|\d{3}[ .-]\d{3}[ .-])[\d ().-]{4,}$`)
)

// An identifier is a cell's value.
type identifier struct {
	value uint64
	// number is zero unless the cell is a bare one.
	number uint64
	row    uint32
}

// An unusedColumn has the sample's cells, in the order of their rows.
type unusedColumn struct {
	name  string
	first uint32
	// Its name tells these. numbersDocuments is set for a second column of IDs.
	numbersDocuments, isExplained, namesKin, measures, counts, describes, directs, isOfMail, isOfAttachments, listsFiles, holdsNames, isSpan bool
	// isRare is set if it has all its cells, and not only the sample's.
	isRare bool
	// cells are those of the rows that have no family column, or none that ties any. named are the names of documents that any may give.
	cells, named []identifier
	// ordinary counts the cells that are dates, amounts, people or attached files, phrases those of several words, and words those with no digit.
	ordinary, phrases, words int
	// lists is set if a cell has several names, and spansOthers if one is a range with another family in it.
	lists, spansOthers bool
}

func (c *unusedColumn) add(row uint32, cell []byte) {
	number, err := strconv.ParseUint(string(bytes.TrimSuffix(cell, []byte(".0"))), 10, 64)
	if c.describes || len(cell) > MaxIDBytes || err == nil && number == 0 { // which is how a database spells "none"
		return
	}
	if dateOrAmount.Match(cell) || c.isPerson(cell) || c.listsFiles && fileName.Match(cell) {
		c.ordinary++
	} else if twoWords.Match(cell) {
		c.phrases++
	}
	if err != nil {
		if number = 0; !bytes.ContainsAny(cell, "0123456789") {
			c.words++
		}
	}
	c.cells = append(c.cells, identifier{nameHash(cell), number, row})
}

func (c *unusedColumn) isPerson(cell []byte) bool {
	if c.isOfAttachments || numberedMessage.Match(cell) {
		return false
	}
	return address.Match(cell) && (c.directs || c.isOfMail || !numberedAddress.Match(cell)) || c.directs && person.Match(cell)
}

// holdsFamilies takes how many of the input's rows each of the sample stands for.
func (c *unusedColumn) holdsFamilies(v *survey, scale float64) bool {
	_, namesOthers := v.namesOthers(c)
	return c.spansOthers || namesOthers || c.tiesRows(v, scale)
}

// tiesRows reports whether values make sets of rows. A value ties those that hold it, and the document whose number it is.
func (c *unusedColumn) tiesRows(v *survey, scale float64) bool {
	cells, holders, runs := c.cells, map[uint64]int{}, 0
	var numbers []uint64
	for i, cell := range cells {
		if holders[cell.value]++; i == 0 || cell.value != cells[i-1].value {
			runs++
		}
		if cell.number > 0 {
			numbers = append(numbers, cell.number)
		}
	}
	sets, tied, followed := map[uint64]bool{}, 0, 0
	for _, cell := range cells {
		// Any small number is some document's, so that counts only if the document is seen to be at the top.
		parent, sampled := v.numbered[cell.value]
		if c.isRare && !sampled {
			parent, sampled = v.rowOf(v.byID, cell.value)
		}
		follows := sampled && parent != cell.row && c.isTop(parent, cell.value)
		if follows || holders[cell.value] > 1 {
			sets[cell.value], tied = true, tied+1
		}
		// Nearly every row is at the top of a rare column, so only its heading tells counts from the lowest parents' numbers.
		if follows && (!c.counts || cell.number == 0) {
			followed++
		}
	}
	if len(sets) < fewestSets || 2*c.ordinary > len(cells) {
		return false
	}
	values := len(holders)
	usual := 1 + float64(len(cells)-values)*scale/float64(values)
	// A few values that keep coming back, or that each have a large part of the input.
	areCategories := usual > largestUsualFamily || usual > float64(3*values) || 2*(runs-values) > values*values
	// People and places have names, each on many rows.
	areNames := 2*c.words > len(cells) && (usual > 10 || usual > 5 && 2*runs > len(cells))
	// Some phrase recurs in any column of them.
	areRemarks := 2*c.phrases > len(cells) && 2*float64(tied)*scale < float64(len(cells))
	areMeasures := 2*len(numbers) > len(cells) && 2*followed < tied+1 && !c.namesOnlyTops(v, holders) &&
		meetByChance(numbers, float64(tied)*scale, slices.Max(slices.Collect(maps.Values(holders))), values)
	return !areCategories && !areNames && !areRemarks && !areMeasures
}

// namesOnlyTops reports whether each of the sample's rows that the values name is at the top. That shows parents however
// few of them were sampled, since a count or a size is as often the number of a row that has one itself.
func (c *unusedColumn) namesOnlyTops(v *survey, values map[uint64]int) bool {
	const fewest = 10
	tops := 0
	for value := range values {
		if row, sampled := v.numbered[value]; sampled {
			if tops++; !c.isTop(row, value) {
				return false
			}
		}
	}
	return tops >= fewest && !c.counts
}

// meetByChance matches sizes and counts. Unlike serial numbers, few are shared or they have a long tail. Two of them are
// then equal about as often as they are near, or else a great many are the same small count.
func meetByChance(numbers []uint64, tied float64, commonest, values int) bool {
	const near = 8
	slices.Sort(numbers)
	if 5*tied >= float64(len(numbers)) && numbers[len(numbers)-1]/4 <= numbers[len(numbers)/2] {
		return false
	}
	same, nearby := 0.0, 0.0
	for i, number := range numbers {
		above, _ := slices.BinarySearch(numbers, number+1)
		beyond, _ := slices.BinarySearch(numbers, number+1+near)
		same, nearby = same+float64(above-i-1), nearby+float64(beyond-above)
	}
	expected := nearby / (2 * near)
	return math.Abs(same-expected) <= expected/2+4*math.Sqrt(expected)+2 || numbers[0] < near && 10*commonest > len(numbers) && commonest*values > 3*len(numbers)
}

// isTop reports whether the row that has a number points to no other. A column of row numbers has no top but its first.
func (c *unusedColumn) isTop(row uint32, number uint64) bool {
	i, filled := slices.BinarySearchFunc(c.cells, row, func(cell identifier, row uint32) int { return cmp.Compare(cell.row, row) })
	return !filled || c.cells[i].value == number
}
