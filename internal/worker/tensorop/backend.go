package tensorop

import (
	"context"
	"errors"
	"iter"
	"time"

	"capline/guest/workspace"
)

// The limits on a List. A Recorder divides what would pass them.
const (
	MaxOps = 1 << 13
	// MaxNumbers bounds what it writes, and what it fetches.
	MaxNumbers = 1 << 18
)

// A List is one document's operations, in order. Written has the numbers of each Write in turn.
type List struct {
	Ops     []workspace.Op
	Written []float32
}

// Fetched counts the numbers that the list's fetches give.
func (l List) Fetched() (count int) {
	for i := range l.Ops {
		if op := &l.Ops[i]; op.Kind == workspace.Fetch {
			count += int(numbers(op.From))
		}
	}
	return count
}

// MostRows is the most that one of its products has.
func (l List) MostRows() (rows int) {
	for i := range l.Ops {
		if op := &l.Ops[i]; op.Kind == workspace.Linear || op.Kind == workspace.Gated {
			rows = max(rows, op.To.Len())
		}
	}
	return rows
}

// A Model is what the documents of a job share.
type Model struct {
	Bounds
	// DataPath names the job's data, unless DataSize is 0.
	DataPath string
	// Start has what the module did as it started. Done in order in a new workspace, they make the one in which every call begins.
	Start []List
}

// Work is one document's part of a batch.
type Work struct {
	// Seat numbers its workspace. Seats are small numbers, and differ within a batch.
	Seat int
	// Fresh has the workspace first become as Model.Start leaves it, with no trace of the seat's last document.
	// It is set whenever a seat is first used.
	Fresh bool
	// Left is what remains of the document's time limit.
	Left time.Duration
	List
}

// A Backend keeps the workspaces of one Model for one job, and does their operations. One goroutine uses it at a time.
type Backend interface {
	// Run checks and does the lists, and returns the numbers that each fetched, which are good until the next Run.
	// took is the time to charge for all. After any error the workspaces are lost, and only Close may follow.
	Run(ctx context.Context, batch []Work) (fetched [][]float32, took time.Duration, err error)
	Close()
}

// ErrLost says that a back end has gone through no fault of its documents. They start again, and are charged nothing.
var ErrLost = errors.New("the workspaces were lost")

// ErrOverrun says that a batch has taken all that its documents had left between them.
var ErrOverrun = errors.New("the batch ran past its time")

// Allowed is that time.
func Allowed(batch []Work) (all time.Duration) {
	for _, work := range batch {
		all += work.Left
	}
	return all
}

// A Part is one document's operation in a step. Of is the document's place in the batch.
type Part struct {
	Of int
	*workspace.Op
}

// Merge returns all of a batch's operations, as steps whose parts have the same workspace.Step and widths, and are of
// different documents. Each document's order is kept. A step is good until the next.
//
// The document with most left to do leads, so one that is ahead waits for the others to come to its place.
func Merge(batch []Work) iter.Seq[[]Part] {
	return func(yield func([]Part) bool) {
		done, step := make([]int, len(batch)), make([]Part, 0, len(batch))
		for {
			leader, most := 0, 0
			for i := range batch {
				if left := len(batch[i].Ops) - done[i]; left > most {
					leader, most = i, left
				}
			}
			if most == 0 {
				return
			}
			next := &batch[leader].Ops[done[leader]]
			step = step[:0]
			for i := range batch {
				if ops := batch[i].Ops[done[i]:]; len(ops) > 0 && alike(&ops[0], next) {
					step = append(step, Part{i, &ops[0]})
					done[i]++
				}
			}
			if !yield(step) {
				return
			}
		}
	}
}

func alike(a, b *workspace.Op) bool {
	return a.Step == b.Step && a.To.Width == b.To.Width && a.From.Width == b.From.Width && a.Second.Width == b.Second.Width
}
