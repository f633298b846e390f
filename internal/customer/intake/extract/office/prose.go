package office

import (
	"encoding/xml"
	"path"
	"slices"

	"capline/internal/customer/intake/extract"
	"capline/internal/customer/intake/extract/archive"
)

// shownParts are the kinds of part whose words a person sees with those of the part that links to them.
var shownParts = []string{"header", "footer", "footnotes", "endnotes", "comments", "notesSlide", "drawing", "diagramData", "chart"}

// readProse reads a document, a slide or the like, and then what it links to. Text that a tracked change has deleted is still in the file, and is kept.
func (x *reading) readProse(part string, depth int) {
	isText, unseen := false, 0
	x.walk(part, func(token xml.Token) {
		switch t := token.(type) {
		case xml.StartElement:
			// A fallback repeats its choice for older programs, and properties have tab stops, which are no tabs.
			if name := t.Name.Local; unseen > 0 || name == "Fallback" || name == "pPr" || name == "rPh" || name == "moveFrom" {
				unseen++
			} else {
				isText = name == "t" || name == "delText" || name == "text"
			}
		case xml.EndElement:
			if isText = false; unseen > 0 {
				unseen--
			} else {
				x.endElement(t.Name.Local)
			}
		case xml.CharData:
			if isText {
				x.write(t)
			}
		}
	})
	x.part('\n')
	x.readLinked(x.linksOf(part), depth+1)
}

func (x *reading) endElement(name string) {
	switch name {
	case "p", "br", "cr", "comment", "cm":
		x.part('\n')
	case "tab", "del": // What replaces a deleted word must not run into it.
		x.part('\t')
	case "noBreakHyphen":
		x.write([]byte("-"))
	}
}

func (x *reading) readLinked(links []link, depth int) {
	const deepest = 8
	if depth > deepest {
		extract.GiveUp(extract.TooDeep)
	}
	for _, l := range links {
		switch file := x.parts[l.target]; {
		case file == nil:
		case slices.Contains(shownParts, l.kind):
			x.readProse(l.target, depth)
		case l.kind == "package", l.kind == "oleObject", l.kind == "aFChunk":
			delete(x.parts, l.target)
			x.carry(archive.MemberOf(file).Attachment(x.work))
		}
	}
}

// carry takes a file within the document, which may be wrapped as an object of OLE.
func (x *reading) carry(a extract.Attachment) {
	if !IsCompound(a.Content) || path.Ext(a.Name) != ".bin" {
		x.Attachments = append(x.Attachments, a)
		return
	}
	wrapped := extract.Guard(func() extract.Result {
		inner := reading{work: x.work}
		if found := openCompound(a.Content, x.work); found.has(wordStream) {
			inner.Attachments = append(inner.Attachments, a)
		} else {
			inner.carryObject(found, 0)
		}
		return inner.Result
	})
	x.Attachments = append(x.Attachments, wrapped.Attachments...)
	if wrapped.Unreadable != "" {
		x.Attachments = append(x.Attachments, extract.Attachment{Name: a.Name, Unreadable: wrapped.Unreadable})
	}
}

func (x *reading) readSlides(main string) {
	links := byID(x.linksOf(main))
	x.walk(main, func(token xml.Token) {
		if e, isStart := token.(xml.StartElement); isStart && e.Name.Local == "sldId" && linkID(e) != "" {
			x.readProse(links[linkID(e)], 0)
		}
	})
}
