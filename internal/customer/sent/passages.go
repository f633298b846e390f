package sent

import (
	"bytes"
	"context"
	"encoding/json"
	"sync"
	"unicode"
	"unicode/utf8"

	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A passage is PassageBytes of a text's letters and digits, in lower case, which is about forty words of English.
const (
	PassageBytes = 200
	halfPassage  = PassageBytes / 2
)

// Passages are all that a function's parameters have.
type Passages struct{ wholes, halves map[string]bool }

// PassagesOf reads the parameters as text, and also as JSON, whose escapes would hide a passage.
func PassagesOf(params []byte) Passages {
	p := Passages{map[string]bool{}, map[string]bool{}}
	p.add(params)
	for tokens := json.NewDecoder(bytes.NewReader(asText(params))); ; {
		token, err := tokens.Token()
		if err != nil {
			return p
		} else if text, isText := token.(string); isText {
			p.add([]byte(text))
		}
	}
}

func (p Passages) add(text []byte) {
	for rest := string(alphanumerics(text)); len(rest) >= halfPassage; rest = rest[1:] {
		if p.halves[rest[:halfPassage]] = true; len(rest) >= PassageBytes {
			p.wholes[rest[:PassageBytes]] = true
		}
	}
}

func asText(raw []byte) []byte {
	text, _, _ := transform.Bytes(encodings.BOMOverride(transform.Nop), raw) // It replaces what it cannot decode.
	return text
}

func alphanumerics(text []byte) []byte {
	out := make([]byte, 0, len(text))
	for _, c := range string(asText(text)) {
		if unicode.IsLetter(c) || unicode.IsDigit(c) {
			out = utf8.AppendRune(out, unicode.ToLower(c))
		}
	}
	return out
}

// Find returns one of the passages that a document has too, or nothing.
func (p Passages) Find(document []byte) string {
	text := alphanumerics(document)
	// Wherever a passage lies, it covers one of these halves.
	for at := 0; at+halfPassage <= len(text); at += halfPassage {
		if !p.halves[string(text[at:at+halfPassage])] {
			continue
		}
		for start := max(0, at-halfPassage); start <= min(at, len(text)-PassageBytes); start++ {
			if passage := text[start : start+PassageBytes]; p.wholes[string(passage)] {
				return string(passage)
			}
		}
	}
	return ""
}

// FindIn is Find for all of a source's documents. It reads none if there are no passages.
func (p Passages) FindIn(ctx context.Context, documents Source) (found string, _ error) {
	if len(p.wholes) == 0 {
		return "", nil
	}
	var first sync.Once
	err := documents.each(ctx, func() visitor {
		return func(row uint32, read func(uint32) (Document, error)) error {
			doc, err := read(row)
			if passage := p.Find(doc.Text); passage != "" {
				first.Do(func() { found = passage })
			}
			return err
		}
	})
	return found, err
}
