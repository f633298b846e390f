package intake

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding"

	"capline/internal/customer/intake/extract"
	"capline/internal/customer/intake/extract/mail"
)

// Some documents' bytes are not what a person reads. An extractor turns one into its text, and the files that it carries.
// Each of those is extracted in turn, and becomes a row of the document's family. See journal/extracted-text.md and journal/native-files.md.

// deepestAttachment bounds how far attachments of attachments, or archives within archives, are followed.
const deepestAttachment = 16

var tooDeep = fmt.Sprintf("nested over %d deep", deepestAttachment)

// unnamed stands for the name of a file that has none, so that it is not taken for a text in a cell.
const unnamed = "-"

// NeedsExtracting reports whether a program's document is a mail's source or a native file. A web page may go as it is, as one in a cell does.
func NeedsExtracting(doc Document) bool {
	e := extractorOf(cmp.Or(doc.ID, unnamed), doc.Bytes)
	return e != nil && (e.isNative || e == mailExtractor || e == mailboxExtractor) && doc.Raw == nil
}

// IsNamedAsMail reports whether a file's name says that it is one mail's source.
func IsNamedAsMail(name string) bool { return mail.IsNamed(name) }

// Extract returns a file as a person reads it, followed by each of its attachments. A text comes back alone, as it is.
func Extract(doc Document) []Document {
	e, x := extractorOf(cmp.Or(doc.ID, unnamed), doc.Bytes), unpacking{}
	switch kind := cmp.Or(nativeKind(doc.Bytes), dataFormatOf(doc.Bytes)); {
	case doc.Raw != nil:
		return []Document{doc}
	case e != nil:
		x.add(e, doc.ID, doc.Bytes)
	case kind != "" && !utf8.Valid(doc.Bytes) && kind != markedFile:
		x.addFile(doc.ID, doc.Bytes, nil, kind)
	default:
		return []Document{doc}
	}
	for i := range x.docs {
		if x.docs[i].Raw == nil {
			x.docs[i].Raw = doc.Bytes
		}
	}
	return x.docs
}

// OtherForms returns the texts that extracting a document would give, if it would give others, and the marks of the native files that they are from.
func OtherForms(content []byte) (forms [][]byte) {
	if e := extractorOf(unnamed, content); e != nil {
		x := unpacking{}
		x.add(e, "", content)
		for _, part := range x.docs {
			if !isBlank(part.Bytes) {
				forms = append(forms, part.Bytes)
			}
			if part.Raw != nil {
				forms = append(forms, markOf(part.Raw))
			}
		}
		return forms
	}
	return MarksOf(content)
}

// MarksOf returns the mark of a file that is no text, such as a picture, and none for any other. A mail that has the file attached has that mark too.
func MarksOf(content []byte) [][]byte {
	if !isNoText(content) {
		return nil
	}
	return [][]byte{markOf(content)}
}

func isNoText(content []byte) bool {
	kind := nativeKind(content)
	return kind != markedFile && (kind != "" || bytes.IndexByte(content, 0) >= 0)
}

// UnreadMarks is MarksOf a Raw that [Extract] gave, if that file gave no text.
func UnreadMarks(text, source []byte) [][]byte {
	if !isBlank(text) {
		return nil
	}
	return MarksOf(source)
}

// FormOfSource returns what a text is also known by, given the Raw that [Extract] gave it.
func FormOfSource(source []byte) []byte {
	if e := extractorOf(unnamed, source); e != nil && e.isNative {
		return markOf(source)
	}
	return source
}

// markBytes is the length of a mark.
const markBytes = 2 * sha256.Size

// markOf stands for a native file in the record of sent documents, so that it is known whatever a later extractor makes of it.
// Its bytes would not do: files with nothing in common but their fonts would pass for copies.
func markOf(file []byte) []byte { return hex.AppendEncode(nil, new(sha256.Sum256(file))[:]) }

// An unpacking collects the rows of one document. The Raw of each is nil, unless it is a native file, or one that is no text and gave none.
type unpacking struct {
	fallback     encoding.Encoding
	work         *extract.Allowance
	docs         []Document
	inlineImages int
	skipped      int
	cancelled    <-chan struct{}
	// failure is the first that was no fault of a file.
	failure error
}

