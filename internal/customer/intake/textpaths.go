package intake

import (
	"bytes"
	"regexp"
)

// Some exports put paths in their column of text, which would be labelled as if they were the documents.
const (
	// sampledTexts is how many values decide whether a column holds paths.
	sampledTexts = 200
	maxPathBytes = 1024
)

var pathPattern = regexp.MustCompile(`(?i)^(.*[^\s.]\.(txt|text|ocr|html?|rtf|eml|msg|pdf|docx?|xlsx?|pptx?|tiff?)|[\w.:-]*(\\[\w.-]+)+)$`)

// asPath returns text without its padding if it has the form of a path, and otherwise nil.
func asPath(text []byte) []byte {
	text = bytes.TrimSpace(text)
	// Nearly all prose fails before the pattern, which is slow.
	if len(text) > maxPathBytes || !bytes.Contains(text[max(0, len(text)-5):], []byte(".")) && !bytes.Contains(text, []byte(`\`)) ||
		bytes.HasSuffix(text, []byte(".")) || bytes.Contains(text, []byte("\n")) || bytes.Contains(text, []byte("://")) || !pathPattern.Match(text) {
		return nil
	}
	return text
}

// textIsPaths reports whether most of the first texts are paths. Any that then name no file are reported.
func (r *reader) textIsPaths() bool {
	texts, paths, evident := 0, 0, false
	for texts < sampledTexts {
		record, err := r.next()
		if err != nil || len(record.path) > 0 && !record.isListed {
			break
		}
		if isPlaceholder(record.text) {
			continue
		}
		texts++
		if path := asPath(record.text); path != nil {
			paths++
			// One sentence that ends in a file's name proves nothing.
			evident = evident || paths > 1 || bytes.ContainsAny(path, `/\`) || !bytes.Contains(path, []byte(" ")) || r.exists(path)
		}
	}
	return evident && paths > texts/2
}

func (r *reader) exists(path []byte) bool {
	_, info, err := r.find(string(path))
	return err == nil && info.Mode().IsRegular()
}
