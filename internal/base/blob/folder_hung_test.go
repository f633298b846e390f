package blob

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
)

func TestNoCallIsAddedToOneThatAHungShareHasKept(t *testing.T) {
	root := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		f := must.Get(openFolder(root)).(folder)
		var probes atomic.Int32
		var remounted atomic.Bool
		answers := make(chan struct{})
		defer close(answers)
		f.mount.probe = func() {
			if probes.Add(1); !remounted.Load() {
				<-answers
			}
		}
		impatient, giveUp := context.WithCancel(t.Context())
		leave := must.Get(f.mount.enter(impatient))
		if err := f.Put(t.Context(), "a/b", strings.NewReader("x"), 1); err != nil || probes.Load() > 0 {
			t.Fatalf("beside a call that is still wanted: %v, after %d probes", err, probes.Load())
		}
		giveUp()
		synctest.Wait()
		for name, call := range map[string]func(context.Context) error{
			"Put":          func(ctx context.Context) error { return f.Put(ctx, "a/c", strings.NewReader("x"), 1) },
			"Create":       func(ctx context.Context) error { return f.Create(ctx, "a/d", nil) },
			"ReadAt":       func(ctx context.Context) error { return f.ReadAt(ctx, "a/b", make([]byte, 1), 0) },
			"Delete":       func(ctx context.Context) error { return f.Delete(ctx, "a/e") },
			"DeletePrefix": func(ctx context.Context) error { return f.DeletePrefix(ctx, "f") },
			"Get":          func(ctx context.Context) error { _, err := f.Get(ctx, "a/none"); return err },
			"Stat":         func(ctx context.Context) error { _, err := f.Stat(ctx, "a/b"); return err },
			"Load":         func(ctx context.Context) error { _, _, err := f.Load(ctx, "cell"); return err },
			"Swap":         func(ctx context.Context) error { _, err := f.Swap(ctx, "cell", "", []byte("x")); return err },
			"List": func(ctx context.Context) (err error) {
				f.List(ctx, "none")(func(_ Info, failure error) bool { err = failure; return false })
				return err
			},
			"Traces": func(ctx context.Context) (err error) {
				f.Traces(ctx, "none")(func(_ string, failure error) bool { err = failure; return false })
				return err
			},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			if err := call(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s went to the share, and gave %v", name, err)
			}
			cancel()
		}
		if time.Sleep(365 * 24 * time.Hour); probes.Load() > 60 {
			t.Errorf("%d probes are waiting after a year", probes.Load())
		}
		remounted.Store(true)
		if _, err := f.Stat(t.Context(), "a/b"); err != nil {
			t.Errorf("once the share is mounted again, and the old mount keeps its calls: %v", err)
		}
		leave()
		before := probes.Load()
		if _, err := f.Stat(t.Context(), "a/b"); err != nil || probes.Load() != before {
			t.Errorf("once that has ended it still probes: %v", err)
		}
	})
}
