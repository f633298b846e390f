package inference

import (
	"cmp"
	"slices"
	"strings"
)

// A writer has a language model write the answer to a field's question, in the form of its type.
type writer struct {
	conversation
	field field
	form  form
	// noneBegins is the first token of the reply that means no answer, and lead has the tokens of the form's.
	noneBegins uint32
	lead       []uint32
	// weighs tells that windows' answers are compared by their likelihood.
	weighs bool
	// bytes is the room for an answer in JSON.
	bytes int
}

const (
	// tokenBytes is the room for each token of an answer. English has about five.
	tokenBytes = 8
	// windowsOfList is how many windows' longest lists a document's has room for.
	windowsOfList = 4
)

func newWriter(model *contents, asked params, f field) (*writer, error) {
	w := &writer{field: f, form: forms[f.Type], bytes: len(`,[""]`+ellipsis) + tokenBytes*f.MaxTokens}
	if err := w.layOut(model, asked.System, asked.Prompt); err != nil {
		return nil, err
	}
	if f.Type == listType && asked.Long == inWindows {
		w.bytes *= windowsOfList
	}
	if f.Type == "date" {
		dayStarts()
	}
	w.weighs = asked.Long == inWindows && f.Type != listType && f.Wins[0] == surestWins
	w.ending = strings.TrimRight(w.Chat.BeforeAnswer, " ") // A space belongs to the word that follows it.
	w.closing = w.encode(w.after + w.ending)
	w.noneBegins = w.reply(none)[0]
	if w.form.lead != "" {
		w.lead = w.reply(w.form.lead)
	}
	return w, w.prepare(len(w.lead) + f.MaxTokens)
}

// reply returns the tokens of a reply that begins with a text.
func (w *writer) reply(text string) []uint32 {
	whole := w.encode(w.after + w.Chat.BeforeAnswer + text)
	return whole[min(sharedLength(w.closing, whole), len(whole)-1):]
}

func (w *writer) columns() []column {
	columns := []column{{name: w.field.Name, kind: w.form.kind, bytes: w.bytes, value: func(a answer) any { return a.value }}}
	if w.field.Type != quoteType {
		return columns
	}
	return append(columns, column{name: w.field.Name + "_at", kind: "integer", bytes: placeBytes, value: func(a answer) any {
		if a.value == nil {
			return nil
		}
		return a.at
	}})
}

func (w *writer) run(text string) (a answer) {
	a.tokens, a.truncated = w.tokenize(text)
	if a.err = w.checkForgery(a.tokens); a.err != nil {
		return a
	}
	r := &reply{writer: w, model: &w.Decoder, tokens: slices.Clone(a.tokens), document: text}
	a.value = w.form.write(r)
	a.at, a.likelihood, a.err = r.at, r.likelihood(), r.err
	return a
}

// merge passes over the windows that have no answer.
func (w *writer) merge(windows []answer) answer {
	found := slices.DeleteFunc(slices.Clone(windows), func(a answer) bool { return a.value == nil || a.value == "" })
	switch {
	case len(found) == 0:
		return windows[0]
	case w.field.Type == listType:
		var items []string
		for _, a := range found {
			items = append(items, a.value.([]string)...)
		}
		found[0].value = fitList(items, w.bytes)
	case w.field.Wins[0] == lastWins:
		return found[len(found)-1]
	case w.field.Wins[0] == surestWins:
		return slices.MaxFunc(found, func(a, b answer) int { return cmp.Compare(a.likelihood, b.likelihood) })
	}
	return found[0]
}
