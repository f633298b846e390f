package placer

import (
	"errors"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/placer/supply"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

const (
	// inlineRecords is about the most bytes of records that go out in one write with their answer.
	inlineRecords = 64 << 10
	// A transfer reads as many records at a time as make about helpingBytes. It starts with fewer, but at least firstHelping.
	firstHelping, helpingBytes = 4, 384 << 10
	// mostTransfers is more than an honest machine causes, which is one for each hand that it holds.
	mostTransfers = 16
)

func (s *session) answer(answer *wire.Answer) {
	frames := newBuffer()
	frames.bytes = answer.Append(frames.bytes)
	s.send(frames.bytes)
	frames.release()
}

// grant sends an answer and the records of its groups. It waits for neither the store nor the machine:
// records that are large or not at hand follow from a goroutine of their own.
func (s *session) grant(answer *wire.Answer, verdict *wire.Verdict) {
	if len(verdict.Groups) == 0 {
		s.answer(answer)
		return
	}
	t := transfer{session: s, shard: answer.Shard, job: supply.Job{ID: verdict.Job, Manifest: verdict.Manifest}, again: verdict.Again, records: newBuffer()}
	if t.takeIfSmall(verdict.Groups) && t.sendInline(answer, verdict.Groups) {
		t.records.release()
		return
	}
	s.answer(answer)
	s.startRecords(t, slices.Clone(verdict.Groups))
}

func (s *session) startRecords(t transfer, groups []uint32) {
	s.startTransfer(func() { t.sendRecords(groups) })
}

func (s *session) startTransfer(run func()) {
	if s.transfers.Add(1) > mostTransfers {
		s.placer.counters.dropped.Add(1)
		s.socket.abort()
		return
	}
	go func() {
		defer s.transfers.Add(-1)
		run()
	}()
}

// A transfer takes the records of one hand to a machine.
type transfer struct {
	session *session
	shard   ident.Shard
	job     supply.Job
	again   bool
	// records holds those of the next few groups, as package supply appends them, and taken says how many.
	records *buffer
	taken   int
}

// takeIfSmall takes the whole hand's records, if they are at hand and the first suggests that they are small.
func (t *transfer) takeIfSmall(groups []uint32) bool {
	take := func(groups []uint32) (ok bool) {
		if t.records.bytes, ok = t.session.placer.supply.TryAppend(t.records.bytes, t.job, groups); ok {
			t.taken += len(groups)
		}
		return ok
	}
	return take(groups[:1]) && len(t.records.bytes)*len(groups) <= inlineRecords &&
		take(groups[1:]) && len(t.records.bytes) <= 2*inlineRecords
}

// sendInline writes the answer and its records together, unless a record is missing.
func (t *transfer) sendInline(answer *wire.Answer, groups []uint32) bool {
	frames, records := newBuffer(), codec.NewReader(t.records.bytes)
	defer frames.release()
	frames.bytes = answer.Append(frames.bytes)
	for _, group := range groups {
		record := records.Bytes(wire.MaxInput)
		if len(record) == 0 {
			return false
		}
		frames.bytes = (&wire.Piece{Shard: t.shard, Item: group, Size: uint32(len(record)), Data: record}).Append(frames.bytes)
	}
	t.session.send(frames.bytes)
	t.session.placer.counters.inputBytes.Add(uint64(len(t.records.bytes)))
	return true
}

// sendRecords reads and sends a hand a helping at a time, so that a large hand never lies in memory whole.
func (t *transfer) sendRecords(groups []uint32) {
	p := t.session.placer
	defer t.records.release()
	var failure error
	history := &supply.History{Again: t.again}
	for helping := max(firstHelping, p.supply.Fitting(t.job, helpingBytes/4)); len(groups) > 0; groups, t.taken = groups[t.taken:], 0 {
		if t.taken == 0 {
			t.taken, t.records.bytes = min(helping, len(groups)), t.records.bytes[:0]
			if failure == nil { // otherwise the rest are reported missing, without waiting for the store again
				t.records.bytes, failure = p.supply.Append(t.session.ctx, t.records.bytes, t.job, groups[:t.taken], history)
			}
		}
		if !t.sendHelping(groups[:t.taken], failure == nil) {
			return
		}
		helping = min(max(1, t.taken*helpingBytes/(1+len(t.records.bytes))), 4*helping)
	}
}

func (t *transfer) sendHelping(groups []uint32, storeAnswered bool) (sent bool) {
	if !t.hold(t.records.bytes) {
		return false
	}
	defer t.session.placer.outbound.give(len(t.records.bytes))
	records, out := codec.NewReader(t.records.bytes), t.session.newParcel(t.shard)
	defer out.frames.release()
	for _, group := range groups {
		if record := records.Bytes(wire.MaxInput); len(record) == 0 && storeAnswered {
			sent = out.send() && t.sendAlone(group)
		} else {
			sent = out.add(group, record)
		}
		if !sent {
			return false
		}
	}
	return out.send()
}

// sendAlone reads and sends a record that was too large to come with the rest of its hand.
func (t *transfer) sendAlone(group uint32) bool {
	p := t.session.placer
	record, _ := p.supply.Refetch(t.session.ctx, nil, t.job, group) // a failure leaves it empty, which the machine is told
	if !t.hold(record) {
		return false
	}
	defer p.outbound.give(len(record))
	entry := codec.NewReader(record)
	return t.session.sendItem(t.shard, group, entry.Bytes(wire.MaxInput))
}

// hold charges for data that stays in memory while a machine reads it. If there is no room it drops the machine,
// which gets the same hand again, free, from another placer.
func (t *transfer) hold(data []byte) bool {
	held := t.session.placer.outbound.take(len(data))
	if !held {
		t.session.placer.counters.dropped.Add(1)
		t.session.socket.abort()
	}
	return held
}

func (s *session) wantModule(body []byte) error {
	var want wire.WantModule
	if err := want.Decode(body); err != nil {
		return err
	}
	if !s.vouched.Load() {
		return errors.New("a machine asked for a module before any work")
	}
	s.pacer.charge(moduleCost)
	s.startTransfer(func() {
		p := s.placer
		module, err := p.supply.Module(s.ctx, want.Job, want.Module)
		if err != nil {
			p.log.Debug("cannot read a module", "job", want.Job, "error", err)
		}
		s.sendItem(want.Shard, wire.ModuleItem, module)
	})
	return nil
}
