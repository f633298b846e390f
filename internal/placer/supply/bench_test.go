package supply

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"capline/internal/proto/pack"
)

// BenchmarkResident draws from the moving windows of 50 jobs, in 512 MiB of mapped packs.
func BenchmarkResident(b *testing.B) {
	const window = 1024
	for _, recordBytes := range []int{256, 1200, 75_000} {
		f, jobs := newFixture(b, true, 0), make([]storedJob, 50)
		for i := range jobs {
			jobs[i] = f.storeJob(byte(i), uint32(512<<20/len(jobs)/recordBytes), recordBytes, pack.TargetBytes)
			f.deliver(jobs[i], 0)
			f.known(jobs[i].name).readers = 0 // so that no record is ever spent
			f.sweep(jobs[i])
		}
		for _, size := range []int{1, 8} {
			b.Run(fmt.Sprintf("bytes=%d/batch=%d", recordBytes, size), func(b *testing.B) {
				b.SetBytes(int64(size * recordBytes))
				dst, batch, ok := []byte(nil), make([]uint32, size), false
				for turn := 0; b.Loop(); turn++ {
					j, front := &jobs[turn%len(jobs)], turn/len(jobs)*size/2
					for i := range batch {
						batch[i] = uint32(front+16*window-int(window*rand.ExpFloat64())) % j.Groups
					}
					if dst, ok = f.TryAppend(dst[:0], j.name, batch); !ok {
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
