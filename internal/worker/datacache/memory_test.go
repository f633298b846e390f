package datacache

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"capline/internal/lab/knownbugs"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

func TestSeveralDownloadsHoldNoMorePartsThanOne(t *testing.T) {
	var asked atomic.Int64
	s := newSource(1, PartsAtOnce*spec.DataPartBytes)
	synctest.Test(t, func(t *testing.T) {
		slow := func(ctx context.Context, kind pack.Kind, hash ident.Hash) ([]byte, error) {
			if kind != pack.DataParts {
				return s.get(ctx, kind, hash)
			}
			asked.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		for range 8 {
			go func() { _ = Download(t.Context(), s.Data, make(pack.Index, s.Parts()), slow, nil) }()
		}
		synctest.Wait()
	})
	knownbugs.Expect(t, "downloads-are-outside-memory", asked.Load() > PartsAtOnce, fmt.Sprintf("eight downloads have %d parts on their way", asked.Load()))
}
