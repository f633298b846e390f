package intake

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// The usual names of each column, in order of preference, as plainName spells them.
var (
	idNames = strings.Fields(`id docid documentid controlnumber controlno controlid docno docnumber documentnumber
		begdoc begindoc begdocno begbates batesbeg batesbegin beginbates batesstart startbates prodbeg prodbegbates
		begno batesnumber bates identifier`)
	textNames = strings.Fields(`text extractedtext fulltext doctext documenttext ocrtext body content contents`)
	pathNames = strings.Fields(`textpath textlink textfile textfilepath extractedtextpath fulltextpath ocrpath txtpath`)
	// Beside a text column, these names more likely tell where the original was.
	loosePathNames = strings.Fields(`path filepath file filename`)
	familyNames    = strings.Fields(`family familyid familygroup familygroupid familynumber groupidentifier groupid
		begattach beginattach attachbeg attachbegin begattachment begfamily prodbegattach attachrange
		parentid parentdocid parentdocumentid parentbates parent`)
)

// absent is the position of a column that a header lacks.
const absent = -1

// header says which field of a row is which.
type header struct {
	id, text, path, family int
	// familyIsParent is set if the family column names each document's own parent.
	familyIsParent bool
}

// plainName drops case, spaces and punctuation: "Doc ID" and "doc_id" are alike.
func plainName(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// readHeader finds the columns among names. It fails if the ID or the content
// is not there, or if a column that it needs is there twice.
func readHeader(names []string, options Options) (header, error) {
	plain := make([]string, len(names))
	for i, name := range names {
		plain[i] = plainName(name)
	}
	var twice error
	find := func(chosen string, usual []string) int {
		if chosen != "" {
			if i := slices.Index(names, chosen); i >= 0 && !slices.Contains(names[i+1:], chosen) {
				return i
			}
			usual = []string{cmp.Or(plainName(chosen), chosen)}
		}
		for _, name := range usual {
			if i := slices.Index(plain, name); i >= 0 {
				if slices.Contains(plain[i+1:], name) {
					twice = fmt.Errorf("two columns are named %q: rename one", names[i])
				}
				return i
			}
		}
		return absent
	}
	h := header{id: find(options.IDColumn, idNames), text: absent, path: absent, family: absent}
	if options.TextColumn != "" || options.PathColumn == "" {
		h.text = find(options.TextColumn, textNames)
	}
	if options.PathColumn != "" || options.TextColumn == "" {
		h.path = find(options.PathColumn, pathNames)
	}
	if h.text == absent && h.path == absent && options.TextColumn+options.PathColumn == "" {
		h.path = find("", loosePathNames)
	}
	if !options.NoFamilies {
		h.family = find(options.FamilyColumn, familyNames)
		h.familyIsParent = h.family != absent && strings.Contains(plain[h.family], "parent")
	}
	return h, cmp.Or(h.checkComplete(names, options), twice)
}

func (h header) checkComplete(names []string, options Options) error {
	var lack string
	switch {
	case h.id == absent && options.IDColumn != "":
		lack = fmt.Sprintf("column %q for --id-column", options.IDColumn)
	case h.id == absent:
		lack = "ID column (name one with --id-column)"
	case h.text == absent && options.TextColumn != "":
		lack = fmt.Sprintf("column %q for --text-column", options.TextColumn)
	case h.path == absent && options.PathColumn != "":
		lack = fmt.Sprintf("column %q for --path-column", options.PathColumn)
	case h.text == absent && h.path == absent:
		lack = "column of text or of paths (name one with --text-column or --path-column)"
	default:
		return nil
	}
	return fmt.Errorf("found no %s among %.40q", lack, names[:min(len(names), 30)])
}

// record picks a row's fields. Those past the row's end are empty.
func (h header) record(fields [][]byte) record {
	field := func(i int) []byte {
		if i == absent || i >= len(fields) {
			return nil
		}
		return fields[i]
	}
	r := record{
		id:              bytes.TrimSpace(field(h.id)),
		family:          bytes.TrimSpace(field(h.family)),
		text:            field(h.text),
		path:            bytes.TrimSpace(field(h.path)),
		hasFamilyColumn: h.family != absent,
		familyIsParent:  h.familyIsParent,
	}
	if len(r.path) > 0 && len(r.text) > 0 {
		r.problem = errors.New("the row has both text and a path: choose with --text-column or --path-column")
	}
	return r
}
