package register

import (
	"bytes"
	"context"
	"fmt"
	"path"

	"capline/internal/ledger/directory"
)

// A writer stores pieces as release 525c1981 did, in one life.
type writer struct {
	*Register
	life uint32
}

func (w writer) Begin(life uint32) writer { return writer{w.Register, life} }

func (w writer) key(from, to uint64) string {
	return fmt.Sprintf("%s%d-%020d-%020d", w.own+pieceName, w.life, to, from)
}

func (w writer) put(ctx context.Context, key string, p piece) error {
	sealed, err := w.vault.SealJSON(p, key)
	if err != nil {
		return err
	}
	return w.store.Put(ctx, key, bytes.NewReader(sealed), int64(len(sealed)))
}

func (w writer) Save(ctx context.Context, from, to uint64, facts []directory.Fact) error {
	if err := w.put(ctx, w.key(from, to), piece{format, facts}); err != nil {
		return err
	}
	return w.lives.Reach(ctx, w.life, to)
}

// NoteOutlived records that this life has seen all that earlier releases have saved so far.
func (w writer) NoteOutlived(ctx context.Context, version uint64) error {
	keys, err := w.list(ctx, w.all)
	for _, s := range lastPieces(w.others(keys)) {
		if err == nil && !s.lived && !s.noted {
			err = w.put(ctx, fmt.Sprint(path.Dir(w.own), outlivedNote(s), version), piece{Format: format})
		}
	}
	return err
}
