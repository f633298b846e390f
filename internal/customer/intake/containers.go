package intake

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
)

// A container is a file in a folder that holds many documents, and would get one label for them all.
type container struct {
	kind, advice string
	extensions   []string
	holds        func(extension string, content []byte) bool
	role         containerRole
}

// A containerRole is what one does to a collection.
type containerRole uint8

const (
	// A native one is among its files, and makes an input one.
	nativeContainer containerRole = iota
	// A table may be one of its files, or the input that was meant.
	tableContainer
	// A production has a load file that gives its files their IDs and families, and is refused without it.
	productionContainer
)

var containers = []container{
	{otherMailbox, "export it as mbox, or each message to a file of its own", strings.Fields(".mbox .mbx .pst .ost .nsf .olm"), isOtherMailbox, nativeContainer},
	{"a mailbox", "name it .mbox", nil, func(_ string, content []byte) bool { return isMailbox("", content) }, nativeContainer},
	{"an archive that Capline cannot open", "unpack it", strings.Fields(".zip .7z .rar .tar .tgz .gz .bz2 .xz .zst .lz4 .warc"), hasMagic("\x1f\x8b\x08", "7z\xbc\xaf", "Rar!\x1a"), nativeContainer},
	{"a table of data", "pass it by itself, as Parquet, JSON Lines or CSV", strings.Fields(".avro .orc .arrow .feather .sqlite"), func(_ string, content []byte) bool { return dataFormatOf(content) != "" }, tableContainer},
	{"a load file for images", "pass the load file that names the texts, with --root for this folder", strings.Fields(".opt .lfp .dii"), nil, productionContainer},
	{"a load file", "pass it in place of the folder, with --root for this folder", nil, isConcordance, productionContainer},
	{"a load file", "pass it in place of the folder, with --root for this folder", nil, isLoadFile, tableContainer},
	{"a list of documents in JSON", "write one object on each line of a file whose name ends in .jsonl", nil, isJSONList, tableContainer},
	{"a list of documents in XML", "export them as JSON Lines or CSV, and pass that", nil, isXMLList, tableContainer},
}

const otherMailbox = "a mailbox that is no mbox file"

// isOtherMailbox matches Outlook's, MMDF and Babyl.
var isOtherMailbox = hasMagic("!BDN", "\x01\x01\x01\x01\n", "\x01\x01\x01\x01\r\n", "BABYL OPTIONS:")

// checkIsOneDocument refuses a container.
func checkIsOneDocument(name string, content []byte, options Options) error {
	extension := strings.ToLower(path.Ext(name))
	for _, c := range containers {
		if slices.Contains(c.extensions, extension) || c.holds != nil && c.holds(extension, content) {
			kind := cmp.Or(dataFormatOf(content), c.kind)
			refusal := fmt.Errorf("%q is %s, and would get one label for all that is in it: %s, or take every file as one document with --whole-files", name, kind, c.advice)
			if c.role == productionContainer {
				return refusal
			}
			return &unfit{refusal, kind, c.role == nativeContainer}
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

func isConcordance(_ string, content []byte) bool {
	first, _, _ := bytes.Cut(headOf(content), []byte("\n"))
	return nativeKind(content) == "" && (bytes.Contains(first, []byte("þ\x14þ")) || bytes.Contains(first, []byte("\xfe\x14\xfe")))
}

// isLoadFile leaves alone a spreadsheet that is itself a document: one with no column of text.
func isLoadFile(extension string, content []byte) bool {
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
