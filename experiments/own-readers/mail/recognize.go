package mail

import (
	"bytes"
	"path"
	"regexp"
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
	content = fromHeader(content)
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
func IsNamed(name string) bool { return strings.EqualFold(path.Ext(name), ".eml") }

// fromHeader drops what stands before the first field: a byte-order mark, empty lines, and a mailbox's "From " line.
func fromHeader(content []byte) []byte {
	content = bytes.TrimLeft(content, "\ufeff\r\n")
	hasMailboxLine := bytes.HasPrefix(content, []byte("From ")) || bytes.HasPrefix(content, []byte(">From "))
	if hasMailboxLine || isField(content) {
		content = withUsualLineEnds(content)
	}
	if hasMailboxLine {
		_, content, _ = bytes.Cut(content, []byte("\n"))
	}
	return content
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

// fieldName is nil unless a text begins with a field's name and its colon.
func fieldName(text []byte) []byte {
	const longestName = 76
	for i, b := range text[:min(len(text), longestName)] {
		if b == ':' && i > 0 {
			return text[:i]
		} else if b == ':' || b <= ' ' || b > '~' {
			break
		}
	}
	return nil
}

func isField(text []byte) bool { return fieldName(text) != nil }

func isFolded(line []byte) bool { return line[0] == ' ' || line[0] == '\t' }
