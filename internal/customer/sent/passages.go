package sent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A passage is PassageBytes of a text's letters and digits, in lower case, which is about forty words of English.
const (
	PassageBytes = 200
	halfPassage  = PassageBytes / 2
	// ShortestQuoted is the least that a shorter document has, if all of it counts as a passage. Any prompt may have a few words by chance.
	ShortestQuoted = 32
	// ShortestTelling is the least of a document that is shorter still, and counts only if it is no likely label: see isTelling.
	ShortestTelling = 9
)

// Passages are all that a function's parameters have.
type Passages struct {
	wholes, halves map[string]bool
	// starts has the texts from each place on, by startOf.
	starts map[uint16][]string
	// tiny has each run of whole words that is shorter than ShortestQuoted, by its hash.
	tiny map[uint64]string
	// texts have the letters of each of the readings.
	texts    []string
	readings [][]byte
}

func isShort(text []byte) bool   { return ShortestQuoted <= len(text) && len(text) < PassageBytes }
func startOf(text string) uint16 { return uint16(xxh3.HashString(text[:ShortestQuoted])) }

// PassagesOf reads the parameters as text, and also as JSON, whose escapes would hide a passage.
func PassagesOf(params []byte) Passages {
	p := Passages{wholes: map[string]bool{}, halves: map[string]bool{}, starts: map[uint16][]string{}, tiny: map[uint64]string{}}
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

func (p *Passages) add(text []byte) {
	letters := string(appendAlphanumerics(nil, text))
	p.texts, p.readings = append(p.texts, letters), append(p.readings, asText(text))
	p.addTiny(text)
	for rest := letters; len(rest) >= ShortestQuoted; rest = rest[1:] {
		p.starts[startOf(rest)] = append(p.starts[startOf(rest)], rest)
		if len(rest) >= halfPassage {
			p.halves[rest[:halfPassage]] = true
		}
		if len(rest) >= PassageBytes {
			p.wholes[rest[:PassageBytes]] = true
		}
	}
}

func (p *Passages) addTiny(text []byte) {
	for words := wordsOf(text); len(words) > 0; words = words[1:] {
		var run []byte
		for _, word := range words {
			if run = appendAlphanumerics(run, word); len(run) >= ShortestQuoted {
				break
			} else if len(run) >= ShortestTelling {
				p.tiny[xxh3.Hash(run)] = string(run)
			}
		}
	}
}

func wordsOf(text []byte) [][]byte {
	return bytes.FieldsFunc(asText(text), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !unicode.IsMark(r) })
}

// isTelling reports whether a tiny document has a number, or more words than a label such as "privileged and confidential" has.
func isTelling(document, letters []byte) bool {
	const leastDigits, leastWords = 4, 4
	return ShortestTelling <= len(letters) && len(letters) < ShortestQuoted && (countDigits(letters) >= leastDigits || len(bytes.Fields(document)) >= leastWords)
}

func asText(raw []byte) []byte {
	text, _, _ := transform.Bytes(encodings.BOMOverride(transform.Nop), raw) // It replaces what it cannot decode.
	return text
}

// alphanumeric has the lower case of each letter and digit of ASCII, and zero for the rest.
var alphanumeric = func() (table [1 << 8]byte) {
	for b, lower := range lowerCase {
		if isSmall(lower) || isDigit(lower) {
			table[b] = lower
		}
	}
	return table
}()

func appendAlphanumerics(out, text []byte) []byte {
	if isASCII(text) {
		n := len(out)
		out = slices.Grow(out, len(text))[:n+len(text)]
		for _, b := range text {
			out[n] = alphanumeric[b]
			if out[n] != 0 {
				n++
			}
		}
		return out[:n]
	}
	for _, c := range string(asText(text)) {
		if unicode.IsLetter(c) || unicode.IsDigit(c) {
			out = utf8.AppendRune(out, unicode.ToLower(c))
		}
	}
	return out
}

// Find returns one of the passages that a document has too, or nothing.
func (p Passages) Find(document []byte) string {
	text := appendAlphanumerics(nil, document)
	if isTelling(document, text) {
		return p.tiny[xxh3.Hash(text)]
	} else if isShort(text) {
		whole := string(text)
		if slices.ContainsFunc(p.starts[startOf(whole)], func(rest string) bool { return strings.HasPrefix(rest, whole) }) {
			return whole
		}
	}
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
	if len(p.starts)+len(p.tiny) == 0 {
		return "", nil
	}
	var first sync.Once
	err := documents.each(ctx, func() visitor {
		return func(row uint32, read func(uint32) (Document, error)) error {
			doc, err := read(row)
			for form := range doc.givenForms {
				if passage := p.Find(form); passage != "" {
					first.Do(func() { found = passage })
				}
			}
			return err
		}
	})
	return found, err
}

// FindInList is for documents that no imprint at hand has.
// A list of an earlier release has only a document's core and two of its runs, so most of it must be quoted.
func (p Passages) FindInList(list List) (found string, _ error) {
	if !list.HasImprint() {
		found, prompts, err := list.frozen().FindIn(p.readings)
		return cmp.Or(found, cmp.Or(prompts...)), err
	}
	err := list.readPart(imprintPart, func(imprint io.Reader) error {
		return p.eachQuotation(imprint, nil, func(q quotation) { found = cmp.Or(found, q.text) })
	})
	return found, err
}

func countDigits(text []byte) (count int) {
	for _, b := range text {
		count += oneIf(isDigit(b))
	}
	return count
}
