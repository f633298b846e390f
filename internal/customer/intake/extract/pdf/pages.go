package pdf

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"unicode"

	"github.com/klippa-app/go-pdfium"
	"github.com/klippa-app/go-pdfium/enums"
	faults "github.com/klippa-app/go-pdfium/errors"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"

	"capline/internal/customer/intake/extract"
)

// A reading goes through a file's pages.
type reading struct {
	pdfium.Pdfium
	work     *extract.Allowance
	document references.FPDF_DOCUMENT
	// form is opened for the first widget.
	form   references.FPDF_FORMHANDLE
	result extract.Result
	// scans counts the pages that are pictures, and drawn those that have anything but text.
	scans, drawn int
	// sampled counts the glyphs that were asked for their letters, and unnamed those that have none.
	sampled, unnamed int
}

// got gives up on a file for which a call has failed.
func got[T any](response T, err error) T {
	switch {
	case err == nil:
	case errors.Is(err, faults.ErrPassword), errors.Is(err, faults.ErrSecurity):
		extract.GiveUp(extract.Encrypted)
	case errors.Is(err, faults.ErrFormat), errors.Is(err, faults.ErrPage):
		extract.GiveUp(extract.Damaged)
	default:
		extract.GiveUp(Fault)
	}
	return response
}

func (r *reading) read(content []byte) extract.Result {
	r.document = got(r.OpenDocument(&requests.OpenDocument{File: &content})).Document
	defer r.closeForm()
	r.checkWhole(content)
	pages := got(r.FPDF_GetPageCount(&requests.FPDF_GetPageCount{Document: r.document})).PageCount
	for i := range pages {
		r.readPage(i)
	}
	for i := range got(r.FPDFDoc_GetAttachmentCount(&requests.FPDFDoc_GetAttachmentCount{Document: r.document})).AttachmentCount {
		r.carry(got(r.FPDFDoc_GetAttachment(&requests.FPDFDoc_GetAttachment{Document: r.document, Index: i})).Attachment)
	}
	switch {
	case pages == 0:
		r.result.Unreadable = extract.Damaged
	case got(r.FPDF_GetFormType(&requests.FPDF_GetFormType{Document: r.document})).FormType == enums.FPDF_FORMTYPE_XFA_FULL:
		r.result.Unreadable = DynamicForm
	case 2*r.scans > pages, len(r.result.Text) == 0 && r.drawn > 0:
		r.result.Unreadable = extract.Scanned
	case 2*r.unnamed > r.sampled:
		r.result.Unreadable = NoLetters
	}
	return r.result
}

func (r *reading) readPage(index int) {
	// A scan may have been stamped with a number, or a line such as "Confidential".
	const pageSteps, mostStamped, samples = 16 << 10, 60, 8
	r.work.Spend(pageSteps)
	loaded := got(r.FPDF_LoadPage(&requests.FPDF_LoadPage{Document: r.document, Index: index})).Page
	page, start := requests.Page{ByReference: &loaded}, len(r.result.Text)
	text := got(r.FPDFText_LoadPage(&requests.FPDFText_LoadPage{Page: page})).TextPage
	letters := got(r.FPDFText_CountChars(&requests.FPDFText_CountChars{TextPage: text})).Count
	if letters > 0 {
		r.write(got(r.FPDFText_GetText(&requests.FPDFText_GetText{TextPage: text, Count: letters})).Text)
	}
	for i := 0; i < letters; i += letters/samples + 1 {
		r.sampled++
		if got(r.FPDFText_HasUnicodeMapError(&requests.FPDFText_HasUnicodeMapError{TextPage: text, Index: i})).HasUnicodeMapError {
			r.unnamed++
		}
	}
	if letters <= mostStamped && r.isPicture(page) {
		r.scans++
	}
	r.readNotes(page)
	if len(r.result.Text) > start {
		r.result.Text = append(r.result.Text, '\n')
	}
	got(r.FPDFText_ClosePage(&requests.FPDFText_ClosePage{TextPage: text}))
	got(r.FPDF_ClosePage(&requests.FPDF_ClosePage{Page: loaded}))
}

// write adds some lines. PDFium joins a word that a line's end divides, and marks the place.
func (r *reading) write(text string) {
	const hyphen = '\ufffe'
	text = strings.TrimSpace(strings.Map(func(c rune) rune {
		if c == hyphen || c == '\x02' {
			return '-'
		} else if c != '\n' && c != '\t' && unicode.IsControl(c) {
			return -1
		}
		return c
	}, text))
	r.work.Spend(len(text))
	if text != "" {
		r.result.Text = append(append(r.result.Text, text...), '\n')
	}
	if len(r.result.Text) > extract.MostBytes {
		extract.GiveUp(extract.TooLarge)
	}
}

