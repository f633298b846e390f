package blob

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestABucketIsTrustedForASecondAndOnlyToAdd(t *testing.T) {
	bare, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var verdict error
		ctx, strange := t.Context(), errors.New("another bucket")
		store := GuardBucket(bare, func(context.Context) error { return verdict })
		put := func() error { return store.Put(ctx, "a", strings.NewReader(""), 0) }
		for name, notice := range map[string]func() error{
			"a later write": func() error { time.Sleep(bucketTrust); return put() },
			"a deletion":    func() error { return store.Delete(ctx, "a") },
			"a miss":        func() error { _, err := store.Stat(ctx, "b"); return err },
		} {
			verdict = nil
			first := put()
			verdict = strange
			if err := errors.Join(first, put()); err != nil {
				t.Fatalf("a write just after a check gave %v", err)
			}
			if !errors.Is(notice(), strange) || !errors.Is(put(), strange) {
				t.Errorf("%s, or the write after it, passed", name)
			}
		}
	})
}
