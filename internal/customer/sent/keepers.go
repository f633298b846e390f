package sent

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A login without the key can read no list. It goes by what the directory has of each upload.

// KeptNothing reports whether the list shows that its job kept no document from volunteers that none had been sent.
func (e Entry) KeptNothing() bool { return e.KnowsKept() && (e.Kept == 0 || e.KeptOnlyKnown) }

// noteEarlierJobs tells the directory which jobs of earlier releases kept nothing.
func (b *Book) noteEarlierJobs(ctx context.Context) error {
	noting, ctx := errgroup.WithContext(ctx)
	noting.SetLimit(listsAtOnce)
	for _, upload := range b.index.Uploads {
		if upload.KeptNothing || upload.StoredBy == (ident.Hash{}) || !b.lists[upload.Job].KeptNothing() && !b.keptNothing[upload.Job] {
			continue
		}
		noting.Go(func() error {
			if _, err := api.NoteKeptNothing.Call(ctx, b.caller, api.JobRef{Job: upload.Job}); api.CodeOf(err) != api.NotFound {
				return err
			}
			return nil // A restore has forgotten the job.
		})
	}
	return noting.Wait()
}

// NoteKeptNothing takes a folder's word for a job whose list does not tell.
func (b *Book) NoteKeptNothing(job ident.Job) { b.keptNothing[job] = true }

// Unseen returns the uploads whose lists the cluster has and the folder lacks. After a Review, that is for want of the key.
func (b *Book) Unseen() (uploads []api.Upload) {
	for _, upload := range b.index.Uploads {
		if upload.Listed && !b.Has(upload.Job) {
			uploads = append(uploads, upload)
		}
	}
	return uploads
}

// checkNoKeeper stops a login without the key at a job that may have kept documents, unless the folder tells which.
func (b *Book) checkNoKeeper(allowed Allowance, skip func(ident.Job) bool) error {
	for _, upload := range b.Unseen() {
		if !upload.KeptNothing && !skip(upload.Job) && !slices.Contains(allowed.SendKept, upload.Job) {
			return fmt.Errorf("%w. Job %s may have kept documents from volunteers, and only that record tells which: --send-kept %[2]s goes on regardless", ErrNoKey, words.ShortID(upload.Job))
		}
	}
	return nil
}

// checkUnseenReaders holds a submit to the conditions of each upload that it could not be compared with.
func (b *Book) checkUnseenReaders(allowed Allowance, skip func(ident.Job) bool) error {
	for _, upload := range b.index.Uploads {
		if _, found := b.lists[upload.Job]; !found && !upload.Released && !skip(upload.Job) && allowed.Widens(upload.Readers) {
			return api.Errorf(api.Refused, "nothing was sent: job %s kept out owners whom this command would admit, and this login cannot tell whether it has some of these documents. "+
				"Pass that job's --require and --exclude, or --wider-readers if you mean to let them read", words.ShortID(upload.Job))
		}
	}
	return nil
}
