package pdf

import (
	"bytes"
	"math"
	"slices"
	"unicode"

	"capline/internal/customer/intake/extract"
)

// A page has glyphs at places, and often no spaces. Its text keeps the order in which they are drawn, which is nearly always that of reading.

// wordsApart is the least gap between two words, in ems. A space is about a quarter of one.
const wordsApart = 0.15

type point struct{ x, y float64 }

func (p point) plus(q point) point     { return point{p.x + q.x, p.y + q.y} }
func (p point) times(by float64) point { return point{float64(p.x * by), float64(p.y * by)} }
func (p point) length() float64        { return math.Sqrt(dot(p.x, p.x, p.y, p.y)) }

// A page collects words and lines, after those of the pages before it.
type page struct {
	text []byte
	// start and end are those of the last string, and last is its codes.
	start, end point
	last       []byte
	height     float64
	// named and unnamed count the glyphs whose letters are known, and the others.
	named, unnamed int
	// pictured is the area that images take.
	pictured float64
	// replacement stands for all glyphs while isReplaced.
	replacement string
	isReplaced  bool
}

// begin parts a string from the last as their places say. em points along the line.
// It is false for a string that only thickens the last, or is its shadow.
func (p *page) begin(codes []byte, at, em point, height float64) bool {
	const overprint, linesApart, backwards = 0.08, 0.6, -1.5
	if len(p.text) > extract.MostBytes {
		extract.GiveUp(extract.TooLarge)
	}
	width, gap := em.length(), at.plus(p.end.times(-1))
	along, across := dot(gap.x, em.x, gap.y, em.y)/(width*width), math.Abs(dot(gap.x, em.y, -gap.y, em.x))/width
	if bytes.Equal(codes, p.last) && at.plus(p.start.times(-1)).length() < overprint*width && along < -overprint {
		return false
	}
	if across > linesApart*max(height, p.height) {
		p.part('\n')
	} else if along > wordsApart || along < backwards {
		p.part(' ')
	}
	p.start, p.last, p.height = at, append(p.last[:0], codes...), height
	return true
}

func (p *page) add(letters string, endsWord bool) {
	switch {
	case p.isReplaced:
		p.text, p.replacement = append(p.text, p.replacement...), ""
		p.named++
		return
	case letters == " ":
		endsWord = true
	case letters == "":
		p.unnamed++
	case len(letters) == 1:
		p.text = append(p.text, letters[0])
		p.named++
	default:
		if p.text = append(p.text, letters...); len(p.text) > extract.MostBytes {
			extract.GiveUp(extract.TooLarge)
		}
		p.named++
	}
	if endsWord {
		p.part(' ')
	}
}

// part ends a word or a line, unless that has been done.
func (p *page) part(with byte) {
	switch last := len(p.text) - 1; {
	case last < 0, p.text[last] == '\n':
	case p.text[last] == ' ':
		p.text[last] = with
	default:
		p.text = append(p.text, with)
	}
}

func isFromRight(r rune) bool {
	return r >= '\u0590' && r <= '\u08ff' && !unicode.IsDigit(r)
}

// putInReadingOrder turns round the Hebrew and Arabic of some lines, which are drawn from the left. Numbers and other scripts within them stay as they are.
func putInReadingOrder(text []byte) {
	if !slices.ContainsFunc(text, func(b byte) bool { return b >= 0xd6 && b <= 0xdf }) { // They begin so in UTF-8.
		return
	}
	isFromLeft := func(r rune) bool { return !isFromRight(r) && (unicode.IsLetter(r) || unicode.IsDigit(r)) }
	for line := range bytes.SplitSeq(text, []byte("\n")) {
		letters, lean := bytes.Runes(line), 0
		for _, r := range letters {
			if isFromRight(r) {
				lean++
			} else if unicode.IsLetter(r) {
				lean--
			}
		}
		if lean > 0 {
			slices.Reverse(letters)
			reverseRuns(letters, isFromLeft, isFromRight)
		} else {
			reverseRuns(letters, isFromRight, isFromLeft)
		}
		copy(line, string(letters))
	}
}

// reverseRuns turns round each stretch that begins and ends with a letter of one kind, and has none of the other.
func reverseRuns(letters []rune, isOwn, isOther func(rune) bool) {
	first, last := -1, -1
	for i := 0; i <= len(letters); i++ {
		switch {
		case i == len(letters) || isOther(letters[i]):
			if first >= 0 {
				slices.Reverse(letters[first : last+1])
			}
			first = -1
		case isOwn(letters[i]):
			if last = i; first < 0 {
				first = i
			}
		}
	}
}
