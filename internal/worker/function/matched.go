package function

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"capline/internal/proto/resultfmt"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// Nothing in a module's output shows where its lines end and its summary begins. So one line too few or too many would give
// each later document another's label, and only the module's other operations can tell.

var errUnmatched = fmt.Errorf("%w: what follows a line for each document is not the summary of those lines; print exactly one for each, "+
	"and then what summarize prints for them", ErrBadOutput)

// mostShift is how many lines the border is looked for on either side of its place, in a module with no summarize.
const mostShift = 3

// checkMatched fails unless the output was cut where its summary begins.
func (p moduleProgram) checkMatched(ctx context.Context, result moduleResult) error {
	switch {
	case !p.HasOwnCombine(): // Its lines were counted.
		return nil
	case len(result.entries) == 1 && len(p.Fields()) > 0: // The record is whole, and has no neighbour.
		return nil
	case p.SumsUpRecords():
		return p.checkBySummarize(ctx, result)
	}
	return p.checkByCombine(ctx, result)
}

// IsUnmatched checks a result in an earlier release's format, if it shows a sign: it has no summary, or one that starts
// with a record. To check every one would cost each read a call for each group.
func IsUnmatched(ctx context.Context, program Program, encoded []byte) (bool, error) {
	p, _ := program.(moduleProgram)
	if p.spec.Format != spec.Current || !p.HasOwnCombine() {
		return false, nil
	}
	result, err := decodeResult(p.spec, encoded)
	if err != nil || result.mark() != markWhole {
		return false, err
	}
	first, _, _ := bytes.Cut(result.summary, []byte("\n"))
	if _, notRecord := resultfmt.ParseRecord(string(first), p.Fields()); len(result.summary) == 0 || notRecord == nil && len(p.Fields()) > 0 {
		err = p.checkMatched(ctx, result)
	}
	if isOwnFault(err) {
		return true, nil
	}
	return false, err
}

func (p moduleProgram) checkBySummarize(ctx context.Context, result moduleResult) (err error) {
	records := make([]Record, len(result.entries))
	for i, e := range result.entries {
		records[i], err = p.lines().Read(e.line)
		if err != nil {
			return err
		}
	}
	summaries, err := p.summarize(ctx, records)
	if isOwnFault(err) { // That alone costs no document its label.
		return p.checkByCombine(ctx, result)
	} else if err != nil {
		return err
	}
	made, printed := summaries[0], result.summary
	if len(summaries) > 1 {
		if made, err = p.merge(ctx, summaries); err == nil {
			printed, err = p.merge(ctx, [][]byte{printed})
		}
	}
	if err == nil && !isSameText(made, printed) {
		return errUnmatched
	}
	return err
}

// checkByCombine takes a text for a summary if combine gives it back. A module need not print its own in that form, so this
// fails only output in which such a summary begins among the labels, or after lines of which combine makes nothing.
func (p moduleProgram) checkByCombine(ctx context.Context, result moduleResult) error {
	if isOne, err := p.isSummary(ctx, result.summary); isOne || err != nil {
		return err
	}
	longer, shorter := result.summary, result.summary
	for shift := 1; shift <= mostShift; shift++ {
		var shifted bool
		var err error
		if last := len(result.entries) - shift; last >= 0 && len(p.Fields()) == 0 {
			longer = slices.Concat([]byte(result.entries[last].line+"\n"), longer)
			shifted, err = p.isSummary(ctx, longer)
		}
		if _, shorter, _ = bytes.Cut(shorter, []byte("\n")); !shifted && err == nil && len(shorter) > 0 {
			if shifted, err = p.isSummary(ctx, shorter); shifted {
				shifted, err = p.isForeign(ctx, result.summary[:len(result.summary)-len(shorter)])
			}
		}
		if err != nil {
			return err
		} else if shifted {
			return errUnmatched
		}
	}
	return nil
}

// tryCombine keeps the two kinds of failure apart: the module's refusal of a text says something of that text, and an error
// is the machine's, which says nothing.
func (p moduleProgram) tryCombine(ctx context.Context, text []byte) (combined []byte, refused bool, _ error) {
	combined, err := p.merge(ctx, [][]byte{text})
	if isOwnFault(err) {
		return nil, true, nil
	}
	return combined, false, err
}

// isSummary reports whether combine gives a text back.
func (p moduleProgram) isSummary(ctx context.Context, text []byte) (bool, error) {
	combined, refused, err := p.tryCombine(ctx, text)
	return err == nil && !refused && isSameText(combined, text), err
}

// isForeign reports whether combine refuses a text, or makes nothing of it.
func (p moduleProgram) isForeign(ctx context.Context, text []byte) (bool, error) {
	if isSameText(text, nil) {
		return false, nil
	}
	combined, refused, err := p.tryCombine(ctx, text)
	if refused || err != nil {
		return refused, err
	}
	ofNothing, _, err := p.tryCombine(ctx, nil)
	return err == nil && isSameText(combined, ofNothing) && !isSameText(combined, text), err
}

var errSkipped = fmt.Errorf("%w: it prints nothing for one of the documents; print a line for each", ErrBadOutput)

var errAmbiguous = fmt.Errorf("%w: its labels could pass for lines of its summary, and a document has another label alone than in its group, "+
	"as after a line too few or too many; give the module summarize, or declare each", ErrBadOutput)

// checkAlone is for output whose labels could as well be lines of its summary. That output shows nothing of where they end,
// so it is taken only if each document has the same label alone.
func (p moduleProgram) checkAlone(ctx context.Context, docs [][]byte, result moduleResult) (failure error) {
	if len(docs) == 1 || !p.HasOwnCombine() || p.SumsUpRecords() {
		return nil
	}
	if passes, err := p.passesForSummary(ctx, result.entries); err != nil || !passes {
		return err
	}
	ctx = sandbox.WithBudget(ctx, timeFor(p.spec, docs))
	for i := range docs {
		alone := docs[i : i+1]
		output, err := p.call(ctx, p.job, timeFor(p.spec, alone), p.runFor(alone), alone)
		first, _, _ := bytes.Cut(output, []byte("\n"))
		line, _ := p.lines().Store(string(first)) // One that is no record differs.
		switch {
		case isOwnFault(err):
		case err != nil:
			return err
		case len(output) == 0:
			return errSkipped
		case line != result.entries[i].line:
			failure = errAmbiguous
		}
	}
	return failure
}

// passesForSummary reports whether combine gives back the last label or the first. The last may be a stray line, and the first cannot have shifted.
func (p moduleProgram) passesForSummary(ctx context.Context, entries []entry) (bool, error) {
	for _, line := range slices.Compact([]string{entries[len(entries)-1].line, entries[0].line}) {
		record, err := p.lines().Read(line)
		if err != nil {
			return false, err
		}
		if passes, err := p.isSummary(ctx, append(record.Line(), '\n')); passes || err != nil {
			return passes, err
		}
	}
	return false, nil
}

func isSameText(a, b []byte) bool { return bytes.Equal(bytes.TrimSpace(a), bytes.TrimSpace(b)) }
