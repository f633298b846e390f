package intake

import (
	"bytes"
	"fmt"
	"net/url"
	"regexp"
)

// Some exports put paths or links in their column of text, which would be labelled as if they were the documents.
const maxPathBytes = 1024

var (
	pathPattern = regexp.MustCompile(`(?i)^(.*[^\s.]\.(txt|text|ocr|html?|rtf|eml|msg|pdf|docx?|xlsx?|pptx?|tiff?)|[\w.:-]*(\\[\w.-]+)+)$`)
	// pointerPattern matches a cell that is one address of any kind, or one that is wrapped in a formula or markup.
	pointerPattern = regexp.MustCompile(`(?i)^([!-~]*\pL[!-~]*[/\\][!-~]+|[\\/][!-~]+|\w+://.*\.\w+|=hyperlink\(.*|<a .*</a>|.*[/\\].*\.txt\W+)$`)
)

// localPath returns the path that a file: link stands for, and any other path as it is.
func localPath(written []byte) []byte {
	const scheme = "file:"
	if len(written) < len(scheme) || !bytes.EqualFold(written[:len(scheme)], []byte(scheme)) {
		return written
	}
	path := string(written[len(scheme):])
	if unescaped, err := url.PathUnescape(path); err == nil {
		path = unescaped
	}
	return bytes.TrimPrefix(bytes.TrimPrefix([]byte(path), []byte("//localhost")), []byte("//"))
}

// asPath returns text without its padding if it has the form of a path, and otherwise nil.
func asPath(text []byte) []byte {
	text = bytes.TrimSpace(text)
	// Nearly all prose fails before the pattern, which is slow.
	if len(text) > maxPathBytes || !bytes.Contains(text[max(0, len(text)-5):], []byte(".")) && !bytes.Contains(text, []byte(`\`)) ||
		bytes.HasSuffix(text, []byte(".")) || bytes.Contains(text, []byte("\n")) || bytes.Contains(localPath(text), []byte("://")) || !pathPattern.Match(text) {
		return nil
	}
	return text
}

// textIsPaths reports whether most of the first texts are paths. Any that then name no file are reported.
// If most point elsewhere in some other way, that is an error.
func (r *reader) textIsPaths() (bool, error) {
	texts, paths, pointers, evident := 0, 0, 0, false
	var complaint error
	for texts < sampledRows {
		record, err := r.next()
		if err != nil || len(record.path) > 0 && !record.isListed {
			break
		}
		if len(record.text) >= hugeBytes {
			return false, nil
		}
		if isPlaceholder(record.text) {
			continue
		}
		texts++
		if path := asPath(record.text); path != nil {
			paths++
			// One sentence that ends in a file's name proves nothing.
			evident = evident || paths > 1 || bytes.ContainsAny(path, `/\`) || !bytes.Contains(path, []byte(" ")) || r.exists(path)
		} else if text := bytes.TrimSpace(record.text); len(text) <= maxPathBytes && pointerPattern.Match(text) {
			if pointers++; complaint == nil {
				complaint = fmt.Errorf("%s: column %q holds links such as %#.100q, and not the texts: give the texts' files in a column of paths, with --path-column, or label the links with --text-column %[2]q",
					r.source.locate(record.offset), record.columns[textRole], text)
			}
		}
	}
	if evident && paths > texts/2 {
		return true, nil
	}
	if paths+pointers > texts/2 {
		return false, complaint
	}
	return false, nil
}

func (r *reader) exists(path []byte) bool {
	_, info, err := r.find(string(path))
	return err == nil && info.Mode().IsRegular()
}
