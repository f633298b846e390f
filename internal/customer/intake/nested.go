package intake

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// A line of JSON is one document. Attachments within it that have texts are documents too, and unless each also has a line,
// it would get no label under any function.

func speaksOfAttachments(text []byte) bool {
	return slices.ContainsFunc([]string{"ttach", "hildren", "TTACH", "HILDREN"}, func(word string) bool { return bytes.Contains(text, []byte(word)) })
}

var (
	endsAsAFilesName = regexp.MustCompile(`^.{1,255}\.\w{2,5}$`)
	endsAsASentence  = regexp.MustCompile(`[.!?。]\s*$`)
	// speaksOfText matches keys such as page_content, and not content_type or alt_text.
	speaksOfText = regexp.MustCompile(`^(attachment|attached|file|page|raw|plain|parsed|extracted|ocr|body|text|content)*(ocr|body|text|content)(raw|plain|parsed|extracted)?$`)
)

const longestFileName = 255

// readsAsText tells a text from a file's name and from its type, where the key does not.
func readsAsText(cell []byte) bool {
	const longestType = 80
	return isProse(cell) && !endsAsAFilesName.Match(cell) && (len(cell) > longestType || endsAsASentence.Match(cell))
}

// nestedIn returns the IDs of the attachments with texts under a line's key. That of one with no ID is empty.
func (p *jsonParser) nestedIn(key string) [][]byte {
	value, isAttached := p.object[key], speaksOfAttachments([]byte(key))
	if value.Kind() != '{' && value.Kind() != '[' || !isAttached && !speaksOfAttachments(value) {
		return nil
	}
	p.decoder.Reset(bytes.NewBuffer(value), lenient)
	return p.nested(nil, isAttached, isAttached)
}

// nested reads the next object or array. The line has been decoded once, so nothing fails.
// isList tells that its own key speaks of attachments, so that its keys may be their IDs.
func (p *jsonParser) nested(ids [][]byte, isAttached, isList bool) [][]byte {
	d := &p.decoder
	open, _ := d.ReadToken()
	var id []byte
	isObject, hasText := open.Kind() == '{', false
	for !strings.ContainsRune("}]\x00", rune(d.PeekKind())) {
		key, name := "", ""
		if isObject {
			token, _ := d.ReadToken()
			key = token.String()
			name = plainName(key)
		}
		if kind := d.PeekKind(); kind == '{' || kind == '[' {
			speaks := speaksOfAttachments([]byte(name))
			ids = p.nested(ids, isAttached || speaks, speaks)
			continue
		}
		value, _ := d.ReadValue()
		switch cell, _ := scalar(value); {
		case !isAttached, isPlaceholder(cell):
		case !isObject && len(cell) > longestFileName && isProse(cell):
			hasText = true
		case !isObject && !isList && id == nil: // A pair starts with the attachment's name.
			id = bytes.Clone(cell)
		case name == "":
		case slices.Contains(idNames.usual, name), name == plainName(p.options.IDColumn):
			id = bytes.Clone(cell)
		case name == "content" && !isProse(cell): // Mail has a file's own bytes there, in base64.
		case textNames.has(name), slices.Contains(pathNames.usual, name), name == plainName(p.options.TextColumn), speaksOfText.MatchString(name) && readsAsText(cell):
			hasText = true
		case isList && mayBeAnID(key) && readsAsText(cell):
			ids = append(ids, []byte(key))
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
