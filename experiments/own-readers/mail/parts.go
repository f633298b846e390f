package mail

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jhillyerd/enmime/v2"
	"github.com/jhillyerd/enmime/v2/mediatype"

	"capline/internal/customer/intake/extract"
)

// A mail is divided where it lies, and only the fields that are read are kept. enmime's parser took five times as long.

// The limits of one mail's structure.
const (
	mostParts   = 10_000
	deepestPart = 32
)

// A part is a mail, or a piece of one.
type part struct {
	fields []field
	// mediaType and disposition are in lower case, and empty if the part states none.
	mediaType, disposition, charset, boundary, fileName string
	// content is without its transfer encoding, unless there is a fault. A part that has children has none.
	content  []byte
	fault    string
	parent   *part
	children []*part
	// isCutShort tells that no boundary ends it.
	isCutShort bool
}

// A field's value is as it was written, with any folds.
type field struct{ name, value []byte }

// value returns that of the first field with some name, on one line.
func (p *part) value(name string) string {
	for _, f := range p.fields {
		if isCalled(f, name) {
			return string(unfolded(f.value))
		}
	}
	return ""
}

func isCalled(f field, name string) bool {
	return len(f.name) == len(name) && strings.EqualFold(string(f.name), name)
}

func unfolded(value []byte) []byte {
	if value = bytes.TrimSpace(value); bytes.IndexByte(value, '\n') < 0 {
		return value
	}
	var line []byte
	for fold := range bytes.Lines(value) {
		line = append(append(line, ' '), bytes.TrimSpace(fold)...)
	}
	return line[1:]
}

// splitHeader ends the header at an empty line. Some mail has none, so a stray line stays in the header only if a field of mail follows it.
func splitHeader(source []byte) (fields []field, body []byte) {
	const mostFields = 10_000
	fields = make([]field, 0, 8)
	// The last sure field ends at end. open is where the value of the last that was kept starts, or zero if another has come since.
	at, end, sure, open, hasStray := 0, 0, 0, 0, false
	for line := range bytes.Lines(source) {
		start := at
		if at += len(line); len(line) <= 2 && len(bytes.TrimRight(line, "\r\n")) == 0 {
			if !hasStray {
				end = at
			}
			break
		}
		if name := fieldName(line); name != nil {
			if open = 0; isRead(name) && len(fields) < mostFields {
				fields, open = append(fields, field{name: name}), start+bytes.IndexByte(line, ':')+1
			}
			hasStray = hasStray && !ofTransport.Match(line) && !ofPeople.Match(line) && !ofPrograms.Match(line)
		} else if !isFolded(line) {
			hasStray = true
		}
		if open > 0 && (!hasStray || len(fields) > sure) {
			fields[len(fields)-1].value = source[open:at]
		}
		if !hasStray {
			end, sure = at, len(fields)
		}
	}
	return fields[:sure], source[end:]
}

func isRead(name []byte) bool {
	const ofContent = "Content-"
	for _, shown := range shownFields {
		if isCalled(field{name: name}, shown) {
			return true
		}
	}
	return len(name) > len(ofContent) && isCalled(field{name: name[:len(ofContent)]}, ofContent)
}

// typeSteps is the work for a byte of a field that has parameters.
const typeSteps = 64

// parse reads a part and all within it, and notes each in r.parts.
func (r *reading) parse(source []byte, parent *part, depth int) *part {
	p := &part{parent: parent}
	if r.parts = append(r.parts, p); len(r.parts) > mostParts {
		extract.GiveUp(fmt.Sprintf("a mail of over %d parts", mostParts))
	} else if depth > deepestPart {
		extract.GiveUp(extract.Damaged)
	}
	r.work.Spend(len(source))
	var body []byte
	p.fields, body = splitHeader(source)
	r.work.Spend(typeSteps * (len(p.value("Content-Type")) + len(p.value("Content-Disposition"))))
	p.readTypes()
	if !strings.HasPrefix(p.mediaType, "multipart/") || p.boundary == "" {
		p.content, p.fault = decoded(body, p.value("Content-Transfer-Encoding"))
		return p
	}
	delimiter := []byte("--" + p.boundary)
	_, rest, isLast, found := cutAtBoundary(body, delimiter)
	for found && !isLast {
		var child []byte
		if child, rest, isLast, found = cutAtBoundary(rest, delimiter); found || len(bytes.TrimSpace(child)) > 0 {
			p.children = append(p.children, r.parse(child, p, depth+1))
			p.children[len(p.children)-1].isCutShort = !found
		}
	}
	return p
}

