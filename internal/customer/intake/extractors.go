package intake

import (
	"bytes"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding"

	"capline/internal/customer/intake/extract"
	"capline/internal/customer/intake/extract/archive"
	"capline/internal/customer/intake/extract/mail"
	"capline/internal/customer/intake/extract/office"
	"capline/internal/customer/intake/extract/pdf"
)

// An extractor reads one kind of file.
type extractor struct {
	// takes must be quick, since it sees every document. The name is empty for a text in a cell.
	takes func(name string, content []byte) bool
	// read runs under extract.Guard. It takes text that names no charset, and is not UTF-8, to be in the fallback, which may be nil.
	read func(content []byte, fallback encoding.Encoding, work *extract.Allowance) extract.Result
	// isNative tells that the file's bytes are no text.
	isNative bool
}

// textSteps is the work for a byte of a mail or a web page.
const textSteps = 2

var (
	mailExtractor = &extractor{takes: mail.Is, read: func(content []byte, fallback encoding.Encoding, work *extract.Allowance) extract.Result {
		work.Spend(textSteps * len(content))
		return mail.Read(content, fallback, work)
	}}
	pageExtractor = &extractor{takes: mail.IsPage, read: func(content []byte, fallback encoding.Encoding, work *extract.Allowance) extract.Result {
		work.Spend(textSteps * len(content))
		return mail.ReadPage(content, fallback)
	}}
	mailboxExtractor = &extractor{takes: func(name string, content []byte) bool { return name != "" && isMailbox(name, content) }, read: readMailbox}
	extractors       = []*extractor{
		{isNative: true, takes: inAFile(pdf.Is), read: func(content []byte, _ encoding.Encoding, work *extract.Allowance) extract.Result {
			return pdf.Read(content, work)
		}},
		{isNative: true, takes: inAFile(func(_ string, content []byte) bool { return office.IsCompound(content) }), read: func(content []byte, _ encoding.Encoding, work *extract.Allowance) extract.Result {
			return office.ReadCompound(content, work)
		}},
		{isNative: true, takes: inAFile(hasMagic(archive.Magic)), read: readZip},
		unread(isEmptied, emptied), mailboxExtractor, mailExtractor, pageExtractor,
		unread(isOfficeInXML, "a file of Office that was saved as XML"),
		unread(func(name string, content []byte) bool {
			return name != "" && isOtherMailbox(name, content) && !isNoText(content)
		}, otherMailbox),
	}
)

// unread is for files that would otherwise pass for texts.
func unread(takes func(string, []byte) bool, why string) *extractor {
	return &extractor{takes: takes, read: func([]byte, encoding.Encoding, *extract.Allowance) extract.Result {
		return extract.Result{Unreadable: why}
	}}
}

const emptied = "damaged: it is empty, or has zeros in place of its content"

func isOfficeInXML(name string, content []byte) bool {
	return name != "" && bytes.Contains(content[:min(len(content), 256)], []byte("<?mso-application"))
}

// neverEmpty are the kinds of file, besides the native ones that are read, that have some bytes even if they show nothing.
var neverEmpty = strings.Fields(".docm .dotx .xlsm .xlsb .pptm .ppsx .rtf .odt .ods .odp .msg .eml .emlx .htm .html .tif .tiff .jpg .jpeg .png .gif .bmp .heic .zip")

// isEmptied matches what a failed copy or a cloud's placeholder leaves of a file.
func isEmptied(name string, content []byte) bool {
	const leastMagic = 8
	isZeros := func(b []byte) bool { return len(bytes.TrimLeft(b, "\x00")) == 0 }
	if name == "" || !isZeros(content[:min(len(content), leastMagic)]) {
		return false
	}
	return isNamedAsNative(name) || slices.Contains(neverEmpty, strings.ToLower(path.Ext(name))) || len(content) >= leastMagic && isZeros(content)
}

// inAFile leaves alone a text that only begins as a native file does.
func inAFile(takes func(string, []byte) bool) func(string, []byte) bool {
	return func(name string, content []byte) bool {
		return name != "" && takes(name, content) && !isPlainText(name, content)
	}
}

// extractorOf is nil if none takes a file.
func extractorOf(name string, content []byte) *extractor {
	if i := slices.IndexFunc(extractors, func(e *extractor) bool { return e.takes(name, content) }); i >= 0 {
		return extractors[i]
	}
	return nil
}

// readZip reads a file of Office, or an archive that is not taken for a folder.
func readZip(content []byte, _ encoding.Encoding, work *extract.Allowance) (found extract.Result) {
	work.Spend(len(content))
	r, err := archive.Open(bytes.NewReader(content), int64(len(content)))
	extract.Check(err)
	if kind := archive.KindOf(r); kind == archive.Office {
		return office.Read(r, work)
	} else if kind != "" {
		return extract.Result{Unreadable: kind}
	}
	found.IsContainer = true
	for _, m := range archive.Members(r) {
		if isLeftOutOfArchive(m.Name) {
			found.Skipped++
		} else {
			found.Attachments = append(found.Attachments, m.Attachment(work))
		}
	}
	return found
}

// maildirFolder matches the folder of a Maildir that a message is in. Each but the inbox has a dot before its name.
var maildirFolder = regexp.MustCompile(`(^|/)\.[^/]+/(cur|new)/`)

// isLeftOutOfArchive is for one that cannot be refused for its hidden mail, as a folder is, and so has that read.
func isLeftOutOfArchive(name string) bool {
	return isSkippedPath(name) && isSkippedPath(maildirFolder.ReplaceAllString(name, "/"))
}

// readMailbox reads one that is not taken for a folder.
func readMailbox(content []byte, _ encoding.Encoding, work *extract.Allowance) extract.Result {
	work.Spend(textSteps * len(content))
	found, starts := extract.Result{IsContainer: true}, messageStarts(".mbox", content)
	for i, end := range starts[1:] {
		work.Spend(extract.RowSteps)
		found.Attachments = append(found.Attachments, extract.Attachment{Type: "message/rfc822", Content: mail.Unboxed(bytes.Clone(content[starts[i]:end]))})
	}
	return found
}

// messageName is that of a mailbox's message within the folder that the mailbox counts as.
func messageName(index int) string { return strconv.Itoa(index+1) + ".eml" }
