package volunteer

import "testing"

func TestGarbageDoesNotGrowWithTheModulesThatAreKept(t *testing.T) {
	for _, live := range []uint64{0, 4 << 20, 100 << 20, 1 << 30} {
		if percent := collectorPercent(live, 0); percent < 1 || percent > 100 || live*uint64(percent)/100 > garbageRoom {
			t.Errorf("a heap of %d MiB may grow by %d%%", live>>20, percent)
		}
	}
}
