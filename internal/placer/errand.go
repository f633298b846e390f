package placer

import (
	"sync/atomic"

	"capline/internal/placer/bids"
	"capline/internal/placer/supply"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// errandGroups is the most groups of one job that are borrowed one by one. More share a transfer, and a loan from each keeper.
const errandGroups = 8

// An errand gathers a deal's small records from their keepers, with no goroutine to wait for them.
// Each joins the answer in the machine's outbox, and the last sends it, so the deal costs one write.
// A keeper that is late holds up the other records only for as long as that answer lingers.
type errand struct {
	session *session
	shard   ident.Shard
	// offer goes with the first records that are passed on to a transfer, or else is for whoever ends the errand.
	offer    bids.Offer
	passedOn atomic.Bool
	// brought is set once there is a record to send. An answer alone waits for those of a transfer.
	brought atomic.Bool
	// open counts the loans, and one more while they are being asked for.
	open atomic.Int32
}

// runErrand sends the frames of the records that are at hand together with those of some further parts.
func (s *session) runErrand(shard ident.Shard, atHand []byte, parts []*wire.VerdictPart, offer bids.Offer) {
	e := &errand{session: s, shard: shard, offer: offer}
	e.open.Store(1)
	e.bring(atHand)
	for _, part := range parts {
		job := supply.Job{ID: part.Job, Manifest: part.Manifest}
		var left []uint32
		for _, group := range part.Groups {
			e.open.Add(1)
			if !s.placer.supply.Ask(job, group, inlineRecords/len(part.Groups), func(records []byte) { e.arrive(job, group, records) }) {
				e.open.Add(-1)
				left = append(left, group)
			}
		}
		if len(left) > 0 {
			e.passOn(e.newTransfer(job), left)
		}
	}
	e.leave()
}

func (e *errand) newTransfer(job supply.Job) transfer {
	return transfer{session: e.session, shard: e.shard, job: job, records: newBuffer()}
}

func (e *errand) arrive(job supply.Job, group uint32, records []byte) {
	defer e.leave()
	t, frames := e.newTransfer(job), newBuffer()
	defer frames.release()
	t.records.bytes = append(t.records.bytes, records...)
	if t.appendInline(frames, []uint32{group}) {
		t.records.release()
		e.bring(frames.bytes)
		return
	}
	if len(records) > 0 { // It is past the machine's credit.
		t.taken = 1
	}
	e.passOn(t, []uint32{group})
}

// passOn leaves to a transfer some records that must be waited for.
func (e *errand) passOn(t transfer, groups []uint32) {
	var offer bids.Offer
	if !e.passedOn.Swap(true) {
		offer = e.offer
	}
	e.session.startTransfer(t.prepare(groups, offer))
}

func (e *errand) leave() {
	if e.open.Add(-1) > 0 {
		return
	}
	if !e.passedOn.Load() {
		e.session.sendDeal(nil, &e.offer)
	} else if e.brought.Load() {
		e.session.send(nil)
	}
}

func (e *errand) bring(frames []byte) {
	if len(frames) > 0 {
		e.brought.Store(true)
		e.session.sendWithOutbox(frames)
	}
}
