package placer

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/processors"
	"capline/internal/base/sleep"
	"capline/internal/placer/bids"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/wire"
)

// Data is sent with what input leaves over, since a wait for it costs no budget. journal/function-data.md has the measurements.
const (
	// Spans are written by one core in so many.
	coresPerDataTurn = 4
	// crowdedSpanEvery spaces full spans while input is late, so that a job with data still starts on a placer that is always busy.
	crowdedSpanEvery = 50 * time.Millisecond
	// No span is written while so much waits for slow readers. It is well below where bids would be held.
	dataBacklog = outboundBytes / 8
)

func newDataTurns() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(1, processors.Most()/coresPerDataTurn)))
}

func (s *session) wantSpan(body []byte, now bids.Moment) error {
	var want wire.WantSpan
	if err := want.Decode(body); err != nil {
		return err
	}
	if !s.proven.Load() || s.owedSpan.Swap(true) {
		return errors.New("a machine asked for data before it was known, or twice at once")
	}
	s.startTransfer(func() { s.sendSpan(&want, now) })
	return nil
}

// isNeeded tells data that the store has lost from data that a machine made up.
func (s *session) isNeeded(want *wire.WantSpan) bool {
	b := s.placer.board
	b.mu.Lock()
	told := b.needs.told
	b.mu.Unlock()
	at := slices.IndexFunc(told, func(need wire.Need) bool { return need.Job == want.Job })
	if at < 0 {
		return false
	} else if want.Index {
		return want.Hash == ident.Hash(told[at].Data.Index)
	}
	index, _ := s.placer.supply.Data(s.ctx, pack.DataIndexes, want.Job, ident.Hash(told[at].Data.Index)) // Machines ask for that too.
	return slices.Contains(pack.DecodeIndex(index), want.Hash)
}

func (s *session) sendSpan(want *wire.WantSpan, asked bids.Moment) {
	p, kind := s.placer, pack.DataParts
	if want.Index {
		kind = pack.DataIndexes
	}
	s.socket.flush()
	// The read comes before the turn, so that a slow store holds up nobody else, and again in it, so that no waiter holds a part.
	_, err := p.supply.Data(s.ctx, kind, want.Job, want.Hash)
	if err != nil && s.isNeeded(want) {
		p.noteFailure(s.ctx, want.Job, err, func() error {
			_, err := p.supply.Data(p.ctx, kind, want.Job, want.Hash)
			return err
		})
	}
	if p.dataTurns.Acquire(s.ctx, 1) != nil {
		return
	}
	defer p.dataTurns.Release(1)
	for p.outbound.used.Load() > dataBacklog && sleep.For(s.ctx, bids.TickEvery) {
	}
	var whole []byte
	if err == nil {
		whole, _ = p.supply.Data(s.ctx, kind, want.Job, want.Hash) // A failure leaves it empty, which the machine is told.
	}
	rest := whole[min(len(whole), int(want.Offset)):]
	span := wire.Span{Whole: uint32(len(whole)), Waited: p.now() - asked, Data: rest[:min(len(rest), int(want.Size))]}
	if len(span.Data) == 0 {
		s.pacer.charge(moduleCost)
	}
	frame := newBuffer()
	defer frame.release()
	frame.bytes = span.Append(frame.bytes)
	s.owedSpan.Store(false)
	s.send(frame.bytes)
	p.counters.dataBytes.Add(uint64(len(span.Data)))
	if p.fitness.crowded(p.now()) {
		sleep.For(p.ctx, crowdedSpanEvery*time.Duration(len(span.Data))/wire.MaxSpan)
	}
}
