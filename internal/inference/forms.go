package inference

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A form is how a model writes the answers of one type, so that each is valid whatever its weights.
type form struct {
	// kind is its column's type.
	kind string
	// hint follows the question, and lead begins the reply for the model.
	hint, lead string
	// tokens is the most that an answer takes, or zero if the field says.
	tokens int
	// write returns nil for no answer.
	write func(*reply) any
}

const (
	listType  = "list"
	quoteType = "quote"
	ellipsis  = "…"
)

var forms = map[string]form{
	"text":    {kind: "text", write: writeText},
	listType:  {kind: "texts", hint: " Answer with a JSON list of strings.", lead: `["`, write: writeList},
	quoteType: {kind: "text", hint: " Answer with the exact words of the document.", lead: `"`, write: writeQuote},
	"date":    {kind: "date", hint: " Answer with only the date.", lead: "Date:", tokens: len(" September 30, 2000"), write: writeDate},
	"number":  {kind: "number", lead: "The answer is", tokens: numberTokens, write: writeNumber},
	"integer": {kind: "integer", lead: "The answer is", tokens: numberTokens, write: writeNumber},
}

func writeText(r *reply) any {
	ending := ""
	if r.writeFreely(func() bool { return false }) {
		ending = ellipsis
	}
	text := fitLine(r.text, ending, r.bytes-len(`,""`))
	if r.field.isOptional() && meansNone(text) {
		return nil
	}
	return text
}

func meansNone(text string) bool { return text == "" || strings.TrimRight(text, ".") == none }

// oneLine makes valid text with single spaces, and no control characters.
func oneLine(text string) string {
	isGap := func(c rune) bool { return unicode.IsSpace(c) || unicode.IsControl(c) }
	return strings.Join(strings.FieldsFunc(strings.ToValidUTF8(text, ""), isGap), " ")
}

// fitLine makes one line that takes at most room between JSON's quotes. If it must shorten that, it ends with an ellipsis.
func fitLine(text, ending string, room int) string {
	text = oneLine(text)
	if end := fitJSON(text, room-len(ellipsis)); end < len(text) {
		return text[:end] + ellipsis
	}
	return text + ending
}

// fitJSON returns the length of a beginning of a valid text that takes at most room between JSON's quotes.
func fitJSON(text string, room int) int {
	for at, c := range text {
		switch {
		case strings.ContainsRune("\"\\\n\r\t", c):
			room -= len(`\n`)
		case c < ' ' || c == '\u2028' || c == '\u2029':
			room -= len(`\u0000`)
		default:
			room -= utf8.RuneLen(c)
		}
		if room < 0 {
			return at
		}
	}
	return len(text)
}

func writeList(r *reply) any {
	if !r.begin() {
		return nil
	}
	var items []string
	isCut := r.writeFreely(func() (isDone bool) {
		items, isDone = itemsOf(r.form.lead + r.text)
		return isDone
	})
	if isCut {
		items = append(items, ellipsis)
	}
	if items = fitList(items, r.bytes); len(items) == 0 && r.field.isOptional() {
		return nil
	}
	return items
}

// listPart matches a whole string of JSON, the start of one, or the end of the list.
var listPart = regexp.MustCompile(`(?s)"((?:[^"\\]|\\.)*)("?)|\]`)

// itemsOf returns the whole items of a list that is being written. It is done at its end, and at an item that it has had.
func itemsOf(text string) (items []string, isDone bool) {
	for _, part := range listPart.FindAllStringSubmatch(text, -1) {
		if part[2] == "" {
			return items, part[0] == "]"
		}
		item, err := strconv.Unquote(part[0])
		if err != nil {
			item = part[1]
		}
		if item = oneLine(item); hasItem(items, item) {
			return items, true
		}
		items = append(items, item)
	}
	return items, false
}

func hasItem(items []string, item string) bool {
	return slices.ContainsFunc(items, func(other string) bool { return strings.EqualFold(other, item) })
}

// fitList has each item once, in at most room. If any were left out, here or before, its last item is an ellipsis.
func fitList(items []string, room int) []string {
	kept, isCut := []string{}, false
	room -= len(`,[""]` + ellipsis)
	for _, item := range items {
		switch {
		case meansNone(item) || hasItem(kept, item):
		case item == ellipsis || jsonBytes(item) > room:
			isCut = true
		default:
			kept, room = append(kept, item), room-jsonBytes(item)
		}
	}
	if isCut {
		return append(kept, ellipsis)
	}
	return kept
}
