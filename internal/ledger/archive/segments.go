package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"capline/internal/base/headway"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// sizes has a size for each of a job's segments, by key.
type sizes map[string]int64

// printOf is one segment's part of a directory.Archive's Segments.
func printOf(key string, size int64) uint64 {
	digest := sha256.Sum256(fmt.Append(nil, key, " ", size))
	return binary.BigEndian.Uint64(digest[:])
}

func (s sizes) print() (sum uint64) {
	for key, size := range s {
		sum += printOf(key, size)
	}
	return sum
}

// neededBy says how long each segment must be to have a job's results.
func neededBy(j *kernel.Job) sizes {
	needed := sizes{}
	for from, more := ident.GroupTask(0), j.StoredBytes() > 0; more; {
		var page []byte
		page, from, more = j.Results(from, api.PageBytes)
		_ = job.ReadResults(page, func(result job.Result) error { // The kernel has just made the page.
			if result.IsLarge() {
				_, length := exchange.Stub(result.Sealed).Records()
				key := result.Location.Segment().Key(j.Order().ID)
				needed[key] = max(needed[key], int64(result.Location.Offset())+int64(length))
			}
			return nil
		})
	}
	return needed
}

// DescribeSegments puts in an archive's record what the directory keeps of its job's large results.
func DescribeSegments(archive *directory.Archive, j *kernel.Job) {
	archive.Results, archive.Segments = j.StoredBytes(), neededBy(j).print()
}

// A segmentsVerdict is what an archive has shown of the segments that have a print.
type segmentsVerdict struct {
	print uint64
	fault error
}

// verdictOn is known if a job has just the segments that it needs, or the same ones as at the last reading of its archive.
func (s *Store) verdictOn(archive *directory.Archive, found uint64) (verdict segmentsVerdict, known bool) {
	if found == archive.Segments && found != 0 {
		return verdict, true
	}
	last, _ := s.unreadable.verdicts.Load(archive.Job)
	verdict, known = last.(segmentsVerdict)
	return verdict, known && verdict.print == found
}

// checkSegments finds large results that are missing or cut short, without reading them.
// If a leader has left segments that no result uses, only the archive tells which those are.
func (s *Store) checkSegments(ctx context.Context, archive *directory.Archive) error {
	ctx, cancel := headway.Within(ctx, StorePatience)
	defer cancel()
	stored, total := sizes{}, int64(0)
	for info, err := range s.Blobs.List(ctx, job.SegmentsOf(archive.Job)) {
		if err != nil {
			return err
		}
		stored[info.Key], total = info.Size, total+info.Size
	}
	if total < archive.Results {
		return api.Errorf(api.Damaged, "the blob store has only %d of the %d bytes of its large results: put %s/ back from a copy", total, archive.Results, job.SegmentsOf(archive.Job))
	}
	if verdict, known := s.verdictOn(archive, stored.print()); known {
		return verdict.fault
	}
	verdict := segmentsVerdict{print: stored.print()}
	err := s.Glance(ctx, archive, archive.Merges, func(j *kernel.Job) { verdict.fault = stored.cover(neededBy(j)) })
	if err == nil {
		s.unreadable.verdicts.Store(archive.Job, verdict)
	}
	return cmp.Or(err, verdict.fault)
}

func (s sizes) cover(needed sizes) error {
	for _, key := range slices.Sorted(maps.Keys(needed)) {
		if s[key] < needed[key] {
			return api.Errorf(api.Damaged, "the blob store has only %d of the %d bytes in a segment of its large results: put %s back from a copy", s[key], needed[key], key)
		}
	}
	return nil
}

// DoubtSegments has the status name a job if its large results are not all there. A failed read alone does not show that,
// since the caller says what to read.
func (s *Store) DoubtSegments(ctx context.Context, archive *directory.Archive, deleted func() bool) {
	if err := s.checkSegments(ctx, archive); api.CodeOf(err) == api.Damaged && !deleted() {
		fault := faultyArchive{Archive: archive, fault: err, segments: true}
		s.unreadable.faulty.Store(fault.key(), fault)
	}
}
