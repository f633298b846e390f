package intake

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// A container is a file in a folder that holds many documents, and would get one label for them all.
type container struct {
	kind, advice string
	extensions   []string
	holds        func(extension string, content []byte) bool
}

var containers = []container{
	{"a mailbox", "export each message to a file of its own", strings.Fields(".mbox .mbx .pst .ost .nsf .olm"), isMailbox},
	{"an archive", "unpack it", strings.Fields(".zip .7z .rar .tar .tgz .gz .bz2 .xz .zst .lz4 .warc"), hasMagic("\x1f\x8b\x08", "7z\xbc\xaf", "Rar!\x1a")},
	{"a table of data", "pass it by itself, as Parquet, JSON Lines or CSV", strings.Fields(".avro .orc .arrow .feather .sqlite"), func(_ string, content []byte) bool { return dataFormatOf(content) != "" }},
	{"a load file for images", "pass the load file that names the texts, with --root for this folder", strings.Fields(".opt .lfp .dii"), nil},
	{"a load file", "pass it in place of the folder, with --root for this folder", nil, isLoadFile},
	{"a list of documents in JSON", "write one object on each line of a file whose name ends in .jsonl", nil, isJSONList},
	{"a list of documents in XML", "export them as JSON Lines or CSV, and pass that", nil, isXMLList},
}

// checkIsOneDocument refuses a container.
func checkIsOneDocument(name string, content []byte, options Options) error {
	extension := strings.ToLower(path.Ext(name))
	for _, c := range containers {
		if slices.Contains(c.extensions, extension) || c.holds != nil && c.holds(extension, content) {
			return fmt.Errorf("%q is %s, and would get one label for all that is in it: %s, or take every file as one document with --whole-files", name, cmp.Or(dataFormatOf(content), c.kind), c.advice)
		}
	}
	if tablePart.MatchString(path.Base(name)) || options.TextColumn+options.PathColumn+options.IDColumn != "" && isTableWith(options, extension, content) {
		return fmt.Errorf("%q is a table or a part of one, and would get one label for all its rows: pass it by itself, or a folder with only its parts, or take every file as one document with --whole-files", name)
	}
	return nil
}

func hasMagic(magics ...string) func(string, []byte) bool {
	return func(_ string, content []byte) bool {
		return slices.ContainsFunc(magics, func(magic string) bool { return bytes.HasPrefix(content, []byte(magic)) })
	}
}

// messageStart is what follows "From " between two messages of a mailbox: the rest of that line, in whatever form, and a header.
var messageStart = regexp.MustCompile(`^[^\n]*\n[\w-]+:[^\n]*\n([ \t][^\n]*\n)*([\w-]+:|\r?\n)`)

// ofMail tells such a start from a sentence that is followed by "PS:" or a link: its line has a time to the second, or a header is one of mail.
var ofMail = regexp.MustCompile(`^[^\n]*(\d:\d\d:\d\d|\n(([\w-]+:|[ \t])[^\n]*\n)*(?i:From|To|Date|Subject|Received|Return-Path|Message-ID|MIME-Version|Content-Type|X-[\w-]+):)`)

// isMailbox needs a second message, since mail that is saved one message to a file often keeps its "From " line.
func isMailbox(_ string, content []byte) bool {
	for more := bytes.HasPrefix(bytes.TrimLeft(headOf(content), "\r\n"), []byte("From ")); more; {
		if _, content, more = bytes.Cut(bytes.TrimLeft(content, "\r\n"), []byte("\nFrom ")); more && messageStart.Match(headOf(content)) && ofMail.Match(headOf(content)) {
			return true
		}
	}
	return bytes.HasPrefix(content, []byte("!BDN"))
}

// isLoadFile leaves alone a spreadsheet that is itself a document: one with no column of text.
func isLoadFile(extension string, content []byte) bool {
	first, _, _ := bytes.Cut(content[:min(len(content), readAhead)], []byte("\n"))
	if bytes.Contains(first, []byte("þ\x14þ")) || bytes.Contains(first, []byte("\xfe\x14\xfe")) {
		return true
	}
	return isTableWith(Options{}, extension, content) || slices.Contains(tableExtensions, extension) && isTableOfTexts(content)
}

var tableExtensions = []string{".dat", ".csv", ".tsv", ".psv", ".tab"}

// isTableWith reports whether a file has the columns that some options look for.
func isTableWith(options Options, extension string, content []byte) bool {
	if !slices.Contains(tableExtensions, extension) {
		return false
	}
	_, err := findTable(newLineReader(bytes.NewReader(content), 0), options)
	return err == nil
}
