package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"capline/internal/lab/functiontest"
)

func withData(t *testing.T, start string, size int) (Options, []byte) {
	data, options := make([]byte, size), Options{MemoryLimit: 16 << 20, DataPath: filepath.Join(t.TempDir(), "data"), DataBytes: int64(size)}
	must(rand.NewChaCha8([32]byte{}).Read(data))
	copy(data, start)
	must(0, os.WriteFile(options.DataPath, data, 0o400))
	return options, data
}

func TestDataIsApartFromTheLimitAndNoWriteToItLasts(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5, 20<<20 + 12345} {
		options, data := withData(t, "", size)
		m, want := open(t, functiontest.Reactor(t, functiontest.Reader), options), fmt.Sprintf("read %d\n", crc32.ChecksumIEEE(data))
		for range 2 {
			if got := must(run(t.Context(), m, "read")); got != want {
				t.Fatalf("%d bytes: got %q, want %q", size, got, want)
			}
			if got := must(run(t.Context(), m, "write", "read")); got[len(got)-len(want):] == want {
				t.Fatalf("%d bytes: the write did nothing", size)
			}
		}
		if !bytes.Equal(must(os.ReadFile(options.DataPath)), data) {
			t.Error("the file has changed")
		}
	}
}

func TestImagesUndoWritesToData(t *testing.T) {
	const limit, size, start = 8 << 20, 6 << 20, 3 * wasmPage
	options, _ := withData(t, "", 3<<20+100)
	for name, makeImage := range map[string]func([]byte, int, placedData) image{"this system's": newImage, "copied": newCopiedImage} {
		space, data := must(reserve(limit)), must(openData(options.DataPath, int(options.DataBytes)))
		copy(space, bytes.Repeat([]byte{7}, size))
		data.wanted = true
		must(0, data.place(space, start))
		want, kept, random := bytes.Clone(space), makeImage(space, size, data.placed), rand.New(rand.NewPCG(1, 2))
		for round := range 30 {
			for range 1 + round%3 {
				space[random.IntN(limit)]++
			}
			if err := kept.restore(limit, someWarm(random, size)); err != nil || !bytes.Equal(space, want) {
				t.Fatalf("%s image, round %d: %v", name, round, err)
			}
		}
		closeAll(data.file)
	}
}

func TestAModuleThatMisusesDataIsRefusedByName(t *testing.T) {
	t.Parallel()
	reader := functiontest.Reactor(t, functiontest.Reader)
	for start, test := range map[string]struct {
		wasm []byte
		want error
	}{
		"scribble": {reader, errDataChanged},
		"askew":    {reader, errDataMisread},
		"none":     {reader, errDataMissing},
		"unread":   {functiontest.Tiny{Export: "run"}.Assemble(), errDataUnread},
	} {
		t.Run(start, func(t *testing.T) {
			t.Parallel()
			options, _ := withData(t, start, 1<<20)
			if start == "none" {
				options = usual
			}
			_, err := new(Pool).Open(t.Context(), test.wasm, options, patience)
			if !errors.Is(err, ErrBadModule) || !bytes.HasPrefix([]byte(err.Error()), []byte(test.want.Error())) {
				t.Errorf("got %v", err)
			}
		})
	}
}
