// Package deposit keeps jobs' folders in the cluster, so that a customer's login is all that it must keep.
//
//	deposit key ─┬─► a proof, which the cluster asks for before it gives or takes any ciphertext
//	             ├─► opens the customer's earlier deposit keys
//	             └─► opens each job's own random key ──► opens the entries of that job's deposit
//
// The deposit key is random too, so no token or key that was given out before it leads to it. A profile that lacks it deposits nothing.
// Each function takes the folder that keeps the customer's keys as dir, and the folder of the jobs as root.
package deposit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A Bank has one customer's deposits. It is safe for concurrent use.
type Bank struct {
	caller *api.Caller
	// key is the last one that this client has used, in whatever folder.
	key atomic.Pointer[api.Secret]
}

// NewBank makes no call.
func NewBank(caller *api.Caller) *Bank { return &Bank{caller: caller} }

func lacks(dir, file string) bool {
	_, err := os.Stat(filepath.Join(dir, file))
	return errors.Is(err, fs.ErrNotExist)
}

// Has reports whether a job's folder knows of a deposit.
func Has(j *jobdir.Job) bool { return !lacks(j.Dir(), jobdir.DepositFile) }

// LacksKeptRows reports whether a job has documents that were kept from the cluster, and nobody here has asked to deposit their rows.
func LacksKeptRows(j *jobdir.Job) bool { return j.Course().Kept > 0 && !noteOf(j).KeptRows }

// Link returns nil if the login never had a key, and for a job that opened with no deposit.
func (b *Bank) Link(ctx context.Context, dir string, j *jobdir.Job, isOpen bool) (*Link, error) {
	if isOpen && !Has(j) {
		return nil, nil
	}
	r, err := b.ring(ctx, dir)
	if errors.Is(err, ErrNoKey) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	l := b.linkTo(r, j)
	if Has(j) {
		err = l.Pull(ctx)
	}
	return l, err
}

// Update gives a job's deposit, if it has one, what the folder has gained.
func (b *Bank) Update(ctx context.Context, dir string, j *jobdir.Job) error {
	l, err := b.Link(ctx, dir, j, true)
	if err == nil {
		err = l.Push(ctx)
	}
	return err
}

// Deposit is Update for any job that is open. It reads all of the deposit again, and so mends both that and the folder.
// keptRows adds the rows of the documents that were kept from the cluster, from now on.
func (b *Bank) Deposit(ctx context.Context, dir string, j *jobdir.Job, keptRows bool) error {
	r, err := b.ring(ctx, dir)
	if err == nil {
		_, err = b.caller.Status(ctx, j.ID())
	}
	if err != nil {
		return err
	}
	l := b.linkTo(r, j)
	l.note = note{Key: l.note.Key, Files: jobdir.Shared{}, KeptRows: l.note.KeptRows || keptRows}
	if err := l.Pull(ctx); err != nil {
		return err
	}
	if err := l.Push(ctx); err != nil {
		return err
	}
	return l.saveNote()
}

// Fetch opens a job's folder under root, after it has brought that and those of the runs that it needs up to date with their deposits.
// It does not fetch their functions. A folder that is there opens even if its deposit cannot be read.
func (b *Bank) Fetch(ctx context.Context, dir, root string, id ident.Job) (*jobdir.Job, error) {
	r, err := b.ring(ctx, dir)
	if err == nil {
		err = b.fetch(ctx, r, root, id)
	}
	j, unopened := jobdir.OpenUnder(root, id)
	if api.CodeOf(unopened) == api.NotFound && err != nil && !errors.Is(err, ErrNoKey) || ctx.Err() != nil {
		return nil, errors.Join(err, ctx.Err())
	}
	return j, unopened
}

func (b *Bank) fetch(ctx context.Context, r ring, root string, id ident.Job) error {
	folder := filepath.Join(root, id.String())
	if lacks(folder, jobdir.RecordFile) {
		if err := b.fetchAnew(ctx, r, folder, id); err != nil {
			return err
		}
		return b.fetchEarlierRuns(ctx, r, root, folder)
	}
	if err := b.fetchEarlierRuns(ctx, r, root, folder); err != nil {
		return err
	}
	j, err := jobdir.OpenUnder(root, id)
	if err != nil || !Has(j) {
		return err
	}
	l := b.linkTo(r, j)
	if err := l.Pull(ctx); err != nil || l.note.Damage == "" {
		return err
	}
	return l.Push(ctx)
}

func (b *Bank) fetchEarlierRuns(ctx context.Context, r ring, root, folder string) error {
	for _, earlier := range jobdir.EarlierRuns(folder) {
		if err := b.fetch(ctx, r, root, earlier); err != nil {
			return err
		}
	}
	return nil
}

func (b *Bank) fetchAnew(ctx context.Context, r ring, folder string, id ident.Job) error {
	l := b.newLink(r, id, note{})
	status, err := b.caller.Status(ctx, id)
	if err == nil || api.CodeOf(err) == api.Damaged { // Rows that were made at home may stand in for a lost archive.
		err = l.survey(ctx)
	}
	switch {
	case err != nil:
		return err
	case l.found.Entries == 0:
		return api.Errorf(api.NotFound, "this profile lacks the secret of job %s, without which its results cannot be opened, and the job is not deposited in the cluster: "+
			"run `capline deposit %[1]s` in the profile that submitted it", id)
	case r.unwrap(id, l.found.Wraps) == api.Secret{} && l.found.Wraps[nameOf(r[0])] != nil:
		return errDamagedWrap(id)
	case r.unwrap(id, l.found.Wraps) == api.Secret{}:
		return api.Errorf(api.NotFound, "this login's key does not open the deposit of job %s: run `capline deposit %[1]s`, with this login, in a profile that has the job's folder", id)
	}
	to, err := jobdir.Arrive(ctx, folder, id)
	if err != nil {
		return err
	}
	defer to.Close()
	if !to.IsFirst { // Another process has just fetched it.
		return nil
	}
	if err := l.take(ctx, to); err != nil {
		return fmt.Errorf("fetching the job's deposit: %w", err)
	} else if l.note.Damage != "" {
		return api.Errorf(api.Damaged, "the deposit of job %s cannot be read: %s. Run `capline deposit %[1]s` in a profile that has the job's folder", id, l.note.Damage)
	}
	if err := to.SaveNote(l.note); err != nil {
		return err
	}
	return to.Complete(status)
}

// FetchEach is Fetch for the customer's jobs that are wanted and deposited. It does nothing without the key.
func (b *Bank) FetchEach(ctx context.Context, dir, root string, isWanted func(api.JobStatus) bool) error {
	r, err := b.ring(ctx, dir)
	if lacksKey(err) {
		return nil
	} else if err != nil {
		return err
	}
	jobs, err := b.caller.Jobs(ctx)
	for _, j := range jobs {
		if !isWanted(j) {
			continue
		}
		// One that cannot be had is like any job of another profile's, of which the callers take care.
		if err := b.fetch(ctx, r, root, j.ID); err != nil && api.CodeOf(err) != api.NotFound && api.CodeOf(err) != api.Damaged {
			return err
		}
	}
	return err
}
