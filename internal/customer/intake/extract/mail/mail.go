// Package mail turns a mail's source into what a person sees of it. The MIME is parsed by enmime.
package mail

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jhillyerd/enmime/v2"
	"github.com/jhillyerd/enmime/v2/mediatype"
	"golang.org/x/text/encoding"

	"capline/internal/customer/intake/extract"
)

// The limits of one mail's structure.
const (
	mostParts   = 10_000
	deepestPart = 32
)

// The usual reasons why a mail or an attachment is unreadable.
const (
	damaged   = extract.Damaged
	encrypted = extract.Encrypted
	cutShort  = "cut short"
)

// The parser is told that all text is UTF-8, so that it neither converts any nor guesses a charset from the words.
var parser = enmime.NewParser(enmime.MaxMIMEParts(mostParts), enmime.MaxMIMEDepth(deepestPart), enmime.MultipartWOBoundaryAsSinglePart(true),
	enmime.DisableCharacterDetection(true), enmime.SkipMalformedParts(true), enmime.SetCustomParseMediaType(withoutCharset))

func withoutCharset(value string) (mediaType string, params map[string]string, invalid []string, err error) {
	if mediaType, params, invalid, err = mediatype.Parse(value); err != nil {
		mediaType, params = "text/plain", nil // As RFC 2045 says for a type that cannot be parsed.
	}
	if params == nil {
		params = map[string]string{}
	}
	params["charset"] = "utf-8"
	return mediaType, params, invalid, nil
}

// Read gives a mail's sender, recipients, date, subject and body as its text.
// Text that is not UTF-8 and names no charset is read in the fallback, or in Windows-1252 if that is nil.
// It must run under [extract.Guard].
func Read(source []byte, fallback encoding.Encoding, work *extract.Allowance) extract.Result {
	source, isWhole := fromHeader(source)
	source = separated(source)
	root, err := parser.ReadParts(bytes.NewReader(source))
	var footer []byte
	if err == nil && root.FirstChild == nil && strings.EqualFold(root.Header.Get("Content-Transfer-Encoding"), "base64") {
		if source, footer = cutFooter(source); len(footer) > 0 {
			root, err = parser.ReadParts(bytes.NewReader(source))
		}
	}
	if _, isTooMany := errors.AsType[*enmime.TooManyPartsError](err); isTooMany {
		return extract.Result{Unreadable: fmt.Sprintf("a mail of over %d parts", mostParts)}
	} else if err != nil {
		return extract.Result{Unreadable: damaged}
	} else if !isWhole {
		return extract.Result{Unreadable: cutShort}
	}
	r := reading{source: source, work: work, fallback: fallback, texts: root.DepthMatchAll(isText)}
	body := r.bodyOf(root)
	if len(footer) > 0 {
		body = strings.TrimSpace(body + "\n\n" + string(FileText(footer, fallback)))
	}
	if r.Unreadable == "" {
		r.Text = r.laidOut(root.Header, body)
	}
	return r.Result
}

// A reading collects a result while its parts are walked.
type reading struct {
	extract.Result
	source   []byte
	work     *extract.Allowance
	fallback encoding.Encoding
	// texts are the parts that may be in the body.
	texts []*enmime.Part
}

func isText(p *enmime.Part) bool {
	return slices.Contains([]string{"", "text", "text/plain", "text/html", "text/enriched", "message/delivery-status"}, p.ContentType)
}

// bodyOf returns what a part adds to the body, and notes the rest of what it holds.
func (r *reading) bodyOf(p *enmime.Part) string {
	switch {
	case p.ContentType == "multipart/encrypted", strings.HasSuffix(p.ContentType, "pkcs7-mime") && p.Parent == nil:
		r.Unreadable = encrypted
	case p.FirstChild != nil:
		return r.bodyOfChildren(p)
	case strings.HasPrefix(p.ContentType, "multipart/") && (p.Boundary != "" || hasLoss(p)):
		r.Unreadable = damaged
	case p.Parent != nil && p.Parent.ContentType == "multipart/signed" && strings.HasSuffix(p.ContentType, "-signature"):
	case r.isInlineImage(p):
		r.InlineImages++
	case !isText(p) && !strings.HasPrefix(p.ContentType, "multipart/"), isDigested(p), p.Disposition == "attachment", p.FileName != "" && p.Parent != nil:
		r.Attachments = append(r.Attachments, r.attachment(p))
	case r.isCutShort(p) && (p.Parent.ContentType != "multipart/alternative" || p.Parent.FirstChild == p): // An earlier alternative is whole.
		r.Unreadable = cutShort
	case bytes.HasPrefix(bytes.TrimSpace(p.Content), []byte(extract.PGPMessage)):
		r.Unreadable = encrypted
	default:
		text, unreadable := r.textOf(p)
		r.Unreadable = cmp.Or(r.Unreadable, unreadable)
		return strings.TrimSpace(string(r.withoutPastedFiles(text)))
	}
	return ""
}

