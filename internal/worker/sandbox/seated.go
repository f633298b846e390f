package sandbox

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"capline/internal/proto/ident"
	"capline/internal/worker/batch"
	"capline/internal/worker/tensorop"
)

// This is the parent's side of capline_tensor_2. It answers a sandbox's questions, by taking its lists to a batcher.

// An opening is what a module did with its workspace as it started. It does the same every time, so later processes are
// given the first one's answers, and need no back end to start.
type opening struct {
	model   tensorop.Model
	answers [][]byte
	bytes   int64
	gauge   batch.Gauge
}

// mostOpening bounds the lists and the answers that a Module keeps.
const mostOpening = 64 << 20

var (
	errLongOpening = fmt.Errorf("%w: the tensor operations of its start take more than %d MiB to record", ErrBadModule, mostOpening>>20)
	errQuestion    = fmt.Errorf("%w: its process asked what it may not", ErrBroken)
)

// An answerer replies to a question from a sandbox, whose time the meter counts.
type answerer func(m *meter, kind byte, body []byte) (reply []byte, _ error)

// runList checks a list before any other document's fate is tied to it.
func runList(ctx context.Context, seat *batch.Seat, bounds tensorop.Bounds, m *meter, encoded []byte, note func(tensorop.List, tensorop.Cost)) ([]byte, error) {
	list, _, ok := tensorop.CutList(encoded)
	if !ok || bounds.Check(list) != nil {
		return nil, errQuestion
	}
	cost := list.Cost()
	note(list, cost)
	fetched, charged, err := seat.Run(ctx, list, cost, m.rest())
	m.resume(charged)
	if errors.Is(err, tensorop.ErrOverrun) {
		err = TimeError(m.limit)
	}
	return tensorop.AsBytes(fetched), err
}

// recordOpening answers the first process as it starts.
func (m *Module) recordOpening(ctx context.Context, limit time.Duration) (_ answerer, done func()) {
	var seat *batch.Seat
	blank := &tensorop.Model{DataPath: m.options.DataPath, Bounds: tensorop.Bounds{DataSize: uint64(m.options.DataBytes)}}
	answer := func(meter *meter, kind byte, body []byte) ([]byte, error) {
		o := m.opening
		if kind == kindShape && o == nil {
			if _, err := binary.Decode(body, binary.LittleEndian, &blank.Shape); err != nil || tensorop.CheckShape(blank.Shape) != nil || blank.Bytes() > m.options.MemoryLimit+wasmPage {
				return nil, errQuestion
			}
			var err error
			m.opening = &opening{model: *blank}
			seat, err = batch.New(ctx, nil).Sit(ctx, m.source(ident.Job{}, blank, limit), true)
			return nil, err
		} else if kind != kindList || o == nil {
			return nil, errQuestion
		}
		reply, err := runList(ctx, seat, blank.Bounds, meter, body, func(list tensorop.List, _ tensorop.Cost) { o.model.Start = append(o.model.Start, list) })
		o.answers, o.bytes = append(o.answers, reply), o.bytes+int64(len(body)+len(reply))
		if o.bytes > mostOpening {
			return nil, errLongOpening
		}
		return reply, err
	}
	return answer, func() {
		if seat != nil {
			seat.Leave()
			m.pool.endBackends(blank)
		}
	}
}

// replay answers a later process as it starts.
func (o *opening) replay() answerer {
	asked := 0
	return func(_ *meter, kind byte, _ []byte) ([]byte, error) {
		if o != nil && kind == kindShape {
			return nil, nil
		} else if o == nil || kind != kindList || asked == len(o.answers) {
			return nil, errQuestion
		}
		asked++
		return o.answers[asked-1], nil
	}
}

// Gauge tells how many of the module's calls should share a core. It is nil for a module that has no workspace.
func (m *Module) Gauge() *batch.Gauge {
	if m.opening == nil {
		return nil
	}
	return &m.opening.gauge
}

// Model is nil for a module that has no workspace.
func (m *Module) Model() *tensorop.Model {
	if m.opening == nil {
		return nil
	}
	return &m.opening.model
}

// callSeated makes a call that has a workspace. Neither its neighbours nor a device may decide its outcome. So if it
// runs out of time beside them, it is made again alone on the processors. If its workspace is lost it is made again as
// before, and after a second loss alone. Each attempt has the whole limit.
func (m *Module) callSeated(ctx context.Context, job ident.Job, limit time.Duration, operation Operation, items [][]byte) ([]byte, error) {
	for alone, lostOnce := false, false; ; lostOnce = true {
		seat, err := batch.Of(ctx).Sit(ctx, m.source(job, &m.opening.model, limit), alone)
		if err != nil {
			return nil, err
		}
		c := seatedCall{opening: m.opening, seat: seat, operation: operation, items: items}
		output, err := m.onProcess(ctx, job, limit, func(p *process, limit time.Duration) ([]byte, error) { return c.make(ctx, p, limit) })
		late := errors.Is(err, ErrTimeLimit)
		if shared := seat.Leave(); !shared || ctx.Err() != nil || !late && c.lost == nil {
			return output, err
		}
		refund(ctx)
		alone = late || lostOnce
	}
}

// A seatedCall is one attempt. lost is why its workspace was lost, if it was.
type seatedCall struct {
	*opening
	seat      *batch.Seat
	operation Operation
	items     [][]byte
	lost      error
}

func (c *seatedCall) make(ctx context.Context, p *process, limit time.Duration) ([]byte, error) {
	c.seat.Renew()
	input := inputOf(c.items)
	p.answerer = func(meter *meter, kind byte, body []byte) (reply []byte, _ error) {
		switch kind {
		case kindMore:
			return nextPart(input), nil
		case kindList:
			reply, c.lost = runList(ctx, c.seat, c.model.Bounds, meter, body, func(_ tensorop.List, cost tensorop.Cost) { c.gauge.Note(cost) })
			return reply, c.lost
		}
		return nil, errQuestion
	}
	defer func() { p.answerer = nil }()
	return p.ask(ctx, limit, func() error { return writeFrame(p.in, byte(c.operation), nextPart(input)) })
}

// inputOf has each item after its length, as writeCall sends them.
func inputOf(items [][]byte) io.Reader {
	parts := make([]io.Reader, 0, 2*len(items))
	for _, item := range items {
		parts = append(parts, bytes.NewReader(binary.LittleEndian.AppendUint32(nil, uint32(len(item)))), bytes.NewReader(item))
	}
	return io.MultiReader(parts...)
}

func nextPart(input io.Reader) []byte {
	part, _ := io.ReadAll(io.LimitReader(input, inputPart)) // It is in memory.
	return part
}
