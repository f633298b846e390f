// Package pdf reads the text of a PDF, with its comments, its forms' entries and the files that it carries.
// PDFium does that, as WebAssembly that can reach nothing of this machine. See journal/native-files.md.
package pdf

import (
	"bytes"
	"context"
	"errors"
	"path"
	"strings"

	"capline/internal/customer/intake/extract"
)

const magic = "%PDF-"

// The reasons, besides the usual ones, why a PDF is unreadable.
const (
	NoLetters = "in fonts that do not say which letters they show, and needs OCR"
	TooLong   = "past the limit on the time for one PDF"
	// A DynamicForm has only a page that asks for another viewer.
	DynamicForm = "a form in XFA, which Capline does not read: print it to PDF"
	// A Fault ends PDFium's work, and it does not say whether for want of memory.
	Fault = "damaged, or past the limit on the memory for one PDF"
)

// Is reports whether a file is a PDF. One that is named so may have other bytes before its start.
func Is(name string, content []byte) bool {
	const latestStart = 1024
	return bytes.HasPrefix(content, []byte(magic)) || strings.EqualFold(path.Ext(name), ".pdf") && bytes.Contains(content[:min(len(content), latestStart)], []byte(magic))
}

// Read must run under [extract.Guard].
func Read(content []byte, work *extract.Allowance) extract.Result {
	return read(content, work, secondsFor(len(content)))
}

func read(content []byte, work *extract.Allowance, seconds int) (result extract.Result) {
	const instanceSteps = 1 << 20
	if isCutShort(content) {
		return extract.Result{Unreadable: extract.Damaged}
	}
	work.Spend(instanceSteps + len(content))
	p, err := patienceFor(content, seconds), errLate
	p.cancelled = work.Cancelled
	if p.outcome != wasStopped {
		result, err = readApart(content, p.isLate)
	}
	switch {
	case p.isCancelled():
		return extract.Result{Unreadable: "not read", Failure: context.Canceled}
	case errors.Is(err, errLate):
		p.remember(wasStopped)
		work.SpendRest() // Each further PDF that the same file carries could take as long.
		return extract.Result{Unreadable: TooLong}
	case errors.Is(err, errCrashed):
		return extract.Result{Unreadable: Fault}
	case err != nil:
		return extract.Result{Unreadable: "a PDF, and " + err.Error(), Failure: err}
	}
	p.remember(wasRead)
	work.Spend(len(result.Text) + extract.RowSteps*len(result.Attachments))
	return result
}
