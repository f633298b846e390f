package mesh

import (
	"context"
	"sync"
)

// CopiesPath is where a ledger gives a backup its copies of recent blobs, but for those that the call names.
const CopiesPath = "/v1/node/copies"

// BackedUpPath is where a ledger hears that a backup is whole.
const BackedUpPath = "/v1/node/backed-up"

// NoteBackup tells every ledger that answers. Alerts go by the latest that any has heard of.
func (m *Mesh) NoteBackup(ctx context.Context) { m.TellAll(ctx, BackedUpPath, nil) }

// TellAll sends body to every ledger that answers soon.
func (m *Mesh) TellAll(ctx context.Context, path string, body []byte) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var wg sync.WaitGroup
	for _, addr := range m.Layout().Addrs() {
		wg.Go(func() { _, _ = m.PostTo(ctx, addr, path, body) })
	}
	wg.Wait()
}
