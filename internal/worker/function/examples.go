package function

import "context"

// Examples returns the records that a function makes of a sample within a few seconds. If it finishes no group, and the
// caller needs one, it waits for the record of a few words.
func Examples(ctx context.Context, program Program, sample Sample, needsOne bool) (records []Record, _ error) {
	briefly, stop := context.WithTimeout(ctx, trialTime)
	defer stop()
	sample = smallestFirst(sample)
	for _, docs := range sample {
		more, _ := RunHere(briefly, program, docs) // A group that this machine cannot run in time shows nothing.
		records = append(records, more...)
	}
	if len(records) == 0 && needsOne {
		records, _ = RunHere(ctx, program, sample.opening())
	}
	return records, ctx.Err()
}
