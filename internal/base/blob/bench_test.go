package blob_test

import (
	"bytes"
	"strconv"
	"testing"

	"capline/internal/base/blob"
)

// BenchmarkSmallWrite compares a swap in a folder with an ordinary write of the same value.
func BenchmarkSmallWrite(b *testing.B) {
	store, err := blob.Open(b.TempDir())
	var version blob.Version
	var count int64
	run := func(name string, write func(value []byte) error) {
		b.Run(name, func(b *testing.B) {
			for err == nil && b.Loop() {
				count++
				err = write(strconv.AppendInt(nil, count, 10))
			}
			if err != nil {
				b.Fatal(err)
			}
		})
	}
	run("swap", func(value []byte) (err error) {
		version, err = store.Swap(b.Context(), "marks/a/b/cell", version, value)
		return err
	})
	run("put", func(value []byte) error {
		return store.Put(b.Context(), "marks/a/b/blob", bytes.NewReader(value), int64(len(value)))
	})
}
