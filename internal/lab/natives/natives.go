// Package natives makes small PDFs, files of Office, archives and mailboxes for tests.
package natives

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"html"
	"io"
	"slices"
	"strings"
	"unicode/utf16"

	"capline/internal/base/must"
)

// Stream is a PDF's object with some further entries and a content, which it packs.
func Stream(entries, content string) string {
	var packed bytes.Buffer
	w := must.Get(zlib.NewWriterLevel(&packed, zlib.BestSpeed))
	must.Get(io.WriteString(w, content))
	must.Get(0, w.Close())
	return fmt.Sprintf("<< %s /Filter /FlateDecode /Length %d >>\nstream\n%s\nendstream", entries, packed.Len(), &packed)
}

// PDFOf numbers some objects from 1. The first is the catalog.
func PDFOf(objects ...string) string {
	var file, index strings.Builder
	file.WriteString("%PDF-1.4\n%\xe2\xe3\xcf\xd3\n")
	for i, object := range objects {
		fmt.Fprintf(&index, "%010d 00000 n \n", file.Len())
		fmt.Fprintf(&file, "%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return fmt.Sprintf("%sxref\n0 %d\n0000000000 65535 f \n%strailer\n<< /Size %[2]d /Root 1 0 R >>\nstartxref\n%[4]d\n%%%%EOF\n", &file, len(objects)+1, &index, file.Len())
}

// Page is a PDF of one page, with some resources beside Helvetica as /F. Further objects are numbered from 5.
func Page(content, resources string, further ...string) string {
	return PDFOf(append([]string{
		"<< /Type /Catalog /Pages 2 0 R >>", "<< /Type /Pages /Kids [3 0 R] /Count 1 /MediaBox [0 0 600 800] >>",
		"<< /Type /Page /Parent 2 0 R /Contents 4 0 R /Resources << /Font << /F << /Type /Font /Subtype /Type1 /BaseFont /Helvetica >> >> " + resources + " >> >>",
		Stream("", content),
	}, further...)...)
}

// PDF shows a line of ASCII with no brackets.
func PDF(text string) string { return Page("BT /F 12 Tf 50 700 Td ("+text+") Tj ET", "") }

// Scan is a PDF that has only a picture, and a stamp.
func Scan() string {
	return Page("q 600 0 0 800 0 0 cm /I Do Q BT /F 8 Tf (ACME-000123) Tj ET", "/XObject << /I 5 0 R >>", Stream("/Subtype /Image", "\x00"))
}

// ZIP takes names and contents in turn.
func ZIP(files ...string) string {
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	for file := range slices.Chunk(files, 2) {
		must.Get(io.WriteString(must.Get(w.Create(file[0])), file[1]))
	}
	must.Get(0, w.Close())
	return archive.String()
}

// Links takes kinds and targets in turn, and calls them r1, r2 and so on.
func Links(links ...string) string {
	all := ""
	for i := 0; i < len(links); i += 2 {
		all += fmt.Sprintf(`<Relationship Id="r%d" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/%s" Target="%s"/>`, i/2+1, links[i], links[i+1])
	}
	return "<Relationships>" + all + "</Relationships>"
}

// Office is a file with some parts, of which the first is the main one.
func Office(parts ...string) string {
	return ZIP(append([]string{"[Content_Types].xml", "<Types/>", "_rels/.rels", Links("officeDocument", parts[0])}, parts...)...)
}

// Paragraph is one of Word.
func Paragraph(text string) string {
	return "<w:p><w:r><w:t>" + html.EscapeString(text) + "</w:t></w:r></w:p>"
}

// DOCX has one paragraph.
func DOCX(text string) string {
	return Office("word/document.xml", "<w:document><w:body>"+Paragraph(text)+"</w:body></w:document>")
}

// XLSX has one cell, on a sheet with no name.
func XLSX(text string) string {
	return Office("xl/workbook.xml", `<workbook><sheet r:id="r1"/></workbook>`, "xl/_rels/workbook.xml.rels", Links("worksheet", "1.xml"),
		"xl/1.xml", `<worksheet><row><c t="inlineStr"><is><t>`+html.EscapeString(text)+"</t></is></c></row></worksheet>")
}

// PPTX has one slide.
func PPTX(text string) string {
	return Office("ppt/presentation.xml", `<p:presentation><p:sldId id="256" r:id="r1"/></p:presentation>`,
		"ppt/_rels/presentation.xml.rels", Links("slide", "1.xml"), "ppt/1.xml", "<p:sld>"+Paragraph(text)+"</p:sld>")
}

var little = binary.LittleEndian

func wide(text string) []byte {
	return must.Get(binary.Append(nil, little, utf16.Encode([]rune(text))))
}

// DOC has a piece of single bytes, and then one of UTF-16, which lies before it in the file.
func DOC(narrow, inUTF16 string) string {
	const textAt = 1024
	document, second := make([]byte, textAt), wide(inUTF16)
	copy(document, "\xec\xa5\xc1")
	pieces := must.Get(binary.Append([]byte{2}, little, []uint32{28, 0, uint32(len(narrow)), uint32(len(narrow) + len(second)/2)}))
	for _, at := range []uint32{1<<30 | 2*uint32(textAt+len(second)), textAt} {
		pieces = append(little.AppendUint32(append(pieces, 0, 0), at), 0, 0)
	}
	return Compound("WordDocument", string(document)+string(second)+narrow, "0Table", string(pieces))
}

// Compound is a file of Office 97 with up to three short streams. It takes names and contents in turn.
func Compound(streams ...string) string {
	const sector, streamSectors, ofTable, end, none = 512, 16, 0xfffffffd, 0xfffffffe, 0xffffffff
	file := make([]byte, 3*sector)
	header, table, directory := file[:sector], file[sector:2*sector], file[2*sector:]
	put := func(to []byte, values ...uint32) { must.Get(binary.Encode(to, little, values)) }
	copy(header, "\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1")
	copy(header[24:], "\x3e\x00\x03\x00\xfe\xff\x09\x00\x06\x00")
	put(header[44:], 1, 1, 0, 4096, end, 0, end, 0, 0)
	copy(header[80:], bytes.Repeat([]byte{0xff}, sector))
	put(table, ofTable, end)
	entry := func(number int, name string, kind byte, next, child, start, size uint32) {
		e := directory[128*number:]
		e[64], e[66] = byte(copy(e, wide(name))+2), kind
		put(e[68:], none, next, child)
		put(e[116:], start, size)
	}
	entry(0, "Root Entry", 5, none, 1, end, 0)
	var contents []byte
	for i := range uint32(len(streams) / 2) {
		start, next := 2+i*streamSectors, i+2
		if int(i+1) == len(streams)/2 {
			next = none
		}
		entry(int(i+1), streams[2*i], 2, next, none, start, streamSectors*sector)
		for at := start; at < start+streamSectors; at++ {
			put(table[4*at:], at+1)
		}
		put(table[4*(start+streamSectors-1):], end)
		contents = append(append(contents, streams[2*i+1]...), make([]byte, streamSectors*sector-len(streams[2*i+1]))...)
	}
	return string(file) + string(contents)
}

// Mailbox has some messages, which end in a line break.
func Mailbox(messages ...string) string {
	var box strings.Builder
	for _, message := range messages {
		box.WriteString("From ann@a.example Mon Jan  2 15:04:05 2006\n" + strings.ReplaceAll(message, "\nFrom ", "\n>From ") + "\n")
	}
	return box.String()
}