func (r *reading) bodyOfChildren(p *enmime.Part) string {
	if hasError(p, enmime.ErrorMalformedChildPart) {
		r.Attachments = append(r.Attachments, extract.Attachment{Unreadable: damaged}) // The parser has skipped a part.
	}
	var bodies []string
	for child := p.FirstChild; child != nil; child = child.NextSibling {
		if body := r.bodyOf(child); body != "" {
			bodies = append(bodies, body)
		}
	}
	if p.ContentType == "multipart/alternative" && len(bodies) > 1 {
		bodies = chosenOf(bodies)
	}
	return strings.Join(bodies, "\n\n")
}

// isDigested matches a mail within a digest, where it needs no type.
func isDigested(p *enmime.Part) bool {
	return p.ContentType == "" && p.Parent != nil && p.Parent.ContentType == "multipart/digest"
}

// isInlineImage matches a picture that the body names. Its fields cannot tell, since mailers give an attached photo the same ones.
func (r *reading) isInlineImage(p *enmime.Part) bool {
	names := func(scheme, name string) bool {
		return name != "" && slices.ContainsFunc(r.texts, func(text *enmime.Part) bool {
			r.work.Spend(len(name) + len(text.Content)/4)
			return bytes.Contains(text.Content, []byte(scheme+name))
		})
	}
	return strings.HasPrefix(p.ContentType, "image/") && (names("cid:", p.ContentID) || names("", p.Header.Get("Content-Location")))
}

// isCutShort matches a last part that no boundary ends.
func (r *reading) isCutShort(p *enmime.Part) bool {
	return p.Parent != nil && p.NextSibling == nil && !bytes.Contains(r.source, []byte("--"+p.Parent.Boundary+"--"))
}

func (r *reading) attachment(p *enmime.Part) extract.Attachment {
	a := extract.Attachment{Name: string(r.toUTF8([]byte(p.FileName), nil)), Type: p.ContentType, Content: p.Content, Unreadable: faultOf(p)}
	if isDigested(p) {
		a.Type = "message/rfc822"
	}
	a.IsText = (a.Type == "" || strings.HasPrefix(a.Type, "text/")) && !isNative(p.Content)
	if a.IsText {
		a.Content, a.Unreadable = r.textOf(p)
	}
	if r.isCutShort(p) {
		a.Unreadable = cutShort
	}
	return a
}

// isNative matches a PDF or a file of Office, which converting as text would damage. Mailers give any type to any file.
func isNative(content []byte) bool {
	return slices.ContainsFunc([]string{"%PDF-", "PK\x03\x04", "\xd0\xcf\x11\xe0"}, func(magic string) bool { return bytes.HasPrefix(content, []byte(magic)) })
}

func hasError(p *enmime.Part, name string) bool {
	return slices.ContainsFunc(p.Errors, func(e *enmime.Error) bool { return e.Name == name })
}

func hasLoss(p *enmime.Part) bool {
	return slices.ContainsFunc(p.Errors, func(e *enmime.Error) bool { return e.Severe && e.Name != enmime.ErrorMalformedHeader })
}

// meansUnencoded matches the misspellings of 7bit and 8bit.
var meansUnencoded = regexp.MustCompile(`(?i)bit|plain|none|ascii|utf-?8`)

// faultOf says why a part's content was not decoded, if it was not.
func faultOf(p *enmime.Part) string {
	if hasLoss(p) {
		return damaged
	}
	if p.Header.Get("X-Apple-Content-Length") != "" && len(bytes.TrimSpace(p.Content)) == 0 {
		return "missing, since Apple Mail keeps it in a file of its own"
	}
	if hasError(p, enmime.ErrorContentEncoding) && !meansUnencoded.MatchString(p.Header.Get("Content-Transfer-Encoding")) {
		return "in an unknown transfer encoding"
	}
	return ""
}
