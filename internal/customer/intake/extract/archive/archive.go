// Package archive lists and unpacks the files of a ZIP archive.
package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/klauspost/compress/zip"
	"golang.org/x/text/encoding/charmap"

	"capline/internal/customer/intake/extract"
)

// Magic begins an archive, and every file whose format is built on one.
const Magic = "PK\x03\x04"

// Open takes any names, since none is made a path on disk.
func Open(content io.ReaderAt, size int64) (*zip.Reader, error) {
	r, err := zip.NewReader(content, size)
	if errors.Is(err, zip.ErrInsecurePath) {
		err = nil
	}
	return r, err
}

// The kinds of file that are an archive only in form.
const (
	Office       = "a file of Microsoft Office"
	openDocument = "an OpenDocument file or an e-book"
	program      = "a file in a program's own format"
)

// MainParts are where files of Office usually begin.
var MainParts = []string{"word/document.xml", "xl/workbook.xml", "ppt/presentation.xml"}

// PartName is that of a file within one of those kinds, in which case means nothing.
func PartName(file *zip.File) string { return strings.ToLower(strings.ReplaceAll(file.Name, `\`, "/")) }

// KindOf is empty for an archive of files.
func KindOf(r *zip.Reader) (kind string) {
	kinds := map[string]string{
		"[content_types].xml": Office, "_rels/.rels": Office, "meta-inf/manifest.xml": openDocument, "meta-inf/container.xml": openDocument,
		"meta-inf/manifest.mf": program, "index/document.iwa": program,
	}
	for _, part := range MainParts {
		kinds[part] = Office
	}
	for _, file := range r.File {
		kind = cmp.Or(kind, kinds[PartName(file)])
	}
	return kind
}

// A Member is one file of an archive.
type Member struct {
	// Name is a path with slashes, which no other member has, and no folder.
	Name string
	Size int64
	// Unreadable says why it cannot be unpacked.
	Unreadable string
	file       *zip.File
}

// Members leaves out the folders.
func Members(r *zip.Reader) (all []Member) {
	var places []int
	for place, file := range r.File {
		if strings.HasSuffix(file.Name, "/") || strings.HasSuffix(file.Name, `\`) {
			continue
		}
		all, places = append(all, MemberOf(file)), append(places, place)
	}
	taken, names := map[string]bool{}, make([]string, len(all))
	for i, m := range all {
		names[i] = m.Name
	}
	slices.Sort(names)
	isFolder := func(name string) bool {
		i, _ := slices.BinarySearch(names, name+"/")
		return i < len(names) && strings.HasPrefix(names[i], name+"/")
	}
	for i := range all {
		m := &all[i]
		for m.Name == "" || taken[m.Name] || isFolder(m.Name) {
			m.Name += fmt.Sprintf("(%d)", places[i]+1)
		}
		taken[m.Name] = true
	}
	return all
}

// MemberOf may give a name that another has too.
func MemberOf(file *zip.File) Member {
	const isEncrypted = 1
	m := Member{Name: nameOf(file), Size: int64(min(file.UncompressedSize64, math.MaxInt64/4)), file: file}
	if file.Flags&isEncrypted != 0 {
		m.Unreadable = extract.Encrypted
	} else if file.Method != zip.Store && file.Method != zip.Deflate {
		m.Unreadable = "packed by a method that Capline does not read"
	}
	return m
}

// nameOf drops what would lead out of the archive. The format says that a name which is not UTF-8 is in code page 437.
func nameOf(file *zip.File) string {
	const longestName = 400
	name := file.Name[max(0, len(file.Name)-longestName):]
	if !utf8.ValidString(file.Name) {
		name, _ = charmap.CodePage437.NewDecoder().String(name) // It has every byte.
	}
	parts := strings.FieldsFunc(strings.ToValidUTF8(name, ""), func(r rune) bool { return r == '/' || r == '\\' })
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) && r != '\r' || unicode.Is(unicode.Bidi_Control, r) { // A Mac's "Icon\r" must stay known.
			return '_'
		}
		return r
	}, strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "." || part == ".." }), "/"))
}

// Unpack writes no more than the member's Size, and fails if its checksum is wrong.
func (m Member) Unpack(to io.Writer) error {
	content, err := m.file.Open()
	if err != nil {
		return err
	}
	_, err = io.Copy(to, content)
	return errors.Join(err, content.Close())
}

// Attachment unpacks a member into memory.
func (m Member) Attachment(work *extract.Allowance) extract.Attachment {
	const byteSteps = 4
	work.Spend(extract.RowSteps)
	a := extract.Attachment{Name: m.Name[strings.LastIndexByte(m.Name, '/')+1:], Unreadable: m.Unreadable}
	if m.Size > extract.MostBytes {
		a.Unreadable = extract.TooLarge
	}
	if a.Unreadable != "" {
		return a
	}
	work.Spend(byteSteps*int(m.Size) + int(min(m.PackedSize(), extract.MostBytes)))
	work.Hold(int(m.Size))
	content := bytes.NewBuffer(make([]byte, 0, m.Size+bytes.MinRead))
	if m.Unpack(content) != nil {
		a.Unreadable = extract.Damaged
	}
	a.Content = content.Bytes()
	return a
}

// PackedSize is how much of the archive is read for the member. Those of a bomb overlap.
func (m Member) PackedSize() int64 { return int64(min(m.file.CompressedSize64, math.MaxInt64/4)) }
