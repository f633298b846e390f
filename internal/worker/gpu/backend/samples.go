package backend

import (
	"math/rand/v2"
	"slices"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost"
	"capline/internal/worker/tensorop"
)

const (
	// Of each batch, the processor repeats sampledOps operations, for up to sampledRows rows and one panel or band.
	sampledOps, sampledRows = 3, 4
	// It repeats a Recall too, though less often once that has more than so many keys.
	cheapKeys = 256
)

// A judge has what comparing with the processor takes.
type judge struct {
	data      []byte
	random    *rand.Rand
	processor *tensorhost.Host
	// panels is the data of panelHost, to which one panel of a sampled product is copied.
	panels    []byte
	panelHost *tensorhost.Host
	shadow    shadow
}

func newJudge(shape workspace.Shape, data []byte, random *rand.Rand) judge {
	return judge{data: data, random: random, processor: tensorhost.New(data), shadow: shadow{shape: shape, seat: startSeat}}
}

// samples are those of one pass.
type samples struct {
	*judge
	pass   *pass
	chosen []*workspace.Op
	// taken has all so far. Those from open on are of the step in hand, and lack their outputs.
	taken    []sample
	open     int
	recalled bool
}

type sample struct {
	*excerpt
	document int
	// panel is a product's.
	panel int
}

func (j *judge) chooseSamples(p *pass) *samples {
	s := &samples{judge: j, pass: p}
	j.shadow.follow(p.batch, j.random)
	for i := 0; i < sampledOps && len(p.batch) > 0; i++ {
		ops := p.batch[j.random.IntN(len(p.batch))].Ops
		var eligible []*workspace.Op
		for i := range ops {
			if kind := ops[i].Kind; kindNames[kind] != "" && kind != workspace.Recall {
				eligible = append(eligible, &ops[i])
			}
		}
		if len(eligible) > 0 {
			s.chosen = append(s.chosen, eligible[j.random.IntN(len(eligible))])
		}
	}
	return s
}

// before fetches the inputs of those that a step has.
func (s *samples) before(parts []tensorop.Part) {
	for _, part := range parts {
		switch shadowed := s.shadow.covers(s.pass.batch[part.Of].Seat, part.Op); {
		case shadowed && part.Kind == workspace.Store:
			s.shadow.note(s.pass, part)
		case shadowed && !s.recalled && s.random.IntN(int(part.Position)) < cheapKeys:
			s.recalled = true
			s.take(part)
		case slices.Contains(s.chosen, part.Op):
			s.take(part)
		}
	}
}

func (s *samples) take(part tensorop.Part) {
	op, panel := s.narrow(used(*part.Op))
	e, fits := newExcerpt(op, s.pass.shape)
	if !fits {
		return
	}
	for i, in := range e.inputs {
		e.inputs[i].numbers = s.pass.fetch(part.Of, in.real)
	}
	if op.Kind == workspace.Recall {
		e.addStores(s.shadow.stores)
	}
	s.taken = append(s.taken, sample{e, part.Of, panel})
}

// narrow returns a random part of an operation that gives the same numbers as it does there.
func (s *samples) narrow(op workspace.Op) (_ workspace.Op, panel int) {
	if op.Kind == workspace.Attend {
		return someHeads(op, s.random.IntN), 0
	} else if op.Kind == workspace.Add && op.To.Count == 1 {
		return op, 0
	}
	count := op.To.Len()
	start := s.random.IntN(count) / sampledRows * sampledRows
	end := min(count, start+sampledRows)
	for _, rows := range []*workspace.Rows{&op.To, &op.From, &op.Second} {
		if rows.Count > 0 {
			*rows = rows.Slice(start, end)
		}
	}
	switch op.Kind {
	case workspace.Rotate:
		op.Position += uint32(start)
	case workspace.Recall:
		op = queriesOfBand(op, s.shadow.band, s.shadow.bands())
		if op.Has(workspace.Causal) {
			op.Position -= uint32(count - end)
		}
	case workspace.Linear, workspace.Gated:
		panel = s.random.IntN(int(op.To.Width)) / tensor.Panel
		op.To = op.To.Columns(panel*tensor.Panel, min((panel+1)*tensor.Panel, int(op.To.Width)))
	}
	return op, panel
}

// after fetches their outputs.
func (s *samples) after() {
	for _, taken := range s.taken[s.open:] {
		for i, out := range taken.outputs {
			taken.outputs[i].numbers = s.pass.fetch(taken.document, out.real)
		}
	}
	s.open = len(s.taken)
}

// compare follows the queue's flush.
func (s *samples) compare() error {
	for _, taken := range s.taken {
		processor := s.processor
		if taken.panel > 0 {
			processor = s.hostOfPanel(&taken.op, taken.panel)
		}
		if err := taken.compare(processor, "a sample"); err != nil {
			return err
		}
	}
	return nil
}

// hostOfPanel returns a host in whose data a panel of the product's matrices is their first, and has the product use that.
func (j *judge) hostOfPanel(op *workspace.Op, panel int) *tensorhost.Host {
	gains, whole := op.Matrix().Bytes(int(op.From.Width), 0), op.Matrix().Bytes(int(op.From.Width), 1)
	if uint64(len(j.panels)) < 2*whole {
		j.panels = make([]byte, 2*whole)
		j.panelHost = tensorhost.New(j.panels)
	}
	move := func(offset *uint64, to uint64) {
		copy(j.panels[to:to+gains], j.data[*offset:])
		copy(j.panels[to+gains:to+whole], j.data[*offset+gains+uint64(panel)*(whole-gains):])
		*offset = to
	}
	move(&op.Offset, 0)
	if op.Kind == workspace.Gated {
		move(&op.Up, whole)
	}
	return j.panelHost
}
