package agent

import (
	"cmp"
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/loop"
)

const (
	// Input that did not come is asked for again, after a gap that doubles between these.
	shortestRefetch, longestRefetch = 100 * time.Millisecond, 5 * time.Second
	// longestMissing is how long a task is kept while its input fails. Its key is charged already,
	// and the fault is most often the blob store's, which any other machine would meet too. A refused one is kept for as long as the machine works.
	longestMissing = 2 * time.Minute
)

func (a *Agent) handlePiece(body []byte, now moment) error {
	var piece wire.Piece
	if err := piece.Decode(body); err != nil {
		return err
	}
	a.link.inputAt = now
	a.link.credit.received += int64(len(piece.Data))
	if piece.Size == 0 {
		a.noteRefusal(&piece)
	}
	wanted, err := a.takePiece(&piece, now)
	if !wanted && int(piece.Offset)+len(piece.Data) < int(piece.Size) {
		unwanted := wire.Unwanted{Job: piece.Job, Group: piece.Item, Received: uint64(a.link.credit.received)}
		a.link.out = unwanted.Append(a.link.out)
	}
	return err
}

// takePiece reports whether the machine still has a task for which the piece is.
func (a *Agent) takePiece(piece *wire.Piece, now moment) (wanted bool, _ error) {
	if piece.Item == wire.ModuleItem {
		return a.fetcher.TakeModule(piece)
	}
	// A task may have been dropped, given back or deferred while its record was on the way.
	var t *task
	if l := a.findLane(piece.Shard); l != nil {
		t = l.find(piece.Job, ident.GroupTask(piece.Item))
	}
	if t != nil && t.stage == awaited {
		a.takeRecord(t, piece, now)
	}
	return t != nil, nil
}

// noteRefusal marks the tasks that lack a piece, if the placer expects it to come in the end.
func (a *Agent) noteRefusal(piece *wire.Piece) {
	for _, l := range a.lanes {
		for _, t := range l.tasks {
			if t.Job == piece.Job && (piece.Item == wire.ModuleItem || t.Task == ident.GroupTask(piece.Item)) {
				t.refused = piece.Refused
			}
		}
	}
}

func (a *Agent) takeRecord(t *task, piece *wire.Piece, now moment) {
	if piece.Size == 0 {
		a.miss(t, now)
		return
	}
	if t.Record != nil && t.Size != int64(piece.Size) { // This placer or the last is lying.
		a.runner.FreeRecord(&t.work)
		t.Size = 0 // or a false size would shut out the true record for good
		a.miss(t, now)
		return
	}
	if t.Record == nil {
		learn(&a.pace.record, int64(piece.Size))
		t.Size = int64(piece.Size)
		if !a.runner.Fits(&t.work) {
			a.giveBack(t, exchange.NoRoom, now)
			return
		}
		if !a.runner.Reserve(&t.work) {
			a.move(t, deferred)
			return
		}
	}
	t.Record.Bytes = piece.Continue(t.Record.Bytes)
	if t.HasInput() {
		a.inputMoves = 0
		a.move(t, running)
	}
}

// miss notes that a task's input has failed.
func (a *Agent) miss(t *task, now moment) {
	a.missed = true
	if t.missingSince == 0 || t.refused && a.wish == "" && !a.paused {
		t.missingSince = now
	} else if now-t.missingSince > longestMissing>>a.config.haste {
		a.giveBack(t, exchange.Disowned, now)
		return
	}
	t.failedAt = cmp.Or(t.failedAt, now)
	if a.mustFreePlace(t, now) {
		a.giveBack(t, exchange.Disowned, now)
		return
	}
	if l := t.lane; l.tally[missing] == 0 {
		l.refetchAt = now + loop.Jitter(loop.BackOff(shortestRefetch, longestRefetch, l.refetches))
		// One failure is most likely the blob store's, but a placer that keeps failing may be the only one that does.
		l.refetches++
		if l.refetches%4 == 0 {
			a.doubtInput()
		}
	}
	a.move(t, missing)
}

// doubtInput has the machine look for another placer. It keeps this one meanwhile, since the fault may be one job's,
// and a connection that closes has the tasks of every job copied.
func (a *Agent) doubtInput() {
	if a.link != nil {
		a.link.badInput = true
	}
}

// refetchDue reports whether a lane should get the shard's list, which is what lets a placer send records a second time.
func (a *Agent) refetchDue(l *lane, now moment) bool {
	return l.tally[missing] > 0 && now >= l.refetchAt ||
		l.tally[deferred] > 0 && slices.ContainsFunc(l.tasks, func(t *task) bool { return t.stage == deferred && a.runner.HasRoomFor(&t.work) })
}

// refetch follows a shard's list. It asks for each record that is lacking, from where it broke off.
func (a *Agent) refetch(l *lane, now moment) {
	fetch := wire.Fetch{Shard: l.shard}
	for _, t := range l.tasks {
		switch {
		case t.stage != missing && t.stage != deferred:
		case t.stage == missing && t.missingSince != 0 && now < l.refetchAt:
		case t.HasInput():
			a.move(t, running)
		case t.Record == nil && t.Size > 0 && !a.runner.Reserve(&t.work):
			a.move(t, deferred)
		default:
			rest := wire.Rest{Job: t.Job, Group: t.Task.Index()}
			if t.Record != nil {
				rest.Offset = uint32(len(t.Record.Bytes))
			}
			fetch.Records = append(fetch.Records, rest)
			a.move(t, awaited)
		}
	}
	if len(fetch.Records) > 0 {
		a.link.out = fetch.Append(a.link.out)
	}
}

// awaitsInput reports whether the placer owes any record or module.
func (a *Agent) awaitsInput() bool { return a.tally[awaited] > 0 || a.fetcher.AwaitsModule() }
