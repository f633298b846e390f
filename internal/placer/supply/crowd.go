package supply

import (
	"context"
	"math"
	"time"

	"capline/internal/base/codec"
	"capline/internal/proto/pack"
)

// What each placer reads for itself grows with their number, and a store that it slows also slows every commit.
// So in a crowd, placers borrow manifests too, keep more for retries, and share one allowance of detours. See journal/million-on-many-hosts.md.
const (
	// Fewer placers than leastCrowd cost the store little, and are spared the waits.
	leastCrowd = 8
	// crowdsDetours is about the most that a whole crowd makes in a second.
	crowdsDetours = 100

	// manifestGroup stands for the manifest in a loan. No job has such a group.
	manifestGroup = math.MaxUint32
	// Manifests over mostLentManifest are of large jobs, which are few.
	mostLentManifest = 4 << 10
	// manifestPatience also ends the wait of two placers that each take the other for the keeper.
	manifestPatience = probeTime / 2
)

func (s *Supply) inCrowd() bool { return s.folder == nil && 1+s.keepers.Others() >= leastCrowd }

// spareBytes is how far the cache grows before it lets go of records that only a retry would need.
func (s *Supply) spareBytes() int64 {
	if s.inCrowd() {
		return s.cache.limit / spareParts
	}
	return min(s.cache.limit/spareParts, mostSpare)
}

func (s *Supply) endDetour() {
	if !s.inCrowd() {
		s.detours.give(1)
		return
	}
	rest := time.Duration(detoursAtOnce*(1+s.keepers.Others())) * time.Second / crowdsDetours
	time.AfterFunc(rest, func() { s.detours.give(1) })
}

// opensWithin is how long a job may take to open before the store is called slow. The wait for a keeper is not the store's.
func (s *Supply) opensWithin() time.Duration {
	if s.inCrowd() {
		return probeTime + manifestPatience
	}
	return probeTime
}

// readManifest also returns the manifest's bytes. It asks the keeper of the job's first pack, whose word the hash checks, and then the store.
func (s *Supply) readManifest(ctx context.Context, job Job) (*pack.Manifest, []byte, error) {
	if keeper := s.keepers.Of(job.ID, 0); keeper != nil && s.inCrowd() {
		asking, cancel := context.WithTimeout(ctx, manifestPatience)
		defer cancel()
		lent, _ := keeper.Lend(asking, nil, job, []uint32{manifestGroup}, mostLentManifest) // A failure leaves nothing to decode.
		r := codec.NewReader(lent)
		data := r.Bytes(mostLentManifest)
		if manifest, err := pack.DecodeManifest(data, job.Manifest); err == nil && manifest.Job == job.ID && r.Done() == nil {
			return manifest, data, nil
		}
	}
	return pack.ReadManifest(ctx, s.store, job.ID, job.Manifest)
}

// lendManifest declines with an empty record, and appends nothing if the store fails it.
func (s *Supply) lendManifest(ctx context.Context, dst []byte, job Job) []byte {
	in, err := s.open(ctx, job)
	if err != nil {
		return dst
	}
	return codec.AppendBytes(dst, in.manifest)
}
