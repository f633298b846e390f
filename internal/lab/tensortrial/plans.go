package tensortrial

import (
	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
)

// plan chooses what the documents share, and returns what each does.
func (m *maker) plan(kind workspace.Kind, start *document) func(*document) {
	width := pick(m, 1, 5, 48, 64, 100, 128, 192, 300)
	shared := start.filled(1, width)
	switch kind {
	case workspace.Copy:
		return func(d *document) {
			n := d.count()
			d.host().Copy(d.place(n, width), d.filled(n, width))
			d.host().Copy(d.place(1, width), shared)
		}
	case workspace.Add:
		return func(d *document) {
			n := d.count()
			d.host().Add(pick(m, shared, d.filled(n, width)), d.filled(n, width))
		}
	case workspace.Lookup:
		return m.planLookup(width)
	case workspace.Linear, workspace.Gated:
		return m.planProduct(kind, width)
	case workspace.Normalize:
		return m.planNorm(width)
	case workspace.Rotate:
		head, heads := pick(m, 2, 12, 32, 64, 80, 128), pick(m, 1, 3)
		turns := m.weights(100 * head)
		return func(d *document) { d.host().Rotate(d.filled(d.count(), head*heads), head, turns, m.IntN(30)) }
	case workspace.Attend:
		return m.planAttend()
	case workspace.Recall:
		return m.planRecall(start)
	}
	width = pick(m, width, 2000)
	return func(d *document) {
		n := d.count()
		numbers := d.floats(n * width)
		for range n * width / 2 { // Ties.
			numbers[m.IntN(n*width)] = numbers[m.IntN(n*width)]
		}
		d.host().Highest(d.place(n, 1), d.write(n, width, numbers))
	}
}

func (m *maker) planLookup(width int) func(*document) {
	table := tensor.Table{Offset: m.weights(9 * width), Rows: 9, Bits: pick(m, 16, 32)}
	return func(d *document) {
		ids := make([]uint32, d.count())
		for i := range ids {
			ids[i] = m.Uint32N(9)
			if m.hostile {
				ids[i] = pick(m, ids[i], ids[i], 9, 1<<31, 1<<32-1)
			}
		}
		d.host().Lookup(d.place(len(ids), width), d.write(len(ids), 1, vector.View[float32](ids)), table)
	}
}

func (m *maker) planProduct(kind workspace.Kind, inputs int) func(*document) {
	outputs, then := pick(m, 1, 40, 64, 130, 256), tensor.Activation(m.IntN(6))
	like := tensor.Matrix{Bits: pick(m, 8, 8, 16), Group: pick(m, 64, 128, (inputs+63)/64*64, (inputs+63)/64*64)}
	like.Rotation = pick(m, 0, 64, 64, 128)
	if like.Group%128 != 0 {
		like.Rotation = min(like.Rotation, 64)
	}
	gate, up := m.matrix(like, inputs, outputs), m.matrix(like, inputs, outputs)
	return func(d *document) {
		n := d.count()
		if to, from := d.place(n, outputs), d.filled(n, inputs); kind == workspace.Linear {
			d.host().Linear(to, from, gate, then)
		} else {
			d.host().Gated(to, from, gate, up, then)
		}
	}
}

func (m *maker) planNorm(width int) func(*document) {
	norm := tensor.Norm{Offset: m.weights(2 * width), Epsilon: pick[float32](m, 0, 1e-5), Centred: pick(m, false, true)}
	heads, changes := pick(m, 0, 0, 3), pick(m, false, true)
	return func(d *document) {
		n := d.count()
		if heads > 0 {
			d.host().NormalizeHeads(d.filled(n, heads*width), width, norm)
			return
		}
		state, change := d.filled(n, width), workspace.Rows{}
		if changes {
			change = d.filled(n, width)
		}
		d.host().Normalize(pick(m, state, d.place(n, width)), state, change, norm)
	}
}

func (m *maker) scale() float32 {
	if m.hostile && m.IntN(4) == 0 {
		return m.floats(1)[0]
	}
	return pick[float32](m, 0.125, 0.125, 1, -0.3)
}

func (m *maker) planAttend() func(*document) {
	a := tensor.Attention{HeadSize: pick(m, 2, 12, 32, 64, 80), Scale: m.scale(), Causal: pick(m, false, true), Rounded: pick(m, false, true)}
	width, sharers := a.HeadSize*pick(m, 1, 2), pick(m, 1, 1, 3)
	return func(d *document) {
		n := d.count()
		keys := n + pick(m, 0, 5, 130)
		d.host().Attend(d.place(n, width*sharers), d.filled(n, width*sharers), d.filled(keys, width), d.filled(keys, width), a)
	}
}

// planRecall has each document keep part of what the start stored, and leave stale keys beyond its own.
func (m *maker) planRecall(start *document) func(*document) {
	head := pick(m, 32, 32, 64, 64, 128, 192, 256)
	width, sharers, stored := max(head, 64), pick(m, 1, 1, 2, 3), pick(m, 1, 63, 130)
	if head < 128 {
		width *= pick(m, 1, 2)
	}
	m.shape = workspace.Shape{Caches: 2, Tokens: uint32(stored + 70 + m.IntN(64)), Width: uint32(width), HeadSize: uint32(head)}
	r := workspace.Recalling{Cache: m.IntN(2), Scale: m.scale(), Causal: pick(m, false, true, true)}
	start.host().Store(r.Cache, 0, start.filled(stored, width), start.filled(stored, width))
	return func(d *document) {
		n, position := d.count(), pick(m, stored, m.IntN(stored+1))
		d.host().Store(r.Cache, position, d.filled(n, width), d.filled(n, width))
		r.Keys = position + n - pick(m, 0, 0, m.IntN(n))
		n = min(n, r.Keys)
		d.host().Recall(d.place(n, width*sharers), d.filled(n, width*sharers), r)
	}
}
