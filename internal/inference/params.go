package inference

import (
	"bytes"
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
		in := json.NewDecoder(bytes.NewReader(raw))
		in.DisallowUnknownFields()
		if err := in.Decode(&p); err != nil {
			return p, fmt.Errorf("the parameters must be a JSON object with known keys: %w", err)
		} else if !json.Valid(raw) {
			return p, errors.New("the parameters must be one JSON object, with nothing after it")
		} else if key, found := repeatedKey(raw); found {
			return p, fmt.Errorf("the parameters have the key %q more than once", key)
		}
	}
	switch {
	case task == "prompt":
		return p, p.checkPrompt()
	case p.Prompt != "" || p.System != "" || p.Labels != nil || p.Reason:
		return p, fmt.Errorf("this model was converted to %s, and takes no prompt, labels or reason", task)
	case task == "embed" && p.Scores:
		return p, errors.New("this model was converted to embed, and gives no scores")
	}
	return p, nil
}

// repeatedKey searches a valid object. Its decoder ignores the case of keys, and would take the last value in silence.
func repeatedKey(object []byte) (key string, found bool) {
	var keys []string
	in := json.NewDecoder(bytes.NewReader(object))
	for _, _ = in.Token(); in.More() && !found; _ = in.Decode(new(json.RawMessage)) {
		token, _ := in.Token()
		key, _ = token.(string)
		found = slices.ContainsFunc(keys, func(earlier string) bool { return strings.EqualFold(earlier, key) })
		keys = append(keys, key)
	}
	return key, found
}

func (p params) checkPrompt() error {
	switch {
	case strings.TrimSpace(p.Prompt) == "":
		return errors.New(`this model needs a prompt: give --params FILE, with {"prompt": "Is this spam? {document}", "labels": ["Yes", "No"]}`)
	case strings.Count(p.Prompt, placeholder) > 1 || strings.Contains(p.System, placeholder):
		return errors.New(placeholder + ` may stand only once, in "prompt"`)
	case len(p.Labels) < 2 || len(p.Labels) > mostLabels:
		return fmt.Errorf(`"labels" must list 2 to %d answers to the prompt`, mostLabels)
	}
	for i, label := range p.Labels {
		if label == "" || len(label) > mostLabelBytes || label != strings.TrimSpace(label) || strings.ContainsFunc(label, unicode.IsControl) {
			return fmt.Errorf("label %d must be 1 to %d bytes, with no control characters, and no space at either end", i+1, mostLabelBytes)
		}
		if slices.Contains(p.Labels[:i], label) {
			return fmt.Errorf("label %d repeats an earlier one", i+1)
		}
	}
	return nil
}
