package function

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// moduleProgram is a customer's module, under one job's spec.
type moduleProgram struct {
	job         ident.Job
	spec        spec.Spec
	description description
	module      *sandbox.Module
	// stderr, if set, is told why a document failed, of which its result has only the kind.
	stderr io.Writer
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

func (p moduleProgram) Each() bool { return p.description.Each }

func (p moduleProgram) TakesBytes() bool { return p.description.Bytes }

func (p moduleProgram) Fields() []string {
	if p.spec.Format == 0 {
		return nil
	}
	return p.description.Fields
}

func (p moduleProgram) Run(ctx context.Context, docs [][]byte) ([]byte, error) {
	if err := checkGroup(docs); err != nil {
		return nil, err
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
		if encoded := result.encode(); len(encoded) <= size {
			return pad(encoded, size), nil
		}
		err = errOverfull
	}
	switch {
	case !isOwnFault(err):
		return nil, err
	case len(docs) == 1:
		result = moduleResult{entries: []entry{p.failed(err)}}
	default:
		if result, err = p.runOneByOne(ctx, docs, size); err != nil {
			return nil, err
		}
	}
	return pad(result.encode(), size), nil
}

func isOwnFault(err error) bool { return slices.Contains(ownFaults, FailureOf(err)) }

// runTogether calls the module once, and reads a line for each document and then the summary, if there is one.
func (p moduleProgram) runTogether(ctx context.Context, docs [][]byte) (moduleResult, error) {
	var result moduleResult
	output, err := p.module.Call(ctx, p.job, timeFor(p.spec, docs), sandbox.Run, docs)
	if err != nil {
		return result, err
	}
	for i := range docs {
		if len(output) == 0 {
			return result, fmt.Errorf("%w: %d lines for %d documents; print one for each", ErrBadOutput, i, len(docs))
		}
		var line []byte
		line, output, _ = bytes.Cut(output, []byte("\n"))
		result.entries = append(result.entries, entry{line: string(line)})
		if _, err := parseRecord(result.entries[i].line, p.Fields()); err != nil {
			return result, err
		}
		if most := int(p.spec.ResultBytes); most > 0 && len(line) > most {
			return result, fmt.Errorf("%w: a line of %d bytes, where the job declares %d", ErrOutputTooLarge, len(line), most)
		}
	}
	switch {
	case len(output) > 0 && !p.HasOwnCombine():
		return result, fmt.Errorf("%w: more lines than the group's %d documents, from a module with no combine", ErrBadOutput, len(docs))
	case !isText(output):
		return result, errBadSummary
	}
	result.summary = output
	return result, nil
}

// runOneByOne finds the documents that made a group fail, and returns a result that fits in size. All of its calls
// share one time limit, so that a module cannot hold a core for that long for each document.
func (p moduleProgram) runOneByOne(ctx context.Context, docs [][]byte, size int) (moduleResult, error) {
	limit := timeFor(p.spec, docs)
	ctx, stop := context.WithTimeoutCause(ctx, limit, sandbox.TimeError(limit))
	defer stop()
	result := moduleResult{entries: make([]entry, len(docs))}
	// Every document has room to be marked as failed, and each record takes what more it needs.
	spare := size - len(failAll(len(docs), exchange.ResultTooLarge).encode()) - int(p.spec.SummaryBytes)
	numbers := lineNumbers{}
	var summaries [][]byte
	for i := range docs {
		alone, err := p.runTogether(ctx, docs[i:i+1])
		if err == nil {
			_, repeated := numbers[alone.entries[0].line]
			if more := len(numbers.appendEntry(nil, alone.entries[0])) - 1; more <= spare {
				result.entries[i], summaries, spare = alone.entries[0], append(summaries, alone.summary), spare-more
				continue
			}
			if err = errOverfull; !repeated {
				delete(numbers, alone.entries[0].line)
			}
		}
		if !isOwnFault(err) {
			return result, err
		}
		result.entries[i] = p.failed(err)
	}
	var err error
	if p.HasOwnCombine() {
		result.summary, err = p.merge(ctx, summaries)
	}
	if err == nil && len(result.encode()) > size {
		err = errOverfull
	}
	if isOwnFault(err) { // A summary must cover every record, so without one there are none.
		return failAll(len(docs), p.failed(err).failure), nil
	}
	return result, err
}

func (p moduleProgram) failed(reason error) entry {
	if p.stderr != nil {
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
		decoded, err = decodeResult(p.spec, result)
	}
	if err != nil {
		return decoded, nil, err
	}
	records = make([]Record, len(decoded.entries))
	for i, e := range decoded.entries {
		if e.failure != exchange.NoFailure {
			records[i].Failure = e.failure
		} else if records[i], err = parseRecord(e.line, p.Fields()); err != nil {
			return decoded, nil, errBadResult
		}
	}
	return decoded, records, nil
}

func (p moduleProgram) Records(result []byte) ([]Record, error) {
	_, records, err := p.decode(result)
	return records, err
}
