package supply

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/safefile"
	"capline/internal/proto/pack"
)

const (
	// uploadBytes bounds the uploads in memory. Each is held whole, so nothing unchecked reaches the store.
	uploadBytes = pack.MaxBytes + pooledUpload
	// usualUploads is how many usual packs share that memory. Their buffers are kept, so more would weigh on every placer.
	usualUploads = 8
	// pooledUpload is the size of the buffers that are reused, which hold a usual pack.
	pooledUpload = pack.TargetBytes + 1<<20
	// An upload of up to smallUpload takes only its own size, so that hundreds of small jobs can wait for the store at once.
	smallUpload = 1 << 20
	// slowAfter is how long an upload may take to arrive before it leaves the memory to others, whose senders
	// take a long wait for a dead placer. spoolBytes bounds the temporary files in which such uploads gather.
	slowAfter  = time.Second
	spoolBytes = 1 << 30
	// uploadPatience is how long an upload may wait for memory, or go without delivering a chunk.
	uploadPatience = 30 * time.Second
)

var errUploadsBusy = errors.New("this placer is busy with other uploads: try again shortly")

// A receiver takes in uploads.
type receiver struct {
	memory  *semaphore.Weighted
	buffers sync.Pool
	spooled quota
	// waiting counts the uploads that wait for memory. With none, spooling would only add to the work of a placer that is slow itself.
	waiting atomic.Int64
}

func newReceiver() *receiver {
	return &receiver{
		memory:  semaphore.NewWeighted(uploadBytes),
		buffers: sync.Pool{New: func() any { return new([pooledUpload]byte) }},
		spooled: quota{limit: spoolBytes},
	}
}

// receive returns size bytes of body, in memory that needs release.
func (r *receiver) receive(ctx context.Context, body io.Reader, size int64) (data []byte, release func(), err error) {
	if data, release, err = r.allocate(ctx, size); err != nil {
		return nil, nil, err
	}
	got := 0
	for start := time.Now(); got < len(data) && err == nil && (time.Since(start) < slowAfter || r.waiting.Load() == 0); {
		var n int
		n, err = io.ReadAtLeast(body, data[got:], 1)
		got += n
	}
	if got < len(data) && err == nil && r.spooled.take(size) {
		defer r.spooled.give(size)
		// The file gets its full size at once. With no room for that the upload stays in memory, which only keeps others waiting.
		clear(data[got:])
		if file, discard, err := safefile.Scratch(""); err == nil {
			defer discard()
			if _, err := file.Write(data); err == nil {
				release()
				return r.receiveInto(ctx, file, body, int64(got), size)
			}
		}
	}
	if err == nil {
		_, err = io.ReadFull(body, data[got:])
	}
	return whole(data, release, err)
}

// receiveInto writes the rest of an upload to file, and only then takes memory for it.
func (r *receiver) receiveInto(ctx context.Context, file *os.File, body io.Reader, got, size int64) (data []byte, release func(), err error) {
	if _, err := io.CopyN(io.NewOffsetWriter(file, got), body, size-got); err != nil {
		return whole(nil, func() {}, err)
	}
	if data, release, err = r.allocate(ctx, size); err != nil {
		return nil, nil, err
	}
	_, err = file.ReadAt(data, 0)
	return whole(data, release, err)
}

// whole passes on an upload that was read without error, and releases any other.
func whole(data []byte, release func(), err error) ([]byte, func(), error) {
	if err != nil {
		release()
		return nil, nil, fmt.Errorf("the upload was cut short: %w", err)
	}
	return data, release, nil
}

func (r *receiver) allocate(ctx context.Context, size int64) (data []byte, release func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, uploadPatience)
	defer cancel()
	weight := size
	if size > smallUpload {
		weight = max(size, uploadBytes/usualUploads)
	}
	r.waiting.Add(1)
	defer r.waiting.Add(-1)
	if r.memory.Acquire(ctx, weight) != nil {
		return nil, nil, errUploadsBusy
	}
	if size <= smallUpload || size > pooledUpload {
		return make([]byte, size), func() { r.memory.Release(weight) }, nil
	}
	pooled := r.buffers.Get().(*[pooledUpload]byte)
	return pooled[:size], func() { r.buffers.Put(pooled); r.memory.Release(weight) }, nil
}
