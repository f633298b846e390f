package inference

import (
	"fmt"
	"slices"

	"capline/internal/proto/included"
)

// A survey asks a language model several questions about a document. Each conversation begins with the same tokens, up to
// the document's end, so the decoder reads those once. No question sees another, or its answer.
type survey struct {
	params params
	items  []item
	// first is the item whose label is the row's, or -1.
	first int
	// prompts are all that may place a column, and placed the names that they do.
	prompts, placed []string
}

// An item is a field, ready to be asked. A field with labels has only a chooser, and any other only a writer.
type item struct {
	field
	chooser *prompter
	writer  *writer
}

func (i item) conversation() *conversation {
	if i.chooser != nil {
		return &i.chooser.conversation
	}
	return &i.writer.conversation
}

func newSurvey(model *contents, given params) (*survey, error) {
	s := &survey{params: given, first: slices.IndexFunc(given.Fields, field.isChosen), prompts: []string{given.Prompt}}
	for _, f := range given.Fields {
		asked := params{System: given.System, Prompt: given.Prompt + "\n\n" + f.asked(), Long: given.Long}
		next := item{field: f}
		var err error
		if f.isChosen() {
			asked.Labels = f.answers()
			next.chooser, err = newPrompter(model, asked)
		} else {
			next.writer, err = newWriter(model, asked, f)
		}
		if err != nil {
			return nil, fmt.Errorf("field %q: %w", f.Name, err)
		}
		s.items, s.prompts = append(s.items, next), append(s.prompts, f.Prompt)
	}
	s.placed = namesIn(s.prompts...)
	return s, nil
}

func (s *survey) labels() []string {
	if s.first < 0 {
		return []string{"answered"}
	}
	return append(slices.Clone(s.items[s.first].Labels), none)
}

// columns do not depend on "long", so that a run with windows can complete one without.
func (s *survey) columns() (all []column) {
	for n, i := range s.items {
		for _, c := range i.columns(s.params.Scores) {
			value := c.value
			c.value = func(a answer) any { return value(a.fields[n]) }
			all = append(all, c)
		}
	}
	return all
}

func (i item) columns(withAllScores bool) []column {
	if i.writer != nil {
		return i.writer.columns()
	}
	label := column{name: i.Name, kind: "text", bytes: max(longestJSON(i.Labels), len(",false")), value: func(a answer) any {
		switch {
		case a.label == len(i.Labels):
			return nil
		case i.Type == booleanType:
			return a.label == 0
		}
		return i.Labels[a.label]
	}}
	if i.Type == booleanType {
		label.kind = booleanType
	}
	return append([]column{label}, scoreColumns(i.Name+"_", len(i.answers()), withAllScores, true)...)
}

func (s *survey) choices() (choices []choice) {
	for _, i := range s.items {
		if i.isChosen() {
			labels := slices.Concat(i.Labels, i.answers()[len(i.Labels):])
			choices = append(choices, choiceOf(i.Name, i.Name+"_", labels, s.params))
		}
	}
	return choices
}

// passes is the most work on a window, in readings of as many tokens as the model can take.
func (s *survey) passes() float64 {
	const stepCost = 8 // A token that is read alone fetches all of the weights for itself.
	tokens := 0
	for _, i := range s.items {
		steps := i.MaxTokens
		if i.chooser != nil {
			steps = len(slices.Concat(i.chooser.answers...))
		}
		tokens += len(i.conversation().closing) + stepCost*steps
	}
	return 1 + float64(tokens)/float64(s.items[0].conversation().Decoder.Tokens)
}

func (s *survey) given(columns included.Columns) (task, error) {
	for _, name := range s.placed {
		if _, found := columns[name]; !found {
			return nil, fmt.Errorf("the prompt places {%s}, and the document has no such column", name)
		}
	}
	filled, heading := *s, headingOf(columns, s.prompts...)
	filled.items = slices.Clone(s.items)
	shared := new(tokenized)
	for n := range filled.items {
		i := &filled.items[n]
		if i.chooser != nil {
			i.chooser = new(*i.chooser)
		} else {
			i.writer = new(*i.writer)
		}
		q, err := i.conversation().filled(func(text string) string { return fillAll(text, columns) }, heading)
		if err != nil {
			return nil, err
		}
		q.shared = shared
		*i.conversation() = q
	}
	return &filled, nil
}

func (s *survey) fits(text string) bool {
	return !slices.ContainsFunc(s.items, func(i item) bool { return !i.conversation().fits(text) })
}

// run shows every question the same text, which it cuts itself.
func (s *survey) run(text string) (a answer) {
	if s.params.Long == cutLong && !s.fits(text) {
		text, a.truncated = text[:longestFit(text, s.fits, usualWindowBytes)], true
	}
	for _, i := range s.items {
		var one answer
		if i.chooser != nil {
			one = runChecked(i.chooser, text)
		} else {
			one = i.writer.run(text)
		}
		if one.err != nil {
			return one
		}
		a.fields = append(a.fields, one)
	}
	return s.labelled(a)
}

func (s *survey) labelled(a answer) answer {
	a.tokens = a.fields[0].tokens
	if s.first >= 0 {
		a.label = a.fields[s.first].label
	}
	return a
}

func (s *survey) merge(windows []answer) (a answer) {
	for n, i := range s.items {
		var answers []answer
		for _, w := range windows {
			one := w.fields[n]
			one.at += w.at
			answers = append(answers, one)
		}
		if i.chooser != nil {
			a.fields = append(a.fields, i.Wins.winner(i.Labels, answers))
		} else {
			a.fields = append(a.fields, i.writer.merge(answers))
		}
	}
	return s.labelled(a)
}
