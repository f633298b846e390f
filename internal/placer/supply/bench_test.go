package supply

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"capline/internal/proto/pack"
)

// BenchmarkResident draws uniformly from 512 MiB of mapped packs, which is far more than the CPU's caches hold.
func BenchmarkResident(b *testing.B) {
	for _, recordBytes := range []int{256, 1200, 75_000} {
		f := newFixture(b, true, 0)
		j := f.storeJob(1, uint32(512<<20/recordBytes), recordBytes, pack.TargetBytes)
		f.deliver(j, 0)
		f.known(j.name).readers = 0 // so that no record is ever spent
		for f.Stats().PackLoads < uint64(len(j.manifest.Packs)) {
			f.deliver(j, rand.Uint32N(j.Groups))
		}
		for _, size := range []int{1, 8} {
			b.Run(fmt.Sprintf("bytes=%d/hand=%d", recordBytes, size), func(b *testing.B) {
				b.SetBytes(int64(size * recordBytes))
				dst, hand, ok := []byte(nil), make([]uint32, size), false
				for b.Loop() {
					for i := range hand {
						hand[i] = rand.Uint32N(j.Groups)
					}
					if dst, ok = f.TryAppend(dst[:0], j.name, hand); !ok {
						b.Fatal("not resident")
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/record")
			})
		}
	}
}

// BenchmarkBorrowed is both sides of a loan of one record, without the network.
func BenchmarkBorrowed(b *testing.B) {
	f, keepers := newBorrower(b, 0)
	j := f.storeJob(1, 1000, 1200, pack.TargetBytes)
	f.deliverShared(j, 0)
	keepers[0].known(j.name).readers = 0
	var dst []byte
	b.ReportAllocs()
	for b.Loop() {
		var err error
		if dst, err = f.AppendShared(b.Context(), dst[:0], j.name, []uint32{rand.Uint32N(j.Groups)}); err != nil {
			b.Fatal(err)
		}
	}
}
