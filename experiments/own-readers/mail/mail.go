// Package mail turns a mail's source, or a web page, into what a person sees of it, and divides mailboxes.
package mail

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"golang.org/x/text/encoding"

	"capline/internal/customer/intake/extract"
)

const cutShort = "cut short"

// Read gives a mail's sender, recipients, date, subject and body as its text. It must run under [extract.Guard].
// Text that is not UTF-8 and names no charset is read in the fallback, or in Windows-1252 if that is nil.
func Read(source []byte, fallback encoding.Encoding, work *extract.Allowance) extract.Result {
	r := reading{fallback: fallback, work: work}
	root := r.parse(fromHeader(source), nil, 0)
	body := r.bodyOf(root)
	if r.Unreadable == "" {
		r.Text = r.laidOut(root, body)
	}
	return r.Result
}

// A reading collects a result while its parts are walked.
type reading struct {
	extract.Result
	fallback encoding.Encoding
	work     *extract.Allowance
	parts    []*part
}

// isText matches the parts that may be in the body.
func isText(p *part) bool {
	return slices.Contains([]string{"", "text", "text/plain", "text/html", "text/enriched", "message/delivery-status"}, p.mediaType)
}

// isWithin reports whether a part's parent is of some kind.
func (p *part) isWithin(mediaType string) bool {
	return p.parent != nil && p.parent.mediaType == mediaType
}

// bodyOf returns what a part adds to the body, and notes the rest of what it holds.
func (r *reading) bodyOf(p *part) []byte {
	switch isMultipart := strings.HasPrefix(p.mediaType, "multipart/"); {
	case p.mediaType == "multipart/encrypted", strings.HasSuffix(p.mediaType, "pkcs7-mime") && p.parent == nil:
		r.Unreadable = extract.Encrypted
	case len(p.children) > 0:
		return r.bodyOfChildren(p)
	case isMultipart && p.boundary != "" && p.parent != nil: // Its siblings are sound.
		r.Attachments = append(r.Attachments, extract.Attachment{Unreadable: extract.Damaged})
	case isMultipart && p.boundary != "":
		r.Unreadable = extract.Damaged
	case p.isWithin("multipart/signed") && strings.HasSuffix(p.mediaType, "-signature"):
	case r.isInlineImage(p):
		r.InlineImages++
	case !isText(p) && !isMultipart, isDigested(p), p.disposition == "attachment", p.fileName != "" && p.parent != nil:
		r.Attachments = append(r.Attachments, r.attachment(p))
	case p.isCutShort && (!p.isWithin("multipart/alternative") || p.parent.children[0] == p): // An earlier alternative is whole.
		r.Unreadable = cutShort
	case bytes.HasPrefix(bytes.TrimSpace(p.content), []byte(extract.PGPMessage)):
		r.Unreadable = extract.Encrypted
	default:
		text, unreadable := r.textOf(p)
		r.Unreadable = cmp.Or(r.Unreadable, unreadable)
		return bytes.TrimSpace(text)
	}
	return nil
}

// bodyOfChildren takes the fullest of alternatives, since one is often only a pointer to the other.
func (r *reading) bodyOfChildren(p *part) []byte {
	var bodies [][]byte
	for _, child := range p.children {
		if body := r.bodyOf(child); len(body) > 0 {
			bodies = append(bodies, body)
		}
	}
	if p.mediaType != "multipart/alternative" || len(bodies) < 2 {
		return bytes.Join(bodies, []byte("\n\n"))
	}
	fullest, most := bodies[0], 0
	for _, body := range bodies {
		if words := len(bytes.Fields(body)); words > most {
			fullest, most = body, words
		}
	}
	return fullest
}

// isDigested matches a mail within a digest, where it needs no type.
func isDigested(p *part) bool { return p.mediaType == "" && p.isWithin("multipart/digest") }

// isInlineImage matches a picture that the body names. Its fields cannot tell, since mailers give an attached photo the same ones.
func (r *reading) isInlineImage(p *part) bool {
	names := func(scheme, name string) bool {
		mention := []byte(scheme + name)
		return name != "" && slices.ContainsFunc(r.parts, func(text *part) bool {
			if r.work.Spend(1); !isText(text) {
				return false
			}
			r.work.Spend(len(text.content) / 4)
			return bytes.Contains(text.content, mention)
		})
	}
	return strings.HasPrefix(p.mediaType, "image/") && (names("cid:", strings.Trim(p.value("Content-ID"), "<>")) || names("", p.value("Content-Location")))
}

func (r *reading) attachment(p *part) extract.Attachment {
	a := extract.Attachment{Name: string(r.toUTF8([]byte(p.fileName), nil)), Type: p.mediaType, Content: p.content, Unreadable: p.fault}
	if isDigested(p) {
		a.Type = "message/rfc822"
	}
	if a.IsText = (a.Type == "" || strings.HasPrefix(a.Type, "text/")) && !isNative(p.content); a.IsText {
		a.Content, a.Unreadable = r.textOf(p)
	}
	if p.isCutShort {
		a.Unreadable = cutShort
	}
	return a
}

// isNative matches a PDF or a file of Office, which converting as text would damage. Mailers give any type to any file.
func isNative(content []byte) bool {
	return slices.ContainsFunc([]string{"%PDF-", "PK\x03\x04", "\xd0\xcf\x11\xe0"}, func(magic string) bool { return bytes.HasPrefix(content, []byte(magic)) })
}
