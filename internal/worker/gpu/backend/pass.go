package backend

import (
	"capline/guest/workspace"
	"capline/internal/worker/gpu/kernels"
	"capline/internal/worker/tensorop"
)

// A pass queues the steps of one batch. It has an entry for each document in each of its slices.
type pass struct {
	queue *kernels.Queue
	shape workspace.Shape
	data  uint64
	batch []tensorop.Work
	// spaces are the workspaces' addresses. Each has its floats, and then its caches.
	spaces []uint64
	// fetched is whole after the queue's flush. toFetch is the end of it that no step has reached, and toWrite likewise.
	fetched, toFetch, toWrite [][]float32

	// These are here to be used again.
	parts     []kernels.Part
	transfers []kernels.Transfer
}

func newPass(queue *kernels.Queue, shape workspace.Shape, data uint64, batch []tensorop.Work, spaces []uint64) *pass {
	p := &pass{queue: queue, shape: shape, data: data, batch: batch, spaces: spaces}
	for _, work := range batch {
		numbers := make([]float32, work.Fetched())
		p.fetched, p.toFetch, p.toWrite = append(p.fetched, numbers), append(p.toFetch, numbers), append(p.toWrite, work.Written)
	}
	return p
}

// A planner chooses the kernels for a step, of which it is also given the first operation.
type planner func(step *kernels.Step, first tensorop.Part) (kernels.Plan, error)

func (p *pass) do(parts []tensorop.Part, choose planner) error {
	step := kernels.Step{Step: parts[0].Step, Shape: p.shape, Data: p.data, Parts: p.parts[:0]}
	for _, part := range parts {
		step.Parts = append(step.Parts, p.locate(part))
	}
	p.parts = step.Parts
	if err := step.Check(); err != nil {
		return Declined{err}
	}
	if step.Kind == workspace.Write || step.Kind == workspace.Fetch {
		p.transfer(parts)
		return nil
	}
	for piece := range step.Divide() {
		plan, err := choose(piece, parts[0])
		if err != nil {
			return err
		}
		p.queue.Do(plan, piece)
		parts = parts[len(piece.Parts):]
	}
	return nil
}

func (p *pass) transfer(parts []tensorop.Part) {
	p.transfers = p.transfers[:0]
	for _, part := range parts {
		rows, numbers := part.From, &p.toFetch[part.Of]
		if part.Kind == workspace.Write {
			rows, numbers = part.To, &p.toWrite[part.Of]
		}
		p.transfers = append(p.transfers, kernels.Transfer{Rows: p.rows(part.Of, rows), Numbers: (*numbers)[:size(rows)]})
		*numbers = (*numbers)[size(rows):]
	}
	if parts[0].Kind == workspace.Write {
		p.queue.Write(p.transfers)
	} else {
		p.queue.Fetch(p.transfers)
	}
}

// fetch returns numbers that will hold a document's rows, as they now stand, after the queue's flush.
func (p *pass) fetch(document int, rows workspace.Rows) []float32 {
	numbers := make([]float32, size(rows))
	p.queue.Fetch([]kernels.Transfer{{Rows: p.rows(document, rows), Numbers: numbers}})
	return numbers
}

func size(r workspace.Rows) int { return int(r.Count) * int(r.Width) }

func (p *pass) rows(document int, r workspace.Rows) kernels.Rows {
	if r.Count == 0 {
		return kernels.Rows{}
	}
	return kernels.Rows{At: p.spaces[document] + 4*uint64(r.At), Count: int(r.Count), Width: int(r.Width), Pitch: int(r.Pitch)}
}

func (p *pass) locate(part tensorop.Part) kernels.Part {
	op := used(*part.Op)
	located := kernels.Part{
		To: p.rows(part.Of, op.To), From: p.rows(part.Of, op.From), Second: p.rows(part.Of, op.Second), Third: p.rows(part.Of, op.Third),
		Position: int(op.Position),
	}
	cache := p.spaces[part.Of] + workspace.Shape{Floats: p.shape.Floats}.Bytes() + uint64(op.Cache)*p.shape.CacheBytes()
	switch op.Kind {
	case workspace.Store:
		located.To = kernels.Rows{At: cache, Count: located.Second.Count}
	case workspace.Recall:
		located.Second.At = cache
	}
	return located
}

// used clears the rows that an operation ignores, which no rule has checked.
func used(op workspace.Op) workspace.Op {
	own := workspace.Op{Step: op.Step, Position: op.Position}
	switch op.Kind {
	case workspace.Write, workspace.Rotate:
		own.To = op.To
	case workspace.Fetch:
		own.From = op.From
	case workspace.Store:
		own.Second, own.Third = op.Second, op.Third
	case workspace.Attend:
		own = op
	default:
		own.To, own.From = op.To, op.From
	}
	if op.Kind == workspace.Normalize && op.Second.Count > 0 {
		own.Second = op.Second
	}
	return own
}
