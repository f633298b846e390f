package deposit

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// ErrWouldLose refuses to replace a key that the login lacks, unless the customer insists.
var ErrWouldLose = api.Errorf(api.Refused, "this login lacks the present key to your deposited jobs, so a new key would not open those whose folders are elsewhere. "+
	"Replace it where that key is, unless every copy is lost")

// A Replacement says what became of the deposits.
type Replacement struct {
	Key api.Secret
	// Moved counts those that only the new key opens now. Closed has those for which this profile had no key.
	Moved  int
	Closed []ident.Job
}

// jobsAtOnce is well within the calls that a ledger takes from one token.
const jobsAtOnce = 8

// ReplaceKey gives the customer a new key, and wraps each deposit's key under that alone. dir has the keys, and root the jobs' folders.
// If the Key is set it has replaced the old one, even with an error, and opens all that the old one did.
func (b *Bank) ReplaceKey(ctx context.Context, dir, root string, evenIfLost bool) (Replacement, error) {
	v, err := b.look(ctx, dir)
	if err != nil {
		return Replacement{}, err
	}
	earlier, err := v.ring(ctx)
	if err != nil && !lacksKey(err) {
		return Replacement{}, err
	} else if err != nil && v.shown.Number > 0 && !evenIfLost {
		return Replacement{}, ErrWouldLose
	}
	for _, key := range slices.Concat(v.own(), v.box.keys[retired]) {
		if !slices.Contains(earlier, key) {
			earlier = append(earlier, key)
		}
	}
	r, err := v.makeKey(ctx, earlier)
	if lacksKey(err) {
		return Replacement{}, api.Errorf(api.Conflict, "another profile has just replaced the key: ask for its login")
	} else if err != nil {
		return Replacement{}, err
	}
	done := Replacement{Key: r[0]}
	if err := b.rewrapAll(ctx, r, root, &done); err != nil {
		return done, fmt.Errorf("the key is replaced, but the blob store still has some jobs under the old one too, so replace it again: %w", err)
	}
	return done, nil
}

func (b *Bank) rewrapAll(ctx context.Context, r ring, root string, done *Replacement) error {
	jobs, err := b.caller.Jobs(ctx)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	each, ctx := errgroup.WithContext(ctx)
	each.SetLimit(jobsAtOnce)
	for _, j := range jobs {
		each.Go(func() error {
			isDeposited, isMoved, err := b.rewrap(ctx, r, root, j.ID)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case api.CodeOf(err) == api.NotFound: // It has just been deleted.
			case err != nil || !isDeposited:
				return err
			case isMoved:
				done.Moved++
			default:
				done.Closed = append(done.Closed, j.ID)
			}
			return nil
		})
	}
	return each.Wait()
}

func (b *Bank) rewrap(ctx context.Context, r ring, root string, id ident.Job) (isDeposited, isMoved bool, _ error) {
	found, err := api.GetDeposit.Call(ctx, b.caller, r.ref(id))
	if err != nil || len(found.Wraps) == 0 {
		return false, false, err
	}
	key := r.unwrap(id, found.Wraps)
	if local, err := jobdir.OpenJob(filepath.Join(root, id.String())); key == (api.Secret{}) && err == nil {
		key = noteOf(local).Key
	}
	if key == (api.Secret{}) {
		return true, false, nil
	}
	_, err = b.wrap(ctx, r, id, key, found.Wraps)
	return true, true, err
}

// wrap leaves a job's key under the present key alone. It returns the key that stands, which is another if a colleague's came first.
func (b *Bank) wrap(ctx context.Context, r ring, id ident.Job, key api.Secret, wraps map[ident.Hash][]byte) (api.Secret, error) {
	name := nameOf(r[0])
	sealed, isWrapped := wraps[name]
	hasOthers := len(wraps) > 1 || len(wraps) == 1 && !isWrapped
	if !isWrapped {
		sealed = r.wrap(id, key)
	}
	if !isWrapped || hasOthers && r[:1].unwrap(id, wraps) == key {
		var err error
		if sealed, err = api.WrapDeposit.Call(ctx, b.caller, api.DepositWrap{DepositRef: r.ref(id), Sealed: sealed, Alone: hasOthers}); err != nil {
			return key, err
		}
	}
	if key = r[:1].unwrap(id, map[ident.Hash][]byte{name: sealed}); key == (api.Secret{}) {
		return key, errDamagedWrap(id)
	}
	return key, nil
}

func errDamagedWrap(id ident.Job) error {
	return api.Errorf(api.Damaged, "the blob store has damaged the key to the deposit of job %s: run `capline login --replace-key` in a profile that has the job's folder", id)
}
