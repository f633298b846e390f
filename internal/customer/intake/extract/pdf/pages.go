package pdf

import (
	"bytes"
	"errors"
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
	result   extract.Result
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

// isPicture reports whether images take most of a page. A scanner's may be within a form.
func (r *reading) isPicture(page requests.Page) bool {
	const mostObjects, leastShare = 256, 0.7
	objects, area := got(r.FPDFPage_CountObjects(&requests.FPDFPage_CountObjects{Page: page})).Count, 0.0
	r.drawn += min(objects, 1)
	for i := range min(objects, mostObjects) {
		if object := got(r.FPDFPage_GetObject(&requests.FPDFPage_GetObject{Page: page, Index: i})).PageObject; r.isImage(object, 0) {
			box := got(r.FPDFPageObj_GetBounds(&requests.FPDFPageObj_GetBounds{PageObject: object}))
			area += float64(float64(box.Right-box.Left) * float64(box.Top-box.Bottom))
		}
	}
	return area > leastShare*got(r.FPDF_GetPageWidth(&requests.FPDF_GetPageWidth{Page: page})).Width*got(r.FPDF_GetPageHeight(&requests.FPDF_GetPageHeight{Page: page})).Height
}

// isImage also matches a form that begins with one.
func (r *reading) isImage(object references.FPDF_PAGEOBJECT, depth int) bool {
	const deepest = 4
	kind := got(r.FPDFPageObj_GetType(&requests.FPDFPageObj_GetType{PageObject: object})).Type
	if kind != enums.FPDF_PAGEOBJ_FORM || depth == deepest {
		return kind == enums.FPDF_PAGEOBJ_IMAGE
	}
	first, err := r.FPDFFormObj_GetObject(&requests.FPDFFormObj_GetObject{PageObject: object})
	return err == nil && r.isImage(first.PageObject, depth+1) // An empty form has none.
}

// readNotes adds comments, and what was typed into a form, which are no part of a page's text.
func (r *reading) readNotes(page requests.Page) {
	for i := range got(r.FPDFPage_GetAnnotCount(&requests.FPDFPage_GetAnnotCount{Page: page})).Count {
		opened, err := r.FPDFPage_GetAnnot(&requests.FPDFPage_GetAnnot{Page: page, Index: i})
		if err != nil { // A page's list may have gaps.
			continue
		}
		note, key := opened.Annotation, "Contents"
		switch got(r.FPDFAnnot_GetSubtype(&requests.FPDFAnnot_GetSubtype{Annotation: note})).Subtype {
		case enums.FPDF_ANNOT_SUBTYPE_LINK, enums.FPDF_ANNOT_SUBTYPE_POPUP:
			key = ""
		case enums.FPDF_ANNOT_SUBTYPE_WIDGET:
			key = "V"
		case enums.FPDF_ANNOT_SUBTYPE_FILEATTACHMENT:
			if file, err := r.FPDFAnnot_GetFileAttachment(&requests.FPDFAnnot_GetFileAttachment{Document: r.document, Annotation: note}); err == nil {
				r.carry(file.Attachment)
			}
		default:
		}
		if key != "" {
			r.write(strings.ReplaceAll(got(r.FPDFAnnot_GetStringValue(&requests.FPDFAnnot_GetStringValue{Annotation: note, Key: key})).Value, "\r", "\n"))
		}
		got(r.FPDFPage_CloseAnnot(&requests.FPDFPage_CloseAnnot{Annotation: note}))
	}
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
