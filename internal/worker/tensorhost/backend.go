package tensorhost

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// A Backend is a tensorop.Backend on the processors of its own process.
type Backend struct {
	host  *Host
	model *tensorop.Model
	// start is nil until the first Run.
	start *seat
	seats map[int]*seat

	// These are here to be used again.
	tos, froms [][]float32
	fetched    [][]float32
}

var _ tensorop.Backend = (*Backend)(nil)

// NewBackend returns one that uses the host's data, instructions and cores.
func NewBackend(h *Host, m *tensorop.Model) *Backend {
	return &Backend{host: h, model: m, seats: map[int]*seat{}}
}

// BackendBytes is the most memory that a Backend takes with so many cores, beside its workspaces and their lists.
func BackendBytes(cores int) int64 {
	return ScratchBytes(cores) + int64(min(max(cores, 1), MaxCores))*int64(unsafe.Sizeof(recallScratch{}))
}

// Close frees the workspaces.
func (b *Backend) Close() {
	b.Keep(nil)
	if b.start != nil {
		b.start.free()
		b.start = nil
	}
}

// Keep frees the workspaces of all other seats.
func (b *Backend) Keep(seats []int) {
	for number, s := range b.seats {
		if !slices.Contains(seats, number) {
			s.free()
			delete(b.seats, number)
		}
	}
}

// Start does the model's start, which the first Run does otherwise.
func (b *Backend) Start(ctx context.Context) (err error) {
	if err := b.model.Check(tensorop.List{}); err != nil {
		return err
	} else if b.model.DataSize != b.host.DataSize() {
		return tensorop.ErrData
	}
	b.start, err = newSeat(b.model.Shape)
	if err != nil {
		return err
	}
	for _, list := range b.model.Start {
		if err := b.model.Check(list); err != nil {
			return err
		}
		b.doAll(ctx, []tensorop.Work{{List: list}}, func(int) *seat { return b.start })
	}
	return ctx.Err()
}

var errSeat = errors.New("a seat is used twice in a batch, or before it is fresh")

// Run does a batch. It stops between two operations once ctx has ended.
func (b *Backend) Run(ctx context.Context, batch []tensorop.Work) (fetched [][]float32, took time.Duration, err error) {
	if b.start == nil {
		if err := b.Start(ctx); err != nil {
			return nil, 0, err
		}
	}
	began := time.Now()
	for i, work := range batch {
		if slices.ContainsFunc(batch[:i], func(other tensorop.Work) bool { return other.Seat == work.Seat }) {
			return nil, 0, errSeat
		} else if err := b.admit(work); err != nil {
			return nil, 0, err
		}
	}
	for _, together := range groupsOf(batch) {
		b.doAll(ctx, together, func(number int) *seat { return b.seats[number] })
	}
	b.fetched = b.fetched[:0]
	for _, work := range batch {
		b.fetched = append(b.fetched, b.seats[work.Seat].fetched)
	}
	return b.fetched, time.Since(began), ctx.Err()
}

func (b *Backend) admit(work tensorop.Work) (err error) {
	if err := b.model.Check(work.List); err != nil {
		return err
	}
	s := b.seats[work.Seat]
	switch {
	case s == nil && !work.Fresh:
		return errSeat
	case s == nil:
		if s, err = newSeat(b.model.Shape); err != nil {
			return fmt.Errorf("the system refuses a workspace: %w", err)
		}
		b.seats[work.Seat] = s
		copy(s.differs, b.start.differs)
	}
	if work.Fresh {
		s.renew(b.start)
	}
	return nil
}

// rowsTogether is about how many rows' activations stay in the second cache. More gain nothing from sharing their weights.
const rowsTogether = 320

// groupsOf divides a batch among groups that go through the weights together.
func groupsOf(batch []tensorop.Work) (groups [][]tensorop.Work) {
	var rows []int
	for _, work := range batch {
		own := work.MostRows()
		i := slices.IndexFunc(rows, func(taken int) bool { return taken+own <= rowsTogether })
		if i < 0 {
			i, groups, rows = len(groups), append(groups, nil), append(rows, 0)
		}
		groups[i], rows[i] = append(groups[i], work), rows[i]+own
	}
	return groups
}

