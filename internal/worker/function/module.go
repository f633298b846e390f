package function

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/resultfmt"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// moduleProgram is a customer's module, under one job's spec.
type moduleProgram struct {
	job         ident.Job
	spec        spec.Spec
	description description
	module      *sandbox.Module
	// call is the module's, except in a trial.
	call func(context.Context, ident.Job, time.Duration, sandbox.Operation, [][]byte) ([]byte, error)
	// stderr, if set, is told why a document failed, of which its result has only the kind.
	stderr io.Writer
	// inputBytes is the length of the sealed group that it is about to run, if that is known.
	inputBytes int
}

var errOverfull = fmt.Errorf("%w: the group's records and summary do not fit in its result", ErrOutputTooLarge)

func timeLimit(s spec.Spec) time.Duration { return time.Duration(s.Seconds) * time.Second }

// MostCopies is how many copies of a text may share a group, and so its readers, that would otherwise have usualGroup documents.
const (
	MostCopies = 64
	usualGroup = 5
)

// timeFor gives copies the time that they would have had in groups of their own. Time decides no result, so owners still agree.
func timeFor(s spec.Spec, docs [][]byte) time.Duration {
	if len(docs) <= usualGroup || len(docs) > MostCopies {
		return timeLimit(s)
	}
	texts := len(slices.CompactFunc(slices.SortedFunc(slices.Values(docs), bytes.Compare), bytes.Equal))
	return min(timeLimit(s)*time.Duration(len(docs))/time.Duration(max(texts, usualGroup)), spec.MaxSeconds*time.Second).Round(time.Second)
}

func (p moduleProgram) HasOwnCombine() bool { return p.description.Combine }

func (p moduleProgram) Each() bool { return p.spec.Format.IsOneByOne() }

func (p moduleProgram) TakesBytes() bool { return p.description.Bytes }

func (p moduleProgram) Fields() []string { return p.lines().Fields }

func (p moduleProgram) HasVectors() bool { return len(p.lines().Vectors) > 0 }

// lines describes the module's lines, which in format 0 are only labels.
func (p moduleProgram) lines() description {
	if p.spec.Format == 0 {
		return description{}
	}
	return p.description
}

func (p moduleProgram) Run(ctx context.Context, docs [][]byte) ([]byte, error) {
	if err := checkGroup(docs); err != nil {
		return nil, err
	}
	if p.Each() {
		return p.runEach(ctx, docs)
	}
	result, err := p.runTogether(ctx, docs)
	if p.spec.Format == 0 {
		if err != nil {
			return nil, err
		}
		return encodeResultInFormat0(result)
	}
	size := p.spec.ResultSize(len(docs))
	if err == nil {
		if result.size() <= size {
			return p.finish(result), nil
		}
		err = errOverfull
	}
	switch {
	case !isOwnFault(err):
		return nil, err
	case len(docs) == 1:
		return p.assemble(ctx, 1, func(int) (piece, error) { return piece{entry: p.failed(err)}, nil })
	}
	return p.runOneByOne(ctx, docs, timeFor(p.spec, docs)) // That finds the documents which made the group fail.
}

// finish encodes and pads a result, and gives a large one the summary that is all that a combine sees of it.
func (p moduleProgram) finish(result moduleResult) []byte {
	padded := p.spec.PaddedSize(len(result.entries), result.size())
	if p.followsInput() {
		padded = p.resultSize(len(result.entries))
	}
	encoded := pad(result.appendTo(make([]byte, 0, padded+p.spec.SummarySize())), padded)
	if p.spec.SummarySize() == 0 {
		return encoded
	}
	return append(encoded, p.partialOf(result)...)
}

// runFor picks the operation that may print enough for these documents, and no more than their machine has set memory aside for.
// Their lines and their summary may each take all of the result.
func (p moduleProgram) runFor(docs [][]byte) sandbox.Operation {
	size := p.spec.ResultSize(len(docs))
	switch {
	case !p.spec.Large:
		return sandbox.Run
	case size <= spec.MaxResultBytes+spec.MaxResult:
		return sandbox.RunLong
	case p.mayPrintAnyLength():
		return sandbox.RunLongest
	}
	return sandbox.RunPrinting(2 * size)
}

