package cli

import (
	"context"
	"errors"

	"capline/internal/base/words"
	"capline/internal/customer/intake"
	"capline/internal/worker/function"
)

// tryModule is the trial that the client gives a module before a job opens, for a command that has no job.
func (a *app) tryModule(ctx context.Context, chosen chosenFunction, in *intake.Input) error {
	if chosen.spec.IsBuiltIn() {
		return nil
	}
	var sample function.Sample
	for docs, err := range in.All(ctx) {
		if err != nil {
			return err
		} else if !sample.Add(textsOf(docs)) {
			break
		}
	}
	trial, err := function.Try(ctx, chosen.program, sample)
	if errors.Is(err, function.ErrEnginesDiffer) {
		return exitError{exitUsage, err}
	} else if err == nil {
		a.noteTrial(trial.Documents)
	}
	return err
}

func (a *app) noteTrial(documents int) {
	if documents == 0 {
		a.notef("The compiled function was not checked on any document: an interpreter finished none in time, or none is at hand.")
	} else {
		a.notef("The compiled function agrees with an interpreter on %s.", words.Count(documents, "document"))
	}
}

func textsOf(docs []intake.Document) [][]byte {
	texts := make([][]byte, len(docs))
	for i, doc := range docs {
		texts[i] = doc.Bytes
	}
	return texts
}
