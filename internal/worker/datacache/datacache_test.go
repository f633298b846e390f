package datacache

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var errCut = errors.New("cut off")

// A source serves one file, and breaks off after so many parts.
type source struct {
	sync.Mutex
	spec.Data
	content     []byte
	blobs       map[ident.Hash][]byte
	sent, cutAt int
}

func newSource(seed byte, size int) *source {
	s := &source{content: make([]byte, size), cutAt: -1}
	must(rand.NewChaCha8([32]byte{seed}).Read(s.content))
	data, index, _ := pack.IndexData(bytes.NewReader(s.content))
	s.Data, s.blobs = data, map[ident.Hash][]byte{ident.Hash(data.Index): index.Encode()}
	for number, hash := range index {
		offset, size := data.Part(number)
		s.blobs[hash] = s.content[offset:][:size]
	}
	return s
}

func (s *source) get(_ context.Context, kind pack.Kind, hash ident.Hash, to Place) (int64, error) {
	s.Lock()
	defer s.Unlock()
	if kind == pack.DataParts {
		if s.sent == s.cutAt {
			return 0, errCut
		}
		s.sent++
	}
	wrote, err := to.WriteAt(s.blobs[hash], 0)
	return int64(wrote), err
}

func use(cache *Cache, d spec.Data, get Get) error {
	ctx, release := context.WithCancel(context.Background())
	defer release()
	_, err := cache.Hold(ctx, d, get)
	return err
}

func TestOnlyWhatIsLackingOrDamagedIsFetched(t *testing.T) {
	for _, size := range []int{3 * spec.DataPartBytes, 2*spec.DataPartBytes + 5} {
		cache, s := &Cache{Dir: t.TempDir(), Limit: DefaultLimit}, newSource(1, size)
		s.cutAt = 2
		if err := use(cache, s.Data, s.get); !errors.Is(err, errCut) {
			t.Fatal(err)
		}
		s.cutAt = -1
		for i, step := range []struct {
			damage func(*os.File)
			sent   int
		}{
			{func(*os.File) {}, 3},
			{func(*os.File) {}, 3},
			{func(f *os.File) { must(f.WriteAt([]byte("rot"), 77)) }, 4},
			{func(f *os.File) { must(f.WriteAt([]byte("more"), int64(size))) }, 4},
			{func(f *os.File) { must(0, f.Truncate(int64(size-1))) }, 5},
		} {
			file := must(os.OpenFile(filepath.Join(cache.Dir, nameOf(s.Data)), os.O_RDWR, 0))
			step.damage(file)
			must(0, errors.Join(file.Close(), use(cache, s.Data, s.get)))
			if s.sent != step.sent || !bytes.Equal(must(os.ReadFile(filepath.Join(cache.Dir, nameOf(s.Data)))), s.content) {
				t.Fatalf("step %d: %d parts were sent, or the file is wrong", i, s.sent)
			}
		}
	}
}

func TestAFalseNameCannotSpoilAnotherJobsData(t *testing.T) {
	cache, s := &Cache{Dir: t.TempDir(), Limit: DefaultLimit}, newSource(1, 1000)
	must(0, use(cache, s.Data, s.get))
	for _, lie := range []spec.Data{{SHA256: s.SHA256, Bytes: 999, Index: s.Index}, {Bytes: 1001, Index: s.Index}} {
		if err := use(cache, lie, s.get); !errors.Is(err, pack.ErrWrongData) || !bytes.Equal(must(os.ReadFile(filepath.Join(cache.Dir, nameOf(s.Data)))), s.content) {
			t.Errorf("%d bytes: %v", lie.Bytes, err)
		}
	}
	if !cache.Intact(s.Data) {
		t.Error("the file was written")
	}
}

func TestAPartThatIsTooLongStaysOutOfTheNext(t *testing.T) {
	cache, s := &Cache{Dir: t.TempDir(), Limit: DefaultLimit}, newSource(1, spec.DataPartBytes+5)
	path := filepath.Join(cache.Dir, nameOf(s.Data))
	must(0, os.WriteFile(path, append(make([]byte, spec.DataPartBytes), s.content[spec.DataPartBytes:]...), 0o600))
	err := use(cache, s.Data, func(ctx context.Context, kind pack.Kind, hash ident.Hash, to Place) (int64, error) {
		if kind == pack.DataIndexes {
			return s.get(ctx, kind, hash, to)
		}
		must(to.WriteAt(make([]byte, spec.DataPartBytes+100), 0))
		return 0, errCut
	})
	if tail := must(os.ReadFile(path))[spec.DataPartBytes:]; !errors.Is(err, errCut) || !bytes.Equal(tail, s.content[spec.DataPartBytes:]) {
		t.Errorf("it got %v, and the file ends in %x", err, tail)
	}
}

