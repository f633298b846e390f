package supply

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"

	"capline/internal/base/headway"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

var errNoSuchGroup = errors.New("the job has no such group")

// An input is what the placer knows of one job's packs.
type input struct {
	job    Job
	groups uint32
	module ident.Hash
	// manifest is the job's own, as stored, unless it is too large to lend.
	manifest []byte
	// bytes bounds the size of all packs.
	bytes uint64
	// readers is how many owners read each group in a clean run.
	readers uint8
	firsts  []uint32 // the first group of each shelf, packed for searching
	shelves []shelf

	// savedPercent is how much smaller than its bound the last pack was.
	savedPercent atomic.Int64

	usedAt  atomic.Int64
	retired atomic.Bool
	// awaited counts the batches that wait for the store. A job that has any is not idle.
	awaited atomic.Int64
}

// open returns the job's input, and reads its manifest if need be.
func (s *Supply) open(ctx context.Context, job Job) (*input, error) {
	if known := s.known(job); known != nil {
		return known, nil
	}
	select {
	case result := <-s.opening.DoChan(string(job.ID[:])+string(job.Manifest[:]), func() (any, error) { return s.readInput(job) }):
		known, _ := result.Val.(*input)
		return known, result.Err
	case <-ctx.Done():
		return nil, errLeft
	}
}

// known returns nil for a job that is not open.
func (s *Supply) known(job Job) *input {
	in := (*s.inputs.Load())[job]
	if now := s.cache.tendings.Load(); in != nil && in.usedAt.Load() != now {
		in.usedAt.Store(now)
	}
	return in
}

// readInput is shared among callers, so it must not end with the context of whichever came first.
func (s *Supply) readInput(job Job) (*input, error) {
	ctx, cancel := headway.Within(s.ctx, storeTimeout)
	defer cancel()
	manifest, stored, err := s.readManifest(ctx, job)
	if err != nil {
		return nil, err
	}
	in := &input{job: job, module: ident.Hash(manifest.Terms.Function.Module), readers: uint8(manifest.Terms.Quorum())}
	if len(stored) <= mostLentManifest {
		in.manifest = slices.Clone(stored)
	}
	if source := manifest.Rerun; source != nil {
		if manifest, err = pack.LoadManifest(ctx, s.store, source.Job, source.Manifest); err != nil {
			return nil, err
		}
	}
	in.bytes, in.shelves = max(1, manifest.InputBytes()), make([]shelf, len(manifest.Packs))
	for i, layout := range manifest.Layouts() {
		in.firsts, in.groups = append(in.firsts, layout.First), in.groups+layout.Groups
		in.shelves[i] = shelf{Layout: layout, input: in, number: i, key: manifest.PackKey(i, layout)}
	}
	in.usedAt.Store(s.cache.tendings.Load())
	s.changeInputs(func(inputs map[Job]*input) {
		if inputs[job] == nil {
			inputs[job] = in
		}
		in = inputs[job]
	})
	s.trimInputs(in)
	return in, nil
}

// An input takes about shelfBytes for each of its packs. Together they may take a quarter of what the cache may, or leastInputBytes.
const shelfBytes, leastInputBytes = 320, 128 << 20

// trimInputs retires the inputs that were used longest ago, apart from the newest, until the rest fit.
func (s *Supply) trimInputs(newest *input) {
	inputs := slices.Collect(maps.Values(*s.inputs.Load()))
	usedAt := map[*input]int64{}
	for _, in := range inputs {
		usedAt[in] = in.usedAt.Load()
	}
	slices.SortFunc(inputs, func(a, b *input) int { return cmp.Compare(usedAt[b], usedAt[a]) })
	room := max(s.cache.limit/4, leastInputBytes) - shelfBytes*int64(len(newest.shelves))
	for _, in := range inputs {
		if size := int64(shelfBytes*len(in.shelves) + len(in.manifest)); in == newest {
			continue
		} else if size <= room {
			room -= size
		} else {
			s.retire(in)
		}
	}
}

func (s *Supply) changeInputs(change func(map[Job]*input)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	inputs := maps.Clone(*s.inputs.Load())
	change(inputs)
	s.inputs.Store(&inputs)
}

// retire lets a job go. Reads that still hold its input carry on from the store.
func (s *Supply) retire(in *input) {
	s.changeInputs(func(inputs map[Job]*input) {
		if inputs[in.job] == in { // and not a newer input of the same job, whose packs nothing would then free
			delete(inputs, in.job)
		}
	})
	in.retired.Store(true)
	for i := range in.shelves {
		s.cache.drop(&in.shelves[i])
	}
}

// shelfOf returns the shelf that holds a group, or nil.
func (in *input) shelfOf(group uint32) *shelf {
	if group >= in.groups {
		return nil
	}
	i, found := slices.BinarySearch(in.firsts, group)
	if !found {
		i--
	}
	return &in.shelves[i]
}

func (in *input) fitting(bytes int) int { return int(uint64(bytes) * uint64(in.groups) / in.bytes) }
