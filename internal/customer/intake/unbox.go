package intake

import (
	"bytes"
	"io"
	"iter"
	"path"
	"slices"
	"strings"

	"capline/internal/customer/intake/extract"
	"capline/internal/customer/intake/extract/archive"
	"capline/internal/customer/intake/extract/mail"
)

// startsOf takes a file that begins as a mailbox, and returns where its messages start, and then its size.
// Mail that is saved one message to a file often keeps its "From " line, so it is nil for one message that is not named as a mailbox.
func startsOf(name string, content *io.SectionReader) []int64 {
	starts, _ := mail.Starts(content) // An error recurs when the file is read as a document.
	if extension := strings.ToLower(path.Ext(name)); len(starts) > 2 || extension == ".mbox" || extension == ".mbx" {
		return starts
	}
	return nil
}

func sectionOf(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}

// messageStarts is startsOf for any file in memory.
func messageStarts(name string, content []byte) []int64 {
	if !mail.BeginsAsMailbox(content[:min(len(content), 32)]) {
		return nil
	}
	return startsOf(name, sectionOf(content))
}

func isMailbox(name string, content []byte) bool { return messageStarts(name, content) != nil }

// Unpack yields the messages of a mailbox or the files of a ZIP archive, at any depth, under the IDs that Scan gives them.
// Any other document comes back alone. A file that cannot be unpacked is as [Extract] would leave it.
func Unpack(doc Document) iter.Seq[Document] {
	return func(yield func(Document) bool) { unpackInto(yield, doc, new(roomFor(int64(len(doc.Bytes)))), 0) }
}

func unpackInto(yield func(Document) bool, doc Document, room *int64, depth int) (goesOn bool) {
	unreadable := func(id, why string) bool { return yield(Document{ID: id, Raw: []byte{}, Unreadable: why}) }
	if starts := messageStarts(doc.ID, doc.Bytes); starts != nil {
		for i, end := range starts[1:] {
			if !yield(Document{ID: doc.ID + "/" + messageName(i), Bytes: mail.Unboxed(bytes.Clone(doc.Bytes[starts[i]:end]))}) {
				return false
			}
		}
		return true
	} else if !bytes.HasPrefix(doc.Bytes, []byte(archive.Magic)) {
		return yield(doc)
	} else if depth > deepestAttachment {
		return unreadable(doc.ID, tooDeep)
	}
	members := openable(sectionOf(doc.Bytes), room)
	if members == nil {
		return yield(doc)
	}
	slices.SortFunc(members, func(a, b archive.Member) int { return strings.Compare(a.Name, b.Name) })
	for _, m := range members {
		var content bytes.Buffer
		switch id := doc.ID + "/" + m.Name; {
		case isLeftOutOfArchive(m.Name):
			continue
		case m.Unreadable != "":
			goesOn = unreadable(id, m.Unreadable)
		case m.Unpack(&content) != nil:
			goesOn = unreadable(id, extract.Damaged)
		default:
			goesOn = unpackInto(yield, Document{ID: id, Bytes: content.Bytes()}, room, depth+1)
		}
		if !goesOn {
			return false
		}
	}
	return true
}
