package runner

import (
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/worker/saved"
)

func TestDistrustedWorkIsDoneAgainAndLeavesNoFile(t *testing.T) {
	folder := saved.Folder(t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		m := newBench(t.Context(), Config{Cores: 1, Saved: folder, Piece: aSecondAByte})
		h := m.give(newSample(80, 40, 30))
		time.Sleep(130 * time.Second)
		before := len(filesIn(folder))
		m.loop.Change(func() {
			m.DistrustSaved(&h.Task)
			h.Evicted()
		})
		<-h.ended
		if synctest.Wait(); before != 2 || h.endedAt != 280*time.Second || len(filesIn(folder)) > 0 {
			t.Errorf("with %d documents saved it ended at %v, and left %v", before, h.endedAt, filesIn(folder))
		}
	})
}
