package control

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
	"capline/internal/base/headway"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/escrow"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// recordsInPage bounds the transcript that one page of settled groups reads, so that it cannot hold up dealing.
const recordsInPage = 16

func (c *caller) settled(ctx context.Context, request api.SettledRequest) (api.SettledPage, error) {
	if !request.Partial {
		if err := c.awaitArchive(ctx, request.Job); err != nil {
			return api.SettledPage{}, err
		}
	}
	_, found, err := c.ask(ctx, request.Job, query{Settled: &request.After})
	return api.SettledPage{Page: found.Attached, Next: found.Reached, More: found.More}, err
}

var errPageFull = errors.New("the page is full")

// settledAfter goes by the transcript, which has each group's verdict once and in order. So the order costs no memory.
// A position past its end, as after a restore from an earlier backup, has nothing after it.
func settledAfter(j *kernel.Job, at api.Position) (page []byte, reached api.Position, more bool) {
	closed := j.Transcript()
	for range recordsInPage {
		if int64(at.Record) > int64(len(closed)) {
			return page, at, false
		}
		record, isLast := j.OpenRecord(), int(at.Record) == len(closed)
		if !isLast {
			record = closed[at.Record]
		}
		var events uint32
		err := transcript.Read(record, func(event transcript.Event) error {
			if events++; events <= at.Events {
				return nil
			} else if len(page) >= api.PageBytes {
				return errPageFull
			}
			if at.Events = events; (event.Kind == transcript.Accept || event.Kind == transcript.GiveUp) && !event.Task.IsCombine() {
				page = j.AppendResult(page, event.Task)
			}
			return nil
		})
		if isFull := errors.Is(err, errPageFull); isFull || isLast { // The kernel wrote the record, so it has no other error.
			return page, at, isFull
		}
		at = api.Position{Record: at.Record + 1}
	}
	return page, at, true
}

// extentsAtOnce keeps one reader's calls from taking all of the store's connections.
const extentsAtOnce = 8

// segments needs no shard: segments never change, all in a job's folder are sealed to its customer, and the reader has their digests.
func (c *caller) segments(ctx context.Context, request api.SegmentsRequest) (api.SegmentBytes, error) {
	var total int64
	for _, extent := range request.Extents {
		total += int64(extent.Length)
	}
	if total > api.PageBytes || len(request.Extents) > api.MaxExtents {
		return api.SegmentBytes{}, api.Errorf(api.Invalid, "a call reads at most %d bytes of results, in %d extents", api.PageBytes, api.MaxExtents)
	}
	kept, err := c.findKept(request.Job)
	if err != nil {
		return api.SegmentBytes{}, err
	}
	read := make([]byte, total)
	var reads errgroup.Group
	reads.SetLimit(extentsAtOnce)
	rest := read
	for _, extent := range request.Extents {
		into := rest[:extent.Length]
		rest = rest[extent.Length:]
		reads.Go(func() error {
			return c.readExtent(ctx, extent.At.Segment().Key(request.Job), into, extent.At.Offset(), request.Doubted)
		})
	}
	if err = c.unlessOvertaken(ctx, &kept, reads.Wait()); api.CodeOf(err) == api.Damaged {
		if bound, _, _ := c.find(request.Job); bound.Archive != nil {
			c.Archives.DoubtSegments(ctx, bound.Archive, func() bool {
				_, err := c.findKept(request.Job)
				return err != nil
			})
		}
	}
	return api.SegmentBytes{Bytes: read}, err
}

func (c *caller) findKept(id ident.Job) (directory.Job, error) {
	bound, _, err := c.find(id)
	if err == nil && bound.Place.Gone() {
		err = errDeleted(id)
	}
	return bound, err
}

func (c *caller) readExtent(ctx context.Context, key string, into []byte, offset uint32, doubted bool) error {
	if doubted {
		c.Escrow.Doubt(ctx, key)
	}
	err := c.Blobs.ReadAt(ctx, key, into, int64(offset))
	if headway.Note(ctx); escrow.IsLost(err) || errors.Is(err, blob.ErrRange) {
		return api.Errorf(api.Damaged, "some of the job's results are missing or cut short: the operator must put %s back in the blob store from a copy", key)
	}
	return err
}
