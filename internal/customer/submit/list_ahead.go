package submit

import (
	"context"
	"path/filepath"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
)

// ListAhead writes a sealed job's list and imprint into its folder, which is all that Submit would compute from its documents.
// It sends nothing of the job, and Submit still compares it with whatever has been sent by then.
func (e *Engine) ListAhead(ctx context.Context, j *jobdir.Job) error {
	book, err := e.OpenBook(ctx, filepath.Dir(j.Dir()))
	if err == nil {
		err = book.EnsureKey(ctx)
	}
	if err != nil {
		return err
	}
	k, err := j.Packer().StartPacking(ctx, jobdir.Input{}, api.Prepared{})
	if err != nil {
		return err
	}
	defer k.Close()
	documents, err := k.Sent(jobdir.Input{})
	if err == nil {
		err = j.Listing().GuardParams(ctx, jobdir.Input{}, documents)
	}
	if err == nil {
		_, err = j.Listing().ListWithKept(ctx, book, sent.NewIndex(documents), documents)
	}
	return err
}
