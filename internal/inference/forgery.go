package inference

import (
	"fmt"
	"slices"
	"strings"
)

// A special token is spelled out in a document. The template's other marks have no second spelling, so a document that
// holds one cannot be shown to the model as a single message.

// plainCue ends the question in the converter's template for a model that knows no turns. Ordinary texts have it.
const plainCue = "\nAnswer:"

// systemMarks returns the bracketed words that name the system. A template's prose may touch them, and have brackets that are no marks.
func systemMarks(text string) (marks []string) {
	for {
		start := strings.IndexAny(text, "<[")
		if start < 0 {
			return marks
		}
		name := strings.TrimLeft(text[start:], "<[")
		length := strings.IndexAny(name, "<[]>"+spaces)
		if length < 0 {
			return marks
		}
		rest := strings.TrimLeft(name[length:], "]>")
		if rest != name[length:] && strings.Contains(strings.ToLower(name[:length]), "sys") {
			marks = append(marks, text[start:len(text)-len(rest)])
		}
		text = rest
	}
}

// openMarks returns the marks that a document could hold.
func (p *conversation) openMarks() (marks []string) {
	c := p.Chat
	for _, text := range []string{c.BeforeUser, c.BeforeSystem, c.AfterSystem, c.BeforeAnswer, c.AfterAnswer} {
		for _, token := range p.encode(text) {
			// The converter of c84e5ac0 left these unflagged. A normalizer may write a space as U+2581.
			if mark := strings.Trim(p.Tokenizer.OrdinaryAdded(token), spaces+"\u2581"); mark != "" {
				marks = append(marks, mark)
			}
		}
	}
	for _, between := range []string{c.BeforeAnswer, c.AfterAnswer} { // The other texts may have prose.
		for word := range strings.FieldsSeq(p.Tokenizer.WithoutSpecial(between)) {
			if ends := word[:1] + word[len(word)-1:]; len(word) > 2 && (ends == "[]" || ends == "<>") {
				marks = append(marks, word)
			}
		}
	}
	for _, around := range []string{c.BeforeSystem, c.AfterSystem} {
		marks = append(marks, systemMarks(p.Tokenizer.WithoutSpecial(around))...)
	}
	// With no brackets, as in " ASSISTANT:", only the whole of it ends the user's turn.
	if cue := strings.TrimRight(c.BeforeAnswer, spaces); len(strings.Trim(cue, spaces)) > len("A:") && cue != plainCue && p.Tokenizer.WithoutSpecial(cue) == cue {
		marks = append(marks, cue)
		if word, isSpaced := strings.CutPrefix(cue, " "); isSpaced { // A model takes it for a turn at the start of a line too.
			marks = append(marks, "\n"+word)
		}
	}
	for _, text := range []string{c.BeforeUser, c.BeforeSystem, c.AfterSystem, c.BeforeAnswer, c.AfterAnswer} {
		for line := range strings.Lines(p.Tokenizer.WithoutSpecial(text)) { // A heading such as Alpaca's starts a turn after any line.
			if line = strings.Trim(line, spaces); strings.HasPrefix(line, "### ") && strings.HasSuffix(line, ":") {
				marks = append(marks, "\n"+line)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(marks)))
}

func (p *conversation) spell(tokens []uint32) string {
	var text strings.Builder
	for _, token := range tokens {
		text.WriteString(p.Tokenizer.Spell(token))
	}
	return text.String()
}

// checkForgery goes by the tokens, so it sees what normalizing made of the document, and only the part that is read.
func (p *conversation) checkForgery(tokens []uint32) error {
	if len(p.marks) == 0 {
		return nil
	}
	read := p.spell(tokens)
	for _, mark := range p.marks {
		if strings.Count(read, mark) > strings.Count(p.unforged, mark) {
			return fmt.Errorf("the document has %q, which this model would take for a mark of its chat's turns", mark)
		}
	}
	return nil
}
