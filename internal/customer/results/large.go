package results

import (
	"bytes"
	"context"
	"crypto/sha256"
	"iter"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/inorder"
	"capline/internal/base/sleep"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
)

const (
	// A slab has about slabBytes of records, which up to callsAtOnce calls fetch. fetchingBytes bounds the slabs that are under way.
	slabBytes, callsAtOnce, fetchingBytes = 4 * api.PageBytes, 12, 32 << 20
	// openingBytes bounds the records that are being opened. Their rows take as much again.
	openingBytes = 8 << 20
	// mendTries is how often records that do not match their digests are asked for again, at mendWait's distance.
	mendTries, mendWait = 5, time.Second
)

func recordsLength(result *SealedResult) int {
	if !result.IsLarge() {
		return 0
	}
	_, length := exchange.Stub(result.Sealed).Records()
	return length
}

// FetchRecords gives each large result among these its Records, which it has checked against the digest that owners agreed on.
func (rd *Reader) FetchRecords(ctx context.Context, id ident.Job, results []SealedResult) error {
	if !slices.ContainsFunc(results, func(result SealedResult) bool { return recordsLength(&result) > 0 }) {
		return nil
	}
	all, err := rd.slicesOf(ctx, id)
	if err != nil {
		return err
	}
	return rd.fetchRecordsOfEach(ctx, all, results)
}

func (rd *Reader) fetchRecordsOfEach(ctx context.Context, all []jobdir.Slice, results []SealedResult) (err error) {
	for i := 0; i < len(all) && err == nil; i++ {
		err = rd.fetchRecordsOf(ctx, all[i], results)
	}
	return err
}

// fetchRecordsOf passes over the results of other slices.
func (rd *Reader) fetchRecordsOf(ctx context.Context, s jobdir.Slice, results []SealedResult) error {
	var wanted []*SealedResult
	for i := range results {
		if length := recordsLength(&results[i]); length > spec.MaxRecords+keys.ResultOverhead {
			return api.Errorf(api.Damaged, "the cluster lists a result of %d bytes for task %s, which is past the limit", length, results[i].Task)
		} else if length > 0 && has(s, results[i].Task) {
			wanted = append(wanted, &results[i])
		}
	}
	slices.SortFunc(wanted, func(a, b *SealedResult) int { return bytes.Compare(a.Location[:], b.Location[:]) })
	for tries := 0; len(wanted) > 0; tries++ {
		if tries > mendTries {
			return api.Errorf(api.Damaged, "the blob store has changed the result of task %s: the operator must put %s back from a copy",
				wanted[0].Task, wanted[0].Location.Segment().Key(s.ID))
		} else if tries > 1 && !sleep.For(ctx, mendWait) {
			return ctx.Err()
		}
		if err := rd.readRecords(ctx, s.ID, wanted, tries > 0); err != nil {
			return err
		}
		onAllCores(wanted, 1, func(share []*SealedResult) {
			for _, result := range share {
				if digest, _ := exchange.Stub(result.Sealed).Records(); sha256.Sum256(result.Records) != digest {
					result.Records = nil
				}
			}
		})
		wanted = slices.DeleteFunc(wanted, func(result *SealedResult) bool { return result.Records != nil })
	}
	return nil
}

