package submit

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// sentDir is the default for Options.SentDir, beside the jobs' folders.
const sentDir = "sent"

// BringIn gives the cluster the record of the jobs under root. It returns the client's token with the key to that record, and no other.
func (e *Engine) BringIn(ctx context.Context, root string) (api.Token, error) {
	book, err := e.OpenBook(ctx, root)
	if err == nil {
		err = book.EnsureKey(ctx)
	}
	if err == nil {
		err = book.BringIn(ctx)
	}
	if err == nil {
		err = book.ShareKept(ctx)
	}
	if err != nil {
		return api.Token{}, err
	}
	token := e.caller.Token()
	token.Addrs, token.DepositKey = e.caller.ListedPlacers(), api.Secret{}
	token.Key, err = book.Key()
	return token, err
}

// OpenBook returns the record of what the customer has sent. root is the folder of the jobs.
func (e *Engine) OpenBook(ctx context.Context, root string) (*sent.Book, error) {
	book, err := sent.Open(ctx, e.bookDir(root), e.caller, e.keys)
	if err != nil {
		return nil, err
	}
	// A folder that cannot be read is some other job's trouble.
	for _, id := range book.Earlier() {
		if j, err := jobdir.OpenJob(filepath.Join(root, id.String())); err == nil && !j.Offered() {
			book.Ignore(id)
		}
	}
	for _, id := range book.Unlisted() {
		if j, err := jobdir.OpenJob(filepath.Join(root, id.String())); err == nil {
			if err := j.Listing().EnterIn(ctx, book); err != nil {
				return nil, err
			}
		}
	}
	// A submit may have been interrupted just as its job opened. Without the key, only its folder can give its list.
	if _, lacksKey := book.Key(); lacksKey != nil {
		for id, isListed := range book.Listed() {
			if isListed && !book.Has(id) {
				if err := book.AddUnsettled(id, jobdir.ListPath(root, id)); err != nil {
					return nil, err
				}
			}
		}
	}
	return book, jobdir.ListKept(ctx, root, book)
}

func (e *Engine) bookDir(root string) string { return cmp.Or(e.sentDir, filepath.Join(root, sentDir)) }

// HandIn gives the cluster the list of an earlier release's job. While the job exists, the lack of its list stops
// every colleague's submit. Once it is deleted nothing would, and no folder would tell what it kept.
// unshared is told if only the latter could not be handed in.
func (e *Engine) HandIn(ctx context.Context, root string, id ident.Job, unshared func(error)) error {
	book, err := sent.OpenLocal(e.bookDir(root))
	if local, unread := jobdir.OpenUnder(root, id); err == nil && unread == nil {
		err = local.Listing().EnterIn(ctx, book)
	}
	if err != nil {
		return err
	}
	list, found, _ := book.Find(id) // A damaged list must not keep a job from being deleted.
	if !found || !list.IsEarlier() && list.KnowsKept() {
		return nil
	}
	err = jobdir.ListKept(ctx, root, book)
	kept, _ := book.Kept() // As above.
	if err != nil || !list.IsEarlier() && !slices.ContainsFunc(kept, func(l sent.List) bool { return l.Job == id }) {
		return err
	}
	switch _, err = e.BringIn(ctx, root); {
	case err == nil || errors.Is(err, sent.ErrNoKey): // Adding a list takes none.
	case list.IsEarlier() || ctx.Err() != nil:
		return err
	default: // Nor must a store that is full, where no budget is at stake.
		unshared(err)
	}
	return nil
}

// listOf fetches an upload's list, unless the profile has it.
func (e *Engine) listOf(ctx context.Context, local *jobdir.Job) (_ sent.List, found bool, _ error) {
	book, err := e.OpenBook(ctx, filepath.Dir(local.Dir()))
	if err == nil && !book.Has(local.ID()) {
		err = book.CatchUp(ctx, sent.Allowance{}, func(id ident.Job) bool { return id != local.ID() })
	}
	if err != nil {
		return sent.List{}, false, err
	}
	return book.Find(local.ID())
}

// CheckWholeInput is for the documents that an earlier release kept. Only the job's list covers them, with all the others.
func (e *Engine) CheckWholeInput(ctx context.Context, local *jobdir.Job, in *intake.Input) error {
	list, found, err := e.listOf(ctx, local)
	if err != nil {
		return err
	} else if !found {
		return api.Errorf(api.Invalid, "this profile has nothing to check the documents against that were kept from the cluster: finish the job in the profile that submitted it")
	}
	match, err := sent.NewIndex(sent.SourceOf(in)).Compare(ctx, list)
	if err == nil && !match.SameSet {
		return api.Errorf(api.Invalid, "the input is not as it was when the job was submitted: give that input, with the same flags for reading it")
	}
	return err
}
