package blob

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// A mount keeps calls from piling up on a share that has stopped answering. A system call there ignores its context, and keeps
// a thread, of which Go allows 10,000. So while one has outlasted its caller, the next wait until a probe has come back.
// A call that is merely slow thus holds up no other.
type mount struct {
	probe func()
	// abandoned counts the calls that are running though their contexts have ended.
	abandoned atomic.Int32

	mu sync.Mutex
	// probed is nil unless a probe is running, and is closed when that ends.
	probed chan struct{}
}

func newMount(root string) *mount {
	// No cache can answer for a name that was never asked for.
	return &mount{probe: func() { _, _ = os.Lstat(filepath.Join(root, "."+rand.Text())) }}
}

// enter comes before a call to the file system, and leave after it.
func (m *mount) enter(ctx context.Context) (leave func(), _ error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if m.abandoned.Load() > 0 {
		select {
		case <-m.nextProbe():
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	inTime := context.AfterFunc(ctx, func() { m.abandoned.Add(1) })
	return func() {
		if !inTime() {
			m.abandoned.Add(-1)
		}
	}, nil
}

func (m *mount) nextProbe() <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.probed == nil {
		m.probed = make(chan struct{})
		go func() {
			m.awaitAnswer()
			m.mu.Lock()
			defer m.mu.Unlock()
			close(m.probed)
			m.probed = nil
		}()
	}
	return m.probed
}

// awaitAnswer probes again now and then, since a probe on a mount that has been replaced never returns.
// The gaps are a part of the time so far, so a year's wait keeps about 50 threads.
func (m *mount) awaitAnswer() {
	const leastGap, gapsPerWait = 5 * time.Second, 3
	answered := make(chan struct{})
	answer := sync.OnceFunc(func() { close(answered) })
	for began := time.Now(); ; {
		go func() {
			m.probe()
			answer()
		}()
		select {
		case <-answered:
			return
		case <-time.After(max(leastGap, time.Since(began)/gapsPerWait)):
		}
	}
}
