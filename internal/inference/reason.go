package inference

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	whyQuestion = "Why? Answer in one short sentence."
	// because begins the reply for the model. A small one would otherwise just repeat its label.
	because = "Because"
	// A reason has at most reasonTokens, and takes at most reasonBytes in JSON.
	reasonTokens = 48
	reasonBytes  = 256
	ellipsis     = "…"
)

// explain asks the model why it gave an answer, and takes its likeliest token each time, up to the end of a line.
func (p *prompter) explain(question, answer []uint32) string {
	tokens, text := slices.Concat(question, answer, p.why), because
	for range reasonTokens {
		next := uint32(highest(p.Decoder.predict(tokens)))
		if slices.Contains(p.Chat.Ends, next) {
			return fitReason(text, "")
		}
		tokens, text = append(tokens, next), strings.TrimLeft(text+p.Tokenizer.Spell(next), " \r\n")
		if line, _, ended := strings.Cut(text, "\n"); ended {
			return fitReason(line, "")
		}
	}
	return fitReason(text, ellipsis)
}

// fitReason makes valid text on one line, with no control characters. If it must shorten that, it ends with an ellipsis.
func fitReason(text, ending string) string {
	isGap := func(c rune) bool { return unicode.IsSpace(c) || unicode.IsControl(c) }
	text = strings.Join(strings.FieldsFunc(strings.ToValidUTF8(text, ""), isGap), " ")
	size := len(ellipsis)
	for at, c := range text {
		if size += utf8.RuneLen(c); c == '"' || c == '\\' {
			size++
		}
		if size > reasonBytes {
			return text[:at] + ellipsis
		}
	}
	return text + ending
}
