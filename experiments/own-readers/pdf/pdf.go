// Package pdf reads the text of a PDF, with its comments, its forms' entries and the files that it carries.
// It draws nothing, and unpacks no image. See journal/native-files.md for the libraries that were tried.
package pdf

import (
	"bytes"
	"math"
	"reflect"
	"strings"

	"capline/internal/customer/intake/extract"
)

const magic = "%PDF-"

// NoLetters is why a PDF is unreadable if most of its glyphs are only shapes.
const NoLetters = "in fonts that do not say which letters they show, and needs OCR"

// Is reports whether a file is a PDF. One that is named so may have other bytes before its start.
func Is(name string, content []byte) bool {
	const latestStart = 1024
	return bytes.HasPrefix(content, []byte(magic)) ||
		len(name) > 4 && strings.EqualFold(name[len(name)-4:], ".pdf") && bytes.Contains(content[:min(len(content), latestStart)], []byte(magic))
}

// Read must run under [extract.Guard].
func Read(content []byte, work *extract.Allowance) extract.Result {
	content = content[bytes.Index(content, []byte(magic)):]
	result := extract.Guard(func() extract.Result {
		f := newFile(content, work)
		f.readIndex()
		f.unlock()
		return f.read()
	})
	if result.Unreadable != extract.Damaged {
		return result
	}
	f := newFile(content, work)
	f.rebuildIndex()
	return f.read()
}

// A reading goes through a file's pages.
type reading struct {
	*file
	page        page
	attachments []extract.Attachment
	fonts       map[any]*font
	// forms has the content of those that are small, and may be on every page.
	forms             map[*stream][]byte
	isDrawing, images map[*stream]bool
	// seen has the pages, and the nodes of trees, that have been visited.
	seen map[reference]bool
	// content is room for a page's.
	content        []byte
	pages, scans   int
	named, unnamed int
}

func (f *file) read() extract.Result {
	r := reading{file: f, fonts: map[any]*font{}, forms: map[*stream][]byte{}, isDrawing: map[*stream]bool{}, images: map[*stream]bool{}, seen: map[reference]bool{}}
	root := as[dict](f, f.trailer["Root"])
	r.readPages(root["Pages"], nil, nil, 0)
	r.readFields(as[dict](f, root["AcroForm"])["Fields"], 0)
	r.readCarried(as[dict](f, root["Names"])["EmbeddedFiles"], 0)
	result := extract.Result{Attachments: r.attachments}
	switch {
	case r.pages == 0:
		result.Unreadable = extract.Damaged
	case 2*r.scans > r.pages, r.named+r.unnamed == 0 && len(r.page.text) == 0 && (len(r.images) > 0 || len(r.content) > blankPageBytes):
		result.Unreadable = extract.Scanned
	case r.unnamed > r.named:
		result.Unreadable = NoLetters
	default:
		result.Text, result.InlineImages = r.page.text, len(r.images)
	}
	return result
}

// blankPageBytes is more than a blank page's content, and less than that of one whose letters are outlines.
const blankPageBytes = 1024

// visit returns a node of a tree, or nil if it has been visited.
func (r *reading) visit(node object, depth int) dict {
	if r.work.Spend(4 * objectSteps); depth > deepest {
		extract.GiveUp(extract.TooDeep)
	}
	if number, isReference := node.(reference); isReference {
		if r.seen[number] {
			return nil
		}
		r.seen[number] = true
	}
	return as[dict](r.file, node)
}

// readPages takes what a node inherits.
func (r *reading) readPages(node, resources, box object, depth int) {
	if r.resolve(node) == nil {
		extract.GiveUp(extract.Damaged) // A label for the other pages would pass for that of the whole.
	}
	d := r.visit(node, depth)
	if own := d["Resources"]; own != nil {
		resources = own
	}
	if own := d["MediaBox"]; own != nil {
		box = own
	}
	if d["Kids"] == nil && d != nil {
		r.readPage(d, as[dict](r.file, resources), r.numbers(box, 4))
	}
	for _, kid := range r.list(d["Kids"]) {
		r.readPages(kid, resources, box, depth+1)
	}
}

