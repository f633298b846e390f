package paged

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"capline/internal/base/image"
)

const header = "list 1\n"

// twins are a list and a slice that go through the same changes.
type twins struct {
	list  List[uint32]
	slice []uint32
	rand  *rand.Rand
}

func newTwins(seed uint64, length int) *twins {
	tw := &twins{rand: rand.New(rand.NewPCG(seed, 0))}
	for range length {
		tw.slice = append(tw.slice, tw.rand.Uint32())
	}
	tw.list = Of(length, func(at int) uint32 { return tw.slice[at] })
	return tw
}

// churn shrinks or grows them, often across the end of a page, and changes elements all over.
func (tw *twins) churn() {
	reach := []int{3, 300, pageSize + 1}[tw.rand.IntN(3)]
	length := max(0, len(tw.slice)-tw.rand.IntN(reach))
	if tw.rand.IntN(8) == 0 {
		length -= length % pageSize
	}
	tw.list.Truncate(length)
	tw.slice = tw.slice[:length]
	for range tw.rand.IntN(3 * reach / 2) {
		element := tw.rand.Uint32()
		tw.list.Append(element)
		tw.slice = append(tw.slice, element)
	}
	for range min(len(tw.slice), 500) {
		at := tw.rand.IntN(len(tw.slice))
		*tw.list.At(at)++
		tw.slice[at]++
	}
}

func (l *List[T]) elements() (all []T) {
	for first, page := range l.Pages() {
		all = append(all[:first], page...)
	}
	return all
}

func visitor(l *List[uint32]) func(*image.Image) {
	return func(im *image.Image) { l.Visit(im, image.Int) }
}

func save(t *testing.T, write func(io.Writer) error) []byte {
	var buf bytes.Buffer
	if err := write(&buf); err != nil {
		t.Error(err)
	}
	return buf.Bytes()
}

func (tw *twins) savedSlice(t *testing.T) []byte {
	return save(t, image.Capture(header, func(im *image.Image) { image.Slice(im, &tw.slice, image.Int) }))
}

var lengths = []int{0, 1, pageSize - 1, pageSize, pageSize + 1, 5 * pageSize / 2}

func TestAListBehavesAndLoadsAsASliceDoes(t *testing.T) {
	for seed, length := range lengths {
		tw := newTwins(uint64(seed), length)
		for round := range 60 {
			if round%10 == 9 {
				if err := image.Load(bytes.NewReader(tw.savedSlice(t)), header, visitor(&tw.list)); err != nil {
					t.Fatal(err)
				}
			}
			if tw.list.Len() != len(tw.slice) || !slices.Equal(tw.list.elements(), tw.slice) {
				t.Fatalf("from %d elements, they differ in round %d", length, round)
			}
			for at, want := range tw.slice {
				if got := *tw.list.Peek(at); got != want {
					t.Fatalf("from %d elements, element %d is %d and not %d in round %d", length, at, got, want, round)
				}
			}
			tw.churn()
		}
	}
}

func TestOverlappingSnapshotsEachHaveTheListOfTheirOwnMoment(t *testing.T) {
	for seed, length := range lengths {
		tw := newTwins(uint64(seed), length)
		var writers sync.WaitGroup
		var late []func()
		for round := range 60 {
			want, write := tw.savedSlice(t), image.Capture(header, visitor(&tw.list))
			check := func() {
				if !bytes.Equal(save(t, write), want) {
					t.Errorf("from %d elements, the snapshot of round %d differs", length, round)
				}
			}
			if round%6 == 0 {
				late = append(late, check)
			} else {
				writers.Go(check)
			}
			tw.churn()
		}
		writers.Wait()
		for _, check := range late {
			check()
			tw.churn()
		}
	}
}

func TestAListLetsGoOfASnapshotEvenIfItsWriteFailed(t *testing.T) {
	tw := newTwins(1, 20*pageSize)
	reader, writer := io.Pipe()
	full := errors.New("the disk is full")
	reader.CloseWithError(full)
	write := image.Capture(header, visitor(&tw.list))
	tw.churn()
	if err := write(writer); !errors.Is(err, full) {
		t.Fatalf("the write gives %v", err)
	}
	if tw.churn(); len(tw.list.captures) > 0 {
		t.Error("the list still keeps its changes for the snapshot")
	}
	if err := write(io.Discard); err == nil {
		t.Error("a snapshot that has given up its pages is written again")
	}
}

func TestALengthThatTheDataDoesNotBearOutTakesOnlyAPage(t *testing.T) {
	var l List[uint32]
	err := image.Load(bytes.NewReader(binary.AppendUvarint([]byte(header), 1<<50)), header, visitor(&l))
	if err == nil || l.Len() > pageSize {
		t.Errorf("%d elements were made, and the error is %v", l.Len(), err)
	}
}
