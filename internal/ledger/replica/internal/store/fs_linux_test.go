package store

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"
	"unsafe"
)

// sectored refuses what the kernel refuses of direct writes to a disk with sectors of that size.
type sectored struct {
	File
	sector int
}

func (f sectored) WriteAt(p []byte, offset int64) (int, error) {
	if (len(p)|int(offset)|int(uintptr(unsafe.Pointer(&p[0]))))%f.sector != 0 {
		return 0, syscall.EINVAL
	}
	return f.File.WriteAt(p, offset)
}

func TestDirectWritesSuitLargeSectors(t *testing.T) {
	for _, sector := range []int{4 << 10, 16 << 10, 64 << 10} {
		plain, err := Dir(t.TempDir()).Create("log")
		if err != nil {
			t.Fatal(err)
		}
		file, random := &directFile{File: sectored{plain, sector}, block: sector}, rand.New(rand.NewPCG(1, 2))
		var want []byte
		for i := range 100 {
			next := bytes.Repeat([]byte{byte(i + 1)}, 1+random.IntN(1<<random.IntN(18)))
			if _, err := file.WriteAt(next, int64(len(want))); err != nil {
				t.Fatalf("sectors of %d: %v", sector, err)
			}
			want = append(want, next...)
		}
		got := make([]byte, len(want))
		if _, err := file.ReadAt(got, 0); err != nil || !bytes.Equal(got, want) || file.Close() != nil {
			t.Errorf("sectors of %d: the file differs from what was appended: %v", sector, err)
		}
	}
}
