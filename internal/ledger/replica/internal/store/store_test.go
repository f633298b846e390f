package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"capline/internal/ledger/replica/internal/wire"
)

var (
	oneMember = []wire.Member{{Node: 1, Addr: "a"}}
	tinySizes = Sizes{Segment: 120, Cache: 1}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func command(index uint64) []byte { return fmt.Appendf(nil, "command %d", index) }

func write(s *State, term, after uint64, data []byte) {
	prevTerm, _ := s.Log.Term(after)
	appends := []Append{{
		Hard: HardState{Term: term, Commit: after}, Prev: wire.Position{Term: prevTerm, Index: after},
		Entries: []*pb.Entry{{Term: &term, Index: new(after + 1), Data: data}},
	}}
	s.Log.Append(appends[0])
	s.Log.Stored(appends, must(s.Writer.Write(appends)))
}

func newFolder(t testing.TB, sizes Sizes) (Dir, *State) {
	dir := Dir(t.TempDir())
	if err := Create(dir, oneMember, strings.NewReader("state")); err != nil {
		t.Fatal(err)
	}
	s := must(Load(dir, sizes))
	t.Cleanup(func() { _ = s.Writer.Close() })
	return dir, s
}

const lastIndex = 10

// files is a folder in memory, for reading only.
type files struct {
	FS
	names []string
	data  map[string][]byte
}

type memoryFile struct {
	File
	data []byte
}

func (f files) List() ([]string, error)        { return f.names, nil }
func (f files) Open(name string) (File, error) { return memoryFile{data: f.data[name]}, nil }
func (f memoryFile) Size() (int64, error)      { return int64(len(f.data)), nil }
func (f memoryFile) Sync() error               { return nil }
func (f memoryFile) Close() error              { return nil }
func (f memoryFile) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(f.data).ReadAt(p, offset)
}

// sample returns a snapshot and several segments that hold entries up to lastIndex.
func sample(t testing.TB) files {
	dir, s := newFolder(t, tinySizes)
	for index := uint64(2); index <= lastIndex; index++ {
		write(s, 2, index-1, command(index))
	}
	f := files{names: must(dir.List()), data: map[string][]byte{}}
	for _, name := range f.names {
		f.data[name] = must(os.ReadFile(dir.path(name)))
	}
	for _, segment := range s.Log.segments {
		name := segmentName(segment.number)
		f.data[name] = f.data[name][:segment.size]
	}
	return f
}

func checkEntries(t *testing.T, s *State) {
	t.Helper()
	for _, e := range must(s.Log.Entries(s.Log.First(), s.Log.Last().Index+1, 1<<20)) {
		if !bytes.Equal(e.GetData(), command(e.GetIndex())) {
			t.Fatalf("entry %d holds %q", e.GetIndex(), e.GetData())
		}
	}
}