// readRecords takes results in the order of their locations.
func (rd *Reader) readRecords(ctx context.Context, id ident.Job, results []*SealedResult, doubted bool) error {
	var plan readPlan
	for _, result := range results {
		plan.add(result)
	}
	all := make([]byte, plan.bytes)
	for rest, i := all, 0; i < len(results); i++ {
		length := recordsLength(results[i])
		results[i].Records, rest = rest[:length:length], rest[length:]
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(callsAtOnce)
	for _, call := range plan.calls {
		into := all[:call.bytes]
		all = all[call.bytes:]
		calls.Go(func() error {
			reply, err := api.Segments.Call(ctx, rd.caller, api.SegmentsRequest{Job: id, Extents: call.extents, Doubted: doubted})
			copy(into, reply.Bytes)
			return err
		})
	}
	return calls.Wait()
}

// A readPlan joins neighbours into extents, and cuts those into calls.
type readPlan struct {
	calls []plannedCall
	bytes int
}

type plannedCall struct {
	extents []api.Extent
	bytes   int
}

func (p *readPlan) add(result *SealedResult) {
	segment, offset, left := result.Location.Segment(), result.Location.Offset(), recordsLength(result)
	for p.bytes += left; left > 0; {
		if n := len(p.calls); n == 0 || p.calls[n-1].bytes == api.PageBytes || len(p.calls[n-1].extents) == api.MaxExtents {
			p.calls = append(p.calls, plannedCall{})
		}
		call := &p.calls[len(p.calls)-1]
		if n := len(call.extents); n == 0 || call.extents[n-1].End() != segment.At(offset) {
			call.extents = append(call.extents, api.Extent{At: segment.At(offset)})
		}
		length := min(left, api.PageBytes-call.bytes)
		call.extents[len(call.extents)-1].Length += uint32(length)
		call.bytes, offset, left = call.bytes+length, offset+uint32(length), left-length
	}
}

// A pageSource yields pages of results until its context ends.
type pageSource func(context.Context) iter.Seq2[[]SealedResult, error]

// inStretches cuts pages into stretches of about so many bytes, and works on as many side by side as room has bytes for.
func inStretches[T any](ctx context.Context, pages pageSource, bytes, room int, work func(context.Context, []SealedResult) (T, error)) iter.Seq2[T, error] {
	return inorder.Run(ctx, room, func(ctx context.Context, add func(int, inorder.Work[T]) error) error {
		for rest, err := range pages(ctx) {
			for len(rest) > 0 && err == nil {
				end, size := 0, 0
				for ; end < len(rest) && size < bytes; end++ {
					size += len(rest[end].Sealed) + recordsLength(&rest[end])
				}
				stretch := slices.Clone(rest[:end]) // The page must not keep each stretch's records in memory.
				rest, err = rest[end:], add(size, func(ctx context.Context) (T, error) { return work(ctx, stretch) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// withRecords yields some slices' results in slabs, whose records it fetches side by side, and ahead of the caller, in so many bytes of room.
func (rd *Reader) withRecords(ctx context.Context, of []jobdir.Slice, room int, pages pageSource) iter.Seq2[[]SealedResult, error] {
	return inStretches(ctx, pages, slabBytes, room,
		func(ctx context.Context, slab []SealedResult) ([]SealedResult, error) {
			return slab, rd.fetchRecordsOfEach(ctx, of, slab)
		})
}

// largeGroupPages is groupPages for large results. It fetches them in the order in which they were accepted,
// which is nearly that of their segments, and so reads each of those in a request or two.
func (rd *Reader) largeGroupPages(ctx context.Context, j *jobdir.Job, from uint32) iter.Seq2[[]SealedResult, error] {
	all := j.Slices()
	return inInputOrder(j, from, flatten(ctx, asTheyCome(ctx, all, func(ctx context.Context, s jobdir.Slice) iter.Seq2[[]SealedResult, error] {
		return rd.withRecords(ctx, []jobdir.Slice{s}, fetchingBytes/len(all), func(ctx context.Context) iter.Seq2[[]SealedResult, error] {
			return rd.settledPages(ctx, j, s)
		})
	})))
}

// openLarge opens pages side by side and yields them in order, so that no core waits for the slowest at the end of each.
func openLarge(ctx context.Context, j *jobdir.Job, pages pageSource, program function.Program) iter.Seq2[[]Result, error] {
	return inStretches(ctx, pages, reorderedPage, openingBytes,
		func(_ context.Context, page []SealedResult) ([]Result, error) { return openAll(j, page, program), nil })
}

// onAllCores runs work on shares of some items, of which each has at least so many.
func onAllCores[T any](items []T, least int, work func(share []T)) {
	var workers sync.WaitGroup
	for share := range slices.Chunk(items, least+len(items)/runtime.GOMAXPROCS(0)) {
		workers.Go(func() { work(share) })
	}
	workers.Wait()
}
