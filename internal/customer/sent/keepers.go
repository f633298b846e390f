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

// A login without the key can read no list, but it can see which parts the cluster has.
// So a job that kept documents has this part, which no list is long enough to reach, and which holds nothing.
const keeperPart = api.MaxListParts - 1

func (b *Book) markKeeper(ctx context.Context, job ident.Job) error {
	_, err := api.PutList.Call(ctx, b.caller, api.ListPart{Job: job, Number: keeperPart, Sealed: []byte{0}})
	return err
}

func (b *Book) isKeeper(ctx context.Context, upload api.Upload) (bool, error) {
	for _, storer := range b.storersOf(upload) {
		_, err := api.GetList.Call(ctx, b.caller, api.ListPart{Job: upload.Job, Number: keeperPart, StoredBy: storer})
		if api.CodeOf(err) != api.Damaged {
			return err == nil, err
		}
	}
	return false, nil
}

// markEarlierKeepers is for the jobs of releases that marked none. What a job kept stays kept when the job is gone.
func (b *Book) markEarlierKeepers(ctx context.Context) error {
	kept, _ := b.Kept() // Review reports the damage.
	for _, upload := range b.index.Uploads {
		l := b.lists[upload.Job]
		hasKept := l.Kept > 0 || slices.ContainsFunc(kept, func(l List) bool { return l.Job == upload.Job })
		if !hasKept || l.Version == version || !b.canFetch(upload) {
			continue
		}
		isMarked, err := b.isKeeper(ctx, upload)
		if err == nil && !isMarked {
			err = b.markKeeper(ctx, upload.Job)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkNoKeeper stops a login without the key at a job that kept documents, unless the folder tells which.
func (b *Book) checkNoKeeper(ctx context.Context, allowed Allowance, skip func(ident.Job) bool) error {
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(listsAtOnce)
	for _, upload := range b.index.Uploads {
		if b.Has(upload.Job) || upload.StoredBy == (ident.Hash{}) || skip(upload.Job) || slices.Contains(allowed.SendKept, upload.Job) {
			continue
		}
		asking.Go(func() error {
			isKeeper, err := b.isKeeper(ctx, upload)
			if isKeeper {
				return fmt.Errorf("%w. Job %s kept documents from volunteers, and only that record tells which: --send-kept %[2]s goes on regardless", ErrNoKey, words.ShortID(upload.Job))
			}
			return err
		})
	}
	return asking.Wait()
}
