// Package tensortrial makes random and hostile trials for back ends of the tensor operations, and states attention in
// integers in its plainest form.
package tensortrial

import (
	"math"
	"math/rand/v2"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// A Trial is a batch that keeps the rules. Its documents have the same steps and widths, on rows of their own number.
// Each ends by fetching all of its workspace, so a stray write shows too.
type Trial struct {
	// Model has no DataPath. Its Start fills the workspace, and some of a cache.
	Model tensorop.Model
	Data  []byte
	Batch []tensorop.Work
}

// Kinds are those that New takes. Store is tried with Recall, and Write and Fetch with all.
var Kinds = []workspace.Kind{
	workspace.Copy, workspace.Lookup, workspace.Add, workspace.Linear, workspace.Gated, workspace.Normalize,
	workspace.Rotate, workspace.Attend, workspace.Recall, workspace.Highest,
}

type maker struct {
	*rand.Rand
	hostile bool
	data    []float32
	shape   workspace.Shape
}

// New makes a trial. A hostile one has NaNs, infinities, subnormal numbers and extremes among its numbers.
func New(seed uint64, kind workspace.Kind, hostile bool) Trial {
	m := &maker{Rand: rand.New(rand.NewPCG(seed, uint64(kind))), hostile: hostile}
	start := document{maker: m}
	plan := m.plan(kind, &start)
	var t Trial
	for seat := range pick(m, 1, 1, 2, 5) {
		d := document{maker: m, next: start.next}
		plan(&d)
		m.shape.Floats = max(m.shape.Floats, uint32(d.next))
		t.Batch = append(t.Batch, tensorop.Work{Seat: 2 * seat, Fresh: true, List: d.list})
	}
	for i := range t.Batch {
		t.Batch[i].Ops = append(t.Batch[i].Ops, workspace.Op{Step: workspace.Step{Kind: workspace.Fetch}, From: workspace.Dense(0, 1, int(m.shape.Floats))})
	}
	t.Data = vector.View[byte](m.data)
	t.Model = tensorop.Model{Bounds: tensorop.Bounds{Shape: m.shape, DataSize: uint64(len(t.Data))}, Start: []tensorop.List{start.list}}
	return t
}

func pick[T any](m *maker, choices ...T) T { return choices[m.IntN(len(choices))] }

var awkward = []uint32{0, 1 << 31, 1, 1<<31 | 77, 0x007fffff, 0x00800000, 0x7f7fffff, 0xff7fffff, 0x7f800000, 0xff800000, 0x7fc00000, 0xffc00001, 0x7f800001}

// floats are of one rough size. If the trial is hostile, none, a few or many are awkward.
func (m *maker) floats(count int) []float32 {
	size, odds := pick(m, 0.1, 1, 1, 4), 0.0
	if m.hostile {
		size, odds = pick(m, 1, 1, 1, 300, 1e-7, 1e-20, 1e-39, 5e8, 1e19, 1e38), pick(m, 0, 0.5/float64(count), 3/float64(count), 0.1)
	}
	numbers := make([]float32, count)
	for i := range numbers {
		numbers[i] = float32(float64(m.bell()) * size)
		if m.Float64() < odds {
			numbers[i] = math.Float32frombits(pick(m, awkward...))
		}
	}
	return numbers
}

// bell is about normal. It is made of integers, so that a trial is the same on every architecture.
func (m *maker) bell() float32 {
	bits := m.Uint64()
	return float32(int(int16(bits))+int(int16(bits>>16))+int(int16(bits>>32))) / (1 << 15)
}

// weights adds numbers to the data, and returns their offset.
func (m *maker) weights(count int) uint64 {
	m.data = append(m.data, make([]float32, pick(m, 0, 1, 3, 16-len(m.data)%16))...)
	at := 4 * len(m.data)
	m.data = append(m.data, m.floats(count)...)
	return uint64(at)
}

// matrix has floats throughout, since any bytes are weights.
func (m *maker) matrix(like tensor.Matrix, inputs, outputs int) tensor.Matrix {
	like.Offset = m.weights(int(like.Bytes(inputs, outputs) / 4))
	return like
}

// A document records operations, on rows that it places one after another.
type document struct {
	*maker
	workspace.Imports
	next int
	list tensorop.List
}

func (d *document) Do(op *workspace.Op) { d.list.Ops = append(d.list.Ops, *op) }

func (d *document) host() *workspace.Host { return &workspace.Host{Imports: d} }

func (d *document) place(count, width int) workspace.Rows {
	rows := workspace.Dense(d.next+pick(d.maker, 0, 1, 3, 16-d.next%16), count, width)
	rows.Pitch += pick[uint32](d.maker, 0, 0, 1, 16)
	d.next = int(rows.At + rows.Count*rows.Pitch)
	return rows
}

func (d *document) write(count, width int, numbers []float32) workspace.Rows {
	rows := d.place(count, width)
	d.Do(&workspace.Op{Step: workspace.Step{Kind: workspace.Write}, To: rows})
	d.list.Written = append(d.list.Written, numbers...)
	return rows
}

func (d *document) filled(count, width int) workspace.Rows {
	return d.write(count, width, d.floats(count*width))
}

func (d *document) count() int { return pick(d.maker, 1, 1, 2, 7, 16, 17, 33, 70) }
