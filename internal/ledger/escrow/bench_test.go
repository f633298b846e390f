package escrow

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"capline/internal/base/must"
)

// BenchmarkCopiesAtOnce times small copies that arrive together, as in a burst of submits. Watch the system time too.
func BenchmarkCopiesAtOnce(b *testing.B) {
	s := must.Get(openShelf(b.TempDir(), "", slog.Default()))
	var copies atomic.Int64
	b.SetParallelism(4)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			d := must.Get(s.draft(b.Context(), fmt.Sprint(copies.Add(1)), strings.NewReader(text)))
			must.Get(0, d.commit())
			d.close()
		}
	})
}
