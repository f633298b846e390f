package inference

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A field is one question about a document, and the column of its answers.
type field struct {
	Name      string   `json:"name"`
	Prompt    string   `json:"prompt"`
	Type      string   `json:"type"`
	Labels    []string `json:"labels"`
	MaxTokens int      `json:"max_tokens"`
	// Optional lets the model say that the document has no answer. That is the default, but for a label or a boolean.
	Optional *bool `json:"optional"`
	// Wins has labels, or for a written answer the rule that picks its window.
	Wins ranking `json:"wins"`
}

// The types that are chosen from a list. Those that are written are in forms.
const (
	labelType   = "label"
	booleanType = "boolean"
)

// The rules that pick the window of a written answer.
const (
	surestWins = "surest"
	firstWins  = "first"
	lastWins   = "last"
)

const (
	// none is how a model says that a document has no answer.
	none             = "None"
	usualTokens      = 64
	mostAnswerTokens = 1024
)

// fieldName leaves room for "_scores" in the name of a column.
var fieldName = regexp.MustCompile(`^[a-z][a-z0-9_]{0,32}$`)

func (f field) isChosen() bool { return f.Type == labelType || f.Type == booleanType }

func (f field) isOptional() bool { return *cmp.Or(f.Optional, new(!f.isChosen())) }

// settleFields checks the parameters of a survey, and fills in their defaults.
func (p *params) settleFields() error {
	switch {
	case len(p.Fields) == 0:
		return errors.New(`"fields" must list at least one question`)
	case p.Labels != nil || p.Wins != nil:
		return errors.New(`with "fields", "labels" and "wins" belong in a field`)
	case p.Reason:
		return errors.New(`with "fields", ask for a reason in a field of the type "text" or "quote"`)
	case strings.Count(p.Prompt, placeholder) > 1 || strings.Contains(p.System, placeholder):
		return errors.New(placeholder + ` may stand only once, in "prompt"`)
	case len(namesIn(p.System)) > 0:
		return fmt.Errorf(`"system" has {%s}, and is the same for every document: place columns in a prompt, and write a brace as {{ or }}`, namesIn(p.System)[0])
	}
	p.System = fillAll(p.System, nil)
	if !strings.Contains(p.Prompt, placeholder) {
		p.Prompt = strings.TrimLeft(p.Prompt+"\n\n", "\n") + placeholder
	}
	for i := range p.Fields {
		f := &p.Fields[i]
		if !fieldName.MatchString(f.Name) {
			return fmt.Errorf("the name of field %d, %q, must be a lower-case letter, and up to 32 more or digits or _", i+1, f.Name)
		}
		if err := f.settle(p.Long); err != nil {
			return fmt.Errorf("field %q: %w", f.Name, err)
		}
	}
	return nil
}

func (f *field) settle(long string) error {
	form, isWritten := forms[f.Type]
	switch {
	case strings.TrimSpace(f.Prompt) == "":
		return errors.New(`it needs a "prompt", which is its question`)
	case strings.Contains(f.Prompt, placeholder):
		return errors.New(`the document is read once, before every question, so ` + placeholder + ` belongs in the "prompt" beside "fields"`)
	case !isWritten && !f.isChosen():
		return fmt.Errorf(`"type" must be label, boolean, text, list, quote, date, number or integer, not %q`, f.Type)
	case f.Labels != nil && f.Type != labelType:
		return errors.New(`only the type "label" has "labels"`)
	case f.MaxTokens != 0 && (!isWritten || form.tokens > 0):
		return errors.New(`only the types text, list and quote have "max_tokens"`)
	case f.MaxTokens < 0 || f.MaxTokens > mostAnswerTokens:
		return fmt.Errorf(`"max_tokens" must be 1 to %d`, mostAnswerTokens)
	case isWritten:
		f.MaxTokens = cmp.Or(f.MaxTokens, form.tokens, usualTokens)
		return f.settleRule()
	case f.Type == booleanType:
		f.Labels = []string{"true", "false"}
		if f.Wins == nil {
			f.Wins = f.Labels[:1]
		}
	}
	if f.isOptional() && slices.Contains(f.Labels, none) {
		return fmt.Errorf(`it is optional, so the label %q would mean no answer: leave that out`, none)
	}
	if err := checkLabels(f.Labels); err != nil {
		return err
	}
	return f.Wins.check(f.Labels, long)
}

func (f *field) settleRule() error {
	switch {
	case f.Wins == nil:
		f.Wins = ranking{surestWins}
	case f.Type == listType:
		return errors.New(`a list has the items of all windows, so none "wins"`)
	case len(f.Wins) != 1 || !slices.Contains([]string{surestWins, firstWins, lastWins}, f.Wins[0]):
		return fmt.Errorf(`"wins" must be %q, %q or %q`, surestWins, firstWins, lastWins)
	}
	return nil
}

// answers are what a model may reply to a question that has labels.
func (f field) answers() []string {
	answers := slices.Clone(f.Labels)
	if f.Type == booleanType {
		answers = []string{"Yes", "No"}
	}
	if f.isOptional() {
		answers = append(answers, none)
	}
	return answers
}

// asked is the question, and how to answer it.
func (f field) asked() string {
	hint := forms[f.Type].hint
	if f.isChosen() {
		answers := f.answers()[:len(f.Labels)]
		if slices.ContainsFunc(answers, func(answer string) bool { return !hasWord(f.Prompt, answer) }) {
			last := len(answers) - 1
			hint = " Answer " + strings.Join(answers[:last], ", ") + " or " + answers[last] + "."
		}
	}
	if f.isOptional() {
		hint += " If the document does not say, answer " + none + "."
	}
	return strings.TrimSpace(f.Prompt) + strings.NewReplacer("{", "{{", "}", "}}").Replace(hint)
}

func hasWord(text, word string) bool {
	return regexp.MustCompile(`(^|[^\pL\pN])` + regexp.QuoteMeta(word) + `($|[^\pL\pN])`).MatchString(text)
}
