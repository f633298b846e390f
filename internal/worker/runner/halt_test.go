package runner

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/worker/brake"
)

func TestAHaltStopsARunningDocumentAndIsNotCountedAsWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBench(t.Context(), Config{Cores: 2, Piece: aSecondAByte})
		h := m.give(newSample(30, 30)) // The built-in reads each as its time ends.
		time.Sleep(29 * time.Second)
		m.loop.Change(func() { m.SetHalted(true, m.loop.Now()) })
		time.Sleep(time.Hour)
		m.loop.Change(func() { m.SetHalted(false, m.loop.Now()) })
		if h.check(t, builtIn); h.endedAt != time.Hour+29*time.Second || h.report.WorkedMicros != 58e6 {
			t.Errorf("it ended at %v, and reports %d µs", h.endedAt, h.report.WorkedMicros)
		}
		m.checkAllIsFree(t)
	})
}

func TestFewerCoresHaltTheNewestDocumentsUntilOthersEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int32
		m := newBench(t.Context(), Config{Cores: 3, Piece: func(ctx context.Context, _ ident.Job, _ ident.Task, docs [][]byte, place int, run func()) {
			for range len(docs[place]) {
				_ = brake.Of(ctx).Wait(ctx)
				running.Add(1)
				time.Sleep(time.Second)
				running.Add(-1)
			}
			run()
		}})
		h := m.give(newSample(10, 10, 10))
		for _, cores := range []int{1, 2, 1, 3} {
			time.Sleep(time.Second / 2)
			m.loop.Change(func() { m.SetLimits(cores, m.config.Memory); m.SetHalted(false, m.loop.Now()) })
			time.Sleep(5 * time.Second / 4)
			if now := int(running.Load()); now != cores {
				t.Errorf("with %d cores, %d documents run", cores, now)
			}
		}
		h.check(t, builtIn)
		m.checkAllIsFree(t)
	})
}
