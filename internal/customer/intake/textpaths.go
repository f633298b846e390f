package intake

import (
	"bytes"
	"net/url"
	"regexp"
)

// Some exports put paths or links in their column of text, which would be labelled as if they were the documents.
const maxPathBytes = 1024

var (
	pathPattern = regexp.MustCompile(`(?i)^(.*[^\s.]\.(txt|text|ocr|html?|rtf|eml|msg|pdf|docx?|xlsx?|pptx?|tiff?)|[\w.:-]*(\\[\w.-]+)+)$`)
	webAddress  = regexp.MustCompile(`(?i)^(www\.[\w.-]+|[\w.-]+\.(com|org|net|gov|edu))/`)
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
func (r *reader) textIsPaths() bool {
	texts, paths, evident := 0, 0, false
	for texts < sampledRows {
		record, err := r.next()
		if err != nil || len(record.path) > 0 && !record.isListed {
			break
		}
		if len(record.text) >= hugeBytes {
			return false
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

// isPointer matches a text that is an address of any kind, or a file's name.
func isPointer(text []byte) bool {
	text = bytes.TrimSpace(text)
	return len(text) <= maxPathBytes && pointerPattern.Match(text) || asPath(text) != nil && !bytes.Contains(text, []byte(" "))
}

// standsForAFile reports whether one text among others is a path, whether or not its file is found.
// A message may be a file's name, but not the name of its own document, nor the whole way to one.
func (r *reader) standsForAFile(record record) bool {
	path := asPath(record.text)
	if path == nil || webAddress.Match(path) && !r.exists(path) { // Some message is only a link. A column of them is refused.
		return false
	}
	plain := bytes.ReplaceAll(path, []byte(`\`), []byte("/"))
	name := plain[bytes.LastIndexByte(plain, '/')+1:]
	stem, _, hasExtension := bytes.Cut(name, []byte("."))
	spaces, hasFolder := bytes.Count(path, []byte(" ")), len(name) < len(plain)
	return bytes.EqualFold(stem, record.id) || bytes.EqualFold(name, record.id) || hasFolder && hasExtension && spaces == 0 ||
		isTextFileName(name) && (spaces == 0 || hasFolder && (spaces == 1 || bytes.Contains(path, []byte(`\`)))) || r.exists(path)
}

func (r *reader) exists(path []byte) bool {
	_, info, err := r.find(string(path))
	return err == nil && info.Mode().IsRegular()
}
