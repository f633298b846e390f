package sim

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/worker/agent"
)

// A checkpoint from between the two restores is later than both backups, and ends a record that lacks what the newer one has.
func TestANewerBackupReplacesTheRecordThatAnOlderOneCutShort(t *testing.T) {
	play(t, 3, func(w *world) {
		w.open()
		fleet := w.addKeepers("owner", 2)
		_, j := w.imageBeforeAJob(fleet)
		w.backUp()
		fleet[:1].order((*agent.Agent).Resume)
		time.Sleep(5 * time.Second)
		w.backUp()
		restart := killAll(w.ledgers)
		w.loseShardsLogs()
		var lengths []int
		for _, backup := range []int{0, 1, 0} {
			w.install(w.backups[backup])
			restart()
			w.awaitWhole()
			time.Sleep(10 * time.Second)
			lengths = append(lengths, len(slices.Concat(must.Get(w.customer.Transcript(w.ctx, j.ID())).Records...)))
			restart = killAll(w.ledgers)
		}
		if lengths[0] >= lengths[1] || lengths[1] != lengths[2] {
			w.failf("with %d keys given, the transcripts have %v bytes", fleet.keys(), lengths)
		}
	})
}

// loseShardsLogs leaves only the directories' in the store.
func (w *world) loseShardsLogs() {
	w.changeStore(func(blobs map[string][]byte) {
		maps.DeleteFunc(blobs, func(key string, _ []byte) bool {
			return strings.HasPrefix(key, "logs/") && path.Base(path.Dir(key)) != "0"
		})
	})
}
