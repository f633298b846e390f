package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/wire"
)

// A machine asks for one span of data at a time, of about what its link carries in spanTime. So a record or an answer
// waits no longer than that behind it.
const (
	spanTime  = creditTime / 2
	leastSpan = leastCredit
	// spanPatience is how long a placer may sit on a request, in case it alone is the trouble.
	spanPatience = 5 * time.Minute
)

var errNoPart = errors.New("the placer did not send a sound part of it")

// A partDownload is a part of some data, or its index, on its way. It outlasts connections.
type partDownload struct {
	file  *dataFile
	want  wire.WantSpan
	bytes []byte
	done  chan struct{}
}

// spans is how data comes on one connection.
type spans struct {
	// open is the download for which a span is owed.
	open    *partDownload
	askedAt moment
	size    int64
}

func (a *Agent) fetchPart(ctx context.Context, f *dataFile, kind pack.Kind, hash ident.Hash) ([]byte, error) {
	part := &partDownload{file: f, want: wire.WantSpan{Index: kind == pack.DataIndexes, Hash: hash}, done: make(chan struct{})}
	a.change(func() { a.parts = append(a.parts, part) })
	select {
	case <-ctx.Done():
		a.change(func() { a.forgetPart(part) })
		return nil, ctx.Err()
	case <-part.done:
	}
	if sha256.Sum256(part.bytes) == hash {
		return part.bytes, nil
	}
	a.change(func() {
		// A placer checks what it reads, so it is lying.
		if len(part.bytes) > 0 && a.link != nil {
			a.link.fail(errBadInput)
		}
	})
	return nil, errNoPart
}

func (a *Agent) forgetPart(part *partDownload) {
	a.parts = slices.DeleteFunc(a.parts, func(other *partDownload) bool { return other == part })
}

// isFetching is false for a machine that takes no modules, unless a task that it holds may be waiting.
func (a *Agent) isFetching() bool {
	return len(a.parts) > 0 && (a.willing() && a.stats.Trouble == "" || a.busy > 0)
}

// pullData asks for the next span, and returns when it is next due.
func (a *Agent) pullData(now moment) (due moment) {
	l := a.link
	switch s := &l.spans; {
	case s.open != nil:
		if due = s.askedAt + spanPatience; now >= due {
			l.fail(errCrowded)
		}
		return due
	case !l.dated || !a.isFetching():
	case now < a.downloadAt:
		return a.downloadAt
	default:
		if s.size = max(s.size, leastSpan); a.config.DownloadRate > 0 {
			s.size = min(s.size, max(leastSpan, a.config.DownloadRate/2))
		}
		part := a.parts[0]
		part.want.Job, part.want.Offset, part.want.Size = part.file.Job, uint32(len(part.bytes)), uint32(s.size)
		s.open, s.askedAt, l.out = part, now, part.want.Append(l.out)
		a.spendDownload(s.size, now)
		return now + spanPatience
	}
	return never
}

// spendDownload counts bytes that the machine has asked for against Config.DownloadRate.
func (a *Agent) spendDownload(bytes int64, now moment) {
	if limit := a.config.DownloadRate; limit > 0 {
		a.downloadAt = now + time.Duration(bytes)*time.Second/time.Duration(limit)
	}
}

func (a *Agent) handleSpan(body []byte, now moment) error {
	var span wire.Span
	s := &a.link.spans
	part := s.open
	if err := span.Decode(body); err != nil {
		return err
	} else if part == nil || len(span.Data) > int(part.want.Size) {
		return errMalformed
	}
	s.open, a.link.inputAt = nil, now
	if took := now - s.askedAt - span.Waited - a.pace.roundTrip; took > spanTime {
		s.size /= 2
	} else if took < spanTime/2 && len(span.Data) == int(s.size) {
		s.size = min(2*s.size, wire.MaxSpan)
	}
	if !slices.Contains(a.parts, part) {
		return nil
	}
	if len(span.Data) == 0 {
		part.bytes = nil
	} else if part.bytes = append(slices.Grow(part.bytes, max(0, int(span.Whole)-len(part.bytes))), span.Data...); len(part.bytes) < int(span.Whole) {
		return nil
	}
	a.forgetPart(part)
	close(part.done)
	return nil
}
