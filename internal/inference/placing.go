package inference

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"capline/internal/proto/included"
)

// A prompt places a column as {Name}. All are filled in one pass, so a value that has braces stays text.

// braces matches a doubled brace, which stands for one under "fields", or a name in braces. JSON's objects are neither.
var braces = regexp.MustCompile(`\{\{|\}\}|\{[^{}"'\s][^{}"\n]*\}`)

func isEscape(match string) bool { return match == "{{" || match == "}}" }

// namesIn returns the names that some prompts have in braces, sorted, but for the document's.
func namesIn(prompts ...string) (names []string) {
	for _, match := range braces.FindAllString(strings.Join(prompts, "\n"), -1) {
		if !isEscape(match) && match != placeholder {
			names = append(names, match[1:len(match)-1])
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// fillAll takes a text whose names are all columns.
func fillAll(text string, columns included.Columns) string {
	return braces.ReplaceAllStringFunc(text, func(match string) string {
		if isEscape(match) {
			return match[:1]
		}
		return columns[match[1:len(match)-1]]
	})
}

// fillKnown leaves all other braces as they are.
func fillKnown(text string, columns included.Columns) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(columns)) {
		pairs = append(pairs, "{"+name+"}", columns[name])
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

// headingOf has a line for each column that has a value, and that no prompt places.
func headingOf(columns included.Columns, prompts ...string) (heading string) {
	for _, name := range slices.Sorted(maps.Keys(columns)) {
		isPlaced := slices.ContainsFunc(prompts, func(prompt string) bool { return strings.Contains(prompt, "{"+name+"}") })
		if value := oneLine(columns[name]); value != "" && !isPlaced {
			heading += name + ": " + value + "\n"
		}
	}
	if heading == "" {
		return ""
	}
	return heading + "\n"
}

// headed is an encoder that reads a heading above each text.
type headed struct {
	model   *contents
	heading string
}

func (h headed) under(columns included.Columns) (headed, error) {
	if h.heading = headingOf(columns); h.heading == "" {
		return h, nil
	}
	if tokens, _ := h.tokenize(""); len(tokens)+leastDocument > h.model.Encoder.Tokens {
		return h, errTooLong
	}
	return h, nil
}

func (h headed) tokenize(text string) (tokens []uint32, truncated bool) {
	return h.model.Encoder.tokenize(h.heading + text)
}

func (h headed) fits(text string) bool {
	_, truncated := h.tokenize(text)
	return !truncated
}
