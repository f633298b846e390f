package intake

import (
	"bytes"
	"encoding/xml"
	"io"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"
)

// A list of documents is known by its shape, whatever its keys or tags are called: most of it is items of one kind.

// isJSONList matches a run of objects, or a value that is mostly one array of objects or of texts.
func isJSONList(_ string, content []byte) bool {
	content = bytes.TrimSpace(content)
	if !bytes.HasPrefix(content, []byte("{")) && !bytes.HasPrefix(content, []byte("[")) {
		return false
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
	for depth := 0; depth < deepest && len(value) > len(content)/2; depth++ {
		objects, texts, largest := membersOf(value)
		// One message has lists too, of its recipients for instance, but they hold no prose.
		if value.Kind() == '[' && (depth == 0 && objects > 1 || texts > 1 && (depth == 0 || objects > 1)) {
			return true
		}
		value = largest
	}
	return false
}

// membersOf counts the members of an array or object that are objects, and those with prose in them.
func membersOf(value jsontext.Value) (objects, texts int, largest jsontext.Value) {
	members := jsontext.NewDecoder(bytes.NewBuffer(value), lenient)
	if open, err := members.ReadToken(); err != nil || open.Kind() != '[' && open.Kind() != '{' {
		return 0, 0, nil
	}
	for {
		member, err := members.ReadValue()
		if err != nil {
			return objects, texts, largest
		}
		if member.Kind() == '{' {
			objects++
		}
		for piece := range bytes.SplitSeq(member, []byte(`"`)) {
			if isProse(piece) {
				texts++
				break
			}
		}
		if end := members.InputOffset(); len(member) > len(largest) {
			largest = value[end-int64(len(member)) : end]
		}
	}
}

// isProse reports whether text has a sentence's worth of words.
func isProse(text []byte) bool {
	// Some scripts have no spaces.
	words := countRunes(headOf(text), func(r rune) bool {
		return r > unicode.MaxLatin1 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
	}) / 2
	for range bytes.FieldsSeq(text) {
		if words++; words >= 4 {
			return true
		}
	}
	return false
}

// isXMLList matches a file that is mostly elements of one name, each with prose and several attributes or children,
// such as a phone's messages. An article's paragraphs have neither.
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
			if parent.hasProse = parent.hasProse || e.hasProse; parent.ownText == 0 {
				parent.parts++
			}
			if e.hasProse && e.parts > 1 && k.depth <= 3 {
				if counts[k], sizes[k] = counts[k]+1, sizes[k]+tokens.InputOffset()-e.start; counts[k] > 1 && sizes[k] > int64(len(content))/2 {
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