func TestTheOldestDataThatIsNotInUseMakesRoom(t *testing.T) {
	cache, a, b, c, d := &Cache{Dir: t.TempDir(), Limit: 3000}, newSource(1, 1000), newSource(2, 1000), newSource(3, 1000), newSource(4, 1000)
	expect := func(want string) {
		t.Helper()
		got := ""
		for i, s := range []*source{a, b, c, d} {
			if _, err := os.Stat(filepath.Join(cache.Dir, nameOf(s.Data))); err == nil {
				got += string(rune('a' + i))
			}
		}
		if got != want {
			t.Fatalf("it has %q, and should have %q", got, want)
		}
	}
	for i, s := range []*source{a, b, c} {
		must(0, errors.Join(use(cache, s.Data, s.get), os.Chtimes(filepath.Join(cache.Dir, nameOf(s.Data)), time.Time{}, time.Unix(int64(i+1), 0))))
	}
	holding, release := context.WithCancel(t.Context())
	must(0, os.Chtimes(must(cache.Hold(holding, a.Data, a.get)), time.Time{}, time.Unix(1, 0)))
	must(0, use(cache, d.Data, d.get))
	expect("acd")
	if large := newSource(5, 2001); !errors.Is(use(cache, large.Data, large.get), ErrNoRoom) {
		t.Error("it passed its limit")
	}
	expect("acd")
	release()
	cache.Limit = 1000
	must(0, cache.Trim())
	expect("d")
}

func TestAnIntactFileIsReadAgainOnlyOnceItIsDoubted(t *testing.T) {
	cache, s := &Cache{Dir: t.TempDir(), Limit: DefaultLimit}, newSource(1, 1000)
	path := must(cache.Hold(t.Context(), s.Data, s.get))
	checkedAt := must(os.Stat(path)).ModTime()
	must(0, errors.Join(os.WriteFile(path, make([]byte, 1000), 0o600), os.Chtimes(path, time.Time{}, checkedAt)))
	if must(0, use(cache, s.Data, s.get)); s.sent != 1 {
		t.Error("it was read again for the next job")
	}
	cache.Doubt(s.Data)
	if must(0, use(cache, s.Data, s.get)); !bytes.Equal(must(os.ReadFile(path)), s.content) {
		t.Error("it was not mended")
	}
}

func TestAFileThatChangesDuringItsDownloadIsNotTakenForRight(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"replaced": func(path string) error {
			return errors.Join(os.WriteFile(path+"~", make([]byte, spec.DataPartBytes+5), 0o600), os.Rename(path+"~", path))
		},
	} {
		cache, s := &Cache{Dir: t.TempDir(), Limit: DefaultLimit}, newSource(1, spec.DataPartBytes+5)
		path := filepath.Join(cache.Dir, nameOf(s.Data))
		must(0, os.WriteFile(path, s.content[:spec.DataPartBytes], 0o600))
		err := use(cache, s.Data, func(ctx context.Context, kind pack.Kind, hash ident.Hash, to Place) (int64, error) {
			if err := change(path); err != nil { // Windows replaces no file that is open.
				return 0, err
			}
			return s.get(ctx, kind, hash, to)
		})
		if err == nil || cache.Intact(s.Data) {
			t.Errorf("a file that was %s is taken for right", name)
		}
		if must(0, use(cache, s.Data, s.get)); !bytes.Equal(must(os.ReadFile(path)), s.content) {
			t.Errorf("a file that was %s is not mended", name)
		}
	}
}

func TestAJobThatGivesDataAnotherNameLeavesItsFileUntouched(t *testing.T) {
	cache, s := &Cache{Dir: t.TempDir(), Limit: DefaultLimit}, newSource(1, 1000)
	must(cache.Hold(t.Context(), s.Data, s.get))
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 2000 {
			must(0, use(cache, spec.Data{Bytes: s.Bytes, Index: s.Index}, s.get))
		}
	}()
	defer func() { <-done }()
	for cache.Intact(s.Data) {
		select {
		case <-done:
			return
		default:
		}
	}
	t.Error("the first job's tasks would be given up")
}
