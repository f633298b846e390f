package upload

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/sleep"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// recordEvery lets the packs that arrive together share a call, and so an entry in the log.
const recordEvery = 50 * time.Millisecond

// MostLosses is how often in a row a blob is sent again, if the store took it and the ledger then finds none.
const MostLosses = 3

// A recorder tells the ledger of the packs that are in the store. They arrive in any order, and are dealt in theirs.
type recorder struct {
	caller   *api.Caller
	status   api.JobStatus
	progress jobdir.Progress
	report   func(jobdir.Progress)
	news     chan struct{}

	mu sync.Mutex
	// arrived is by first group.
	arrived map[uint32]arrival
}

type arrival struct {
	api.StoredPack
	size uint32
}

// Packs uploads and records all that an open job lacks.
func (u *Uploader) Packs(ctx context.Context, k *jobdir.Packing, status api.JobStatus, report func(jobdir.Progress)) (api.JobStatus, error) {
	r := &recorder{
		caller: u.caller, status: status, progress: jobdir.Progress{TotalGroups: int(u.job.Record().Terms.Groups)}, report: report,
		news: make(chan struct{}, 1),
	}
	r.show()
	for losses := 0; ; losses++ {
		from := r.status.Stored
		err := u.sendRest(ctx, k, r)
		if r.status.Stored > from {
			losses = 0
		}
		if api.CodeOf(err) != api.Incomplete || losses == MostLosses {
			return r.status, err
		}
		u.Resuming = true
	}
}

// sendRest goes once through the packs that the ledger has yet to record.
func (u *Uploader) sendRest(ctx context.Context, k *jobdir.Packing, r *recorder) error {
	from := r.status.Stored
	r.arrived = map[uint32]arrival{}
	u.turns.opened.Clear()
	u.turns.give(from)
	both, uploading := errgroup.WithContext(ctx)
	both.Go(func() error { return r.run(uploading) })
	isMissing := func(ctx context.Context, p *jobdir.Part) (bool, error) {
		if p.First < from {
			return false, nil
		}
		stored, err := u.findPack(ctx, p)
		if stored != (ident.Hash{}) {
			r.add(p, stored)
		}
		return stored == ident.Hash{}, err
	}
	both.Go(func() error {
		return k.EachPack(uploading, isMissing, func(ctx context.Context, p *jobdir.Part, data []byte) error {
			stored, err := u.putPack(ctx, p, data)
			if err == nil {
				r.add(p, stored)
			}
			return err
		})
	})
	return both.Wait()
}

func (r *recorder) show() {
	if r.progress.Groups = int(r.status.Stored); r.report != nil {
		r.report(r.progress)
	}
}

func (r *recorder) add(p *jobdir.Part, stored ident.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.arrived[p.First] = arrival{api.StoredPack{First: p.First, Groups: p.Groups, Hash: stored}, p.Size}
	select {
	case r.news <- struct{}{}:
	default:
	}
}

// take returns the packs that follow the recorded ones without a gap.
func (r *recorder) take() (packs []api.StoredPack) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for next := r.status.Stored; len(packs) < api.MaxStoredPacks; {
		a, arrived := r.arrived[next]
		if !arrived {
			break
		}
		delete(r.arrived, next)
		packs, next = append(packs, a.StoredPack), next+a.Groups
		r.progress.Bytes += int64(a.size)
	}
	return packs
}

func (r *recorder) run(ctx context.Context) error {
	for due := time.Now(); int(r.status.Stored) < r.progress.TotalGroups; {
		if !sleep.For(ctx, time.Until(due)) {
			return ctx.Err()
		}
		packs := r.take()
		if len(packs) == 0 {
			select {
			case <-r.news:
			case <-ctx.Done():
			}
			continue
		}
		due = time.Now().Add(recordEvery)
		status, err := api.Store.Call(ctx, r.caller, api.StoreRequest{Job: r.status.ID, Packs: packs})
		if err != nil {
			return err
		}
		r.status = status
		if last := packs[len(packs)-1]; status.Stored < last.First+last.Groups {
			return api.Errorf(api.Conflict, "job %s is %s, and takes no more of its upload: %s", status.ID, status.State, status.Reason)
		}
		r.show()
	}
	return nil
}
