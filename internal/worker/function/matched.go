package function

import (
	"bytes"
	"context"
	"fmt"
	"slices"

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
	if _, notRecord := parseRecord(string(first), p.Fields()); len(result.summary) == 0 || notRecord == nil && len(p.Fields()) > 0 {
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
		if records[i], err = p.lines().read(e.line); err != nil {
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
func (p moduleProgram) checkByCombine(ctx context.Context, result moduleResult) (failure error) {
	combine := func(text []byte) (combined []byte, err error) {
		if err = failure; err == nil {
			combined, err = p.merge(ctx, [][]byte{text})
		}
		if !isOwnFault(err) {
			failure = err
		}
		return combined, err
	}
	isSummary := func(text []byte) bool {
		combined, err := combine(text)
		return err == nil && isSameText(combined, text)
	}
	isForeign := func(text []byte) bool {
		combined, err := combine(text)
		ofNothing, _ := combine(nil)
		return !isSameText(text, nil) && (err != nil || isSameText(combined, ofNothing) && !isSameText(combined, text))
	}
	if isSummary(result.summary) {
		return nil
	}
	longer, shorter := result.summary, result.summary
	for shift := 1; shift <= mostShift; shift++ {
		if last := len(result.entries) - shift; last >= 0 && len(p.Fields()) == 0 {
			if longer = slices.Concat([]byte(result.entries[last].line+"\n"), longer); isSummary(longer) {
				return errUnmatched
			}
		}
		_, shorter, _ = bytes.Cut(shorter, []byte("\n"))
		if len(shorter) > 0 && isSummary(shorter) && isForeign(result.summary[:len(result.summary)-len(shorter)]) {
			return errUnmatched
		}
	}
	return failure
}

var errSkipped = fmt.Errorf("%w: it prints nothing for one of the documents; print a line for each", ErrBadOutput)

// checkNoneSkipped is for output whose last label could as well begin its summary, since combine gives that line back.
// The output then shows nothing, so the module is asked about each document alone.
func (p moduleProgram) checkNoneSkipped(ctx context.Context, docs [][]byte, result moduleResult) error {
	if len(docs) == 1 || !p.HasOwnCombine() || p.SumsUpRecords() {
		return nil
	}
	last, err := p.lines().read(result.entries[len(docs)-1].line)
	if err != nil {
		return err
	}
	if combined, err := p.merge(ctx, [][]byte{append(last.line(), '\n')}); err != nil && !isOwnFault(err) {
		return err
	} else if err != nil || !isSameText(combined, last.line()) {
		return nil
	}
	ctx = sandbox.WithBudget(ctx, timeFor(p.spec, docs))
	for alone := range slices.Chunk(docs, 1) {
		if output, err := p.call(ctx, p.job, timeFor(p.spec, alone), p.runFor(alone), alone); err != nil && !isOwnFault(err) {
			return err
		} else if err == nil && len(output) == 0 {
			return errSkipped
		}
	}
	return nil
}

func isSameText(a, b []byte) bool { return bytes.Equal(bytes.TrimSpace(a), bytes.TrimSpace(b)) }
