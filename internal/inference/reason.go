package inference

import (
	"slices"
	"strings"
)

const (
	whyQuestion = "Why? Answer in one short sentence."
	// because begins the reply for the model. A small one would otherwise just repeat its label.
	because = "Because"
	// A reason has at most reasonTokens, and takes at most reasonBytes in JSON.
	reasonTokens = 48
	reasonBytes  = 256
)

// explain asks the model why it gave an answer, and takes its likeliest token each time, up to the end of a line.
func (p *prompter) explain(question, answer []uint32) string {
	tokens, text := slices.Concat(question, answer, p.why), because
	for range reasonTokens {
		next := p.Decoder.best(tokens, nil)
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

func fitReason(text, ending string) string { return fitLine(text, ending, reasonBytes) }
