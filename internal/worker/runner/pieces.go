package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"capline/internal/worker/function"
	"capline/internal/worker/loop"
	"capline/internal/worker/saved"
)

// A task whose documents stand alone is spread: each is a piece, which any free core takes. The run gives its own core up
// meanwhile, and gets that of its last piece, to assemble them in the group's order. So the result does not depend on
// which core made a piece, or when.
//
// A run's workspace has room for one call of its module, so every run can always go on. Each further call at the same time
// starts only if its memory is free.

// A spread is the state of a run's pieces. The loop's lock guards it.
type spread struct {
	// docs is nil until the group is open. made has the piece of each document that is finished.
	docs, made [][]byte
	madeBytes  int
	doneDocs   int
	// waiting has the places of the pieces that no core has taken, the longest document first, since that ends the task soonest.
	waiting []int
	active  []*piece
	// calls is the memory that is set aside for the active pieces beyond the first.
	calls []int64

	// While cores may take pieces, ended is not nil. It gets the first failure, or nil, once none is waiting or active.
	ended      chan error
	failure    error
	piecesCtx  context.Context
	stopPieces context.CancelFunc
}

// A piece is one document at a station. Its Took is its share of the station's time, summed over cores.
type piece struct {
	saved.Piece
	run *run
	*station
	// servedBefore is what the station had served when it came.
	servedBefore time.Duration
	err          error
}

// divide makes a piece of each document that has none saved.
func (r *run) divide(docs [][]byte, found []saved.Piece) {
	r.docs, r.made, r.runner.lastDocs = docs, make([][]byte, len(docs)), len(docs)
	for _, p := range found {
		if p.Place < len(docs) && r.made[p.Place] == nil {
			r.count(p, 1)
		}
	}
	for place := range docs {
		if r.made[place] == nil {
			r.waiting = append(r.waiting, place)
		}
	}
	slices.SortStableFunc(r.waiting, func(a, b int) int { return len(docs[b]) - len(docs[a]) })
}

func (r *run) count(p saved.Piece, cores int) {
	r.made[p.Place], r.madeBytes, r.doneDocs = p.Bytes, r.madeBytes+len(p.Bytes), r.doneDocs+1
	if t := r.task; r.madeBytes > t.mostMade && t.run == r {
		t.mostMade = r.madeBytes
		t.Holder.Advanced()
	}
	r.worked, r.longest, r.doneBytes = r.worked+p.Took, max(r.longest, p.Took/time.Duration(cores)), r.doneBytes+weight(r.docs[p.Place])
}

// dropPieces returns the bytes that they took.
func (r *run) dropPieces() (bytes int64) {
	bytes, r.made, r.madeBytes, r.unsaved = int64(r.madeBytes), nil, 0, nil
	return bytes
}

// runPieces has the machine's cores make the pieces that are lacking, and assembles all.
func (r *run) runPieces() ([]byte, error) {
	m, ended := r.runner, make(chan error, 1)
	ctx, stop := context.WithCancel(r.ctx)
	defer stop()
	m.loop.Change(func() {
		r.leaveCore(m.loop.Now())
		r.piecesCtx, r.stopPieces, r.ended = ctx, stop, ended
		r.reviewPieces(nil)
	})
	var err error
	select {
	case err = <-ended:
	case <-r.ctx.Done():
		m.loop.Change(func() { r.reviewPieces(r.ctx.Err()) })
		err = <-ended // The active pieces still read the plaintext.
	}
	if errors.Is(err, errOverfull) {
		var dropped int64
		m.loop.Change(func() { dropped = r.dropPieces() })
		m.letGo(dropped)
		return r.program.Run(r.ctx, r.docs)
	} else if err != nil {
		return nil, err
	}
	return r.program.Assemble(r.ctx, r.made)
}

// A group's pieces may take 2 GiB, and which of them a result has room for shows only in the group's order.
// So past mostPieces the group is run again in that order, on one core, which keeps just those.
func (r *run) mostPieces() int {
	return r.task.Function.ResultSize(len(r.docs)) + function.MostSummaries
}

var (
	errOverfull = errors.New("the pieces are more than a result holds")
	errOutgrown = fmt.Errorf("%w: its result has outgrown --memory", function.ErrNoRoom)
)

