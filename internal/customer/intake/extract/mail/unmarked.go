package mail

import (
	"bytes"
	"regexp"

	"capline/internal/customer/intake/extract"
)

// Some programs add to a body without MIME, so the parser cannot tell where the body ends.

// pastedFiles are the ways of attaching a file within a text. One that is cut short has no end, and is known by its full lines.
var pastedFiles = []struct {
	sign, encoding string
	// block has the file's name, if any, as its first group.
	block *regexp.Regexp
}{
	{"begin ", "uuencode", regexp.MustCompile("(?m)^begin [0-7]{3,4} +(.+)\n(?:(?:[ -`]*\n)+end *$|\n*(?:M[ -`]{59,61}\n)+(?:[ -`]+$)?)")},
	{"begin-base64 ", "uuencode", regexp.MustCompile(`(?m)^begin-base64 [0-7]{3,4} +(.+)(?:\n[A-Za-z0-9+/=]+$)+`)},
	{"(This file must be converted", "BinHex", regexp.MustCompile(`(?m)^\(This file must be converted with BinHex.*()\s+:[!-9@-r\n]+:?`)},
	{"=ybegin ", "yEnc", regexp.MustCompile(`(?m)^=ybegin .*size=\d+ name=(.+)\n(?s:.*?)(?:^=yend .*|\z)`)},
}

// withoutPastedFiles gives each of them a row, as a mail program shows it as an attachment.
func (r *reading) withoutPastedFiles(text []byte) []byte {
	const searchSteps = 64
	for _, kind := range pastedFiles {
		if !bytes.HasPrefix(text, []byte(kind.sign)) && !bytes.Contains(text, []byte("\n"+kind.sign)) {
			continue
		}
		r.work.Spend(searchSteps * len(text))
		text = kind.block.ReplaceAllFunc(text, func(block []byte) []byte {
			r.work.Spend(extract.RowSteps)
			name := string(kind.block.FindSubmatch(block)[1])
			r.Attachments = append(r.Attachments, extract.Attachment{Name: name, Unreadable: "in " + kind.encoding + ", which Capline does not read"})
			return nil
		})
	}
	return text
}

// footerStart matches a rule, or words, which no base64 has. Lines of that may have been joined by spaces, but are longer than a word.
var footerStart = regexp.MustCompile(`^\s*([-_*~#]|==[= ]{2}|\S{1,40} +[^\s!]\S*\s+\S)`)

// cutFooter takes a mail whose whole body is in base64, and parts it from the plain text that a mailing list has put after that.
func cutFooter(source []byte) (mail, footer []byte) {
	at, isBody := 0, false
	for line := range bytes.Lines(source) {
		if isBody && bytes.ContainsAny(line, " -_*~#=") && footerStart.Match(line) {
			break
		}
		at, isBody = at+len(line), isBody || len(bytes.TrimRight(line, "\r\n")) == 0
	}
	return source[:at], source[at:]
}
