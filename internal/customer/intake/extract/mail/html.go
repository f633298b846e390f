package mail

import (
	"bytes"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

// The gaps that may stand between two words, from the least.
const (
	noGap = iota
	wordGap
	lineGap
	paragraphGap
)

// textOfHTML returns the words that a page in UTF-8 shows, and counts its pictures. It reads tokens and builds no tree, so nesting costs nothing.
func textOfHTML(page []byte, showsTitle bool) (text []byte, images int) {
	gap, isUnseen, isPreformatted := noGap, false, false
	text = make([]byte, 0, len(page)/2)
	for z := html.NewTokenizer(bytes.NewReader(page)); ; {
		switch token := z.Next(); token {
		case html.ErrorToken:
			return text, images
		case html.TextToken:
			if !isUnseen {
				text, gap = appendWords(text, z.Text(), gap, isPreformatted)
			}
		case html.StartTagToken, html.EndTagToken, html.SelfClosingTagToken:
			name, _ := z.TagName()
			tag, isStart := atom.Lookup(name), token == html.StartTagToken
			if isUnseen = isStart && (tag == atom.Script || tag == atom.Style || tag == atom.Title); !isUnseen {
				z.NextIsNotRawText() // A mail program runs no scripts, so it shows what <noscript> and the like hold.
			}
			switch {
			case tag == atom.Pre:
				isPreformatted = isStart
			case tag == atom.Img:
				images++
			case tag == atom.Title && showsTitle:
				isUnseen, gap = false, paragraphGap
			}
			gap = gapAfter(tag, gap)
		default:
		}
	}
}

func gapAfter(tag atom.Atom, gap int) int {
	switch tag {
	case atom.P, atom.H1, atom.H2, atom.H3, atom.H4, atom.H5, atom.H6, atom.Blockquote, atom.Table, atom.Ul, atom.Ol, atom.Dl, atom.Pre, atom.Hr, atom.Center,
		atom.Form, atom.Section, atom.Article, atom.Header, atom.Footer:
		return paragraphGap
	case atom.Br:
		return min(max(gap+1, lineGap), paragraphGap)
	case atom.Div, atom.Li, atom.Tr, atom.Dt, atom.Dd, atom.Option:
		return max(gap, lineGap)
	case atom.Td, atom.Th:
		return max(gap, wordGap)
	default:
		return gap
	}
}

// appendWords returns the gap that is still to be written.
func appendWords(text, words []byte, gap int, isPreformatted bool) ([]byte, int) {
	for _, r := range string(words) {
		switch {
		case r > ' ' && r < utf8.RuneSelf && gap == noGap:
			text = append(text, byte(r))
		case r == '\n' && isPreformatted:
			gap = gapAfter(atom.Br, gap)
		case r == ' ' || unicode.IsSpace(r):
			gap = max(gap, wordGap)
		default:
			if len(text) > 0 {
				text = append(text, [...]string{"", " ", "\n", "\n\n"}[gap]...)
			}
			text, gap = utf8.AppendRune(text, r), noGap
		}
	}
	return text, gap
}
