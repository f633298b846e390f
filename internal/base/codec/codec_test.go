package codec_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"capline/internal/base/codec"
)

type message struct {
	small uint8
	large uint64
	flag  bool
	text  []byte
	list  []uint32
	tail  [2]byte
}

func (m message) encode() []byte {
	b := codec.AppendBool(codec.AppendUint(codec.AppendUint(nil, m.small), m.large), m.flag)
	return append(codec.AppendList(codec.AppendBytes(b, m.text), m.list), m.tail[:]...)
}

func decode(data []byte) (message, error) {
	r := codec.NewReader(data)
	m := message{small: codec.Uint[uint8](&r), large: codec.Uint[uint64](&r), flag: r.Bool(), text: r.Bytes(4), list: codec.List[uint32](&r, nil, 3)}
	r.Fill(m.tail[:])
	return m, r.Done()
}

var largest = message{255, 1<<64 - 1, true, []byte("four"), []uint32{0, 128, 1<<32 - 1}, [2]byte{1, 2}}

func TestValuesAtTheirLimitsReadBack(t *testing.T) {
	if m, err := decode(largest.encode()); err != nil || !reflect.DeepEqual(m, largest) {
		t.Fatalf("%+v, %v", m, err)
	}
}

func TestInputThatIsCutExtendedOrOutOfRangeIsMalformed(t *testing.T) {
	whole := largest.encode()
	bad := [][]byte{
		append(largest.encode(), 0),
		append(codec.AppendUint(nil, uint64(256)), whole[2:]...),
		message{text: []byte("five!")}.encode(),
		message{list: make([]uint32, 4)}.encode(),
		bytes.Repeat([]byte{0xff}, 20),
	}
	for n := range whole {
		bad = append(bad, whole[:n])
	}
	for _, data := range bad {
		if _, err := decode(data); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%x gives %v", data, err)
		}
	}
}

func TestACountBeyondTheInputIsRefusedAndNothingIsReadAfterIt(t *testing.T) {
	r := codec.NewReader(append(codec.AppendLen(nil, 1000), 1, 2, 3))
	if r.Len(1<<30) != 0 || codec.Uint[uint8](&r) != 0 || r.More() || r.Err() == nil {
		t.Fatal("the reader went on")
	}
}

func TestAppendingToAFieldLeavesTheInputAlone(t *testing.T) {
	data := largest.encode()
	m, _ := decode(data)
	if longer := append(m.text, 0xee); !bytes.Equal(data, largest.encode()) {
		t.Fatalf("%q overwrote the input", longer)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(largest.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := decode(data); err == nil {
			if again, err := decode(m.encode()); err != nil || !reflect.DeepEqual(again, m) {
				t.Fatalf("%+v is written and read as %+v, %v", m, again, err)
			}
		}
	})
}
