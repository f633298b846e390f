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
	return askForPage(ctx, c, request, (*caller).settledQuery, settledPage)
}

func (c *caller) settledQuery(ctx context.Context, request api.SettledRequest) (_ query, err error) {
	if !request.Partial {
		err = c.awaitArchive(ctx, request.Job)
	}
	return query{Job: request.Job, Settled: &request}, err
}

func settledPage(found finding) (api.SettledPage, error) {
	return api.SettledPage{Page: found.Attached, Next: found.Reached, More: found.More, Starts: found.Starts}, nil
}

var errPageFull, errLaterInstalment = errors.New("the page is full"), errors.New("the rest is not asked for")

// settledAfter goes by the transcript, which has each group's verdict once and in order. So the order costs no memory.
// A position past its end, as after a restore from an earlier backup, has nothing after it.
func settledAfter(j *kernel.Job, request *api.SettledRequest) (p api.SettledPage) {
	p.Next = request.After
	closed, isSlice := j.Transcript(), !j.Order().Slice.IsZero()
	var results uint32
	for range recordsInPage {
		if int64(p.Next.Record) > int64(len(closed)) {
			return p
		}
		record, isLast := j.OpenRecord(), int(p.Next.Record) == len(closed)
		if !isLast {
			record = closed[p.Next.Record]
		}
		var events uint32
		stop := transcript.Read(record, func(event transcript.Event) error {
			events++
			switch {
			case events <= p.Next.Events:
				return nil
			case len(p.Page) >= api.PageBytes:
				return errPageFull
			case isSlice && event.Kind == transcript.Instalment:
				if request.Before != nil && event.Number >= *request.Before {
					return errLaterInstalment // The next read begins with this event, and so learns its instalment.
				}
				p.Starts = append(p.Starts, api.InstalmentStart{Instalment: event.Number, Results: results})
			case (event.Kind == transcript.Accept || event.Kind == transcript.GiveUp) && !event.Task.IsCombine():
				p.Page, results = j.AppendResult(p.Page, event.Task), results+1
			}
			p.Next.Events = events
			return nil
		})
		p.More = errors.Is(stop, errPageFull)
		if stop != nil || isLast { // The kernel wrote the record, so it has no other error.
			return p
		}
		p.Next = api.Position{Record: p.Next.Record + 1}
	}
	p.More = true
	return p
}

// extentsAtOnce keeps one reader's calls from taking all of the store's connections.
const extentsAtOnce = 8

// segments needs no shard: segments never change, all in a job's folder are sealed to its customer, and the reader has their digests.
func (c *caller) segments(ctx context.Context, request api.SegmentsRequest) (api.SegmentBytes, error) {
	if err := checkExtents(request.Extents); err != nil {
		return api.SegmentBytes{}, err
	}
	kept, err := c.findKept(request.Job)
	if err != nil {
		return api.SegmentBytes{}, err
	}
	read, err := c.readExtents(ctx, request)
	if err = c.unlessOvertaken(ctx, &kept, err); api.CodeOf(err) == api.Damaged {
		if bound, _, _ := c.find(request.Job); bound.Archive != nil {
			c.Archives.DoubtSegments(ctx, bound.Archive, func() bool {
				_, err := c.findKept(request.Job)
				return err != nil
			})
		}
	}
	return read, err
}

func bytesIn(extents []api.Extent) (total int64) {
	for _, extent := range extents {
		total += int64(extent.Length)
	}
	return total
}

func checkExtents(extents []api.Extent) error {
	if bytesIn(extents) > api.PageBytes || len(extents) > api.MaxExtents {
		return api.Errorf(api.Invalid, "a call reads at most %d bytes of results, in %d extents", api.PageBytes, api.MaxExtents)
	}
	return nil
}

func (s *Server) readExtents(ctx context.Context, request api.SegmentsRequest) (api.SegmentBytes, error) {
	read := make([]byte, bytesIn(request.Extents))
	var reads errgroup.Group
	reads.SetLimit(extentsAtOnce)
	rest := read
	for _, extent := range request.Extents {
		into := rest[:extent.Length]
		rest = rest[extent.Length:]
		reads.Go(func() error {
			return s.readExtent(ctx, extent.At.Segment().Key(request.Job), into, extent.At.Offset(), request.Doubted)
		})
	}
	return api.SegmentBytes{Bytes: read}, reads.Wait()
}

func (c *caller) findKept(id ident.Job) (directory.Job, error) {
	bound, _, err := c.find(id)
	if err == nil && bound.Place.Gone() {
		err = errDeleted(id)
	}
	return bound, err
}

func (s *Server) readExtent(ctx context.Context, key string, into []byte, offset uint32, doubted bool) error {
	if doubted {
		s.Escrow.Doubt(ctx, key)
	}
	err := s.Blobs.ReadAt(ctx, key, into, int64(offset))
	headway.Note(ctx)
	if escrow.IsLost(err) || errors.Is(err, blob.ErrRange) {
		return api.Errorf(api.Damaged, "some of the job's results are missing or cut short: the operator must put %s back in the blob store from a copy", key)
	}
	return err
}
