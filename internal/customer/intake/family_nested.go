package intake

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// One row can show attachments, so no sample will do. The first pass notes every row that may, by tests that are quick and err towards yes.

// kinRoots are in every name that senseOf takes for one of attachments.
var kinRoots = []string{"att", "child", "fam", "parent"}

func mayNameKin(cell []byte) bool {
	return len(cell) > 1 && !isPlaceholder(cell) && !kindOfMember.Match(cell)
}

func mayNest(object map[string]jsontext.Value) bool {
	for key, value := range object {
		if kind := value.Kind(); (kind == '{' || kind == '[') && len(value) > len("[]") && (hasNestingRoot([]byte(key)) || kind == '{' && hasNestingRoot(value)) {
			return true
		}
	}
	return false
}

// nestingRoots lack their first letters, which may be capitals.
var nestingRoots = bytes.Fields([]byte("ttach TTACH hild HILD"))

func hasNestingRoot(text []byte) bool {
	return slices.ContainsFunc(nestingRoots, func(root []byte) bool { return bytes.Contains(text, root) })
}

// checkNested refuses a row of JSON that has attachments within it, if they would get no label or be parted from it.
func (v *survey) checkNested(row uint32) error {
	parser := v.reader.parser
	if folder, isFolder := parser.(folderParser); isFolder {
		parser = folder.shards
	}
	lines, isJSON := parser.(*jsonParser)
	if !isJSON {
		return nil
	}
	if err := v.checkMembers(row, "", lines.object, false); err != nil {
		return fmt.Errorf("%s: %w", v.in.source.locate(v.in.places.at(row).offset), err)
	}
	return nil
}

// checkMembers takes isWithin for the members of an attachment, or of an object that has each under its name.
func (v *survey) checkMembers(row uint32, prefix string, object map[string]jsontext.Value, isWithin bool) error {
	for _, key := range slices.Sorted(maps.Keys(object)) {
		value, name := object[key], prefix+key
		if value.Kind() != '{' && value.Kind() != '[' {
			continue
		}
		nests, isSeen := v.nests[key]
		if !isSeen {
			nests = senseOf(key).has(holdsAttachments)
			v.nests[key] = nests
		}
		values := []jsontext.Value{value}
		if value.Kind() == '[' && (!nests || json.Unmarshal(value, &values, lenient) != nil) {
			continue
		}
		for _, value := range values {
			var inner map[string]jsontext.Value
			if value.Kind() != '{' || json.Unmarshal(value, &inner, lenient) != nil {
				continue
			}
			if nests || isWithin {
				if err := v.checkAttachment(row, name, inner); err != nil {
					return err
				}
			}
			if strings.Count(name, ".") < deepestKey {
				if err := v.checkMembers(row, name+".", inner, nests); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// checkAttachment lets pass what only describes a file: its name, type or bytes.
func (v *survey) checkAttachment(row uint32, name string, attachment map[string]jsontext.Value) error {
	hasText, isWhole, isParted := false, false, false
	for key, value := range attachment {
		cell, _ := scalar(value)
		switch plain := plainName(key); {
		case key == v.options.TextColumn || textNames.has(plain):
			hasText = hasText || isProse(cell)
		case key == v.options.PathColumn || pathNames.has(plain):
			hasText = hasText || isTextFileName(cell)
		case key == v.options.IDColumn || idNames.has(plain) || plain == "attachmentid":
			if other, found := v.rowOf(v.byID, nameHash(cell)); found && other != row {
				// Any small number is some document's, and attachments are often numbered apart.
				isWhole, isParted = isWhole || v.family(other) == v.family(row), isParted || v.family(other) != v.family(row) && !isNumber(cell)
			}
		}
	}
	switch {
	case isParted && !isWhole:
		return fmt.Errorf("key %q gives a document's attachments, which would be parted from it: give every line its family, and name that key with --family-column, or pass --no-families", name)
	case hasText && !isWhole:
		return fmt.Errorf("key %q has attachments with texts of their own, which would get no label: give each a line, with an ID and its family, or pass --no-families to leave them out", name)
	}
	return nil
}
