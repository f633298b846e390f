package cli

import (
	"context"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/worker/function"
)

// tryModule is the trial that the client gives a module before a job opens, for a command that has no job.
func (a *inputCommands) tryModule(ctx context.Context, chosen chosenFunction, in *intake.Input) error {
	var sample function.Sample
	for docs, err := range in.All(ctx) {
		if err != nil {
			return err
		} else if !sample.Add(jobdir.ContentsOf(docs)) {
			break
		}
	}
	_, err := jobdir.TryOn(ctx, chosen.program, sample, a.noteTrial)
	return err
}

func (a *streams) noteTrial(documents int) {
	if documents == 0 {
		a.notef("The compiled function was not checked on any document: an interpreter finished none in time, or none is at hand.")
	} else {
		a.notef("The compiled function agrees with an interpreter on %s.", words.Count(documents, "document"))
	}
}
