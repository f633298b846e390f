package inference

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/encoding"
	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// params are what --params gives.
type params struct {
	Prompt string   `json:"prompt"`
	System string   `json:"system"`
	Labels []string `json:"labels"`
	Reason bool     `json:"reason"`
	// Scores adds every label's score to a row.
	Scores bool `json:"scores"`
	// TokenChecksum adds a checksum of the tokens that the model read, by which the converter checks the tokenizer.
	TokenChecksum bool `json:"token_checksum"`
	// Fields are several questions about one reading of the document. A Schema is another spelling of them.
	Fields []field         `json:"fields"`
	Schema json.RawMessage `json:"schema"`
	// Long says what becomes of a document that does not fit, and Wins which window's label it then gets.
	Long       string  `json:"long"`
	MaxWindows int     `json:"max_windows"`
	Wins       ranking `json:"wins"`
}

const (
	placeholder    = "{document}"
	mostLabels     = 64
	mostLabelBytes = 255
)

func parseParams(raw []byte, task string) (p params, err error) {
	// A document's bad byte costs one letter of it. Here it would change the question, or a label, for them all.
	if raw, _, err = transform.Bytes(transform.Chain(encodings.BOMOverride(transform.Nop), encoding.UTF8Validator), raw); err != nil {
		return p, errors.New("the parameters are not valid text: save the file as UTF-8")
	}
	if len(raw) > 0 {
		if p, err = decodeParams(raw); err != nil {
			return p, err
		}
	}
	if err := p.settleLong(); err != nil {
		return p, err
	}
	switch {
	case task == "prompt" && p.Fields != nil:
		return p, p.settleFields()
	case task == "prompt":
		return p, p.checkPrompt()
	case p.Prompt != "" || p.System != "" || p.Labels != nil || p.Reason || p.Fields != nil:
		return p, fmt.Errorf("this model was converted to %s, and takes no prompt, labels, reason or fields", task)
	case task == "embed" && (p.Scores || p.Wins != nil):
		return p, errors.New(`this model was converted to embed, and gives no scores, and no label that "wins"`)
	}
	return p, nil
}

// decodeParams turns any schema into fields.
func decodeParams(raw []byte) (p params, err error) {
	if isSchema(raw) {
		p.Schema = raw
	} else if err := decodeKnown(raw, &p); err != nil {
		return p, fmt.Errorf("the parameters must be a JSON object with known keys: %w", err)
	}
	if !json.Valid(raw) {
		return p, errors.New("the parameters must be one JSON object, with nothing after it")
	}
	if key, found := repeatedKey(raw); found {
		return p, fmt.Errorf("the parameters have the key %q more than once", key)
	}
	if p.Schema != nil && p.Fields != nil {
		return p, errors.New(`"schema" is another spelling of "fields": give only one`)
	}
	if p.Schema != nil {
		p.Fields, err = fieldsOfSchema(p.Schema)
	}
	return p, err
}

func decodeKnown(raw []byte, into any) error {
	in := json.NewDecoder(bytes.NewReader(raw))
	in.DisallowUnknownFields()
	return in.Decode(into)
}

// A member is a key of an object with its value, or an array's value.
type member struct {
	key   string
	value json.RawMessage
}

// membersOf keeps their order. It takes valid JSON, and finds none in a string or a number.
func membersOf(value []byte) (members []member) {
	in := json.NewDecoder(bytes.NewReader(value))
	opening, _ := in.Token()
	for (opening == json.Delim('{') || opening == json.Delim('[')) && in.More() {
		var m member
		if opening == json.Delim('{') {
			token, _ := in.Token()
			m.key, _ = token.(string)
		}
		_ = in.Decode(&m.value)
		members = append(members, m)
	}
	return members
}

// repeatedKey searches valid JSON. Its decoder ignores the case of keys, and would take the last value in silence.
func repeatedKey(value []byte) (key string, found bool) {
	members := membersOf(value)
	for i, m := range members {
		if m.key != "" && slices.ContainsFunc(members[:i], func(earlier member) bool { return strings.EqualFold(earlier.key, m.key) }) {
			return m.key, true
		}
		if key, found = repeatedKey(m.value); found {
			return key, true
		}
	}
	return "", false
}

func (p params) checkPrompt() error {
	switch {
	case strings.TrimSpace(p.Prompt) == "":
		return errors.New(`this model needs a prompt: give --params FILE, with {"prompt": "Is this spam? {document}", "labels": ["Yes", "No"]}`)
	case strings.Count(p.Prompt, placeholder) > 1 || strings.Contains(p.System, placeholder):
		return errors.New(placeholder + ` may stand only once, in "prompt"`)
	}
	return cmp.Or(checkLabels(p.Labels), p.Wins.check(p.Labels, p.Long))
}

func checkLabels(labels []string) error {
	if len(labels) < 2 || len(labels) > mostLabels {
		return fmt.Errorf(`"labels" must list 2 to %d answers to the prompt`, mostLabels)
	}
	for i, label := range labels {
		if label == "" || len(label) > mostLabelBytes || label != strings.TrimSpace(label) || strings.ContainsFunc(label, unicode.IsControl) {
			return fmt.Errorf("label %d must be 1 to %d bytes, with no control characters, and no space at either end", i+1, mostLabelBytes)
		}
		if slices.Contains(labels[:i], label) {
			return fmt.Errorf("label %d repeats an earlier one", i+1)
		}
	}
	return nil
}