// cutAtBoundary finds the next line that is the delimiter. The line break before it belongs to it.
func cutAtBoundary(body, delimiter []byte) (before, after []byte, isLast, found bool) {
	const telling = 16
	for at := 0; ; {
		i := bytes.Index(body[at:], delimiter)
		if i < 0 {
			return body, nil, false, false
		}
		start := at + i
		at = start + len(delimiter)
		after, isLast = bytes.CutPrefix(body[at:], []byte("--"))
		after = bytes.TrimLeft(after, " \t\r")
		before = bytes.TrimRight(body[:start], " \t")
		startsLine, endsLine := len(before) == 0 || before[len(before)-1] == '\n', len(after) == 0 || after[0] == '\n'
		// Some mailers run the last one into the part, or into their markup.
		if startsLine && endsLine || isLast && len(delimiter) >= telling && (endsLine || after[0] == '<') {
			return bytes.TrimSuffix(bytes.TrimSuffix(before, []byte("\n")), []byte("\r")), after[min(1, len(after)):], isLast, true
		}
	}
}

func (p *part) readTypes() {
	var ofType, ofDisposition map[string]string
	if stated := p.value("Content-Type"); stated != "" {
		if p.mediaType, ofType = parsedType(stated); p.mediaType == "" {
			p.mediaType = "text/plain" // As RFC 2045 says for a type that cannot be parsed.
		}
	}
	if stated := p.value("Content-Disposition"); stated != "" {
		p.disposition, ofDisposition = parsedType(stated)
	}
	p.charset, p.boundary = strings.ToLower(ofType["charset"]), ofType["boundary"]
	p.fileName = enmime.DecodeRFC2047(cmp.Or(ofDisposition["filename"], ofType["name"], ofType["file"]))
}

// plainType matches the value of most fields, for which the library takes as long as all else does for a short mail.
var plainType = regexp.MustCompile(`^([\w/-]+)(?:; ?charset="?([\w-]+)"?)?$`)

// parsedType is empty for a value that cannot be parsed.
func parsedType(value string) (string, map[string]string) {
	const longest = 4 << 10 // The library takes the square of the length for some.
	if plain := plainType.FindStringSubmatch(value); plain != nil {
		return strings.ToLower(plain[1]), map[string]string{"charset": plain[2]}
	}
	name, params, _, err := mediatype.Parse(value[:min(len(value), longest)])
	if err != nil {
		return "", nil
	}
	return name, params
}

// meansUnencoded matches 7bit, 8bit, binary, and their misspellings.
var meansUnencoded = regexp.MustCompile(`bit|binary|plain|none|ascii|utf-?8`)

// decoded undoes a transfer encoding, or says why it cannot.
func decoded(body []byte, encoding string) (_ []byte, fault string) {
	switch encoding = strings.ToLower(encoding); {
	case encoding == "base64":
		return fromBase64(body)
	case encoding == "quoted-printable":
		return fromQuotedPrintable(body), ""
	case encoding == "", meansUnencoded.MatchString(encoding):
		return body, ""
	}
	return body, "in an unknown transfer encoding"
}

// fromBase64 ignores what is not of its alphabet, as RFC 2045 says.
func fromBase64(body []byte) (_ []byte, fault string) {
	letters := make([]byte, 0, len(body))
	for line := range bytes.Lines(body) {
		letters = append(letters, bytes.TrimRight(line, "=\r\n")...)
	}
	content, err := base64.RawStdEncoding.AppendDecode(nil, letters)
	if err != nil {
		content, err = base64.RawStdEncoding.AppendDecode(content[:0], slices.DeleteFunc(letters, func(b byte) bool { return b|0x20-'a' > 25 && b-'0' > 9 && b != '+' && b != '/' }))
	}
	if err != nil {
		return nil, extract.Damaged
	}
	return content, ""
}

// fromQuotedPrintable keeps an equals sign that begins no escape, and bytes that should have been escaped. Go's own reader refuses some of those.
func fromQuotedPrintable(body []byte) []byte {
	content := make([]byte, 0, len(body))
	for line := range bytes.Lines(body) {
		bare := bytes.TrimRight(line, "\r\n")
		text, isJoined := bytes.CutSuffix(bytes.TrimRight(bare, " \t"), []byte("="))
		for {
			plain, rest, hasSign := bytes.Cut(text, []byte("="))
			if content = append(content, plain...); !hasSign {
				break
			}
			var b [1]byte
			if n, _ := hex.Decode(b[:], rest[:min(2, len(rest))]); n == 1 {
				content, text = append(content, b[0]), rest[2:]
			} else {
				content, text = append(content, '='), rest
			}
		}
		if !isJoined {
			content = append(content, line[len(bare):]...)
		}
	}
	return content
}
