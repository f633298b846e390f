package supply

import (
	"context"
	"slices"
	"sync"

	"capline/internal/proto/pack"
)

// outlineBytes bounds the outlines that are kept. That of the largest job has 3 MiB.
const outlineBytes = 32 << 20

// An outline is all that an upload needs of a job's manifest. A job that is open for delivery takes thirty times as much,
// and anybody may upload for a job that has long stopped counting toward a quota.
type outline struct {
	job   Job
	packs []outlinedPack
}

type outlinedPack struct{ first, groups, size uint32 }

func (o *outline) bytes() int { return 256 + 12*len(o.packs) }

// allows reports whether the manifest has a pack of these groups, and of at least this size.
func (o *outline) allows(l pack.Layout) bool {
	i, found := slices.BinarySearchFunc(o.packs, l.First, func(p outlinedPack, first uint32) int { return int(int64(p.first) - int64(first)) })
	return found && o.packs[i].groups == l.Groups && o.packs[i].size >= l.Size
}

type outlines struct {
	mu    sync.Mutex
	kept  []*outline // oldest first
	bytes int
}

func (c *outlines) get(job Job) *outline {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.kept, func(o *outline) bool { return o.job == job }); i >= 0 {
		return c.kept[i]
	}
	return nil
}

func (c *outlines) keep(o *outline) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept, c.bytes = append(c.kept, o), c.bytes+o.bytes()
	for c.bytes > outlineBytes || len(c.kept) > mostOutlines {
		c.bytes -= c.kept[0].bytes()
		c.kept = slices.Delete(c.kept, 0, 1)
	}
}

const mostOutlines = 1024

func (u *uploads) outlineOf(ctx context.Context, job Job) (*outline, error) {
	if o := u.outlines.get(job); o != nil {
		return o, nil
	}
	o := &outline{job: job}
	err := u.withManifest(ctx, job, func(manifest *pack.Manifest) {
		if manifest.Rerun != nil || manifest.ListsHashes() { // Neither takes a pack.
			return
		}
		for _, l := range manifest.Layouts() {
			o.packs = append(o.packs, outlinedPack{l.First, l.Groups, l.Size})
		}
	})
	if err == nil && u.outlines.get(job) == nil {
		u.outlines.keep(o)
	}
	return o, err
}

// withManifest shows use a job's manifest. Large ones take turns, since each takes several times its size to decode.
func (s *Supply) withManifest(ctx context.Context, job Job, use func(*pack.Manifest)) error {
	weight := min(pack.ManifestWeight(ctx, s.store, job.ID, job.Manifest), manifestBytes)
	if s.manifests.Acquire(ctx, weight) != nil {
		return errLeft
	}
	defer s.manifests.Release(weight)
	manifest, err := pack.LoadManifest(ctx, s.store, job.ID, job.Manifest)
	if err == nil {
		use(manifest)
	}
	return err
}

// manifestBytes bounds the memory of the manifests that are being decoded. One that needs more is decoded alone.
const manifestBytes = 64 << 20