// isPicture reports whether a page has images that are larger than a logo, such as a card on a scanner's glass.
// Very many objects count as one too: they are a scan in strips, or letters that were turned into shapes.
func (r *reading) isPicture(page requests.Page) bool {
	const mostObjects, leastShare = 256, 1.0 / 16
	objects, area, left := got(r.FPDFPage_CountObjects(&requests.FPDFPage_CountObjects{Page: page})).Count, 0.0, mostObjects
	r.drawn += min(objects, 1)
	for i := 0; i < objects && left >= 0; i++ {
		area += r.imageArea(got(r.FPDFPage_GetObject(&requests.FPDFPage_GetObject{Page: page, Index: i})).PageObject, &left)
	}
	return left < 0 || area > leastShare*got(r.FPDF_GetPageWidth(&requests.FPDF_GetPageWidth{Page: page})).Width*got(r.FPDF_GetPageHeight(&requests.FPDF_GetPageHeight{Page: page})).Height
}

// imageArea is that of an image, or of those within a form. It looks at no more objects than are left.
func (r *reading) imageArea(object references.FPDF_PAGEOBJECT, left *int) (area float64) {
	*left--
	switch got(r.FPDFPageObj_GetType(&requests.FPDFPageObj_GetType{PageObject: object})).Type {
	case enums.FPDF_PAGEOBJ_IMAGE:
		area = 1
	case enums.FPDF_PAGEOBJ_FORM:
		within := got(r.FPDFFormObj_CountObjects(&requests.FPDFFormObj_CountObjects{PageObject: object})).Count
		for i := 0; i < within && *left >= 0; i++ {
			area += r.imageArea(got(r.FPDFFormObj_GetObject(&requests.FPDFFormObj_GetObject{PageObject: object, Index: uint64(i)})).PageObject, left)
		}
	default:
		return 0
	}
	m := got(r.FPDFPageObj_GetMatrix(&requests.FPDFPageObj_GetMatrix{PageObject: object})).Matrix
	return float64(area * math.Abs(float64(m.A)*float64(m.D)-float64(m.B)*float64(m.C))) // The conversion keeps every processor to the same rounding.
}

// readNotes adds comments, and what was typed into a form, which are no part of a page's text.
func (r *reading) readNotes(page requests.Page) {
	hasForm := false
	for i := range got(r.FPDFPage_GetAnnotCount(&requests.FPDFPage_GetAnnotCount{Page: page})).Count {
		opened, err := r.FPDFPage_GetAnnot(&requests.FPDFPage_GetAnnot{Page: page, Index: i})
		if err != nil { // A page's list may have gaps.
			continue
		}
		note, text := opened.Annotation, ""
		switch got(r.FPDFAnnot_GetSubtype(&requests.FPDFAnnot_GetSubtype{Annotation: note})).Subtype {
		case enums.FPDF_ANNOT_SUBTYPE_LINK, enums.FPDF_ANNOT_SUBTYPE_POPUP:
		case enums.FPDF_ANNOT_SUBTYPE_WIDGET:
			if !hasForm {
				hasForm = true
				r.openForm(page)
			}
			text = r.entryOf(note)
		case enums.FPDF_ANNOT_SUBTYPE_FILEATTACHMENT:
			if file, err := r.FPDFAnnot_GetFileAttachment(&requests.FPDFAnnot_GetFileAttachment{Document: r.document, Annotation: note}); err == nil {
				r.carry(file.Attachment)
			}
			fallthrough
		default:
			text = r.valueOf(note, "Contents")
		}
		r.write(strings.ReplaceAll(text, "\r", "\n"))
		got(r.FPDFPage_CloseAnnot(&requests.FPDFPage_CloseAnnot{Annotation: note}))
	}
	if hasForm {
		r.leavePage(page)
	}
}

func (r *reading) valueOf(note references.FPDF_ANNOTATION, key string) string {
	return got(r.FPDFAnnot_GetStringValue(&requests.FPDFAnnot_GetStringValue{Annotation: note, Key: key})).Value
}

// carry takes a file within the PDF. Distiller leaves its settings in what it makes, and nobody attached those.
func (r *reading) carry(file references.FPDF_ATTACHMENT) {
	r.work.Spend(extract.RowSteps)
	a := extract.Attachment{Unreadable: extract.Damaged}
	if named, err := r.FPDFAttachment_GetName(&requests.FPDFAttachment_GetName{Attachment: file}); err == nil {
		a.Name = named.Name
	}
	if strings.HasSuffix(a.Name, ".joboptions") {
		return
	} else if found, err := r.FPDFAttachment_GetFile(&requests.FPDFAttachment_GetFile{Attachment: file}); err == nil {
		a.Content, a.Unreadable = bytes.Clone(found.Contents), ""
	}
	r.work.Spend(len(a.Content))
	r.work.Hold(len(a.Content))
	r.result.Attachments = append(r.result.Attachments, a)
}
