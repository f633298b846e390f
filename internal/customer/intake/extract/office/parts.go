// Package office reads the text of Word's, Excel's and PowerPoint's files, and gives the files within them as attachments.
package office

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/zip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"capline/internal/customer/intake/extract"
	"capline/internal/customer/intake/extract/archive"
)

// A reading goes through a file of Office Open XML, which is an archive of parts that name each other.
type reading struct {
	extract.Result
	work *extract.Allowance
	// parts are by their names in lower case. One that has been read is taken out, so that none is read twice.
	parts map[string]*zip.File
}

// Read takes a DOCX, XLSX or PPTX file, or one of their templates. It must run under [extract.Guard].
func Read(r *zip.Reader, work *extract.Allowance) extract.Result {
	x := reading{work: work, parts: map[string]*zip.File{}}
	for _, file := range r.File {
		x.parts[archive.PartName(file)] = file
	}
	main := targets(x.linksOf(""), "officeDocument")
	for _, usual := range archive.MainParts { // Small programs write no links.
		if x.parts[usual] != nil {
			main = append(main, usual)
		}
	}
	switch {
	case len(main) == 0, !strings.HasSuffix(main[0], ".xml"):
		return extract.Result{Unreadable: "a file of Microsoft Office that Capline does not read"}
	case strings.HasPrefix(main[0], "xl/"):
		x.readWorkbook(main[0])
	case strings.HasPrefix(main[0], "ppt/"):
		x.readSlides(main[0])
	default:
		x.readProse(main[0], 0)
	}
	for _, m := range archive.Members(r) {
		if strings.Contains(m.Name, "media/") {
			x.InlineImages++
		}
	}
	return x.finished()
}

// A link leads from one part to another.
type link struct{ id, kind, target string }

func (x *reading) linksOf(part string) (links []link) {
	folder, name := path.Split(part)
	if list := folder + "_rels/" + name + ".rels"; x.parts[list] != nil {
		x.walk(list, func(token xml.Token) {
			if e, isStart := token.(xml.StartElement); isStart && e.Name.Local == "Relationship" && attribute(e, "TargetMode") != "External" {
				x.work.Hold(128 + len(attribute(e, "Target")) + len(attribute(e, "Type")) + len(attribute(e, "Id")))
				target := strings.ToLower(attribute(e, "Target"))
				if !path.IsAbs(target) {
					target = path.Join("/", folder, target)
				}
				links = append(links, link{attribute(e, "Id"), path.Base(attribute(e, "Type")), target[1:]})
			}
		})
	}
	return links
}

func targets(links []link, kinds ...string) (parts []string) {
	for _, l := range links {
		if slices.Contains(kinds, l.kind) {
			parts = append(parts, l.target)
		}
	}
	return parts
}

func byID(links []link) map[string]string {
	all := map[string]string{}
	for _, l := range links {
		all[l.id] = l.target
	}
	return all
}

func attribute(e xml.StartElement, name string) string {
	for _, a := range e.Attr {
		if a.Name.Local == name {
			return a.Value
		}
	}
	return ""
}

// linkID is that of an element's link. It differs from the element's own ID in having a prefix.
func linkID(e xml.StartElement) string {
	for _, a := range e.Attr {
		if a.Name.Local == "id" && a.Name.Space != "" {
			return a.Value
		}
	}
	return ""
}

// walk gives each token of a part. It holds none of them, so nesting costs nothing.
func (x *reading) walk(part string, visit func(xml.Token)) {
	const partSteps, byteSteps, tokenSteps, longestToken = 16 << 10, 6, 48, 16 << 20
	file := x.parts[part]
	delete(x.parts, part)
	if file == nil {
		extract.GiveUp(extract.Damaged)
	}
	x.work.Spend(partSteps + byteSteps*int(min(file.UncompressedSize64, 1<<40)) + int(min(file.CompressedSize64, extract.MostBytes)))
	content, err := file.Open()
	extract.Check(err)
	defer func() { _ = content.Close() }() // It was only read.
	ahead := &io.LimitedReader{R: transform.NewReader(content, unicode.BOMOverride(transform.Nop))}
	decoder := xml.NewDecoder(bufio.NewReader(ahead))
	decoder.CharsetReader = func(_ string, converted io.Reader) (io.Reader, error) { return converted, nil }
	for {
		ahead.N = longestToken
		token, err := decoder.RawToken()
		if ahead.N == 0 {
			extract.GiveUp(extract.TooMuch)
		} else if errors.Is(err, io.EOF) {
			return
		}
		extract.Check(err)
		x.work.Spend(tokenSteps)
		visit(token)
	}
}

func (x *reading) write(text []byte) {
	x.work.Spend(len(text))
	x.Text = append(x.Text, text...)
	if len(x.Text) > extract.MostBytes {
		extract.GiveUp(extract.TooLarge)
	}
}

// part ends a cell with a tab, or a line. Empty ones leave no trace.
func (x *reading) part(with byte) {
	switch last := len(x.Text) - 1; {
	case last < 0, x.Text[last] == '\n':
	case x.Text[last] == '\t':
		x.Text[last] = with
	default:
		x.Text = append(x.Text, with)
	}
}

// finished takes a file that has pictures and no words for a scan.
func (x *reading) finished() extract.Result {
	x.part('\n')
	if x.InlineImages > 0 && len(x.Attachments) == 0 && len(bytes.TrimSpace(x.Text)) == 0 {
		return extract.Result{Unreadable: extract.Scanned}
	}
	return x.Result
}
