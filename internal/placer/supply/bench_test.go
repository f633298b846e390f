package supply

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"capline/internal/pack"
)

// BenchmarkResident draws uniformly from 512 MiB of mapped packs, which is far more than the CPU's caches hold.
func BenchmarkResident(b *testing.B) {
	for _, recordBytes := range []int{256, 1200, 75_000} {
		f := newFixture(b, true, 0)
		j := f.storeJob(1, uint32(512<<20/recordBytes), recordBytes, pack.TargetBytes)
		for f.Stats().PackLoads < uint64(len(j.manifest.Packs)) {
			f.deliver(j, rand.Uint32N(j.Groups))
		}
		b.Run(fmt.Sprint(recordBytes), func(b *testing.B) {
			b.SetBytes(int64(recordBytes))
			b.ReportAllocs()
			var dst []byte
			for b.Loop() {
				var ok bool
				if dst, ok = f.TryAppend(dst[:0], j.name, []uint32{rand.Uint32N(j.Groups)}); !ok {
					b.Fatal("not resident")
				}
			}
		})
	}
}