func (b *Backend) doAll(ctx context.Context, batch []tensorop.Work, seatOf func(number int) *seat) {
	seats := make([]*seat, len(batch))
	for i, work := range batch {
		s := seatOf(work.Seat)
		seats[i], s.written, s.fetched = s, 0, s.fetched[:0]
	}
	for step := range tensorop.Merge(batch) {
		switch kind := step[0].Kind; {
		case ctx.Err() != nil:
			return
		case len(step) > 1 && (kind == workspace.Linear || kind == workspace.Gated):
			b.multiplyTogether(seats, step)
		default:
			for _, part := range step {
				b.do(seats[part.Of], part.Op, batch[part.Of].Written)
			}
		}
	}
}

// multiplyTogether fetches the weights once for all. That is all that a processor gains from a batch.
func (b *Backend) multiplyTogether(seats []*seat, step []tensorop.Part) {
	b.tos, b.froms = b.tos[:0], b.froms[:0]
	for _, part := range step {
		to, from := seats[part.Of].changed(part.To), seats[part.Of].rows(part.From)
		for i := range to.Count {
			b.tos, b.froms = append(b.tos, to.Row(i)), append(b.froms, from.Row(i))
		}
	}
	gathered := func(each [][]float32) someRows {
		return someRows{tensor.Rows{Count: len(each), Width: len(each[0])}, each}
	}
	b.host.multiply(step[0].Step, gathered(b.tos), gathered(b.froms))
}

func (b *Backend) do(s *seat, op *workspace.Op, written []float32) {
	switch h := b.host; op.Kind {
	case workspace.Write:
		to := s.changed(op.To)
		copyRows(to, tensor.Dense(written[s.written:], to.Count, to.Width))
		s.written += to.Count * to.Width
	case workspace.Fetch:
		for i := range op.From.Len() {
			s.fetched = append(s.fetched, s.rows(op.From).Row(i)...)
		}
	case workspace.Copy:
		copyRows(s.changed(op.To), s.rows(op.From))
	case workspace.Lookup:
		h.lookup(s.changed(op.To), s.rows(op.From), op.Table())
	case workspace.Add:
		h.Add(s.changed(op.To), s.rows(op.From))
	case workspace.Linear, workspace.Gated:
		h.multiply(op.Step, someRows{Rows: s.changed(op.To)}, someRows{Rows: s.rows(op.From)})
	case workspace.Normalize:
		b.normalize(s, op)
	case workspace.Rotate:
		h.Rotate(s.changed(op.To), int(op.HeadSize), tensorop.Turns(op))
	case workspace.Attend:
		h.Attend(s.changed(op.To), s.rows(op.From), s.rows(op.Second), s.rows(op.Third), op.Attention())
	case workspace.Store:
		c := s.cache(op.Cache)
		c.visitWritten(int(op.Second.Width)/c.band, int(op.Position), op.Second.Len(), s.mark)
		h.store(c, int(op.Position), s.rows(op.Second), s.rows(op.Third))
	case workspace.Recall:
		h.recallFrom(s.cache(op.Cache), int(s.shape.Width), s.changed(op.To), s.rows(op.From), op)
	case workspace.Highest:
		to := s.changed(op.To)
		for i := range to.Count {
			vector.View[uint32](to.Row(i))[0] = uint32(h.highest(s.rows(op.From).Row(i)))
		}
	}
}

func (b *Backend) normalize(s *seat, op *workspace.Op) {
	to, state, change := s.changed(op.To), s.changed(op.From), s.rows(op.Second)
	if op.HeadSize == 0 {
		b.host.Normalize(to, state, change, op.Norm())
		return
	}
	for start, end := 0, int(op.HeadSize); start < to.Width; start, end = end, end+int(op.HeadSize) {
		var own tensor.Rows
		if change.Count > 0 {
			own = change.Columns(start, end)
		}
		b.host.Normalize(to.Columns(start, end), state.Columns(start, end), own, op.Norm())
	}
}

func copyRows(to, from tensor.Rows) {
	for i := range to.Count {
		copy(to.Row(i), from.Row(i))
	}
}
