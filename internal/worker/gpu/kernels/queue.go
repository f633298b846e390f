// Package kernels does the operations of package workspace on a GPU, with the bits that a processor gives.
//
// It trusts its arguments, so the rules of package tensorop must come first. It knows nothing of seats or of comparing.
// Kernels follow the portable loops of package vector step for step. journal/gpu-kernels.md has the reasons for their shapes.
package kernels

import (
	"cmp"
	"encoding/binary"
	"math"

	"capline/internal/worker/gpu/ptx"
	"capline/internal/worker/tensorhost/vector"
)

// A Device is a cuda.Device, or the simulator.
type Device interface {
	Alloc(bytes int64) (uint64, error)
	Free(at uint64)
	Clear(at uint64, bytes int64)
	Copy(to, from uint64, bytes int64)
	Upload(at uint64, from []byte)
	Download(to []byte, at uint64)
	Compile(text string) (kernel uint64, _ error)
	Launch(kernel uint64, grid [3]int, threads int, arguments []uint64)
	Wait() error
}

// A Queue gathers work for a device, and does it at each Flush. So all that the work reads from the host crosses the bus
// in one copy, and all that it gives back in another. After a failure it does nothing. It is for one goroutine.
type Queue struct {
	// Around, if set, is called to do each flush's work on the device.
	Around func(work func())

	device     Device
	arch       ptx.Arch
	processors int
	compiled   map[kernel]compiled

	// The inbox on the device will get the bytes of sent. The outbox holds fetchedBytes, for the landings.
	inbox, outbox uint64
	sent          []byte
	fetchedBytes  int
	received      []byte
	landings      []landing
	spares        [spareKinds]spare

	pending []func()
	// work is what the pending launches cost, in products of bytes.
	work    int64
	failure error
}

type compiled struct {
	handle  uint64
	threads int
}

// A landing is where the numbers at a place in the outbox go.
type landing struct {
	to []float32
	at int
}

// boxBytes holds any row, and beside it the table of any step.
const boxBytes = 2 * 4 * maxWidth

// NewQueue takes a device of a compute capability, times ten, which has so many multiprocessors.
func NewQueue(device Device, capability, processors int) (*Queue, error) {
	q := &Queue{device: device, arch: ptx.Turing, processors: processors, compiled: map[kernel]compiled{}, received: make([]byte, boxBytes)}
	if capability >= int(ptx.Ampere) {
		q.arch = ptx.Ampere
	}
	boxes, err := device.Alloc(2 * boxBytes)
	q.inbox, q.outbox = boxes, boxes+boxBytes
	return q, err
}

func (q *Queue) fail(err error) { q.failure = cmp.Or(q.failure, err) }

// Flush returns once all work is done, and all fetched numbers have landed.
func (q *Queue) Flush() error {
	if q.failure == nil && len(q.pending) > 0 {
		if q.Around != nil {
			q.Around(q.runPending)
		} else {
			q.runPending()
		}
	}
	for _, l := range q.landings {
		copy(vector.View[byte](l.to), q.received[l.at:])
	}
	q.sent, q.pending, q.landings, q.fetchedBytes, q.work = q.sent[:0], q.pending[:0], q.landings[:0], 0, 0
	return q.failure
}

func (q *Queue) runPending() {
	q.device.Upload(q.inbox, q.sent)
	for _, do := range q.pending {
		do()
	}
	q.device.Download(q.received[:q.fetchedBytes], q.outbox)
	q.fail(q.device.Wait())
}

// makeRoom flushes unless the boxes have room for so many more bytes.
func (q *Queue) makeRoom(sent, fetched int) {
	if len(q.sent)+sent > boxBytes || q.fetchedBytes+fetched > boxBytes {
		_ = q.Flush() // The next one fails too.
	}
}

// Clear writes zeros.
func (q *Queue) Clear(at uint64, bytes int64) {
	q.pending = append(q.pending, func() { q.device.Clear(at, bytes) })
}

// Copy copies bytes within the device.
func (q *Queue) Copy(to, from uint64, bytes int64) {
	q.pending = append(q.pending, func() { q.device.Copy(to, from, bytes) })
}

// The uses of scratch memory. What a kernel leaves there lasts until the next step.
const (
	forRounded = iota
	forScales
	forPlaces
	forGroups
	forMatrix
	forUpMatrix
	spareKinds
)

type spare struct {
	at    uint64
	bytes int
}

// spare returns scratch memory of at least a size.
func (q *Queue) spare(use, bytes int) uint64 {
	s := &q.spares[use]
	if s.bytes >= bytes {
		return s.at
	}
	if outgrown := s.at; outgrown != 0 {
		q.pending = append(q.pending, func() { q.device.Free(outgrown) })
		_ = q.Flush() // The next one fails too.
	}
	at, err := q.device.Alloc(int64(bytes))
	q.fail(err)
	*s = spare{at, bytes}
	return at
}

// A kernel is written and compiled when it is first used. Its fields are its constants.
type kernel interface {
	write(k *ptx.Kernel)
	// launch has it do its share of a step.
	launch(q *Queue, s *Step)
}

// start launches a kernel on a step's parts, whose table is its first argument.
// The others are integers, addresses and floats.
func (q *Queue) start(which kernel, parts []Part, grid [3]int, arguments ...any) {
	if q.failure != nil {
		return
	}
	c, known := q.compiled[which]
	if !known {
		k := &ptx.Kernel{Arch: q.arch}
		which.write(k)
		handle, err := q.device.Compile(k.Text())
		q.fail(err)
		c = compiled{handle, k.Threads}
		q.compiled[which] = c
	}
	words := append(make([]uint64, 0, 1+len(arguments)), q.sendTable(parts))
	for _, argument := range arguments {
		switch a := argument.(type) {
		case int:
			words = append(words, uint64(a))
		case float32:
			words = append(words, uint64(math.Float32bits(a)))
		default:
			words = append(words, a.(uint64))
		}
	}
	q.pending = append(q.pending, func() { q.device.Launch(c.handle, grid, c.threads, words) })
}

// entryBytes is the size of a part in a table, which openPart reads.
const entryBytes = 64

func (q *Queue) sendTable(parts []Part) (at uint64) {
	q.makeRoom(entryBytes*len(parts), 0)
	at, first := q.inbox+uint64(len(q.sent)), 0
	for i := range parts {
		p := &parts[i]
		for _, address := range [...]uint64{p.To.At, p.From.At, p.Second.At, p.Third.At} {
			q.sent = binary.LittleEndian.AppendUint64(q.sent, address)
		}
		for _, word := range [...]int{4 * p.To.Pitch, 4 * p.From.Pitch, 4 * p.Second.Pitch, 4 * p.Third.Pitch, p.To.Count, p.others(), p.Position, first} {
			q.sent = binary.LittleEndian.AppendUint32(q.sent, uint32(word))
		}
		first += p.To.Count
	}
	return at
}
