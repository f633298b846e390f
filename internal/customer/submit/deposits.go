package submit

import (
	"context"
	"errors"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"capline/internal/customer/deposit"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// SharedLogin returns the client's token with the customer's keys in it, for colleagues and programs elsewhere.
// It makes the deposit key if the customer has none, and leaves that out if this login lacks it.
// root is the folder of this machine's jobs, whose record it brings into the cluster.
func (e *Engine) SharedLogin(ctx context.Context, root string) (api.Token, error) {
	token, err := e.BringIn(ctx, root)
	if err != nil {
		return token, err
	}
	token.DepositKey, err = e.deposits.ShareKey(ctx, e.bookDir(root))
	if errors.Is(err, deposit.ErrNoKey) {
		err = nil
	}
	return token, err
}

// DepositKey returns the present one, and saves it if it came with the token.
func (e *Engine) DepositKey(ctx context.Context, root string) (api.Secret, error) {
	return e.deposits.Key(ctx, e.bookDir(root))
}

// ReplaceKey is [deposit.Bank.ReplaceKey]. It also returns the new shared login, whose DepositKey is zero if nothing was replaced.
func (e *Engine) ReplaceKey(ctx context.Context, root string, evenIfLost bool) (token api.Token, done deposit.Replacement, err error) {
	if token, err = e.BringIn(ctx, root); err == nil {
		done, err = e.deposits.ReplaceKey(ctx, e.bookDir(root), root, evenIfLost)
	}
	token.DepositKey = done.Key
	return token, done, err
}

// OpenFolder opens a job's folder under root, which it first fetches or brings up to date if the job is deposited.
// That may still lack the job's function.
func (e *Engine) OpenFolder(ctx context.Context, root string, id ident.Job) (*jobdir.Job, error) {
	return e.deposits.Fetch(ctx, e.bookDir(root), root, id)
}

// OpenJob is OpenFolder, with the functions that the job's rows need.
func (e *Engine) OpenJob(ctx context.Context, root string, id ident.Job) (*jobdir.Job, error) {
	j, err := e.OpenFolder(ctx, root, id)
	if err == nil {
		err = e.fetchFunctions(ctx, j, jobdir.Options{})
	}
	if err != nil {
		return nil, err
	}
	return j, nil
}

func (e *Engine) fetchFunctions(ctx context.Context, j *jobdir.Job, atHand jobdir.Options) (err error) {
	for run := j; run != nil && err == nil; run = run.Completes() {
		if deposit.Has(run) {
			err = run.Code().FetchFunction(ctx, e.caller, atHand)
		}
	}
	return err
}

// FetchReruns puts beside a job's folder those of the reruns of its documents that other profiles have deposited.
func (e *Engine) FetchReruns(ctx context.Context, j *jobdir.Job) error {
	if !deposit.Has(j.Input()) {
		return nil
	}
	root := filepath.Dir(j.Dir())
	return e.deposits.FetchEach(ctx, e.bookDir(root), root, func(other api.JobStatus) bool {
		return other.Rerun != nil && other.Rerun.Input == j.Input().ID()
	})
}

// FetchUnfinished puts under root the folders of the deposited jobs of so many groups whose uploads broke off.
func (e *Engine) FetchUnfinished(ctx context.Context, root string, groups int) error {
	return e.deposits.FetchEach(ctx, e.bookDir(root), root, func(j api.JobStatus) bool {
		return j.Rerun == nil && !j.State.Ended() && j.Stored < j.Terms.Groups && int(j.Terms.Groups) == groups
	})
}

// Deposit is [deposit.Bank.Deposit] for a job and for the runs that it needs.
func (e *Engine) Deposit(ctx context.Context, j *jobdir.Job, keptRows bool) error {
	dir := e.bookDir(filepath.Dir(j.Dir()))
	err := e.deposits.Deposit(ctx, dir, j.Input(), keptRows)
	for run := j; run != nil && run.ID() != j.Input().ID() && err == nil; run = run.Completes() {
		err = e.deposits.Deposit(ctx, dir, run, keptRows)
	}
	return err
}

// UpdateDeposit follows a change to the folder of a job that may be deposited. A job that is deleted has none.
func (e *Engine) UpdateDeposit(ctx context.Context, j *jobdir.Job) error {
	if err := e.deposits.Update(ctx, e.bookDir(filepath.Dir(j.Dir())), j); api.CodeOf(err) != api.NotFound {
		return err
	}
	return nil
}

func (e *Engine) link(ctx context.Context, j *jobdir.Job, isOpen bool) (*deposit.Link, error) {
	return e.deposits.Link(ctx, e.bookDir(filepath.Dir(j.Dir())), j, isOpen)
}

// depositBeside deposits a folder while its job's list is sent, which is several times as large.
func depositBeside(ctx context.Context, link *deposit.Link, publish func(context.Context) error) error {
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return link.Push(ctx) })
	both.Go(func() error { return publish(ctx) })
	return both.Wait()
}

// fetchIfRepeated gives the profile the folder of a deposited job that the request may turn out to repeat.
// A failure stops the submit, since with no folder the repeat of a command with a fresh budget would get another.
func (s *submission) fetchIfRepeated(ctx context.Context, j *Earlier) error {
	if j.Gone || !j.SameSet && !s.Options.FreshBudget {
		return nil
	}
	local, err := s.engine.OpenFolder(ctx, s.Root, j.Job)
	if err == nil && j.SameSet {
		return s.engine.fetchFunctions(ctx, local, s.Options)
	} else if _, unread := s.folderOf(j.Job); unread != nil || api.CodeOf(err) == api.NotFound { // Decide weighs those.
		return nil
	}
	return err
}

func (s *submission) willDeposit(local *jobdir.Job) bool {
	return s.engine.deposits.HasKey(s.engine.bookDir(s.Root), s.book.Account()) && (!local.Offered() || deposit.Has(local))
}
