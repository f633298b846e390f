package intake

import (
	"bytes"
	"slices"
	"strings"
)

// A line of JSON is one document. Attachments within it that have texts are documents too, and unless each also has a line,
// it would get no label under any function.

func speaksOfAttachments(text []byte) bool {
	return slices.ContainsFunc([]string{"ttach", "hildren", "TTACH", "HILDREN"}, func(word string) bool { return bytes.Contains(text, []byte(word)) })
}

// nestedIn returns the IDs of the attachments with texts under a line's key. That of one with no ID is empty.
func (p *jsonParser) nestedIn(key string) [][]byte {
	value, isAttached := p.object[key], speaksOfAttachments([]byte(key))
	if value.Kind() != '{' && value.Kind() != '[' || !isAttached && !speaksOfAttachments(value) {
		return nil
	}
	p.decoder.Reset(bytes.NewBuffer(value), lenient)
	return p.nested(nil, isAttached)
}

// nested reads the next object or array. The line has been decoded once, so nothing fails.
func (p *jsonParser) nested(ids [][]byte, isAttached bool) [][]byte {
	d := &p.decoder
	open, _ := d.ReadToken()
	var id []byte
	isObject, hasText := open.Kind() == '{', false
	for !strings.ContainsRune("}]\x00", rune(d.PeekKind())) {
		name := ""
		if isObject {
			key, _ := d.ReadToken()
			name = plainName(key.String())
		}
		if kind := d.PeekKind(); kind == '{' || kind == '[' {
			ids = p.nested(ids, isAttached || speaksOfAttachments([]byte(name)))
			continue
		}
		value, _ := d.ReadValue()
		switch cell, _ := scalar(value); {
		case !isAttached, name == "", isPlaceholder(cell):
		case slices.Contains(idNames.usual, name), name == plainName(p.options.IDColumn):
			id = bytes.Clone(cell)
		case name == "content" && !isProse(cell): // Mail has a file's own bytes there, in base64.
		case textNames.has(name), slices.Contains(pathNames.usual, name), name == plainName(p.options.TextColumn):
			hasText = true
		}
	}
	_, _ = d.ReadToken()
	if !hasText {
		return ids
	}
	if isNumber(id) { // Helpdesks number attachments apart.
		id = nil
	}
	return append(ids, id)
}

func (s *scanner) askAboutNested(byID []uint32) {
	for i := range s.nested.length {
		if _, hasLine := s.rowOf(byID, s.nested.at(i).id); !hasLine {
			s.ask(s.in.places.at(s.nested.at(i).row).offset, "the line has attachments with texts, which would get no label: give each a line of its own, or pass --no-families to leave them out")
			return
		}
	}
}
