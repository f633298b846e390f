package intake

import (
	"bytes"
	"errors"
	"fmt"
	"unicode/utf8"

	"capline/internal/proto/included"
)

// A native is a file in a program's own format. Its bytes are not its words, so a function that reads text would give it a
// label that means nothing.

// A signature is how one kind of file starts.
type signature struct{ magic, kind string }

// dataFormats hold whole tables.
var dataFormats = []signature{
	{"PAR1\x15", "a Parquet file"}, {"Obj\x01", "an Avro file"}, {"ARROW1\x00", "an Arrow file"}, {"SQLite format 3\x00", "an SQLite database"},
}

var natives = []signature{
	{"%PDF-", "a PDF"},
	{"PK\x03\x04", "a Word file, a workbook or another archive"},
	{"\xd0\xcf\x11\xe0", "a Word, Excel or Outlook file"},
	{`{\rtf`, "a Word file in RTF"},
	{"\x1f\x8b\x08", compressed}, {"\x28\xb5\x2f\xfd", compressed}, {"\xfd7zXZ\x00", compressed}, {"\x04\x22\x4d\x18", compressed}, {"BZh91AY&SY", compressed},
	{"x\x9c", compressed}, {"\x1f\x9d\x90", compressed}, {"LZIP\x01", compressed}, {"]\x00\x00\x80\x00", compressed}, {"\xff\x06\x00\x00sNaPpY", compressed},
	{"\xff\xd8\xff", "an image"}, {"\x89PNG", "an image"}, {"GIF87a", "an image"}, {"GIF89a", "an image"}, {"II*\x00", "an image"}, {"MM\x00*", "an image"},
	{included.Mark, markedFile},
}

const compressed, otherNative, markedFile = "a compressed file", "a binary file", "a file with the mark of included columns"

func nativeKind(content []byte) string   { return kindAmong(natives, content) }
func dataFormatOf(content []byte) string { return kindAmong(dataFormats, content) }

// kindAmong is empty for a file that has none of some signatures.
func kindAmong(signatures []signature, content []byte) string {
	for _, s := range signatures {
		if bytes.HasPrefix(content, []byte(s.magic)) {
			return s.kind
		}
	}
	return ""
}

// isPlainText reports whether a file is text, whatever it begins with.
func isPlainText(name string, content []byte) bool {
	return isTextFileName([]byte(name)) && utf8.Valid(content)
}

var errNative = errors.New("is a native file or an image, and not its text: name the column of texts with --path-column or --text-column")

// checkNative takes the record whose content was just read.
func (r *reader) checkNative(record record) error {
	switch kind, o := r.native, r.source.options; {
	case kind == "":
	case !record.isListed && o.PathColumn == "":
		return fmt.Errorf(`%q %w. To have such files extracted, or for a module that declares "bytes", name this one`, record.path, errNative)
	case o.mayExtract():
		return &unfit{fmt.Errorf(`%q is %s, of which no text can be extracted: save its text, or use a module that declares "bytes"`, record.path, kind), kind, true}
	case !o.TakesBytes:
		return fmt.Errorf(`%q is %s, not text, and the function reads text: extract its text first, or use a module that declares "extracted" or "bytes"`, record.path, kind)
	}
	return nil
}
