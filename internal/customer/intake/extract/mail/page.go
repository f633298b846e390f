package mail

import (
	"bytes"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding"

	"capline/internal/customer/intake/extract"
)

var pageStart = regexp.MustCompile(`(?i)^(<\?xml[^>]*>\s*)?<(!doctype html|html[\s>])`)

// IsPage reports whether a file is a web page, by its name or its start. One that is named as text is that.
func IsPage(name string, content []byte) bool {
	extension := strings.ToLower(path.Ext(name))
	start := bytes.TrimLeft(content[:min(len(content), 256)], "\ufeff \t\r\n")
	return slices.Contains([]string{".html", ".htm", ".xhtml"}, extension) ||
		name != "" && extension != ".txt" && extension != ".text" && bytes.HasPrefix(start, []byte("<")) && pageStart.Match(start)
}

// ReadPage reads a web page as a mail's body in HTML is read, and gives its title first.
func ReadPage(page []byte, fallback encoding.Encoding) extract.Result {
	declared, name, _ := charset.DetermineEncoding(page, "")
	if name == "windows-1252" { // That is its default.
		declared = nil
	}
	text, images := textOfHTML((&reading{fallback: fallback}).toUTF8(page, declared), true)
	return extract.Result{Text: text, InlineImages: images}
}
