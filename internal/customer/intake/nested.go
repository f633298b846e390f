package intake

import (
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// A line of JSON is one document. Attachments within it that have texts are documents too, and unless each also has a line,
// it would get no label under any function. A text can stand under any key, so all prose is asked about but a file's name and type.

func speaksOfAttachments(text []byte) bool {
	return slices.ContainsFunc([]string{"ttach", "hildren", "TTACH", "HILDREN"}, func(word string) bool { return bytes.Contains(text, []byte(word)) })
}

var (
	endsAsAFilesName = regexp.MustCompile(`^.{1,255}\.\w{2,5}$`)
	// describesAFile matches the plain keys under which words are no text.
	describesAFile = regexp.MustCompile(`(name|title|type|kind|format|disposition|path|folder|url|link|date|time|(created|updated|modified)(at|on|by)?|author|owner|custodian|size)s?$|^(files?|from|to|cc)$`)
)

// A nestedText is an attachment's. The ID is empty if it has none, and key is the line's own that holds it.
type nestedText struct {
	id  []byte
	key string
}

// mayBeAText takes a value within an attachment. The plain key is empty for one in a list.
func mayBeAText(key string, cell []byte) bool {
	mayBeName := key == "" || speaksOfAttachments([]byte(key)) && !ofText.MatchString(key) || mayBeAnID(key)
	const longestDescription = 1 << 10
	return isProse(cell) && (len(cell) > longestDescription || !describesAFile.MatchString(key)) && (!mayBeName || !areFilesNames(cell))
}

// areFilesNames takes one name, or a list in one string.
func areFilesNames(cell []byte) bool {
	const longestName = 255
	separates := func(r rune) bool { return r == ';' || r == '|' || r == '\n' || r == ',' && len(cell) > longestName }
	for name := range bytes.FieldsFuncSeq(cell, separates) {
		if !endsAsAFilesName.Match(bytes.TrimSpace(name)) {
			return false
		}
	}
	return true
}

// mayBeAnID tells a key that names an attachment from a word, and from a place in a list.
func mayBeAnID(key string) bool {
	return strings.ContainsAny(key, "0123456789.") && !isNumber([]byte(key))
}

// nestedIn returns the attachments with texts under a line's key.
func (p *jsonParser) nestedIn(key string) (found []nestedText) {
	value, isAttached := p.object[key], speaksOfAttachments([]byte(key))
	var ids [][]byte
	if kind := value.Kind(); (kind == '{' || kind == '[') && (isAttached || speaksOfAttachments(value)) {
		p.decoder.Reset(bytes.NewBuffer(value), lenient)
		ids = p.nested(nil, nil, isAttached, isAttached)
	} else if kind == '"' && strings.Contains(plainName(key), "attach") {
		if cell, _ := scalar(value); mayBeAText(plainName(key), cell) {
			ids = [][]byte{nil}
		}
	}
	for _, id := range ids {
		found = append(found, nestedText{id, key})
	}
	return found
}

// nested reads the next object or array, whose ID is given if it is that of a key. The line has been decoded once, so nothing fails.
// isList tells that its own key speaks of attachments, so that its keys may be their IDs.
func (p *jsonParser) nested(ids [][]byte, id []byte, isAttached, isList bool) [][]byte {
	d := &p.decoder
	open, _ := d.ReadToken()
	isObject, hasText := open.Kind() == '{', false
	for !strings.ContainsRune("}]\x00", rune(d.PeekKind())) {
		key, name := "", ""
		if isObject {
			token, _ := d.ReadToken()
			key = token.String()
			name = plainName(key)
		}
		if kind := d.PeekKind(); kind == '{' || kind == '[' {
			var own []byte
			if isList && mayBeAnID(key) {
				own = []byte(key)
			}
			speaks := speaksOfAttachments([]byte(name))
			ids = p.nested(ids, own, isAttached || speaks, speaks)
			continue
		}
		value, _ := d.ReadValue()
		switch cell, _ := scalar(value); {
		case isPlaceholder(cell), !isAttached && !speaksOfAttachments([]byte(name)):
		case isList && mayBeAnID(key) && mayBeAText(key, cell):
			ids = append(ids, []byte(key))
		case isObject && (slices.Contains(idNames.usual, name) || name == plainName(p.options.IDColumn) && name != ""):
			id = bytes.Clone(cell)
		case !isObject && !isList && id == nil && !mayBeAText("", cell): // A pair starts with the attachment's name.
			id = bytes.Clone(cell)
		case name == "content" && !isProse(cell): // Mail has a file's own bytes there, in base64.
		case textNames.has(name), slices.Contains(pathNames.usual, name), name == plainName(p.options.TextColumn) && name != "", mayBeAText(name, cell):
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

func (s *scanner) askAboutNested(byID []uint32) error {
	for i := range s.nested.length {
		c := s.nested.at(i)
		if _, hasLine := s.rowOf(byID, c.id); hasLine {
			continue
		}
		r, err := s.in.recordOf(s.reader, c.row)
		found := slices.IndexFunc(r.nested, func(n nestedText) bool { return nameHash(n.id) == c.id })
		if err != nil || found < 0 {
			return cmp.Or(err, ErrChanged)
		}
		s.ask(r.offset, "the line has attachments with texts, which would get no label: give each a line of its own, or leave them out with --ignore-column %q, or with --no-families", r.nested[found].key)
		break
	}
	return nil
}
