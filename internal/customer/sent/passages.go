package sent

import (
	"bytes"
	"context"
	"encoding/json"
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
)

// Passages are all that a function's parameters have.
type Passages struct {
	wholes, halves map[string]bool
	// starts has the texts from each place on, by startOf.
	starts map[uint16][]string
	// texts have the letters of each of the readings.
	texts    []string
	readings [][]byte
}

func isShort(text []byte) bool   { return ShortestQuoted <= len(text) && len(text) < PassageBytes }
func startOf(text string) uint16 { return uint16(xxh3.HashString(text[:ShortestQuoted])) }

// PassagesOf reads the parameters as text, and also as JSON, whose escapes would hide a passage.
func PassagesOf(params []byte) Passages {
	p := Passages{wholes: map[string]bool{}, halves: map[string]bool{}, starts: map[uint16][]string{}}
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
	for rest := letters; len(rest) >= ShortestQuoted; rest = rest[1:] {
		if p.starts[startOf(rest)] = append(p.starts[startOf(rest)], rest); len(rest) >= halfPassage {
			p.halves[rest[:halfPassage]] = true
		}
		if len(rest) >= PassageBytes {
			p.wholes[rest[:PassageBytes]] = true
		}
	}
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
			if out[n] = alphanumeric[b]; out[n] != 0 {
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
	if isShort(text) {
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
	if len(p.starts) == 0 {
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

// FindInList is for an upload that has no imprint. It finds a document's core, or both of its runs, so most of it must be quoted.
func (p Passages) FindInList(list List) (found string, _ error) {
	base, l := list.kind().roller(), list.kind().letters()
	l.setBare(bytes.Join(p.readings, nil))
	places := map[piece]int{}
	isIndexed := map[int]bool{0: true}
	find := func(sought piece) string {
		if width := sought.width(); !isIndexed[width] {
			isIndexed[width] = true
			for at, p := range base.windows(l.text, width) {
				places[p] = at
			}
		}
		if at, isThere := places[sought]; isThere {
			return string(l.text[at:][:sought.width()])
		}
		return ""
	}
	err := list.eachRecord(func(s section, record []byte) {
		if s.part != sketchesPart || found != "" {
			return
		}
		// Where there are runs, only a text that has one is worth the search for its core.
		switch k := decodeSketched(record).sketch; {
		case k[0].width() < ShortestQuoted, k[1].width() == runBytes && find(k[1]) == "":
		case k[1].width() == runBytes && k[2].width() == runBytes:
			found = find(k[2])
		default:
			found = find(k[0])
		}
	})
	return found, err
}
