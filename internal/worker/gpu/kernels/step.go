package kernels

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"capline/guest/tensor"
	"capline/guest/workspace"
)

// Rows are workspace.Rows at an address on the device.
type Rows struct {
	At                  uint64
	Count, Width, Pitch int
}

// Slice returns the rows from start up to end.
func (r Rows) Slice(start, end int) Rows {
	return Rows{r.At + uint64(4*start*r.Pitch), end - start, r.Width, r.Pitch}
}

// aligned rows can be read and written four numbers at a time.
func (r Rows) aligned() bool { return r.At%16 == 0 && r.Pitch%4 == 0 && r.Width%4 == 0 }

// A Part is one document's operation. Operands that it does not use are zero.
// A cache has only an address: that of Store is To, with the count of its keys, and that of Recall is Second.
type Part struct {
	To, From, Second, Third Rows
	Position                int
}

// others counts the rows that a kernel reads, where those are not as many as it writes: the keys, or else From.
func (p *Part) others() int {
	if p.Third.Count > 0 {
		return p.Third.Count
	}
	return p.From.Count
}

// A Step is an operation for several documents, whose rows have the same widths. It is neither Write nor Fetch.
type Step struct {
	workspace.Step
	Shape workspace.Shape
	// Data is the address of the job's data.
	Data  uint64
	Parts []Part
}

func (s *Step) aligned() bool {
	return !slices.ContainsFunc(s.Parts, func(p Part) bool {
		return !p.To.aligned() || !p.From.aligned() || !p.Second.aligned() || !p.Third.aligned()
	})
}

// rows returns how many all parts write, and the most that one does.
func (s *Step) rows() (all, most int) {
	for i := range s.Parts {
		all, most = all+s.Parts[i].To.Count, max(most, s.Parts[i].To.Count)
	}
	return all, most
}

const (
	// MaxParts bounds the documents of a step.
	MaxParts = 1 << 10
	// maxWidth bounds a row. The largest vocabularies just fit.
	maxWidth = 1 << 18

	// These are in products of bytes. The slowest GPU takes about a tenth of a second over flushWork.
	// Between flushes the desktop gets its turn, and the worker can keep to its share of the time.
	flushWork, maxWork = 1 << 40, 1 << 41
	// A number that a simple kernel moves costs numberWork, and a product in attention attentionWork. A row or a head costs
	// unitWork however narrow it is, and a row that one thread adds after another serialWork.
	numberWork, attentionWork, unitWork, serialWork = 1 << 10, 1 << 4, 1 << 18, 1 << 23
	// stepInputs bounds what several documents' product rounds together, and so its scratch.
	stepInputs = 64 << 20
)

// ErrUnsuited is an operation that keeps the rules, and that the processor must do.
var ErrUnsuited = errors.New("an operation is too large for the GPU's kernels")

// Check reports whether the kernels can do each of the step's parts, in a short time.
func (s *Step) Check() error {
	widest := maxWidth
	if s.Kind == workspace.Attend || s.Kind == workspace.Recall {
		widest = tensor.MaxWidth / 2 // A grid has under 2¹⁶ heads.
	}
	for i := range s.Parts {
		if p := &s.Parts[i]; max(p.To.Width, p.From.Width) > widest || s.work(p) > maxWork {
			return ErrUnsuited
		}
	}
	return nil
}

// work estimates a part's time, in products of bytes.
func (s *Step) work(p *Part) int64 {
	rows, each := int64(max(p.To.Count, p.From.Count)), int64(p.To.Width+p.From.Width+p.Second.Width)*numberWork+unitWork
	switch s.Kind {
	case workspace.Add:
		if p.To.Count < p.From.Count {
			each += serialWork
		}
	case workspace.Normalize:
		each += unitWork * int64(p.To.Width/cmp.Or(int(s.HeadSize), p.To.Width))
	case workspace.Linear:
		each += int64(s.Matrix().Bytes(p.From.Width, p.To.Width))
	case workspace.Gated:
		each += 2 * int64(s.Matrix().Bytes(p.From.Width, p.To.Width))
	case workspace.Attend:
		padded := p.From.Width / int(s.HeadSize) * max(int(s.HeadSize), 64)
		each += 2 * attentionWork * int64(padded) * int64(max(p.Second.Count, attendChunk))
	case workspace.Recall:
		each += attentionWork * int64(p.From.Width) * int64(p.Position)
	}
	return rows * each
}

// Divide returns the step in pieces, for each of which one plan serves, in bounded time and scratch.
func (s *Step) Divide() iter.Seq[*Step] {
	return func(yield func(*Step) bool) {
		for rest := s.Parts; len(rest) > 0; {
			piece, n, work, inputs := *s, 0, int64(0), 0
			for ; n < len(rest) && s.rounds(&rest[n]) == s.rounds(&rest[0]); n++ {
				work, inputs = work+s.work(&rest[n]), inputs+rest[n].From.Count*rest[n].From.Width
				if n > 0 && (work > flushWork || inputs > stepInputs) {
					break
				}
			}
			piece.Parts, rest = rest[:n], rest[n:]
			if !yield(&piece) {
				return
			}
		}
	}
}

// A Plan is the kernels that do a step. It also serves steps that differ in their parts, in having fewer whole bands or
// panels, or in being better aligned. Except in Attend, those may have any number of rows. Plans can be compared.
type Plan struct{ first, second kernel }

// Plan chooses the kernels for a step that Divide returned.
func (q *Queue) Plan(s *Step) Plan {
	switch s.Kind {
	case workspace.Copy:
		return Plan{first: copying{}}
	case workspace.Lookup:
		return Plan{first: lookup{int(s.Bits)}}
	case workspace.Add:
		return Plan{first: adding{}}
	case workspace.Rotate:
		return Plan{first: rotation{}}
	case workspace.Normalize:
		return Plan{first: normalizing{}}
	case workspace.Highest:
		return Plan{first: highest{}}
	case workspace.Linear, workspace.Gated:
		return Plan{planRounding(s), q.planProduct(s)}
	case workspace.Attend:
		return planAttend(s)
	case workspace.Store:
		return Plan{first: storing{cacheOf(s.Shape), s.aligned()}}
	}
	return Plan{first: planRecall(s)}
}

// Do queues a step.
func (q *Queue) Do(p Plan, s *Step) {
	if q.work > flushWork {
		_ = q.Flush() // The next one fails too.
	}
	p.first.launch(q, s)
	if p.second != nil {
		p.second.launch(q, s)
	}
	for i := range s.Parts {
		q.work += s.work(&s.Parts[i])
	}
}
