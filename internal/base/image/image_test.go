package image_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"capline/internal/base/image"
)

const header = "sample 1\n"

type sample struct {
	number  int64
	flag    bool
	fixed   [2]byte
	frozen  []byte
	mutable []byte
	table   []uint32
	growing []uint32
	nested  map[uint32][]uint64
	name    string
}

func (s *sample) visit(im *image.Image) {
	image.Int(im, &s.number)
	image.Bools(im, &s.flag)
	im.Fixed(s.fixed[:])
	image.Frozen(im, &s.frozen)
	image.Bytes(im, &s.mutable)
	image.Table(im, &s.table, image.Int)
	image.Growing(im, &s.growing, image.Int)
	image.Map(im, &s.nested, func(im *image.Image, list *[]uint64) { image.Slice(im, list, image.Int) })
	image.JSON(im, &s.name)
}

func newSample(size int) *sample {
	s := &sample{-5, true, [2]byte{1, 2}, bytes.Repeat([]byte{3}, size), []byte{4}, nil, []uint32{6}, map[uint32][]uint64{9: {1}, 2: {1 << 63}, 5: nil}, "é"}
	for i := range size {
		s.table = append(s.table, uint32(i))
		s.nested[9] = append(s.nested[9], uint64(i))
	}
	return s
}

func save(t testing.TB, write func(io.Writer) error) []byte {
	var buf bytes.Buffer
	if err := write(&buf); err != nil {
		t.Fatal(err)
	}
	return buf.Bytes()
}

func load(data []byte) (*sample, error) {
	s := new(sample)
	return s, image.Load(bytes.NewReader(data), header, s.visit)
}

func TestWhatLoadsIsTheStateAtTheCaptureAndNotAtTheWrite(t *testing.T) {
	for _, size := range []int{1, 300_000} {
		s := newSample(size)
		write := image.Capture(header, s.visit)
		s.number, s.fixed[0], s.mutable[0], s.table[0], s.nested[9][0] = 0, 0, 0, 7, 0
		s.growing = append(s.growing, 8)
		data := save(t, write)
		if loaded, err := load(data); err != nil || !reflect.DeepEqual(loaded, newSample(size)) {
			t.Fatalf("a sample of size %d loads differently: %v", size, err)
		}
		if !bytes.Equal(data, save(t, image.Capture(header, newSample(size).visit))) {
			t.Fatal("equal states are saved as different bytes")
		}
	}
}

func TestAStreamThatIsCutExtendedDamagedOrOfAnotherVersionIsRefused(t *testing.T) {
	data := save(t, image.Capture(header, newSample(3).visit))
	for n := range data {
		if _, err := load(data[:n]); err == nil {
			t.Fatalf("the first %d bytes load", n)
		}
	}
	if _, err := load(append(bytes.Clone(data), 0)); err == nil {
		t.Error("a byte after the end is ignored")
	}
	if _, err := load(bytes.Replace(data, []byte("1"), []byte("2"), 1)); err == nil || !strings.Contains(err.Error(), "sample 2") {
		t.Errorf("another version gives %v", err)
	}
	damage := errors.New("the checksum is wrong")
	if err := image.Load(io.MultiReader(bytes.NewReader(data), iotest.ErrReader(damage)), header, new(sample).visit); !errors.Is(err, damage) {
		t.Errorf("damage that shows only at the end gives %v", err)
	}
}

func TestAFailedWriteIsReported(t *testing.T) {
	reader, writer := io.Pipe()
	full := errors.New("the disk is full")
	reader.CloseWithError(full)
	if err := image.Capture(header, newSample(300_000).visit)(writer); !errors.Is(err, full) {
		t.Fatalf("the write gives %v", err)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(save(f, image.Capture(header, newSample(3).visit)))
	// Counts that the data does not bear out must not be allocated.
	f.Add(binary.AppendUvarint([]byte(header+"\x00\x00ab"), 1<<50))
	f.Add(binary.AppendUvarint([]byte(header+"\x00\x00ab\x00\x00"), 1<<50))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := load(data); err == nil {
			if again, err := load(save(t, image.Capture(header, s.visit))); err != nil || !reflect.DeepEqual(again, s) {
				t.Fatalf("%+v is saved and loaded as %+v, %v", s, again, err)
			}
		}
	})
}