func TestEveryFlippedBitIsNoticedOrCostsOnlyTheLastWrite(t *testing.T) {
	f := sample(t)
	for name, data := range f.data {
		for bit := range 8 * len(data) {
			data[bit/8] ^= 1 << (bit % 8)
			s := must(Read(f, tinySizes))
			checkEntries(t, s)
			if s.Lost == "" && s.Log.Last().Index != lastIndex-1 {
				t.Fatalf("bit %d of %s left a log up to %d, and no sign of damage", bit, name, s.Log.Last().Index)
			}
			data[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestATornTailIsNotDamage(t *testing.T) {
	f := sample(t)
	name := f.names[len(f.names)-2]
	whole := f.data[name]
	for size := range len(whole) {
		for _, zeros := range []int{0, 500} {
			f.data[name] = append(whole[:size:size], make([]byte, zeros)...)
			s := must(Read(f, tinySizes))
			if checkEntries(t, s); s.Lost != "" || s.Log.Last().Index < lastIndex-3 {
				t.Fatalf("cut at %d: a log up to %d, lost because %q", size, s.Log.Last().Index, s.Lost)
			}
		}
	}
}

func TestDamageIsRememberedUntilItIsRepaired(t *testing.T) {
	dir, s := newFolder(t, tinySizes)
	for index := uint64(2); index <= lastIndex; index++ {
		write(s, 2, index-1, command(index))
	}
	if err := errors.Join(s.Writer.Close(), dir.Remove(segmentName(2))); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if s := must(Load(dir, tinySizes)); s.Lost == "" || s.Log.Last().Index != FirstIndex {
			t.Fatalf("with a segment missing: a log up to %d, lost because %q", s.Log.Last().Index, s.Lost)
		}
	}
	if err := MarkRepaired(dir); err != nil || must(Load(dir, tinySizes)).Lost != "" || len(must(dir.List())) != 1 {
		t.Fatal(err, must(dir.List()))
	}
}

func TestWritesOfAnySizeAndOverwritesReadBack(t *testing.T) {
	sizes := Sizes{Segment: 4 << 20, Cache: 1}
	dir, s := newFolder(t, sizes)
	random := rand.NewChaCha8([32]byte{})
	want, term := [][]byte{}, uint64(2)
	for i := range 200 {
		if i%17 == 16 {
			want, term = want[:len(want)-3], term+1
		}
		data := make([]byte, 1+random.Uint64()%(2<<(i%20)))
		_, _ = random.Read(data)
		write(s, term, uint64(len(want))+FirstIndex, data)
		want = append(want, data)
	}
	for _, state := range []*State{s, must(Read(dir, sizes))} {
		entries := must(state.Log.Entries(2, state.Log.Last().Index+1, 1<<30))
		if len(entries) != len(want) || state.Lost != "" {
			t.Fatalf("read %d of %d entries; %s", len(entries), len(want), state.Lost)
		}
		for i, e := range entries {
			if !bytes.Equal(e.GetData(), want[i]) {
				t.Fatalf("entry %d differs", e.GetIndex())
			}
		}
	}
}

func TestAnUnknownVersionIsRefusedNotRepaired(t *testing.T) {
	for name, magic := range map[string]string{segmentName(1): segmentMagic, snapshotName(1): snapshotMagic} {
		f := sample(t)
		f.data[name] = sealFrame(append(append(startFrame(nil), magic...), 2), 0)
		if _, err := Read(f, tinySizes); err == nil || !strings.Contains(err.Error(), "format version 2") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASnapshotCutAtAFrameDoesNotEndCleanly(t *testing.T) {
	dir := Dir(t.TempDir())
	must(SaveSnapshot(dir, "x", Snapshot{}, func(w io.Writer) error {
		_, err := w.Write(make([]byte, chunkSize))
		return err
	}))
	data := must(os.ReadFile(dir.path(snapshotName(0))))
	r := must(ReadSnapshot(bytes.NewReader(data)))
	firstChunkEnd := r.frames.offset + chunkSize
	if state := must(io.ReadAll(r)); len(state) != chunkSize {
		t.Fatalf("read %d bytes", len(state))
	}
	if _, err := io.ReadAll(must(ReadSnapshot(bytes.NewReader(data[:firstChunkEnd])))); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}

// FuzzRead also seals its input as frames, to get past the checksums.
func FuzzRead(f *testing.F) {
	folder := sample(f)
	segment, snapshot := folder.data[segmentName(1)], folder.data[snapshotName(1)]
	f.Add(segment, snapshot, false)
	f.Add([]byte{2, 0, 1, 1, 1, 1, 2, 0, 1, 'x'}, []byte{1, 1, 1, 1, 1, 0, 0}, true)
	f.Fuzz(func(t *testing.T, segment, snapshot []byte, seal bool) {
		if seal {
			head := sealFrame(appendFormat(startFrame(nil), segmentMagic), 0)
			segment = append(head, sealFrame(append(startFrame(nil), segment...), int64(len(head)))...)
			head = sealFrame(append(appendFormat(startFrame(nil), snapshotMagic), snapshot...), 0)
			snapshot = append(head, sealFrame(append(startFrame(nil), lastChunk), int64(len(head)))...)
		}
		s, err := Read(files{
			names: []string{segmentName(1), snapshotName(1)},
			data:  map[string][]byte{segmentName(1): segment, snapshotName(1): snapshot},
		}, tinySizes)
		if err == nil && (!s.Log.Has(s.Snapshot.Position) || s.Hard.Commit > s.Log.Last().Index) {
			t.Fatalf("the log %+v does not fit %+v and %+v", s.Log.Last(), s.Snapshot, s.Hard)
		}
	})
}
