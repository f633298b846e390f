package backend

import (
	"fmt"
	"slices"

	"capline/guest/workspace"
	"capline/internal/worker/tensorhost"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// An excerpt is one operation, moved with its operands into a small workspace of its own, so that it can be done again.
type excerpt struct {
	op    workspace.Op
	shape workspace.Shape
	// stores fill the cache of a Recall first, through storeRows.
	stores          []store
	storeRows       [2]workspace.Rows
	inputs, outputs []operand
}

// An operand is rows that lay at real, and lie at own.
type operand struct {
	real, own workspace.Rows
	numbers   []float32
}

// A store is the keys and values of one Store, for one band.
type store struct {
	position     int
	keys, values []float32
}

// maxExcerpt bounds an excerpt's numbers, and with that the memory and the time of a comparison.
const maxExcerpt = 1 << 23

// newExcerpt takes an operation on a workspace of a shape. One that recalls must be narrowed to a band.
func newExcerpt(op workspace.Op, shape workspace.Shape) (_ *excerpt, fits bool) {
	op = used(op)
	if size(op.To)+size(op.From)+size(op.Second)+size(op.Third) > maxExcerpt {
		return nil, false
	}
	e := &excerpt{op: op}
	inPlace := op.Kind == workspace.Normalize && op.To == op.From
	for _, rows := range []*workspace.Rows{&e.op.From, &e.op.Second, &e.op.Third} {
		if rows.Count > 0 {
			e.inputs = append(e.inputs, e.move(rows))
		}
	}
	if op.Kind == workspace.Normalize {
		e.outputs = append(e.outputs, e.inputs[0])
	}
	if inPlace {
		e.op.To = e.op.From
		return e, true
	}
	to := e.move(&e.op.To)
	e.outputs = append(e.outputs, to)
	switch op.Kind {
	case workspace.Add, workspace.Rotate:
		e.inputs = append(e.inputs, to)
	case workspace.Recall:
		e.op.Cache, e.shape.Caches, e.shape.Tokens = 0, 1, maxShadow
		e.shape.Width, e.shape.HeadSize = uint32(bandOf(shape)), shape.HeadSize
	}
	return e, true
}

func bandOf(shape workspace.Shape) int { return max(int(shape.HeadSize), workspace.Band) }

func (e *excerpt) move(rows *workspace.Rows) operand {
	real := *rows
	*rows = e.place(real.Len(), int(real.Width))
	return operand{real: real, own: *rows}
}

func (e *excerpt) place(count, width int) workspace.Rows {
	rows := workspace.Dense(int(e.shape.Floats), count, width)
	e.shape.Floats += uint32((count*width + 15) / 16 * 16)
	return rows
}

// addStores has the stores done first. They share rows for their keys and values.
func (e *excerpt) addStores(stores []store) {
	most, band := 0, int(e.shape.Width)
	for _, s := range stores {
		most = max(most, len(s.keys)/band)
	}
	e.stores = stores
	e.storeRows = [2]workspace.Rows{e.place(most, band), e.place(most, band)}
}

// run does the excerpt in a workspace that is yet to be reserved, and returns its outputs.
func (e *excerpt) run(imports workspace.Imports) (outputs [][]float32, _ error) {
	host := workspace.Host{Imports: imports}
	misuse := tensorop.Caught(func() {
		host.Reserve(e.shape)
		for _, s := range e.stores {
			count := len(s.keys) / int(e.shape.Width)
			keys, values := e.storeRows[0].Slice(0, count), e.storeRows[1].Slice(0, count)
			host.Write(keys, s.keys)
			host.Write(values, s.values)
			host.Store(0, s.position, keys, values)
		}
		for _, in := range e.inputs {
			host.Write(in.own, in.numbers)
		}
		host.Do(&e.op)
		for i, out := range e.outputs {
			outputs = append(outputs, make([]float32, size(out.own)))
			host.Fetch(outputs[i], out.own)
		}
	})
	if misuse != nil { // A list may recall positions that its cache never held, if no Recorder made it.
		return nil, Declined{misuse}
	}
	return outputs, nil
}

// compare does the excerpt on the processor, which must give the numbers of its outputs.
func (e *excerpt) compare(processor *tensorhost.Host, when string) error {
	local := tensorhost.NewLocal(processor)
	defer local.Close()
	wanted, err := e.run(local)
	for i, want := range wanted {
		if !slices.Equal(vector.View[uint32](want), vector.View[uint32](e.outputs[i].numbers)) {
			return fmt.Errorf("%w, in %s of %s", ErrDiffers, when, kindNames[e.op.Kind])
		}
	}
	return err
}

var kindNames = map[workspace.Kind]string{
	workspace.Copy: "copy", workspace.Lookup: "lookup", workspace.Add: "add", workspace.Linear: "linear", workspace.Gated: "gated",
	workspace.Normalize: "normalize", workspace.Rotate: "rotate", workspace.Attend: "attend", workspace.Recall: "store and recall",
	workspace.Highest: "highest",
}

// someHeads narrows an Attend to the heads of one band, chosen by pick, if its keys are in whole bands.
// It keeps all rows, since they can affect each other.
func someHeads(op workspace.Op, pick func(n int) int) workspace.Op {
	width, band := int(op.Second.Width), max(int(op.HeadSize), workspace.Band)
	if width%band != 0 || band%int(op.HeadSize) != 0 || band%workspace.Band != 0 {
		return op
	}
	which := pick(width / band)
	op.Second, op.Third = op.Second.Columns(which*band, (which+1)*band), op.Third.Columns(which*band, (which+1)*band)
	return queriesOfBand(op, which, width/band)
}

// queriesOfBand narrows the queries and results of an attention to those of one of its keys' bands.
func queriesOfBand(op workspace.Op, band, bands int) workspace.Op {
	each := int(op.From.Width) / bands
	op.To, op.From = op.To.Columns(band*each, (band+1)*each), op.From.Columns(band*each, (band+1)*each)
	return op
}
