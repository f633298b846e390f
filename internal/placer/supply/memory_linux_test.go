package supply

import (
	"os"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"capline/internal/proto/pack"
)

func TestOnlyPacksThatTheKernelHoldsAreMappedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, true, 0)
		j := f.storeJob(1, 240, 50<<10, pack.TargetBytes)
		cold := j.manifest.Layouts()[1]
		path, _ := f.packFile(j, 1)
		file, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = file.Close() }()
		if unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) != nil || isCached(path, int(cold.Size)) {
			t.Skip("the temporary folder's files cannot leave memory")
		}
		f.deliver(j, 0)
		synctest.Wait()
		if !f.isResident(j, 239) || f.isResident(j, cold.First) {
			t.Errorf("two of the three packs should be mapped: %+v", f.Stats())
		}
		f.sweep(j)
		if !f.isResident(j, cold.First) {
			t.Error("the cold pack never earned its place")
		}
	})
}