func (x *unpacking) add(e *extractor, id string, content []byte) {
	x.work = extract.AllowanceFor(len(content))
	x.work.Cancelled = x.cancelled
	x.addWith(e, id, content, 0)
}

func (x *unpacking) addWith(e *extractor, id string, content []byte, depth int) {
	if depth > deepestAttachment {
		x.addFile(id, content, nil, tooDeep)
		return
	}
	found := x.work.Run(func() extract.Result { return e.read(content, x.fallback, x.work) })
	x.inlineImages, x.failure = x.inlineImages+found.InlineImages, cmp.Or(x.failure, found.Failure)
	x.skipped += found.Skipped
	if !found.IsContainer || depth == 0 || len(found.Attachments) == 0 {
		x.addFile(id, content, found.Text, cmp.Or(found.Unreadable, whyBlank(e, found)))
		if doc := &x.docs[len(x.docs)-1]; e.isNative && !isBlank(doc.Bytes) {
			doc.Raw = content
		}
	}
	for i, a := range found.Attachments {
		x.addAttachment(attachmentID(id, i+1, a.Name), a, depth+1)
	}
}

// whyBlank gives a problem to a file in which no text was found, since the reader may have missed it. A mail may just be empty.
func whyBlank(e *extractor, found extract.Result) string {
	switch {
	case e == mailExtractor, !isBlank(found.Text):
		return ""
	case found.IsContainer && len(found.Attachments) > 0:
		return "an archive or a mailbox, whose files have rows of their own"
	}
	return noWords
}

const noWords = "a file in which no words were found"

func (x *unpacking) addFile(id string, content, text []byte, unreadable string) {
	if len(text) > extract.MostBytes {
		unreadable = extract.TooLarge
	}
	doc := Document{ID: id, Bytes: text, Unreadable: unreadable}
	if unreadable != "" {
		doc.Bytes = nil
		if isNoText(content) {
			doc.Raw = content
		}
	}
	x.docs = append(x.docs, doc)
}

func (x *unpacking) addAttachment(id string, a extract.Attachment, depth int) {
	switch e := extractorOf(cmp.Or(a.Name, unnamed), a.Content); {
	case a.Unreadable != "":
		x.addFile(id, a.Content, nil, a.Unreadable)
	case a.Type == "message/rfc822" || a.Type == "message/global":
		x.addWith(mailExtractor, id, a.Content, depth)
	case e != nil && (e != pageExtractor || a.Type != "text/html"): // The mail has read that one.
		x.addWith(e, id, a.Content, depth)
	default:
		text, unreadable := x.textOf(a)
		x.addFile(id, a.Content, text, unreadable)
	}
}

// textOf reads an attachment that no extractor takes. Mailers give any type to any file, so its bytes count for more.
func (x *unpacking) textOf(a extract.Attachment) (text []byte, unreadable string) {
	if kind := cmp.Or(nativeKind(a.Content), dataFormatOf(a.Content)); kind != "" {
		return nil, kind
	} else if strings.HasPrefix(a.Type, "image/") {
		return nil, "an image"
	} else if bytes.HasPrefix(a.Content, []byte("%!PS")) || bytes.HasPrefix(a.Content, []byte(extract.PGPMessage)) {
		return nil, "a file in a program's own format"
	}
	if text = a.Content; !a.IsText {
		text = mail.FileText(a.Content, x.fallback)
	}
	if isNamedAsText := a.IsText || isTextFileName([]byte(a.Name)) || markedCharset(a.Content) != nil; !isNamedAsText && !utf8.Valid(a.Content) ||
		bytes.IndexByte(headOf(text), 0) >= 0 || looksRandom(text) {
		return nil, otherNative
	}
	return text, ""
}

// attachmentID is the parent's ID, a slash, the attachment's place and its name, as in "inbox/17.eml/2-terms.txt".
// No file of a folder can have it, since the parent is a file.
func attachmentID(parent string, place int, name string) string {
	const longestName = 100
	id := fmt.Sprintf("%s/%d", parent, place)
	name = strings.Map(func(r rune) rune {
		if r == '/' || r == '\\' || unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r) {
			return '_'
		}
		return r
	}, name)
	name = strings.TrimSpace(strings.ToValidUTF8(name[:min(len(name), longestName)], ""))
	if name == "" || len(id)+1+len(name) > MaxIDBytes {
		return id
	}
	return id + "-" + name
}
