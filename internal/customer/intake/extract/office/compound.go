package office

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/richardlehane/mscfb"

	"capline/internal/customer/intake/extract"
)

// IsCompound reports whether a file is a tree of streams, as Office's were until 2007, and as its encrypted ones still are.
func IsCompound(content []byte) bool { return bytes.HasPrefix(content, []byte("\xd0\xcf\x11\xe0")) }

// A storage is a folder of such a file. Its names are in lower case, since their case means nothing.
type storage struct {
	streams map[string]*mscfb.File
	within  map[string]*storage
}

func (s *storage) has(name string) bool { return s.streams[strings.ToLower(name)] != nil }

func (s *storage) child(name string) *storage {
	name = strings.ToLower(name)
	if s.within[name] == nil {
		s.within[name] = &storage{map[string]*mscfb.File{}, map[string]*storage{}}
	}
	return s.within[name]
}

// A metered file ends a chain of sectors that never does.
type metered struct {
	io.ReaderAt
	work *extract.Allowance
}

func (m metered) ReadAt(p []byte, offset int64) (int, error) {
	const readSteps = 64
	m.work.Spend(readSteps + len(p))
	return m.ReaderAt.ReadAt(p, offset)
}

func openCompound(content []byte, work *extract.Allowance) *storage {
	const directorySectors, entrySteps = 40, 1 << 10
	if int64(binary.LittleEndian.Uint32(content[directorySectors:])) > int64(len(content)) { // The library would make room for them.
		extract.GiveUp(extract.Damaged)
	}
	r, err := mscfb.New(metered{bytes.NewReader(content), work})
	extract.Check(err)
	root := &storage{map[string]*mscfb.File{}, map[string]*storage{}}
	for _, file := range r.File[1:] {
		work.Spend(entrySteps)
		at := root
		for _, name := range file.Path {
			at = at.child(name)
		}
		at.streams[strings.ToLower(file.Name)] = file
		if file.Size > int64(len(content)) {
			extract.GiveUp(extract.Damaged)
		}
	}
	return root
}

func (x *reading) stream(s *storage, name string) []byte {
	name = strings.ToLower(name)
	x.work.Spend(int(s.streams[name].Size))
	x.work.Hold(int(s.streams[name].Size))
	content := make([]byte, s.streams[name].Size)
	_, err := io.ReadFull(s.streams[name], content)
	extract.Check(err)
	return content
}

// otherKinds are known by a stream.
var otherKinds = [][2]string{
	{"EncryptedPackage", extract.Encrypted}, {"DataSpaces", extract.Encrypted},
	{"Workbook", "an Excel workbook in the format of 2003"}, {"Book", "an Excel workbook in the format of 1995"},
	{"PowerPoint Document", "a PowerPoint file in the format of 2003"}, {"__properties_version1.0", "an Outlook message"}, {"VisioDocument", "a Visio drawing"},
}

func (s *storage) otherKind() string {
	for _, kind := range otherKinds {
		if s.has(kind[0]) {
			return kind[1]
		}
	}
	return ""
}

// ReadCompound reads a DOC file, and names the kind of any other. It must run under [extract.Guard].
func ReadCompound(content []byte, work *extract.Allowance) extract.Result {
	x, root := reading{work: work}, openCompound(content, work)
	if !root.has(wordStream) {
		return extract.Result{Unreadable: cmp.Or(root.otherKind(), "a file in a program's own format")}
	}
	x.readWord(root, 0)
	return x.finished()
}

// wholeFiles are the streams in which an object is a file of Office, or of OpenDocument.
var wholeFiles = []string{"Package", "package_stream", "EmbeddedOdf"}

// carryObject takes what another program has put into a document. An equation, a chart or the like counts as the picture that shows it.
func (x *reading) carryObject(s *storage, depth int) {
	switch whole := slices.IndexFunc(wholeFiles, s.has); {
	case s.has(wordStream):
		x.readWord(s, depth+1)
	case whole >= 0:
		x.Attachments = append(x.Attachments, extract.Attachment{Content: x.stream(s, wholeFiles[whole])})
	case s.has("CONTENTS"):
		if content := x.stream(s, "CONTENTS"); bytes.HasPrefix(content, []byte("%PDF-")) {
			x.Attachments = append(x.Attachments, extract.Attachment{Content: content})
		}
	case s.has("Ole10Native"):
		if a, isFile := packedFile(x.stream(s, "Ole10Native")); isFile {
			x.Attachments = append(x.Attachments, a)
		}
	case s.otherKind() != "":
		x.Attachments = append(x.Attachments, extract.Attachment{Unreadable: s.otherKind()})
	}
}

func (x *reading) carryObjects(pool *storage, depth int) {
	for _, name := range slices.Sorted(maps.Keys(pool.within)) {
		x.carryObject(pool.within[name], depth)
	}
}

// packedFile reads a file that was dragged into a document: a size, the number 2, a label, two paths, and the content after its size.
func packedFile(stream []byte) (_ extract.Attachment, isFile bool) {
	if len(stream) < 6 || u16(stream[4:]) != 2 {
		return extract.Attachment{}, false
	}
	label, rest, _ := bytes.Cut(stream[6:], []byte{0})
	_, rest, _ = bytes.Cut(rest, []byte{0})
	if len(rest) < 8 || u32(rest[4:])+12 > len(rest) {
		return extract.Attachment{}, false
	}
	if rest = rest[8+u32(rest[4:]):]; u32(rest)+4 > len(rest) {
		return extract.Attachment{}, false
	}
	return extract.Attachment{Name: strings.ToValidUTF8(string(label), "_"), Content: rest[4:][:u32(rest)]}, true
}

func u16(b []byte) int { return int(binary.LittleEndian.Uint16(b)) }
func u32(b []byte) int { return int(binary.LittleEndian.Uint32(b)) }
