package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/sleep"
	"capline/internal/proto/api"
)

// recordEvery lets the packs that arrive together share a call, and so an entry in the log.
const recordEvery = 50 * time.Millisecond

// A recorder tells the ledger of the packs that are in the store. They arrive in any order, and are dealt in theirs.
type recorder struct {
	client   *Client
	status   JobStatus
	progress Progress
	report   func(Progress)
	news     chan struct{}

	mu sync.Mutex
	// arrived is by first group.
	arrived map[uint32]arrival
}

type arrival struct {
	api.StoredPack
	size uint32
}

// uploadPacks uploads and records all that an open job lacks.
func (c *Client) uploadPacks(ctx context.Context, k *packing, u *uploader, status JobStatus, report func(Progress)) (JobStatus, error) {
	r := &recorder{
		client: c, status: status, progress: Progress{TotalGroups: int(k.job.record.Terms.Groups)}, report: report,
		news: make(chan struct{}, 1), arrived: map[uint32]arrival{},
	}
	r.show()
	u.turns.give(status.Stored)
	both, uploading := errgroup.WithContext(ctx)
	both.Go(func() error { return r.run(uploading) })
	isMissing := func(ctx context.Context, p *part) (bool, error) {
		if p.first < status.Stored {
			return false, nil
		}
		stored, err := u.findPack(ctx, p)
		if stored != (Hash{}) {
			r.add(p, stored)
		}
		return stored == Hash{}, err
	}
	both.Go(func() error {
		return k.eachPack(uploading, isMissing, func(ctx context.Context, p *part, data []byte) error {
			stored, err := u.putPack(ctx, p, data)
			if err == nil {
				r.add(p, stored)
			}
			return err
		})
	})
	err := both.Wait()
	return r.status, err
}

func (r *recorder) show() {
	if r.progress.Groups = int(r.status.Stored); r.report != nil {
		r.report(r.progress)
	}
}

func (r *recorder) add(p *part, stored Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.arrived[p.first] = arrival{api.StoredPack{First: p.first, Groups: p.Groups, Hash: stored}, p.Size}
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
		status, err := api.Store.Call(ctx, r.client.caller, api.StoreRequest{Job: r.status.ID, Packs: packs})
		if err != nil {
			return err
		}
		r.status = status
		if last := packs[len(packs)-1]; status.Stored < last.First+last.Groups {
			return api.Errorf(Conflict, "job %s is %s, and takes no more of its upload: %s", status.ID, status.State, status.Reason)
		}
		r.show()
	}
	return nil
}
