package sim

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/sleep"
	"capline/internal/ledger"
	"capline/internal/ledger/replica"
	jobs "capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// A readOnlyLine refuses writes while its fault lasts.
type readOnlyLine struct {
	blob.Store
	faulty func() bool
}

func (l readOnlyLine) Put(ctx context.Context, key string, r io.Reader, size int64) error {
	if l.faulty() {
		return errStore
	}
	return l.Store.Put(ctx, key, r, size)
}

func (l readOnlyLine) Create(ctx context.Context, key string, data []byte) error {
	if l.faulty() {
		return errStore
	}
	return l.Store.Create(ctx, key, data)
}

// A narrowConn stalls at its first large write, for as long as its fault lasts.
// It takes what it is given at once, as a socket's buffer does.
type narrowConn struct {
	net.Conn
	written chan []byte
	close   context.CancelFunc
}

func newNarrowConn(conn net.Conn, faulty *atomic.Bool) net.Conn {
	open, stop := context.WithCancel(context.Background())
	c := narrowConn{conn, make(chan []byte, 4096), stop}
	go func() {
		for {
			select {
			case <-open.Done():
				return
			case p := <-c.written:
				for len(p) > 700 && faulty.Load() && sleep.For(open, time.Second) {
				}
				_, _ = conn.Write(p) // The reader meets the same error.
			}
		}
	}()
	return c
}

func (c narrowConn) Write(p []byte) (int, error) {
	select {
	case c.written <- slices.Clone(p):
		return len(p), nil
	default:
		return 0, net.ErrClosed
	}
}

func (c narrowConn) Close() error {
	c.close()
	return c.Conn.Close()
}

func TestJobsGoOnBesideOneAilingLedger(t *testing.T) {
	t.Parallel()
	for name, afflict := range map[string]func(w *world, faulty *atomic.Bool){
		"slow_store": func(w *world, faulty *atomic.Bool) {
			w.bucket.watch(func(h *host, _ access) {
				if faulty.Load() && h == w.ledgers[0].host {
					time.Sleep(time.Second)
				}
			})
		},
		"read_only_store": func(w *world, faulty *atomic.Bool) {
			w.otherStore = func(p *process) blob.Store {
				return readOnlyLine{storeLine{p, w.bucket}, func() bool { return faulty.Load() && p.host == w.ledgers[0].host }}
			}
		},
		"stalled_writes": func(w *world, faulty *atomic.Bool) {
			w.surround = func(h *host, around *ledger.Surroundings) {
				if dial := around.Dial; h == w.ledgers[0].host {
					around.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
						conn, err := dial(ctx, addr)
						if err != nil {
							return nil, err
						}
						return newNarrowConn(conn, faulty), nil
					}
				}
			}
		},
	} {
		for _, changing := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "_changing_", changing), func(t *testing.T) {
				play(t, 3, func(w *world) {
					var faulty atomic.Bool
					afflict(w, &faulty)
					w.open()
					w.volunteer(2)
					w.finish(w.customer)
					install := func() {}
					if changing {
						install = w.join(layout.Layout.Add).start
					}
					faulty.Store(true)
					for range 2 {
						w.finish(w.customer)
						time.Sleep(20 * time.Second)
					}
					w.expectProblem("the lead to others")
					if leader := w.health().Leader(layout.Directory); leader <= 1 {
						w.failf("the directory's leader is %d", leader)
					}
					faulty.Store(false)
					install()
					w.awaitWhole()
				})
			})
		}
	}
}

func TestLargeResultsThatAreLostLateAreNamedUntilTheyAreBack(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		w.volunteer(2)
		w.awaitFinished(w.submitLarge(2, 20_000))
		time.Sleep(11 * time.Minute)
		sound := w.storeNow()
		w.changeStore(func(blobs map[string][]byte) {
			for key := range blobs {
				if strings.HasPrefix(key, jobs.SegmentsFolder) {
					blobs[key] = nil
				} else if strings.HasPrefix(key, "archives/sent/") && strings.HasSuffix(key, "/key") {
					blobs[key] = make([]byte, len(blobs[key]))
				}
			}
		})
		w.finish(w.customer) // A zeroed key to the lists stops no submit.
		time.Sleep(30 * time.Second)
		w.expectProblem("bytes of its large results")
		w.changeStore(func(blobs map[string][]byte) {
			for key := range sound {
				if strings.HasPrefix(key, jobs.SegmentsFolder) {
					blobs[key] = sound[key]
				}
			}
		})
		w.awaitWhole()
	})
}

// A fullFolder makes no file while it is full.
type fullFolder struct {
	replica.FS
	full *atomic.Bool
}

func (f fullFolder) Create(name string) (replica.File, error) {
	if f.full.Load() {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name)
}

func TestAnIdleLedgerWhoseDiskIsFullIsNamed(t *testing.T) {
	play(t, 3, func(w *world) {
		var full atomic.Bool
		w.surround = func(h *host, around *ledger.Surroundings) {
			if mount := around.WrapFolder; h == w.ledgers[0].host {
				around.WrapFolder = func(group replica.GroupID, fs replica.FS) replica.FS { return fullFolder{mount(group, fs), &full} }
			}
		}
		w.open()
		full.Store(true)
		time.Sleep(5 * time.Second)
		w.expectProblem("ledger 1 has a disk that refuses writes")
		full.Store(false)
		w.awaitWhole()
	})
}
