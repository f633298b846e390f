package function

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/worker/sandbox"
)

// ErrEnginesDiffer is how a Trial fails. No volunteer could notice that fault, since they all compile.
var ErrEnginesDiffer = sandbox.ErrEnginesDiffer

// A Sample is a few groups of a job's documents.
type Sample [][][]byte

const (
	sampleGroups = 64
	sampleBytes  = 512 << 10
	// maxSampledGroup is the most bytes in one of its groups. The interpreter would not finish a larger one.
	maxSampledGroup = 8 << 20

	// A trial waits up to trialPatience for the module to start, and again for its first group. It goes on for trialTime after that.
	trialPatience = 15 * time.Second
	trialTime     = 2 * time.Second
	fewWords      = 32
)

// Add copies a group, unless it is too large. It reports whether the sample has room for more.
func (s *Sample) Add(docs [][]byte) (wantsMore bool) {
	if sizeOf(docs) <= maxSampledGroup {
		group := make([][]byte, len(docs))
		for i, doc := range docs {
			group[i] = bytes.Clone(doc)
		}
		*s = append(*s, group)
	}
	return len(*s) < sampleGroups && sizeOf(slices.Concat(*s...)) < sampleBytes
}

func sizeOf(docs [][]byte) (size int) {
	for _, doc := range docs {
		size += len(doc)
	}
	return size
}

// A Trial is what came of running a sample through both the compiler and the interpreter.
type Trial struct {
	// Documents counts those on which the two agreed. It is zero if the interpreter finished none in time.
	Documents int
	// Overfull is set if a group had more records than its result has room for.
	Overfull bool
}

// Try runs a module on as much of the sample as it can in a few seconds. It fails only with ErrEnginesDiffer or ErrBadOutput,
// or because ctx ended: a group for which this machine lacks the time or the memory shows nothing, and is passed over.
func Try(ctx context.Context, program Program, sample Sample) (Trial, error) {
	return tryWithin(ctx, program, sample, trialPatience)
}

func tryWithin(ctx context.Context, program Program, sample Sample, patience time.Duration) (Trial, error) {
	module, isModule := program.(moduleProgram)
	if !isModule {
		return Trial{}, nil
	}
	if module.isAmbiguousOn(ctx, sample) {
		return Trial{}, errAmbiguous
	}
	trial, err := module.try(ctx, sample, patience)
	if errors.Is(err, ErrEnginesDiffer) {
		return trial, fmt.Errorf("%w. So its labels cannot be trusted. Either the bits of a NaN reach its output, or it meets a bug in the compiler: "+
			"then build it with other options, such as -O1, and send the module to Capline's maintainers", err)
	}
	return trial, ctx.Err()
}

// isAmbiguousOn tells before any budget is spent that a module's groups would fail [moduleProgram.checkAlone].
func (p moduleProgram) isAmbiguousOn(ctx context.Context, sample Sample) bool {
	if p.Each() || !p.HasOwnCombine() || p.SumsUpRecords() {
		return false
	}
	ctx, stop := context.WithTimeout(ctx, trialTime)
	defer stop()
	p.stderr = nil
	return slices.ContainsFunc(sample, func(docs [][]byte) bool {
		_, err := p.runTogether(ctx, docs)
		return errors.Is(err, errAmbiguous)
	})
}

// opening is the first few words of a sample, or of a made-up text if that has none.
func (s Sample) opening() [][]byte {
	text := []byte("Please sign the agreement today.")
	if len(s) > 0 {
		text = s[0][0]
	}
	return [][]byte{text[:min(len(text), fewWords)]}
}

func (p moduleProgram) try(ctx context.Context, sample Sample, patience time.Duration) (trial Trial, _ error) {
	twins, err := p.module.Twins(ctx, patience)
	if err != nil {
		return trial, err
	}
	defer twins.Retire()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	deadline := time.AfterFunc(patience, stop)
	defer deadline.Stop()
	p.call, p.stderr = twins.Call, nil
	if sample = smallestFirst(sample); len(sample) == 0 || len(sample[0][0]) > fewWords {
		// The interpreter may finish no whole document for a large model, and a few words still use all of its layers.
		if _, err := p.Run(ctx, sample.opening()); errors.Is(err, ErrEnginesDiffer) {
			return trial, err
		}
	}
	for _, docs := range sample {
		records, err := p.runAndSum(ctx, docs)
		if errors.Is(err, ErrEnginesDiffer) {
			return trial, err
		}
		if trial.Documents == 0 && len(records) > 0 {
			deadline.Reset(trialTime)
		}
		trial.Documents += len(records)
		trial.Overfull = trial.Overfull || isCut(records) && len(docs) > RoomFor(p)
	}
	return trial, nil
}

func isCut(records []Record) bool {
	return slices.ContainsFunc(records, func(r Record) bool { return r.Failure == exchange.ResultTooLarge })
}

// TryRoom runs the sample's first group that is past RoomFor, compiled only, so that the answer does not depend on an
// interpreter's speed. It shows nothing if there is none, or this machine cannot run it.
func TryRoom(ctx context.Context, program Program, sample Sample) (fits, shown bool) {
	i := slices.IndexFunc(sample, func(docs [][]byte) bool { return len(docs) > RoomFor(program) })
	if i < 0 {
		return false, false
	}
	result, err := program.Run(ctx, sample[i])
	if err != nil {
		return false, false
	}
	records, err := program.Records(result)
	return err == nil && !isCut(records), true
}

// smallestFirst gives a slow module its best chance. The other groups stay as they came, and so of every size.
func smallestFirst(sample Sample) Sample {
	sample = slices.Clone(sample)
	for i := range sample {
		if sizeOf(sample[i]) < sizeOf(sample[0]) {
			sample[0], sample[i] = sample[i], sample[0]
		}
	}
	return sample
}

// runAndSum makes every kind of call that a job makes for a group. It returns any records that it has, even with an error.
func (p moduleProgram) runAndSum(ctx context.Context, docs [][]byte) ([]Record, error) {
	result, err := p.Run(ctx, docs)
	if err != nil {
		return nil, err
	}
	records, err := p.Records(result)
	_, combineErr := p.Combine(ctx, [][]byte{result, result})
	_, sumErr := p.SumUp(ctx, records)
	return records, errors.Join(err, combineErr, sumErr)
}
