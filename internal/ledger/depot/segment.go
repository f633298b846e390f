package depot

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"os"
	"time"

	"capline/internal/base/headway"
	"capline/internal/base/sleep"
	"capline/internal/proto/job"
)

const (
	// A segment takes records for one of its shard's rounds, or until it has fullSegment bytes. It waits at least lingerEach
	// for each that the ledger is filling, so that many jobs make hardly more blobs than a few.
	fullSegment               = 8 << 20
	lingerEach, longestLinger = 20 * time.Millisecond, patience * 3 / 4

	storePatience = 30 * time.Second
	storeRetry    = 250 * time.Millisecond
)

// A segment is a blob on its way to the store. It has many results that came whole, or one upload.
type segment struct {
	name   job.Segment
	opened time.Time
	// records and size change only while the segment is its intake's filling.
	records [][]byte
	size    int
	upload  *upload
	// durable is closed once the store and two ledgers have it.
	durable chan struct{}
}

// newSegment's caller holds the lock.
func (in *Intake) newSegment() *segment {
	s := &segment{opened: time.Now(), durable: make(chan struct{})}
	in.unstored = append(in.unstored, s)
	rand.Read(s.name[:])
	return s
}

func (s *segment) isDurable() bool {
	select {
	case <-s.durable:
		return true
	default:
		return false
	}
}

// storeBytes returns nil if the ledger has no memory for the records now. The caller holds the lock.
func (in *Intake) storeBytes(records []byte) (_ *segment, offset uint32) {
	if !in.takeMemory(int64(len(records))) {
		return nil, 0
	}
	s := in.filling
	if s == nil || s.size >= fullSegment {
		s = in.newSegment()
		in.filling = s
		go in.flush(s)
	}
	s.records, s.size, offset = append(s.records, records), s.size+len(records), uint32(s.size)
	return s, offset
}

func (in *Intake) flush(s *segment) {
	sleep.For(in.ctx, max(in.shard.Round(), min(time.Duration(in.lingering.Add(1))*lingerEach, longestLinger)))
	in.lingering.Add(-1)
	in.mu.Lock()
	if in.filling == s {
		in.filling = nil
	}
	in.mu.Unlock()
	in.put(s, func() (io.ReadCloser, error) {
		readers := make([]io.Reader, len(s.records))
		for i, records := range s.records {
			readers[i] = bytes.NewReader(records)
		}
		return io.NopCloser(io.MultiReader(readers...)), nil
	})
	s.records = nil
}

func (in *Intake) storeUpload(u *upload) *segment {
	s := in.newSegment()
	s.upload, s.size, in.inSpool = u, u.length, in.inSpool+int64(u.length)
	go func() {
		defer u.discard()
		in.put(s, func() (io.ReadCloser, error) { return os.Open(u.path) })
	}()
	return s
}

// put tries one key for as long as the intake lasts, so that a store which takes blobs and then fails is not filled with copies.
func (in *Intake) put(s *segment, open func() (io.ReadCloser, error)) {
	defer in.forget(s)
	for tries := 0; in.ctx.Err() == nil; tries++ {
		err := headway.Await(in.ctx, storePatience, func(ctx context.Context) error {
			content, err := open()
			if err != nil {
				return err
			}
			defer func() { _ = content.Close() }()
			return in.store.Put(ctx, s.name.Key(in.job), content, int64(s.size))
		})
		if err == nil {
			close(s.durable)
			return
		}
		if tries == 0 && in.ctx.Err() == nil {
			in.log.Warn("cannot store large results, which wait meanwhile", "job", in.job, "error", err)
		}
		sleep.For(in.ctx, storeRetry<<min(tries, 4))
	}
}
