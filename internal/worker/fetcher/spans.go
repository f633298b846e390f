package fetcher

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/wire"
	"capline/internal/worker/loop"
)

// A machine asks for one span of data at a time, of about what its link carries in spanTime. So a record or an answer
// waits no longer than that behind it.
const (
	spanTime = 500 * time.Millisecond
	// LeastSpan is the fewest bytes that a machine asks for.
	LeastSpan = 8 << 10
	// spanPatience is how long a placer may sit on a request, in case it alone is the trouble.
	spanPatience = 5 * time.Minute
	// mostUnwritten spans wait in memory for the disk, of all downloads together.
	mostUnwritten = 2
)

var (
	errNoPart   = errors.New("the placer did not send a sound part of it")
	errBadPart  = errors.New("the placer sent damaged input")
	errLateSpan = errors.New("the placer keeps the machine waiting for data")
)

// A partDownload is a part of some data, or its index, on its way. It outlasts connections.
type partDownload struct {
	file *dataFile
	want wire.WantSpan
	// taken counts the bytes that have come. unwritten has those that wait for the disk, which nothing touches under the loop's lock.
	taken     int
	unwritten [][]byte
	// ended is set once it is whole, or the placer lacks it.
	ended, lacking bool
	news           chan struct{}
}

// take copies the next span of a blob of some length. An empty one tells that the placer lacks it.
func (part *partDownload) take(span []byte, whole int) {
	part.taken, part.unwritten = part.taken+len(span), append(part.unwritten, slices.Clone(span))
	part.lacking = len(span) == 0
	part.ended = part.lacking || part.taken >= whole
	select {
	case part.news <- struct{}{}:
	default:
	}
}

// spans is how data comes on one connection.
type spans struct {
	// open is the download for which a span is owed.
	open    *partDownload
	askedAt loop.Moment
	size    int64
}

func (f *Fetcher) fromPlacer(ctx context.Context, file *dataFile, kind pack.Kind, hash ident.Hash, to io.Writer) (length int64, _ error) {
	part := &partDownload{file: file, want: wire.WantSpan{Index: kind == pack.DataIndexes, Hash: hash}, news: make(chan struct{}, 1)}
	f.loop.Change(func() { f.parts = append(f.parts, part) })
	defer f.loop.Change(func() { f.forgetPart(part) })
	sum := sha256.New()
	if err := f.writeSpans(ctx, part, io.MultiWriter(to, sum)); err != nil {
		return 0, err
	} else if part.lacking {
		return 0, errNoPart
	} else if ident.Hash(sum.Sum(nil)) != hash {
		f.loop.Change(func() { f.machine.DropPlacer(errBadPart) }) // A placer checks what it reads, so it is lying.
		return 0, errNoPart
	}
	return int64(part.taken), nil
}

// writeSpans returns once the part has ended, and then nothing else changes it.
func (f *Fetcher) writeSpans(ctx context.Context, part *partDownload, to io.Writer) error {
	for ended := false; !ended; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-part.news:
		}
		f.loop.Lock()
		spans := part.unwritten
		ended = part.ended
		f.loop.Unlock()
		for _, span := range spans {
			if _, err := to.Write(span); err != nil {
				return err
			}
		}
		f.loop.Change(func() { part.unwritten = slices.Delete(part.unwritten, 0, len(spans)) })
	}
	return nil
}

func (f *Fetcher) awaitsDisk() bool {
	spans := 0
	for _, part := range f.parts {
		spans += len(part.unwritten)
	}
	return spans >= mostUnwritten
}

func (f *Fetcher) forgetPart(part *partDownload) {
	f.parts = slices.DeleteFunc(f.parts, func(other *partDownload) bool { return other == part })
}

// AwaitsData reports whether a part of some data is on its way.
func (f *Fetcher) AwaitsData() bool { return f.nextPart() >= 0 }

func (f *Fetcher) nextPart() int {
	return slices.IndexFunc(f.parts, func(part *partDownload) bool { return !part.ended && f.takes(part.file) })
}

// AskForData appends a request for the next span, if the machine wants one. It returns when it is next due.
func (f *Fetcher) AskForData(out []byte, wanted bool, now loop.Moment) (_ []byte, due loop.Moment) {
	switch s := &f.spans; {
	case s.open != nil:
		if due = s.askedAt + spanPatience; now >= due {
			f.machine.DropPlacer(errLateSpan)
		}
		return out, due
	case !wanted || !f.AwaitsData() || f.awaitsDisk():
	case now < f.allowedAt:
		return out, f.allowedAt
	default:
		s.size = max(s.size, LeastSpan)
		if f.config.Rate > 0 {
			s.size = min(s.size, max(LeastSpan, f.config.Rate/2))
		}
		part := f.parts[f.nextPart()]
		part.want.Job, part.want.Offset, part.want.Size = part.file.Job, uint32(part.taken), uint32(s.size)
		s.open, s.askedAt = part, now
		f.Spend(s.size, now)
		return part.want.Append(out), now + spanPatience
	}
	return out, loop.Never
}

// TakeSpan takes the body of a wire.Span.
func (f *Fetcher) TakeSpan(body []byte, roundTrip time.Duration, now loop.Moment) error {
	var span wire.Span
	s := &f.spans
	part := s.open
	if err := span.Decode(body); err != nil {
		return err
	} else if part == nil || len(span.Data) > int(part.want.Size) {
		return errUnasked
	}
	s.open = nil
	f.config.Fetched(len(span.Data), false)
	if took := now - s.askedAt - span.Waited - roundTrip; took > spanTime {
		s.size /= 2
	} else if took < spanTime/2 && len(span.Data) == int(s.size) {
		s.size = min(2*s.size, wire.MaxSpan)
	}
	if slices.Contains(f.parts, part) {
		part.take(span.Data, int(span.Whole))
	}
	return nil
}
