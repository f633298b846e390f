package escrow

import (
	"context"
	"errors"
	"io"
	"net/http/httptrace"
	"sync"
	"time"

	"capline/internal/base/sleep"
)

// A store may carry out a write that its sender has given up, once it has had the last byte. So a write in Config.Bulk is
// cut off only before that. After it the store's answer is awaited, and a deletion waits for it too.

// landingPatience is how long an answer is awaited that the write's caller no longer wants.
const landingPatience = 30 * time.Second

var errFolderEnded = errors.New("the blob's folder is being deleted")

// landings has the writes that are under way, and the folders that take no more.
type landings struct {
	mu      sync.Mutex
	flights map[*flight]string
	ended   map[scope]bool
}

// EndWrites has this ledger write nothing more to a folder within Config.Bulk. It reports whether an earlier write may still land.
func (s *Store) EndWrites(folder string) (landing bool) {
	l, within := &s.landings, folderScope(folder)
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.ended[within] {
		l.ended[within] = true
		time.AfterFunc(Hold, func() { // Its writers have long heard of the deletion by then.
			l.mu.Lock()
			defer l.mu.Unlock()
			delete(l.ended, within)
		})
	}
	for f, key := range l.flights {
		if within.has(key) {
			f.abandon()
			landing = landing || f.mayLand()
		}
	}
	return landing
}

func (l *landings) add(f *flight, key string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for within := range l.ended {
		if within.has(key) {
			return errFolderEnded
		}
	}
	l.flights[f] = key
	return nil
}

func (l *landings) remove(f *flight) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.flights, f)
}

// putInStore is the store's Put. A write in Config.Bulk may go on after ctx has ended.
func (s *Store) putInStore(ctx context.Context, key string, r io.Reader, size int64) error {
	if !s.shelf.bulk.has(key) {
		return s.Store.Put(ctx, key, r, size)
	}
	writing, cut := context.WithCancel(context.WithoutCancel(ctx))
	defer cut()
	f := &flight{source: r, left: size, cut: cut, forget: s.landings.remove}
	if err := s.landings.add(f, key); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, f.abandon)()
	defer context.AfterFunc(s.open, cut)()
	err := s.Store.Put(httptrace.WithClientTrace(writing, f.trace()), key, f, size)
	abandoned, unanswered := f.outcome(err)
	if unanswered {
		sleep.For(s.open, landingPatience)
	}
	s.landings.remove(f)
	if abandoned { // Its copies would only have to be removed.
		return errors.Join(err, context.Canceled)
	}
	return err
}

// A flight is one write, and how far it has come.
type flight struct {
	source io.Reader
	cut    context.CancelFunc
	forget func(*flight)

	mu sync.Mutex
	// left counts the bytes that the store's client has yet to read. It is negative if their number is not known.
	left int64
	// A client may read all of a blob before it sends any. sending counts the requests that it has begun since, and sent tells that one left whole.
	sending int
	sent    bool
	// wasCut tells that the write was abandoned before its last byte had left.
	abandoned, wasCut bool
}

func (f *flight) Read(p []byte) (int, error) {
	n, err := f.source.Read(p)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.wasCut {
		return 0, context.Canceled
	}
	f.left -= int64(n)
	return n, err
}

func (f *flight) trace() *httptrace.ClientTrace {
	return &httptrace.ClientTrace{
		WroteHeaders: func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			if f.left == 0 {
				f.sending++
			}
		},
		WroteRequest: func(wrote httptrace.WroteRequestInfo) {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.sending = max(0, f.sending-1)
			f.sent = f.sent || f.left == 0 && wrote.Err == nil
		},
	}
}

func (f *flight) abandon() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.abandoned {
		return
	}
	f.abandoned, f.wasCut = true, f.left > 0 || f.sending > 0 && !f.sent
	if f.wasCut {
		f.cut()
		return
	}
	time.AfterFunc(landingPatience, func() { // A hung mount ignores contexts.
		f.cut()
		f.forget(f)
	})
}

// mayLand is for a write that has been abandoned.
func (f *flight) mayLand() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.wasCut || f.sending > 0 || f.sent
}

// outcome follows the write's end. It is unanswered if the last byte left in the moment in which it was cut off.
func (f *flight) outcome(err error) (abandoned, unanswered bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.abandoned, err != nil && f.wasCut && f.sent
}
