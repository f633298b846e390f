package main

import (
	"context"
	"math"
	"math/rand/v2"
	"sort"

	"capline/internal/base/blob"
	"capline/internal/lab/packtest"
	"capline/internal/placer/supply"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// A scene is some jobs, the placers that serve them, and how often each job is drawn from.
type scene struct {
	name       string
	placers    int
	cacheBytes int64
	draws      int
	jobs       []jobShape
}

type jobShape struct {
	id     byte
	groups uint32
	size   func(group uint32) int
	share  float64
}

func logUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func tiny(group uint32) int { return 600 + int(group*2654435761>>22) }

// realSize follows the real-sizes drill: 1 to 12 documents of 300 to 100,000 bytes.
func realSize(group uint32) (size int) {
	random := rand.New(rand.NewPCG(uint64(group), 1))
	for range int(math.Round(logUniform(random, 1, 12))) {
		size += int(logUniform(random, 300, 100_000))
	}
	return size
}

// Every scene reads about two records for each group, as a job does.
func scenes() []scene {
	var zipf []jobShape
	for rank := range 10 {
		share := 1 / float64(rank+1)
		zipf = append(zipf, jobShape{byte(1 + rank), uint32(100_000 * share), tiny, share})
	}
	mail := jobShape{20, 20_000, realSize, 1}
	return []scene{
		{"tiny groups, fits", 4, 2 << 30, 600_000, zipf},
		{"real sizes, fits", 4, 2 << 30, 40_000, []jobShape{mail}},
		{"real sizes, 16 placers", 16, 2 << 30, 40_000, []jobShape{mail}},
		{"real sizes, 1 placer", 1, 2 << 30, 40_000, []jobShape{mail}},
		{"12x the cache, beside a hot job", 4, 128 << 20, 140_000, []jobShape{mail, {zipf[1].id, zipf[1].groups, tiny, 2.5}}},
	}
}

type storedJob struct {
	packtest.Job
	name     supply.Job
	manifest *pack.Manifest
	layouts  []pack.Layout
}

func (shape jobShape) store(ctx context.Context, store blob.Store) (*storedJob, error) {
	j := packtest.Job{ID: ident.Job{shape.id}, Groups: shape.groups, Size: shape.size, PackBytes: pack.TargetBytes}
	manifest, hash, err := j.Store(ctx, store)
	if err != nil {
		return nil, err
	}
	return &storedJob{j, supply.Job{ID: j.ID, Manifest: hash}, manifest, manifest.Layouts()}, nil
}

func (j *storedJob) packOf(group uint32) (pack.Layout, string) {
	i := sort.Search(len(j.layouts), func(i int) bool { return j.layouts[i].First > group }) - 1
	return j.layouts[i], pack.Packs.Key(j.ID, j.manifest.Packs[i].Hash)
}

// draw picks a job by its share, and a group of it uniformly.
func (s scene) draw(random *rand.Rand) (job byte, group uint32) {
	var total float64
	for _, shape := range s.jobs {
		total += shape.share
	}
	point, shape := total*random.Float64(), s.jobs[0]
	for _, shape = range s.jobs {
		if point -= shape.share; point < 0 {
			break
		}
	}
	return shape.id, random.Uint32N(shape.groups)
}
