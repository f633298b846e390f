package setup

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"

	"capline/internal/base/blob"
	"capline/internal/proto/layout"
)

const (
	signpostFormat  = "capline-ledgers/1"
	signpostTimeout = 3 * time.Second
	maxSignpost     = 1 << 20
)

// A signpost in the blob store lists the ledgers, for a server whose config names only ones that have been replaced.
// It is only a hint: whoever follows it still demands the cluster's certificate.
type signpost struct {
	Format  string        `json:"format"`
	Ledgers []layout.Node `json:"ledgers"`
}

// PostedLedgers returns the ledgers that were last posted, if any were.
func (s *Store) PostedLedgers(ctx context.Context) ([]layout.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, signpostTimeout)
	defer cancel()
	stored, err := s.Get(ctx, s.key("ledgers"))
	if errors.Is(err, blob.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = stored.Close() }()
	var posted signpost
	text, err := io.ReadAll(io.LimitReader(stored, maxSignpost))
	if err != nil || decode(text, signpostFormat, &posted) != nil { // A damaged one is as good as none, and is written again.
		return nil, err
	}
	return posted.Ledgers, nil
}

// PostLedgers makes the store list these ledgers. It writes nothing if the store does already.
func (s *Store) PostLedgers(ctx context.Context, ledgers []layout.Node) error {
	posted, err := s.PostedLedgers(ctx)
	if err != nil || slices.Equal(posted, ledgers) {
		return err
	}
	text, err := json.Marshal(signpost{signpostFormat, ledgers})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, signpostTimeout)
	defer cancel()
	return s.write(ctx, s.key("ledgers"), string(text))
}
