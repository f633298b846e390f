package mail

import (
	"bytes"
	"errors"
	"io"
	"regexp"
)

// A mailbox has its messages end to end, each after a line that begins "From ".

var (
	fromLine  = []byte("From ")
	separator = []byte("\nFrom ")
	// ofMailbox matches the fields that tell a message's start from a sentence that is followed by "PS:" or a link.
	ofMailbox = regexp.MustCompile(`^(?i:From|To|Date|Subject|Received|Return-Path|Message-ID|MIME-Version|Content-Type|X-[\w-]+):`)
	// usualStart matches a line that leaves no doubt, whatever follows it.
	usualStart = regexp.MustCompile(`^From \S+ +[A-Z][a-z]{2} [A-Z][a-z]{2} [ \d]?\d \d\d:\d\d:\d\d .*\d{4}\s*$`)
	quoted     = regexp.MustCompile(`^>+From `)
)

// startBytes is how much is needed to tell a message's start.
const startBytes = 64 << 10

// beforeStart is what may stand before a mailbox.
const beforeStart = "\ufeff\r\n \t"

// BeginsAsMailbox takes a file's first bytes.
func BeginsAsMailbox(head []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(head, beforeStart), fromLine)
}

// isStart takes a text from a "From " on. Unless that line is a usual one and begins a paragraph, a header follows it, and the line has a time to the second or the header a field of mail.
func isStart(text []byte, beginsParagraph bool) bool {
	first, header, _ := bytes.Cut(text[:min(len(text), startBytes)], []byte("\n"))
	isSure, fields := hasTime(first), 0
	for line := range bytes.Lines(header) {
		switch {
		case isField(line):
			if fields, isSure = fields+1, isSure || ofMailbox.Match(line); isSure && fields > 1 {
				return true
			}
		case fields == 0 && quoted.Match(line): // It is from a mailbox that the message was in before.
		case fields == 0 || !isFolded(line):
			isEmpty := len(bytes.TrimRight(line, "\r\n")) == 0
			return isEmpty && isSure && fields > 0 || (isEmpty || beginsParagraph) && usualStart.Match(first)
		}
	}
	return beginsParagraph && usualStart.Match(first)
}

func hasTime(line []byte) bool {
	for i := range len(line) - len("0:00:00") + 1 {
		if t := line[i:]; t[1] == ':' && t[4] == ':' && max(t[0]-'0', t[2]-'0', t[3]-'0', t[5]-'0', t[6]-'0') <= 9 {
			return true
		}
	}
	return false
}

// Starts returns the offset of each message, and then the mailbox's size. It takes a file that [BeginsAsMailbox].
func Starts(mailbox *io.SectionReader) ([]int64, error) {
	const stretch = 256 << 10
	starts, buffer := []int64{0}, make([]byte, min(mailbox.Size(), stretch+startBytes))
	hasCR := false
	for offset := int64(0); offset < mailbox.Size(); offset += stretch {
		n, err := mailbox.ReadAt(buffer, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		at := 0
		if offset == 0 {
			at, hasCR = n-len(bytes.TrimLeft(buffer[:n], beforeStart)), endsLinesInCR(buffer[:n])
		}
		if hasCR {
			crToLF(buffer[:n])
		}
		for {
			i := bytes.Index(buffer[at:n], separator)
			at += i + 1
			if i < 0 || at > stretch {
				break
			} else if isStart(buffer[at:n], endsInEmptyLine(buffer[:at])) {
				starts = append(starts, offset+int64(at))
			}
		}
	}
	return append(starts, mailbox.Size()), nil
}

func endsInEmptyLine(text []byte) bool {
	return bytes.HasSuffix(text, []byte("\n\n")) || bytes.HasSuffix(text, []byte("\n\r\n"))
}

// endsLinesInCR matches the mailbox of an old Mac, or a message of it.
func endsLinesInCR(text []byte) bool {
	const longestLine = 256
	return bytes.IndexByte(text[:min(len(text), longestLine)], '\n') < 0 && bytes.IndexByte(text[:min(len(text), longestLine)], '\r') >= 0
}

func crToLF(text []byte) {
	for i, b := range text {
		if b == '\r' {
			text[i] = '\n'
		}
	}
}

// Unboxed turns what lies between two starts into the message as it was sent. It overwrites its argument.
func Unboxed(boxed []byte) []byte {
	if endsLinesInCR(boxed) {
		crToLF(boxed)
	}
	_, message, _ := bytes.Cut(bytes.TrimLeft(boxed, beforeStart), []byte("\n"))
	if endsInEmptyLine(message) {
		message = bytes.TrimSuffix(message[:len(message)-1], []byte("\r"))
	}
	if !bytes.Contains(message, []byte(">From ")) {
		return message
	}
	plain := message[:0]
	for line := range bytes.Lines(message) {
		if line[0] == '>' && quoted.Match(line) {
			line = line[1:]
		}
		plain = append(plain, line...)
	}
	return plain
}
