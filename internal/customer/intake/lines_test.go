package intake

import (
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"capline/internal/base/must"
)

// It measures the whole process, so it is not parallel.
func TestAHugeLineIsNotReadBesideGarbage(t *testing.T) {
	const garbage = 200 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	file := strings.NewReader(strings.Repeat("a", 2*hugeBytes))
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	runtime.KeepAlive(make([]byte, garbage))
	line := must.Get(newLineReader(file, 0).next())
	if runtime.ReadMemStats(&after); len(line) != 2*hugeBytes || after.HeapAlloc > before.HeapAlloc+garbage/2 {
		t.Errorf("a line of %d bytes took the heap from %d to %d", len(line), before.HeapAlloc, after.HeapAlloc)
	}
}
