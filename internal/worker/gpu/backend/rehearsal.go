package backend

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/gpu/kernels"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// A rehearsal does an operation of the job with the plan that it is about to get, but on random numbers, which the module
// cannot choose. These sizes reach past the first tile and the first chunk of every kernel.
const rehearsedRows, rehearsedKeys, rehearsedOutputs = 67, 131, 3 * tensor.Panel

// rehearse compares a plan with the processor, on plain numbers and then on awkward ones.
func (b *Backend) rehearse(plan kernels.Plan, op workspace.Op) error {
	for _, awkward := range []bool{false, true} {
		e, fits := newExcerpt(rehearsed(used(op), b.model.Shape), b.model.Shape)
		if !fits {
			return Declined{kernels.ErrUnsuited}
		}
		e.invent(numberSource{b.judge.random, awkward})
		outputs, err := b.runExcerpt(e, op.Kind, plan)
		if err != nil {
			return err
		}
		for i := range outputs {
			e.outputs[i].numbers = outputs[i]
		}
		if err := e.compare(b.judge.processor, "a trial"); err != nil {
			return err
		}
	}
	return nil
}

// rehearsed gives an operation the sizes of its rehearsal. Its rows then lie nowhere.
func rehearsed(op workspace.Op, shape workspace.Shape) workspace.Op {
	rows := min(rehearsedRows, maxExcerpt/4/max(1, op.To.Width, op.From.Width))
	switch op.Kind {
	case workspace.Attend:
		return someHeads(op, func(int) int { return 0 })
	case workspace.Rotate: // The data may have no turns for more rows.
		rows = min(rows, op.To.Count)
	case workspace.Linear, workspace.Gated:
		op.To.Width = min(op.To.Width, rehearsedOutputs)
	case workspace.Store: // Only Recall shows what it did.
		step := workspace.Step{Kind: workspace.Recall, NumberBits: math.Float32bits(0.125)}
		op = workspace.Op{Step: step, To: op.Second, From: op.Second}
	}
	if op.Kind == workspace.Recall {
		op = queriesOfBand(op, 0, int(shape.Width)/bandOf(shape))
		op.Position, rows = rehearsedKeys, min(rows, 1+rehearsedRows*uint32(bandOf(shape))/op.From.Width)
	}
	for _, r := range []*workspace.Rows{&op.To, &op.From, &op.Second} {
		if r.Count > 0 {
			r.Count = rows
		}
	}
	return op
}

// invent gives the excerpt random inputs.
func (e *excerpt) invent(source numberSource) {
	for i, in := range e.inputs {
		e.inputs[i].numbers = source.rows(in.own.Len(), int(in.own.Width))
	}
	switch e.op.Kind {
	case workspace.Lookup:
		ids := vector.View[uint32](e.inputs[0].numbers)
		for i := range ids[1:] { // The first is left to lie outside the table.
			ids[1+i] = source.Uint32N(e.op.TableRows)
		}
	case workspace.Recall:
		part := func(start, end int) store {
			return store{start, source.rows(end-start, int(e.shape.Width)), source.rows(end-start, int(e.shape.Width))}
		}
		e.addStores([]store{part(0, rehearsedRows), part(rehearsedRows, rehearsedKeys)})
	}
}

// runExcerpt does an excerpt on the GPU, with a plan for its operations of one kind.
func (b *Backend) runExcerpt(e *excerpt, kind workspace.Kind, plan kernels.Plan) ([][]float32, error) {
	g := b.gpu
	space, failure := g.device.Alloc(int64(e.shape.Bytes()))
	if failure != nil {
		return nil, failure
	}
	defer g.device.Free(space)
	g.queue.Clear(space, int64(e.shape.Bytes()))
	choose := func(step *kernels.Step, _ tensorop.Part) (kernels.Plan, error) {
		if step.Kind == kind {
			return plan, nil
		}
		return g.queue.Plan(step), nil
	}
	outputs, err := e.run(tensorop.NewRecorder(b.judge.data, func(list tensorop.List) []float32 {
		batch := []tensorop.Work{{List: list}}
		p := newPass(g.queue, e.shape, b.data, batch, []uint64{space})
		for parts := range tensorop.Merge(batch) {
			failure = cmp.Or(failure, p.do(parts, choose))
		}
		failure = cmp.Or(g.queue.Flush(), failure)
		return p.fetched[0]
	}))
	return outputs, cmp.Or(failure, err)
}

// A numberSource makes rows of normal numbers. If it is awkward, some rows are tiny or huge, and a few have an odd number.
type numberSource struct {
	*rand.Rand
	awkward bool
}

var (
	awkwardSizes = []float64{1, 1, 1, 1, 1, 30, 1e-7, 1e-20, 1e-39, 1e8}
	// oddBits are zeros, subnormal numbers, the greatest, infinities and NaNs.
	oddBits = []uint32{0, 1 << 31, 1, 0x807fffff, 0x7f7fffff, 0xff7fffff, 0x7f800000, 0xff800000, 0x7fc00000, 0xff800001}
)

func (s numberSource) rows(count, width int) []float32 {
	numbers := make([]float32, count*width)
	for row := range slices.Chunk(numbers, width) {
		size := 1.0
		if s.awkward {
			size = awkwardSizes[s.IntN(len(awkwardSizes))]
		}
		for i := range row {
			row[i] = float32(size * s.NormFloat64())
		}
		if s.awkward && s.IntN(16) == 0 {
			row[s.IntN(width)] = math.Float32frombits(oddBits[s.IntN(len(oddBits))])
		}
	}
	return numbers
}