func (r *reading) readPage(d, resources dict, box []float64) {
	// A scan may have been stamped with a number, or a line such as "Confidential".
	const mostStamped, leastPictured = 60, 0.7
	if r.resolve(d["Contents"]) == nil && d["Contents"] != nil {
		r.checkNotLost()
	}
	r.content = r.content[:0]
	for _, part := range r.list(d["Contents"]) {
		if s := as[*stream](r.file, part); s != nil {
			r.content = append(r.unpack(r.content, s), '\n')
		} else {
			r.checkNotLost()
		}
		if len(r.content) > extract.MostBytes {
			extract.GiveUp(extract.TooLarge)
		}
	}
	start := len(r.page.text)
	r.page = page{text: r.page.text}
	r.paint(r.content, resources, state{toPage: identity, size: 1, stretch: 1}, 0)
	r.page.part('\n')
	putInReadingOrder(r.page.text[start:])
	if box != nil && r.page.named <= mostStamped && r.page.pictured > leastPictured*math.Abs((box[2]-box[0])*(box[3]-box[1])) {
		r.scans++
	}
	r.pages, r.named, r.unnamed = r.pages+1, r.named+r.page.named, r.unnamed+r.page.unnamed
	for _, item := range r.list(d["Annots"]) {
		note := as[dict](r.file, item)
		if kind := as[name](r.file, note["Subtype"]); kind != "Link" && kind != "Popup" && kind != "Widget" {
			r.addLine(note["Contents"])
			r.carry(note["FS"])
		}
	}
	if len(r.page.text) > start {
		r.page.text = append(r.page.text, '\n')
	}
}

// checkNotLost is for a part of a page that the file lacks. In a sound file that means nothing.
func (r *reading) checkNotLost() {
	if r.isRebuilt {
		extract.GiveUp(extract.Damaged)
	}
}

func (r *reading) addLine(o object) {
	text := as[[]byte](r.file, o)
	if r.work.Spend(16 * len(text)); len(text) > 0 {
		r.work.Hold(len(text))
		r.page.text = append(r.page.text, strings.Join(strings.Fields(textOf(text)), " ")...)
		r.page.part('\n')
	}
}

// readFields adds what was typed into a form, which is no part of its pages.
func (r *reading) readFields(fields object, depth int) {
	for _, field := range r.list(fields) {
		d := r.visit(field, depth)
		r.addLine(d["V"])
		r.readFields(d["Kids"], depth+1)
	}
}

func (r *reading) readCarried(node object, depth int) {
	d := r.visit(node, depth)
	for _, item := range r.list(d["Names"]) {
		r.carry(item)
	}
	for _, kid := range r.list(d["Kids"]) {
		r.readCarried(kid, depth+1)
	}
}

// carry takes the description of a file. Distiller leaves its settings in what it makes, and nobody attached those.
func (r *reading) carry(described object) {
	d := r.visit(described, 0)
	s, called := as[*stream](r.file, as[dict](r.file, d["EF"])["F"]), d["UF"]
	if called == nil {
		called = d["F"]
	}
	r.work.Spend(16 * len(as[[]byte](r.file, called)))
	if a := (extract.Attachment{Name: textOf(as[[]byte](r.file, called))}); s != nil && !strings.HasSuffix(a.Name, ".joboptions") {
		a.Content = r.unpack(nil, s)
		r.work.Hold(len(a.Content) + len(a.Name))
		r.work.Spend(extract.RowSteps)
		r.attachments = append(r.attachments, a)
	}
}

// fontOf knows a font by its address, since it need not have a number.
func (r *reading) fontOf(d dict) *font {
	address := reflect.ValueOf(d).UnsafePointer()
	if r.fonts[address] == nil {
		r.fonts[address] = r.newFont(d)
	}
	return r.fonts[address]
}

func (r *reading) contentOf(form *stream) []byte {
	const largestKept = 64 << 10
	content, isKept := r.forms[form]
	if !isKept {
		if content = r.unpack(nil, form); len(content) <= largestKept {
			r.work.Hold(len(content))
			r.forms[form] = content
		}
	}
	return content
}
