package tokenizer

import (
	"strings"
	"unicode"
)

// addedTokens are found whole, before the text is split into words.
type addedTokens struct {
	// Tokens has the longest first.
	Tokens []addedToken

	byFirstByte [256][]*addedToken
}

type addedToken struct {
	Text    string
	ID      uint32
	Special bool
	// A token may take the white space on either side of it.
	TakesLeft, TakesRight bool
}

func (a *addedTokens) open() {
	for i := range a.Tokens {
		first := a.Tokens[i].Text[0]
		a.byFirstByte[first] = append(a.byFirstByte[first], &a.Tokens[i])
	}
}

// find returns the next token at or after from. If there is none, its span is the empty one at the end of the text.
func (a *addedTokens) find(text string, from int, plain Span) (*addedToken, Span) {
	for at := from; at < len(text) && len(a.Tokens) > 0; at++ {
		for _, token := range a.byFirstByte[text[at]] {
			span := Span{at, at + len(token.Text)}
			if !strings.HasPrefix(text[at:], token.Text) || token.Special && span.Start < plain.End && plain.Start < span.End {
				continue
			}
			if token.TakesLeft {
				span.Start = from + len(strings.TrimRightFunc(text[from:at], unicode.IsSpace))
			}
			if token.TakesRight {
				span.End = len(text) - len(strings.TrimLeftFunc(text[span.End:], unicode.IsSpace))
			}
			return token, span
		}
	}
	return nil, Span{len(text), len(text)}
}
