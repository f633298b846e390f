package inference

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"
)

// spellOut has the model write a text, of which every beginning must pass begins. Where the model's own token would not,
// it stops if the text isWhole, and otherwise gets the likeliest that does. It returns nothing if the model gives no answer.
func (r *reply) spellOut(begins, isWhole func(string) bool) string {
	own := func(piece string) string { return strings.TrimPrefix(r.text+piece, " ") }
	allows := func(token uint32, piece string) bool { return r.isNone(token) || begins(own(piece)) }
	for r.hasRoom() {
		token, piece := r.likeliest()
		if piece == "" || !allows(token, piece) {
			if isWhole(own("")) {
				break
			}
			token, piece = r.likeliestOf(allows)
		}
		if piece == "" || r.isNone(token) {
			return ""
		}
		r.take(token, piece)
	}
	return own("")
}

// dateLayouts are the ways in which a model may write a date. Small ones get the year wrong if they must begin with it.
// None has its day and its month in digits before the year, since countries differ on their order.
var dateLayouts = []string{time.DateOnly, "January 2, 2006", "January 02, 2006", "2 January 2006", "02 January 2006"}

func writeDate(r *reply) any {
	if !r.begin() {
		return nil
	}
	day, isDate := parseDate(r.spellOut(beginsDate, isDate))
	if !isDate || r.field.isOptional() && !namesYear(r.before+r.document+r.after, day.Year()) {
		return nil
	}
	return day.Format(time.DateOnly)
}

// namesYear reports whether a text has a year, one next to it, or its last two digits as a number.
// Asked for a date that a document lacks, small models give one from their training.
func namesYear(text string, year int) bool {
	full := strconv.Itoa(year)
	for number := range strings.FieldsFuncSeq(text, func(c rune) bool { return !unicode.IsDigit(c) }) {
		isForeign := number[0] > '9' // Such digits are taken on trust.
		if isForeign || number == full[2:] || strings.Contains(number, full) || number == strconv.Itoa(year-1) || number == strconv.Itoa(year+1) {
			return true
		}
	}
	return false
}

func parseDate(text string) (_ time.Time, isDate bool) {
	for _, layout := range dateLayouts {
		if day, err := time.Parse(layout, text); err == nil && day.Format(layout) == text {
			return day, 1000 <= day.Year() && day.Year() < 3000
		}
	}
	return time.Time{}, false
}

func isDate(text string) bool {
	_, is := parseDate(text)
	return is
}

// dayStarts has every beginning of a date that ends before its year. It is made as the model is opened.
var dayStarts = sync.OnceValue(func() map[string]bool {
	starts := map[string]bool{}
	for day := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC); day.Year() == 2000; day = day.AddDate(0, 0, 1) {
		for _, layout := range dateLayouts[1:] {
			text := day.Format(strings.TrimSuffix(layout, "2006"))
			for end := range len(text) + 1 {
				starts[text[:end]] = true
			}
		}
	}
	return starts
})

// beginsDate reports whether some day of the calendar begins so.
func beginsDate(text string) bool {
	if dayStarts()[text] {
		return true
	}
	completes := func(begun string, endings ...string) bool {
		return slices.ContainsFunc(endings, func(whole string) bool { return len(begun) <= len(whole) && isDate(text+whole[len(begun):]) })
	}
	// Of each two endings, one gives a leap year, or completes a month or a day.
	if year := strings.LastIndexByte(text, ' ') + 1; year > 0 {
		return dayStarts()[text[:year]] && completes(text[year:], "2004", "2002")
	}
	return text[0] <= '9' && completes(text, "2000-01-01", "2000-10-10")
}

// numberTokens is more than the longest number has characters.
const numberTokens = 40

// A number may have commas between its thousands, and one that ends a sentence has its full stop or comma.
var (
	numberStart = regexp.MustCompile(`^-?(\d{0,15}|\d{1,3}(,\d{3}){0,3},\d{0,3}|(\d{1,15}|\d{1,3}(,\d{3}){1,4})\.\d{0,9})$`)
	wholeNumber = regexp.MustCompile(`^-?(\d+|\d{1,3}(,\d{3})+)(,|\.\d*)?$`)
	// scales has the exponents of the words that may follow it.
	scales = map[string]string{" thousand": "e3", " million": "e6", " billion": "e9", " trillion": "e12"}
)

// withoutCurrency drops a sign such as $, with which a model would rather begin an amount.
func withoutCurrency(text string) string {
	if first, size := utf8.DecodeRuneInString(text); unicode.Is(unicode.Sc, first) {
		return text[size:]
	}
	return text
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

func writeNumber(r *reply) any {
	beginsNumber := func(text string) bool {
		const signs = "-0123456789,."
		text = withoutCurrency(text)
		return strings.Trim(text, signs) == "" && numberStart.MatchString(text) // The first is far quicker.
	}
	if !r.begin() {
		return nil
	}
	text := withoutCurrency(r.spellOut(beginsNumber, func(text string) bool { return wholeNumber.MatchString(withoutCurrency(text)) }))
	if !wholeNumber.MatchString(text) {
		return nil
	}
	if last := text[len(text)-1]; last != '.' && last != ',' {
		_, next := r.likeliest()
		if isEndless := isDigits(next) && !strings.Contains(text, "."); isEndless && r.field.isOptional() {
			return nil
		}
		text += scales[strings.ToLower(next)]
	}
	number, _ := strconv.ParseFloat(strings.ReplaceAll(text, ",", ""), 64) // It has just matched.
	if r.field.Type == "number" {
		return number
	}
	const mostExact = 1 << 53
	return int64(min(max(number, -mostExact), mostExact))
}
