package mail

import (
	"bytes"
	"path"
	"regexp"
	"strconv"
	"strings"
)

// mostHeaderBytes is how far a header is searched for signs of mail.
const mostHeaderBytes = 256 << 10

var (
	// ofTransport matches a field that only mail programs write. A letter may begin "Received: 3 May", so values count too.
	ofTransport = regexp.MustCompile(`(?i)^(received:\s*(\(|(from|by)\s+(\S+\.\w|\S+\s+(\(|\[|by\s)))|(message-id|return-path|delivered-to):\s*(<|\S+@)|mime-version:\s*\(?1|dkim-signature:)`)
	// ofPeople matches a field that a printed mail has too.
	ofPeople = regexp.MustCompile(`(?i)^(from|to|cc|bcc|date|subject):`)
	// ofPrograms matches a field that a printed mail does not have, or an encoded word.
	ofPrograms = regexp.MustCompile(`(?i)^(content-type|content-transfer-encoding|x-[\w-]+):|=\?[\w.*-]+\?[bq]\?`)
)

// Is reports whether a document is a mail's source, as opposed to a text that only begins "From:". It may have no name.
func Is(name string, content []byte) bool {
	content, _ = fromHeader(content)
	if !isField(content) || !bytes.Contains(bytes.TrimSpace(content), []byte("\n")) { // On one line, its body would pass for a field's value.
		return false
	}
	hasPeople, hasPrograms := false, IsNamed(name)
	for line := range bytes.Lines(content[:min(len(content), mostHeaderBytes)]) {
		if !isField(line) && !isFolded(line) {
			break
		}
		hasPeople, hasPrograms = hasPeople || ofPeople.Match(line), hasPrograms || ofPrograms.Match(line)
		if hasPeople && hasPrograms || ofTransport.Match(line) {
			return true
		}
	}
	return false
}

// IsNamed reports whether a file's name is that of a mail.
func IsNamed(name string) bool {
	return strings.EqualFold(path.Ext(name), ".eml") || strings.EqualFold(path.Ext(name), ".emlx")
}

// fromHeader drops what stands before the first field: a byte-order mark, blanks, and the "From " line of each mailbox that the mail has been in.
func fromHeader(content []byte) (_ []byte, isWhole bool) {
	content, isWhole = outOfAppleMail(content)
	content = bytes.TrimLeft(content, "\ufeff\r\n")
	if BeginsAsMailbox(content) {
		content = bytes.TrimLeft(content, beforeStart)
	}
	if isEnvelope(content) || isField(content) {
		content = withUsualLineEnds(content)
	}
	for isEnvelope(content) {
		_, content, _ = bytes.Cut(content, []byte("\n"))
		content = bytes.TrimPrefix(content, []byte("\ufeff"))
	}
	return content, isWhole
}

func isEnvelope(text []byte) bool { return bytes.HasPrefix(bytes.TrimLeft(text, ">"), fromLine) }

// outOfAppleMail takes a mail from between its length, which is mostly padded to a width, and a list of its flags.
func outOfAppleMail(file []byte) (_ []byte, isWhole bool) {
	const width = 10
	if len(file) == 0 || file[0] < '1' || file[0] > '9' {
		return file, true
	}
	line, _, hasEnd := bytes.Cut(file[:min(len(file), width+1)], []byte("\n"))
	length, err := strconv.Atoi(string(bytes.TrimRight(line, " ")))
	if !hasEnd || err != nil {
		return file, true
	}
	switch rest := file[len(line)+1:]; {
	case length <= len(rest) && bytes.HasPrefix(bytes.TrimSpace(rest[length:]), []byte("<?xml")):
		return rest[:length], true
	case len(line) == width && line[width-1] == ' ':
		return rest, length <= len(rest)
	}
	return file, true
}

// withUsualLineEnds goes by the first line. Old Macs end one in CR, and Python on Windows often in CR CR LF.
func withUsualLineEnds(content []byte) []byte {
	switch first, _, hasLF := bytes.Cut(content, []byte("\n")); {
	case bytes.HasSuffix(first, []byte("\r\r")) && hasLF:
		return bytes.ReplaceAll(content, []byte("\r\r\n"), []byte("\n"))
	case !hasLF && bytes.Contains(first, []byte("\r")):
		return bytes.ReplaceAll(content, []byte("\r"), []byte("\n"))
	}
	return content
}

// isField reports whether a text begins with a field's name and its colon.
func isField(text []byte) bool {
	const longestName = 76
	for i, b := range text[:min(len(text), longestName)] {
		if b == ':' || b <= ' ' || b > '~' {
			return b == ':' && i > 0
		}
	}
	return false
}

func isFolded(line []byte) bool { return line[0] == ' ' || line[0] == '\t' }

// separated returns a mail with an empty line after its header. Without one, the parser would take the body's first
// paragraph for part of the last field. A stray line stays in the header only if a field of mail follows it.
func separated(content []byte) []byte {
	end, at, hasStray := 0, 0, false
	for line := range bytes.Lines(content) {
		if len(bytes.TrimRight(line, "\r\n")) == 0 {
			break
		}
		at += len(line)
		if !isField(line) && !isFolded(line) {
			hasStray = true
		} else if !hasStray || isField(line) && (ofTransport.Match(line) || ofPeople.Match(line) || ofPrograms.Match(line)) {
			end, hasStray = at, false
		}
	}
	if !hasStray {
		return content
	}
	return bytes.Join([][]byte{content[:end], content[end:]}, []byte("\n"))
}
