package pdf

import (
	"strings"

	"github.com/klippa-app/go-pdfium/enums"
	"github.com/klippa-app/go-pdfium/references"
	"github.com/klippa-app/go-pdfium/requests"
	"github.com/klippa-app/go-pdfium/structs"
)

// A widget shows one of a form's fields. The entry belongs to the field, which may have many widgets.

// noScreen has the calls that the library demands of a viewer. Nothing is shown, and no script runs.
var noScreen = structs.FPDF_FORMFILLINFO{
	FFI_Invalidate:         func(references.FPDF_PAGE, float64, float64, float64, float64) {},
	FFI_SetCursor:          func(enums.FXCT) {},
	FFI_SetTimer:           func(int, func(int)) int { return 0 },
	FFI_KillTimer:          func(int) {},
	FFI_GetLocalTime:       func() structs.FPDF_SYSTEMTIME { return structs.FPDF_SYSTEMTIME{} },
	FFI_GetPage:            func(references.FPDF_DOCUMENT, int) *references.FPDF_PAGE { return nil },
	FFI_GetRotation:        func(references.FPDF_PAGE) enums.FPDF_PAGE_ROTATION { return 0 },
	FFI_ExecuteNamedAction: func(string) {},
}

// closeForm is needed although the instance is dropped, since the library has a list of all open forms.
func (r *reading) closeForm() {
	if r.form != "" {
		_, _ = r.FPDFDOC_ExitFormFillEnvironment(&requests.FPDFDOC_ExitFormFillEnvironment{FormHandle: r.form}) // The text is in hand.
	}
}

// openForm comes before a page's first widget. It has PDFium find the fields that the form does not list.
func (r *reading) openForm(page requests.Page) {
	if r.form == "" {
		r.form = got(r.FPDFDOC_InitFormFillEnvironment(&requests.FPDFDOC_InitFormFillEnvironment{Document: r.document, FormFillInfo: noScreen})).FormHandle
	}
	got(r.FORM_OnAfterLoadPage(&requests.FORM_OnAfterLoadPage{Page: page, FormHandle: r.form}))
}

func (r *reading) leavePage(page requests.Page) {
	got(r.FORM_OnBeforeClosePage(&requests.FORM_OnBeforeClosePage{Page: page, FormHandle: r.form}))
}

// entryOf returns what was typed or chosen.
func (r *reading) entryOf(widget references.FPDF_ANNOTATION) string {
	if chosen := r.choicesOf(widget); len(chosen) > 0 {
		return strings.Join(chosen, "\n")
	} else if field, err := r.FPDFAnnot_GetFormFieldValue(&requests.FPDFAnnot_GetFormFieldValue{FormHandle: r.form, Annotation: widget}); err == nil && r.valueOf(widget, "V") == "" {
		return field.FormFieldValue
	}
	return r.valueOf(widget, "V") // Joining files often loses the list of their fields, or gives several one name.
}

// choicesOf returns a list's chosen options as they are shown, since its value may be only their codes.
func (r *reading) choicesOf(widget references.FPDF_ANNOTATION) (chosen []string) {
	const optionSteps = 256
	options, err := r.FPDFAnnot_GetOptionCount(&requests.FPDFAnnot_GetOptionCount{FormHandle: r.form, Annotation: widget})
	if err != nil { // It is no list.
		return nil
	}
	for i := range options.OptionCount {
		r.work.Spend(optionSteps)
		if got(r.FPDFAnnot_IsOptionSelected(&requests.FPDFAnnot_IsOptionSelected{FormHandle: r.form, Annotation: widget, Index: i})).IsOptionSelected {
			if label, err := r.FPDFAnnot_GetOptionLabel(&requests.FPDFAnnot_GetOptionLabel{FormHandle: r.form, Annotation: widget, Index: i}); err == nil {
				chosen = append(chosen, label.OptionLabel)
			}
		}
	}
	return chosen
}
