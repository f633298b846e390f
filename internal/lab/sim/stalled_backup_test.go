package sim

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"capline/internal/ledger/backup"
)

// A backup surveys the ledgers for ten seconds if some are gone, and the last of those surveys finds one more missing.
func TestABackupLeavesOutNoShardForALedgerThatStalls(t *testing.T) {
	play(t, 6, func(w *world) {
		w.open()
		killAll(w.ledgers[3:5])
		time.Sleep(15 * time.Second)
		take := func() backup.Label {
			label, err := backup.TakeVia(w.ctx, filepath.Join(w.newFolder(), "backup"), w.ledgers[0].config.Vault(), w.dialLedgers())
			if err == nil || len(label.LeftOut) == 0 {
				w.failf("a backup without two ledgers of six gives %v", err)
			}
			return label
		}
		calm := take()
		time.AfterFunc(7*time.Second, func() {
			time.AfterFunc(5*time.Second, w.raise(func(h *host) []*int { return []*int{&h.isolated} })(w.ledgers[5]))
		})
		if stalled := take(); !slices.Equal(stalled.LeftOut, calm.LeftOut) {
			w.failf("shards %v have no leader, and the backup leaves out %v", calm.LeftOut, stalled.LeftOut)
		}
	})
}
