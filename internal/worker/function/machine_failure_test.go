package function

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/sandbox"
)

// counter labels each document with its words, and crashes on "panic". Its summary counts the labels in the order in which
// they came, and its combine sorts the counts. That passes over a line which is no count, or if strict crashes on one.
func counter(strict bool) moduleProgram {
	p := lister()
	p.call = func(_ context.Context, _ ident.Job, _ time.Duration, operation sandbox.Operation, items [][]byte) (output []byte, _ error) {
		counts, labels := map[string]int{}, []string{}
		for line := range strings.FieldsSeq(string(bytes.Join(items, []byte("\n")))) {
			label, count, isCount := strings.Cut(line, "=")
			switch {
			case line == "panic", operation == sandbox.Combine && !isCount && strict:
				return nil, ErrTrap
			case operation == sandbox.Combine && !isCount:
				continue
			case operation != sandbox.Combine && operation != sandbox.Summarize:
				output = append(output, line+"\n"...)
			}
			if counts[label] == 0 {
				labels = append(labels, label)
			}
			counts[label] += max(1, len(count))
		}
		if operation == sandbox.Combine {
			labels = slices.Sorted(maps.Keys(counts))
		}
		for _, label := range labels {
			output = fmt.Appendf(output, "%s=%s\n", label, strings.Repeat("I", counts[label]))
		}
		return output, nil
	}
	return p
}

// moduleUses has every way in which a worker or a customer calls a module for a group.
func moduleUses(ctx context.Context, sound moduleProgram, docs [][]byte) map[string]func(moduleProgram) (any, error) {
	result := must(sound.Run(ctx, docs))
	records, results := must(sound.Records(result)), [][]byte{result, result}
	return map[string]func(moduleProgram) (any, error){
		"Run":         func(p moduleProgram) (any, error) { return p.Run(ctx, docs) },
		"RunHere":     func(p moduleProgram) (any, error) { return RunHere(ctx, p, docs) },
		"Combine":     func(p moduleProgram) (any, error) { return p.Combine(ctx, results) },
		"Summarize":   func(p moduleProgram) (any, error) { return p.Summarize(ctx, results) },
		"SumUp":       func(p moduleProgram) (any, error) { return p.SumUp(ctx, records) },
		"IsUnmatched": func(p moduleProgram) (any, error) { return IsUnmatched(ctx, p, result) },
		"Assemble": func(p moduleProgram) (any, error) {
			var pieces [][]byte
			for _, doc := range docs {
				piece, err := p.RunPiece(ctx, doc)
				if err != nil {
					return nil, err
				}
				pieces = append(pieces, piece)
			}
			return p.Assemble(ctx, pieces)
		},
	}
}

// failEachCall has the machine fail in each call of a use in turn. It returns how many calls there are.
func failEachCall(t *testing.T, name string, sound moduleProgram, use func(moduleProgram) (any, error)) int {
	for failing := 0; ; failing++ {
		for _, failure := range []error{ErrSandbox, ErrNoRoom, ErrTimeLimit, context.Canceled} {
			p, calls := sound, 0
			p.call = func(ctx context.Context, job ident.Job, limit time.Duration, operation sandbox.Operation, items [][]byte) ([]byte, error) {
				if calls++; calls == failing+1 {
					return nil, failure
				}
				return sound.call(ctx, job, limit, operation, items)
			}
			if got, err := use(p); calls <= failing {
				return calls
			} else if !errors.Is(err, failure) || isOwnFault(err) {
				t.Fatalf("%s: after %q in call %d it gives %q and %v", name, failure, failing, got, err)
			}
		}
	}
}

func TestAMachinesFailureInAnyCallIsNeverAResult(t *testing.T) {
	t.Parallel()
	groups := [][][]byte{
		group("a"), group("a", "b"), group("b", "a", "b"), group("d", "c", "b", "a"), group("b", "", "a"), group("b x", "a", "c"), group("b", "panic", "a"),
	}
	calls := 0
	for name, p := range map[string]moduleProgram{"lister": lister(), "counter": counter(false), "strict counter": counter(true)} {
		for p.spec.Format = spec.Current; p.spec.Format <= spec.LastFormat; p.spec.Format++ {
			for kind := range 4 {
				p.description.Summarize, p.spec.Large, p.spec.ResultBytes, p.spec.SummaryBytes = kind&1 != 0, kind&2 != 0, 8, 128
				for _, docs := range groups {
					for way, use := range moduleUses(t.Context(), p, docs) {
						calls += failEachCall(t, fmt.Sprintf("%s of %q, by the %s of kind %d in format %d", way, docs, name, kind, p.spec.Format), p, use)
					}
				}
			}
		}
	}
	if calls < 5000 {
		t.Errorf("only %d calls were tried", calls)
	}
}