// reviewPieces stops the rest at the first failure, and wakes the run, on a core, when none is left.
func (r *run) reviewPieces(err error) {
	if r.ended == nil {
		return
	}
	if err == nil && !r.runner.Fits(r.task) {
		err = errOutgrown
	} else if err == nil && r.madeBytes > r.mostPieces() && len(r.waiting) > 0 {
		err = errOverfull
	}
	if err != nil && r.failure == nil {
		r.failure, r.waiting = err, nil
		r.stopPieces()
	}
	if len(r.waiting)+len(r.active) == 0 {
		r.takeCore(r.runner.loop.Now())
		r.ended <- r.failure
		r.ended = nil
	}
}

func (r *run) hasWaiting() bool { return r.ended != nil && len(r.waiting) > 0 && r.task.run == r }

// callBytes is the memory of a further piece.
func (r *run) callBytes() int64 {
	return r.task.callBytes() + r.runner.config.Loader.Overhead(r.task.Function)
}

// nextPiece seats the run's next piece, if it has one that can start.
func (r *run) nextPiece() *piece {
	m := r.runner
	if !r.hasWaiting() {
		return nil
	}
	s := r.stationFor()
	if s == nil {
		return nil
	}
	if len(r.active) > 0 {
		call := r.callBytes()
		if call+m.config.Loader.Claimed(m.isRunning) > m.freeMemory() || !m.hasProcessesFor(r.task) {
			return nil
		}
		r.calls, m.workspaceBytes = append(r.calls, call), m.workspaceBytes+call
		m.pressLoader()
	}
	p := &piece{Piece: saved.Piece{Place: r.waiting[0]}, run: r}
	m.seat(p, s)
	r.waiting, r.active = r.waiting[1:], append(r.active, p)
	return p
}

// wideModelBytes is the least data whose tensor operations are large enough to keep several cores busy.
const wideModelBytes = 512 << 20

// coresForPiece shares the idle cores among the run's waiting pieces, once its job waits for it. A piece keeps its cores
// to its end, and wastes some of each. So while further tasks are coming, those make better use of them.
func (r *run) coresForPiece() int {
	m, t := r.runner, r.task
	othersWait := len(m.queue) > 0 || slices.ContainsFunc(m.runs, func(o *run) bool { return o != r && (o.docs == nil || len(o.waiting) > 0) })
	if !t.Prompt || othersWait || t.Function.Needs&function.AnyTensors == 0 || t.Function.Data.Bytes < wideModelBytes {
		return 1
	}
	return 1 + (m.config.Cores-m.busy-1)/len(r.waiting)
}

func (p *piece) worked(now loop.Moment) time.Duration {
	return p.share(now) - p.servedBefore
}

// width is how many cores it may use.
func (p *piece) width() int {
	if p.isDevice {
		return 1
	}
	return p.cores
}

func (p *piece) perform() {
	r, m := p.run, p.run.runner
	ctx := p.context(r.piecesCtx)
	if !p.isDevice {
		defer m.watchSeats(p.caller.Gauge)()
	}
	compute := func() { p.Bytes, p.err = r.program.RunPiece(ctx, r.docs[p.Place]) }
	if hook := m.config.Piece; hook != nil {
		p.err = context.Canceled
		hook(ctx, r.task.Job, r.task.Task, r.docs, p.Place, compute)
	} else {
		compute()
	}
	if p.err == nil {
		p.err = r.checkData() // A saved piece outlasts this process's doubts of the file.
	}
	if p.err != nil {
		return
	}
	m.loop.Lock()
	p.Took = p.worked(m.loop.Now())
	r.count(p.Piece, p.width())
	due := r.addUnsaved(p.Piece)
	m.loop.Unlock()
	r.save(due)
	if log := m.loop.Log; log.Enabled(r.ctx, slog.LevelDebug) {
		log.Debug("finished a document", "job", r.task.Job, "group", r.task.Task.Index(), "place", p.Place, "seconds", p.Took.Seconds())
	}
}

func (p *piece) conclude(now loop.Moment) {
	r, m := p.run, p.run.runner
	r.active = without(r.active, p)
	m.totals.Busy += p.worked(now)
	m.unseat(p, now)
	if last := len(r.calls) - 1; last >= 0 {
		r.calls, m.workspaceBytes = r.calls[:last], m.workspaceBytes-r.calls[last]
	}
	r.reviewPieces(p.err)
	if r.task.Function.Varies {
		m.pressLoader()
	}
}
