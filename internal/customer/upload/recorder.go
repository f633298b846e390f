package upload

import (
	"cmp"
	"context"
	"slices"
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

// A recorder tells the ledger of one slice's packs that are in the store. They arrive in any order, and are dealt in theirs.
type recorder struct {
	*slice
	caller *api.Caller
	meter  *meter
	// stored counts the groups that the ledger has recorded, and status is its last answer.
	stored uint32
	status api.JobStatus
	news   chan struct{}

	mu sync.Mutex
	// arrived is by first group, in the slice's numbers.
	arrived map[uint32]arrival
}

type arrival struct {
	api.StoredPack
	size uint32
	// part is the file that has its documents' IDs.
	part string
}

// A meter adds up the slices' progress.
type meter struct {
	mu       sync.Mutex
	progress jobdir.Progress
	report   func(jobdir.Progress)
}

func (m *meter) add(groups int, bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.progress.Groups, m.progress.Bytes = m.progress.Groups+groups, m.progress.Bytes+bytes
	if m.report != nil {
		m.report(m.progress)
	}
}

// Packs uploads and records all that an open job lacks, with its slices side by side.
func (u *Uploader) Packs(ctx context.Context, k *jobdir.Packing, status api.JobStatus, report func(jobdir.Progress)) (api.JobStatus, error) {
	if max(1, len(status.Slices)) != len(u.slices) {
		return status, api.Errorf(api.Damaged, "the cluster has job %s in other slices than its folder has", status.ID)
	}
	m := &meter{progress: jobdir.Progress{TotalGroups: int(u.job.Terms().Groups)}, report: report}
	recorders := make([]*recorder, len(u.slices))
	for i, s := range u.slices {
		recorders[i] = &recorder{slice: s, caller: u.caller, meter: m, stored: status.Stored, status: status, news: make(chan struct{}, 1)}
		if len(status.Slices) > 0 {
			recorders[i].stored = status.Slices[i].Stored
		}
	}
	m.add(int(status.Stored), 0)
	for losses := 0; ; losses++ {
		from := m.progress.Groups
		err := u.sendRest(ctx, k, recorders)
		if m.progress.Groups > from {
			losses = 0
		}
		if api.CodeOf(err) != api.Incomplete || losses == MostLosses {
			return u.statusAfter(ctx, status, recorders, err)
		}
		u.Resuming = true
	}
}

// statusAfter returns the whole job's, which no slice's answer gives. After a failure it has only the counts of stored groups anew.
func (u *Uploader) statusAfter(ctx context.Context, before api.JobStatus, recorders []*recorder, failure error) (api.JobStatus, error) {
	if len(recorders) == 1 {
		return recorders[0].status, failure
	} else if failure == nil {
		return u.caller.Status(ctx, u.job.ID())
	}
	before.Stored, before.Slices = 0, slices.Clone(before.Slices)
	for i, r := range recorders {
		before.Stored, before.Slices[i].Stored = before.Stored+r.stored, r.stored
	}
	return before, failure
}

// sendRest goes once through the packs that the ledger has yet to record.
func (u *Uploader) sendRest(ctx context.Context, k *jobdir.Packing, recorders []*recorder) error {
	from := map[*recorder]uint32{}
	for _, r := range recorders {
		from[r], r.arrived = r.Place.First+r.stored, map[uint32]arrival{}
		r.turns.opened.Clear()
		r.turns.give(from[r])
		if r.stored < r.Groups {
			if err := u.ensureTicket(ctx, r.slice); err != nil {
				return err
			}
		}
	}
	recorderOf := func(p *jobdir.Part) *recorder {
		return recorders[slices.IndexFunc(recorders, func(r *recorder) bool { return p.First < r.Place.First+r.Groups })]
	}
	all, uploading := errgroup.WithContext(ctx)
	for _, r := range recorders {
		all.Go(func() error { return r.run(uploading, k) })
	}
	isMissing := func(ctx context.Context, p *jobdir.Part) (bool, error) {
		r := recorderOf(p)
		if p.First < from[r] {
			return false, nil
		}
		stored, err := u.findPack(ctx, r.slice, p)
		if stored != (ident.Hash{}) {
			r.add(p, stored)
		}
		return stored == ident.Hash{}, err
	}
	all.Go(func() error {
		return k.EachPack(uploading, isMissing, func(ctx context.Context, p *jobdir.Part, data []byte) error {
			r := recorderOf(p)
			stored, err := u.putPack(ctx, r.slice, p, data)
			if err == nil {
				r.add(p, stored)
			}
			return err
		})
	})
	return all.Wait()
}

func (r *recorder) add(p *jobdir.Part, stored ident.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := p.First - r.Place.First
	r.arrived[first] = arrival{api.StoredPack{First: first, Groups: p.Groups, Hash: stored}, p.Size, p.File()}
	select {
	case r.news <- struct{}{}:
	default:
	}
}

// take returns the packs that follow the recorded ones without a gap.
func (r *recorder) take() (packs []api.StoredPack, parts []string, bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for next := r.stored; len(packs) < api.MaxStoredPacks; {
		a, arrived := r.arrived[next]
		if !arrived {
			break
		}
		delete(r.arrived, next)
		packs, next = append(packs, a.StoredPack), next+a.Groups
		parts, bytes = append(parts, a.part), bytes+int64(a.size)
	}
	return packs, parts, bytes
}

func (r *recorder) run(ctx context.Context, k *jobdir.Packing) error {
	for due := time.Now(); r.stored < r.Groups; {
		if !sleep.For(ctx, time.Until(due)) {
			return ctx.Err()
		}
		packs, parts, bytes := r.take()
		if len(packs) == 0 {
			select {
			case <-r.news:
			case <-ctx.Done():
			}
			continue
		}
		due = time.Now().Add(recordEvery)
		if err := k.AwaitDeposit(ctx, parts...); err != nil {
			return err
		}
		status, err := api.Store.Call(ctx, r.caller, api.StoreRequest{Job: r.ID, Packs: packs})
		if err != nil {
			return err
		}
		added := int(status.Stored) - int(r.stored)
		r.status, r.stored = status, status.Stored
		if last := packs[len(packs)-1]; status.Stored < last.First+last.Groups {
			return api.Errorf(api.Conflict, "job %s is %s, and takes no more of its upload: %s", cmp.Or(r.Place.Job, r.ID), status.State, status.Reason)
		}
		r.meter.add(added, bytes)
	}
	return nil
}
