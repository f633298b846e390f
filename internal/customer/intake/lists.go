package intake

import (
	"bytes"
	"encoding/xml"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// A list of documents is known by its shape, whatever its keys or tags are called: most of it is items of one kind.

// isJSONList matches a run of objects, or a value that is mostly one array of objects or of texts.
func isJSONList(_ string, content []byte) bool {
	content = bytes.TrimSpace(content)
	if !bytes.HasPrefix(content, []byte("{")) && !bytes.HasPrefix(content, []byte("[")) {
		return false
	}
	if bytes.Contains(content, []byte("NaN")) || bytes.Contains(content, []byte("Infinity")) {
		content = blankNaNs(bytes.Clone(content))
	}
	values := jsontext.NewDecoder(bytes.NewBuffer(content), lenient)
	if values.SkipValue() != nil {
		return false
	}
	if values.PeekKind() == '{' {
		return values.SkipValue() == nil
	}
	const deepest = 4
	value := jsontext.Value(content[:values.InputOffset()])
	// A table that is saved by columns has its texts in one of them, which may be the smaller part.
	for depth := 0; depth < deepest && len(value) > len(content)/4; depth++ {
		m := membersOf(value)
		// One message has lists too, of its recipients for instance, but they hold no prose. Its paragraphs are few, and its keys are words.
		isList := value.Kind() == '[' && (depth == 0 || m.containers > 1 || m.texts >= fewestItems) && len(value) > len(content)/2
		isKeyed := value.Kind() == '{' && (2*m.numbered > m.all || m.all >= fewestItems && 2*max(m.texts, m.containers) > m.all)
		if value.Kind() == '[' && depth == 0 && m.containers > 1 || m.texts > 1 && (isList || isKeyed && 2*m.texts > m.all) {
			return true
		}
		value = m.largest
	}
	return false
}

// fewestItems is how many texts under plain keys, or in a bare array below the top, are more than one document's parts.
const fewestItems = 20

// members counts those of an array or object that are objects or arrays, that have prose in them, and whose keys have a digit.
type members struct {
	all, containers, texts, numbered int
	// largest is the largest of them that has prose.
	largest jsontext.Value
}

func membersOf(value jsontext.Value) (m members) {
	values := jsontext.NewDecoder(bytes.NewBuffer(value), lenient)
	open, err := values.ReadToken()
	for kind := open.Kind(); err == nil && (kind == '[' || kind == '{'); m.all++ {
		if kind == '{' {
			if key, err := values.ReadValue(); err != nil {
				break
			} else if bytes.ContainsAny(key, "0123456789") {
				m.numbered++
			}
		}
		member, err := values.ReadValue()
		if err != nil {
			break
		}
		if member.Kind() == '{' || member.Kind() == '[' {
			m.containers++
		}
		if hasProse(member) {
			m.texts++
			if len(member) > len(m.largest) {
				m.largest = value[values.InputOffset()-int64(len(member)) : values.InputOffset()]
			}
		}
	}
	return m
}

func hasProse(value jsontext.Value) bool {
	tokens := jsontext.NewDecoder(bytes.NewBuffer(value), lenient)
	for token, err := tokens.ReadToken(); err == nil; token, err = tokens.ReadToken() {
		if token.Kind() == '"' && isProse([]byte(token.String())) {
			return true
		}
	}
	return false
}

// isProse reports whether text has a sentence's worth of words.
func isProse(text []byte) bool {
	// Some scripts have no spaces.
	words := countRunes(headOf(text), func(r rune) bool {
		return r > unicode.MaxLatin1 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
	}) / 2
	hasLetters := false // A list of numbers has spaces too.
	for word := range bytes.FieldsSeq(text) {
		first, _ := utf8.DecodeRune(word)
		words, hasLetters = words+1, hasLetters || unicode.IsLetter(first)
		if words >= 4 && hasLetters {
			return true
		}
	}
	return false
}

var paragraphs = strings.Fields("p para paragraph sec section chapter div page li clause")

// isXMLList matches a file that is mostly elements of one name, each with prose and attributes or children,
// such as a phone's messages. An article's paragraphs have one at most.
func isXMLList(extension string, content []byte) bool {
	if extension != ".xml" {
		return false
	}
	type element struct {
		start, parts, ownText int64
		hasProse              bool
	}
	type kind struct {
		depth int
		name  string
	}
	var open []element
	counts, sizes := map[kind]int{}, map[kind]int64{}
	// Only its shape counts, which no legacy encoding changes.
	content = bytes.ToValidUTF8(content, []byte("?"))
	tokens := xml.NewDecoder(bytes.NewReader(content))
	tokens.CharsetReader = func(_ string, text io.Reader) (io.Reader, error) { return text, nil }
	for {
		start := tokens.InputOffset()
		token, err := tokens.Token()
		if err != nil {
			return false
		}
		switch token := token.(type) {
		case xml.StartElement:
			e := element{start: start, parts: int64(len(token.Attr))}
			for _, attribute := range token.Attr {
				e.hasProse = e.hasProse || isProse([]byte(attribute.Value))
			}
			open = append(open, e)
		case xml.CharData:
			if len(open) > 0 {
				open[len(open)-1].ownText += int64(len(bytes.TrimSpace(token)))
				open[len(open)-1].hasProse = open[len(open)-1].hasProse || isProse(token)
			}
		case xml.EndElement:
			e := open[len(open)-1]
			if open = open[:len(open)-1]; len(open) == 0 {
				return false
			}
			parent, k := &open[len(open)-1], kind{len(open), token.Name.Local}
			parent.hasProse = parent.hasProse || e.hasProse
			if parent.ownText == 0 {
				parent.parts++
			}
			if e.hasProse && (e.parts > 1 || e.parts == 1 && !slices.Contains(paragraphs, k.name)) && k.depth <= 3 {
				counts[k], sizes[k] = counts[k]+1, sizes[k]+tokens.InputOffset()-e.start
				if counts[k] > 1 && sizes[k] > int64(len(content))/2 {
					return true
				}
			}
		}
	}
}

// isTableOfTexts matches a table with prose in most rows of one column, and leaves alone a sheet of figures.
func isTableOfTexts(content []byte) bool {
	first, _, _ := bytes.Cut(content[:min(len(content), maxHeaderBytes)], []byte("\n"))
	for _, dialect := range dialectsOf(first, Options{}) {
		row, lines := splitter{dialect: dialect}, newLineReader(bytes.NewReader(content), 0)
		if _, err := row.read(lines); err != nil || len(row.fields) < 2 {
			continue
		}
		texts, rows := make([]int, len(row.fields)), 0
		for ; rows < sampledRows; rows++ {
			if _, err := row.read(lines); err != nil {
				break
			}
			for i, field := range row.fields[:min(len(row.fields), len(texts))] {
				if isProse(field) {
					texts[i]++
				}
			}
		}
		for _, count := range texts {
			if count > 1 && count > rows/2 {
				return true
			}
		}
	}
	return false
}
