package datacache

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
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

func (s *source) get(_ context.Context, kind pack.Kind, hash ident.Hash) ([]byte, error) {
	if kind == pack.DataParts {
		if s.sent == s.cutAt {
			return nil, errCut
		}
		s.sent++
	}
	return s.blobs[hash], nil
}

func TestOnlyWhatIsLackingOrDamagedIsFetched(t *testing.T) {
	for _, size := range []int{3 * spec.DataPartBytes, 2*spec.DataPartBytes + 5} {
		cache, s := Cache{t.TempDir(), DefaultLimit}, newSource(1, size)
		s.cutAt = 2
		if err := cache.Fetch(t.Context(), s.Data, nil, s.get); !errors.Is(err, errCut) {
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
			file := must(os.OpenFile(cache.Path(s.Data), os.O_RDWR, 0))
			step.damage(file)
			must(0, errors.Join(file.Close(), cache.Fetch(t.Context(), s.Data, nil, s.get)))
			if s.sent != step.sent || !bytes.Equal(must(os.ReadFile(cache.Path(s.Data))), s.content) {
				t.Fatalf("step %d: %d parts were sent, or the file is wrong", i, s.sent)
			}
		}
	}
}

func TestAFalseNameCannotSpoilAnotherJobsData(t *testing.T) {
	cache, s := Cache{t.TempDir(), DefaultLimit}, newSource(1, 1000)
	must(0, cache.Fetch(t.Context(), s.Data, nil, s.get))
	for _, lie := range []spec.Data{{SHA256: s.SHA256, Bytes: 999, Index: s.Index}, {Bytes: 1000, Index: s.Index}} {
		if err := cache.Fetch(t.Context(), lie, nil, s.get); !errors.Is(err, pack.ErrWrongData) || !bytes.Equal(must(os.ReadFile(cache.Path(s.Data))), s.content) {
			t.Errorf("%d bytes: %v", lie.Bytes, err)
		}
	}
}

func TestTheOldestDataThatIsNotInUseMakesRoom(t *testing.T) {
	cache, a, b, c, d := Cache{t.TempDir(), 3000}, newSource(1, 1000), newSource(2, 1000), newSource(3, 1000), newSource(4, 1000)
	expect := func(want string) {
		t.Helper()
		got := ""
		for i, s := range []*source{a, b, c, d} {
			if _, err := os.Stat(cache.Path(s.Data)); err == nil {
				got += string(rune('a' + i))
			}
		}
		if got != want {
			t.Fatalf("it has %q, and should have %q", got, want)
		}
	}
	for i, s := range []*source{a, b, c} {
		must(0, errors.Join(cache.Fetch(t.Context(), s.Data, nil, s.get), os.Chtimes(cache.Path(s.Data), time.Time{}, time.Unix(int64(i+1), 0))))
	}
	must(0, cache.Fetch(t.Context(), d.Data, []spec.Data{a.Data}, d.get))
	expect("acd")
	if large := newSource(5, 2001); !errors.Is(cache.Fetch(t.Context(), large.Data, []spec.Data{a.Data}, large.get), ErrNoRoom) {
		t.Error("it passed its limit")
	}
	expect("acd")
	cache.Limit = 1000
	must(0, cache.MakeRoom(spec.Data{}, nil))
	expect("d")
}
