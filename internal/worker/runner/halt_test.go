package runner

import (
	"testing"
	"testing/synctest"
	"time"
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
