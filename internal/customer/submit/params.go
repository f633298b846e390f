package submit

import (
	"bytes"
	"context"
	"fmt"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
)

// checkParams refuses those of a rerun if they quote a document of its upload. The upload's own were checked when it opened.
func (e *Engine) checkParams(ctx context.Context, input *jobdir.Job, params []byte) error {
	if len(params) < sent.ShortestQuoted || bytes.Equal(params, input.Record().Params) {
		return nil
	}
	if isWhole, err := input.CheckParams(params); isWhole || err != nil {
		return err
	}
	list, found, err := e.listOf(ctx, input)
	if err == nil && !found {
		err = api.Errorf(api.Refused, "this profile has no list of them: rerun the job in the profile that submitted it")
	}
	if err != nil {
		return fmt.Errorf("the parameters cannot be checked against the job's documents: %w", err)
	}
	passage, err := sent.PassagesOf(params).FindInList(list)
	if passage != "" {
		return jobdir.ErrQuotes(passage)
	}
	return err
}
