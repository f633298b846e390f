package setup

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"capline/internal/base/blob"
	"capline/internal/ledger/mesh"
	"capline/internal/proto/layout"
	"capline/internal/proto/rollcall"
)

const (
	signpostFormat = "capline-ledgers/2"

	lifeWithin      = time.Second
	signpostTimeout = 3 * time.Second
	maxSignpost     = 1 << 20
)

// A signpost in the blob store lists the ledgers, for a server whose config names only ones that have been replaced.
// It is only a hint: whoever follows it still demands the cluster's certificate.
type signpost struct {
	Format  string        `json:"format"`
	Ledgers []layout.Node `json:"ledgers"`
	rollcall.Life
}

// PostedLedgers returns the ledgers that were last posted, if any were.
func (s *Store) PostedLedgers(ctx context.Context) ([]layout.Node, error) {
	posted, err := s.signpost(ctx)
	return posted.Ledgers, err
}

// PostedLife returns the life of those ledgers. It is zero if the store does not say so soon, since no placer must wait for a hung mount.
func (s *Store) PostedLife(ctx context.Context) rollcall.Life {
	ctx, cancel := context.WithTimeout(ctx, lifeWithin)
	defer cancel()
	select {
	case read := <-s.reading.DoChan("", func() (any, error) { return s.signpost(context.WithoutCancel(ctx)) }):
		return read.Val.(signpost).Life
	case <-ctx.Done():
		return rollcall.Life{}
	}
}

// signpost returns an empty one in place of one that is damaged, which is then written again.
func (s *Store) signpost(ctx context.Context) (signpost, error) {
	ctx, cancel := context.WithTimeout(ctx, signpostTimeout)
	defer cancel()
	stored, err := s.Get(ctx, s.key("ledgers"))
	if errors.Is(err, blob.ErrNotFound) {
		return signpost{}, nil
	} else if err != nil {
		return signpost{}, err
	}
	defer func() { _ = stored.Close() }()
	var posted signpost
	text, err := io.ReadAll(io.LimitReader(stored, maxSignpost))
	if err != nil || decode(text, signpostFormat, &posted) != nil {
		return signpost{}, err
	}
	return posted, nil
}

// FindLedgers has a mesh learn the layout from the ledgers that the store lists, unless its survey found the directory's leader.
// Any lesser answer proves nothing, since a ledger that was replaced while it was down knows no better.
func (s *Store) FindLedgers(ctx context.Context, ledgers *mesh.Mesh, known layout.Health) error {
	if known.Leader(layout.Directory) != 0 {
		return nil
	}
	posted, err := s.PostedLedgers(ctx)
	var wg sync.WaitGroup
	for _, peer := range posted {
		if !slices.Contains(known.Layout.Nodes, peer) {
			wg.Go(func() { ledgers.Ask(ctx, peer) })
		}
	}
	wg.Wait()
	return err
}

// Reach is Dial for a command, whose config may name only ledgers that have been replaced.
func (c LedgerConfig) Reach(ctx context.Context) (*mesh.Mesh, error) {
	ledgers, err := c.Dial()
	if err != nil {
		return nil, err
	}
	// The machine need have no way to the store, and then the command's own calls say who does not answer.
	known := ledgers.Survey(ctx)
	if isLeftBehind(known) {
		ledgers.Close()
		return nil, ErrRotated
	}
	if known.Leader(layout.Directory) == 0 {
		if store, err := c.OpenStore(); err == nil {
			_ = store.FindLedgers(ctx, ledgers, known)
		}
	}
	return ledgers, nil
}

// PostLedgers makes the store list these ledgers, and their life. It writes nothing if the store does already.
func (s *Store) PostLedgers(ctx context.Context, ledgers []layout.Node, life rollcall.Life) error {
	posted, err := s.signpost(ctx)
	if err != nil || slices.Equal(posted.Ledgers, ledgers) && posted.Life == life {
		return err
	}
	text, err := json.Marshal(signpost{signpostFormat, ledgers, life})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, signpostTimeout)
	defer cancel()
	return s.write(ctx, s.key("ledgers"), string(text))
}