// mayPrintAnyLength is for a job whose results would change if its output were bounded by its sizes. A line with a vector is stored
// without its white space, of which the formats before Fitted take any amount.
func (p moduleProgram) mayPrintAnyLength() bool { return p.HasVectors() && p.spec.Format < spec.Fitted }

func isOwnFault(err error) bool { return slices.Contains(ownFaults, FailureOf(err)) }

// runTogether calls the module once, and reads a line for each document and then the summary, if there is one.
func (p moduleProgram) runTogether(ctx context.Context, docs [][]byte) (moduleResult, error) {
	return p.runBy(ctx, p.runFor(docs), docs)
}

func (p moduleProgram) runBy(ctx context.Context, run sandbox.Operation, docs [][]byte) (moduleResult, error) {
	var result moduleResult
	output, err := p.call(ctx, p.job, timeFor(p.spec, docs), run, docs)
	if err != nil {
		return result, err
	}
	for i := range docs {
		if len(output) == 0 {
			return result, fmt.Errorf("%w: %d lines for %d documents; print one for each", ErrBadOutput, i, len(docs))
		}
		var line []byte
		line, output, _ = bytes.Cut(output, []byte("\n"))
		if p.lines().Declines && string(line) == tooLongLine {
			return result, ErrTooLong
		}
		// Reading a line makes several copies of it, and one that no call could print alone fails whatever it has.
		if p.spec.ResultBytes > 0 && len(line) > sandbox.RunLong.MostOutput() && !p.mayPrintAnyLength() {
			return result, fmt.Errorf("%w: a line of %d bytes", ErrOutputTooLarge, len(line))
		}
		stored, err := p.lines().Store(string(line))
		if err != nil {
			return result, err
		}
		if most := int(p.spec.ResultBytes); most > 0 && len(stored) > most {
			return result, fmt.Errorf("%w: a line of %d bytes, where the job declares %d", ErrOutputTooLarge, len(stored), most)
		}
		result.entries = append(result.entries, entry{line: stored})
	}
	switch {
	case len(output) > 0 && !p.HasOwnCombine():
		return result, fmt.Errorf("%w: more lines than the group's %d documents, from a module with no combine", ErrBadOutput, len(docs))
	case !resultfmt.IsText(output):
		return result, resultfmt.ErrBadSummary
	}
	result.summary = bytes.Clone(output) // It must not keep all of the output.
	if p.spec.Format < spec.Matched {
		return result, nil
	}
	if err := p.checkMatched(ctx, result); err != nil {
		return result, err
	}
	return result, p.checkAlone(ctx, docs, result)
}

func (p moduleProgram) failed(reason error) entry {
	if p.stderr != nil && !errors.Is(reason, ErrTooLong) { // Its row says all of that.
		_, _ = fmt.Fprintln(p.stderr, "capline:", reason) // The result must not depend on who listens.
	}
	return entry{failure: FailureOf(reason)}
}

func failAll(docs int, failure exchange.Failure) moduleResult {
	return moduleResult{entries: slices.Repeat([]entry{{failure: failure}}, docs)}
}

func (p moduleProgram) decode(result []byte) (decoded moduleResult, records []Record, err error) {
	if p.spec.Format == 0 {
		decoded, err = decodeResultInFormat0(result)
	} else {
		decoded, err = decodePadded(p.spec, result, p.followsInput())
	}
	if err != nil {
		return decoded, nil, err
	}
	if records, err = p.read(decoded.entries); decoded.mark() != markWhole {
		p.markApart(records)
	}
	return decoded, records, err
}

func (p moduleProgram) read(entries []entry) (records []Record, err error) {
	records = make([]Record, len(entries))
	long := map[string]Record{}
	for i, e := range entries {
		if e.failure != exchange.NoFailure {
			records[i].Failure = e.failure
		} else if record, repeated := long[e.line]; repeated {
			records[i] = record
		} else if records[i], err = p.lines().Read(e.line); err != nil {
			return nil, errBadResult
		} else if len(e.line) > spec.MaxResult { // A result of 1 MiB that repeats one line must not open as gigabytes.
			long[e.line] = records[i]
		}
	}
	return records, nil
}

func (p moduleProgram) Records(result []byte) ([]Record, error) {
	_, records, err := p.decode(result)
	return records, err
}
