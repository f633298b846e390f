package agent

import (
	"time"

	"capline/internal/proto/exchange"
)

// A large result's records ride in letters: whole if they fit, and otherwise a chunk in each. A lane has one such upload at a time.
//
// Room is counted in slots, of which a small result takes one and a request has exchange.MaxGrants. A letter should leave
// within about a second, so that nothing waits long behind it, and the slots that large results may take follow from that.
const (
	slotBytes = exchange.MaxSealedResult

	leastUploadSlots, firstUploadSlots = 2, 16
	quickLetter, slowLetter            = 1500 * time.Millisecond, 3 * time.Second
	// backlogLetters is how many letters' worth of records may wait before the machine asks for no more work.
	backlogLetters = 2
)

// An uplink is what the machine knows of sending large results. The zero value has sent none.
type uplink struct {
	slots int
	// waiting sums up the records of the tasks that are finished or reported.
	waiting int
}

func (u *uplink) isBacklogged() bool { return u.waiting > backlogLetters*u.slots*slotBytes }

// count follows a task's move between stages.
func (u *uplink) count(t *task, to stage) {
	waits := func(s stage) bool { return s == finished || s == reported }
	switch {
	case t.report.Chunk == nil || waits(t.stage) == waits(to):
	case waits(to):
		if u.waiting, t.uploaded = u.waiting+len(t.report.Chunk.Bytes), 0; u.slots == 0 {
			u.slots = firstUploadSlots
		}
	default:
		u.waiting -= len(t.report.Chunk.Bytes)
	}
}

func (u *uplink) noteAnswer(slots int, took time.Duration) {
	switch {
	case 2*slots < u.slots:
	case took < quickLetter:
		u.slots = min(2*u.slots, exchange.MaxGrants)
	case took > slowLetter:
		u.slots = max(u.slots/2, leastUploadSlots)
	}
}

func slotsOf(report *exchange.Report) int {
	if report.Chunk == nil {
		return 1
	}
	return (len(report.Sealed) + len(report.Chunk.Bytes) + slotBytes - 1) / slotBytes
}

// rest is a task's report, with what the ledger lacks of its records.
func (t *task) rest() exchange.Report {
	report := t.report
	if report.Chunk != nil {
		report.Chunk = &exchange.Chunk{Offset: uint32(t.uploaded), Bytes: report.Chunk.Bytes[t.uploaded:]}
	}
	return report
}

// enclose fills up to so many of a letter's slots with the lane's finished tasks, and returns how many.
func (a *Agent) enclose(letter *exchange.Request, l *lane, listing bool, room int) (used int) {
	l.uploadSlots = 0
	add := func(t *task, report exchange.Report) {
		if letter.Reports, used = append(letter.Reports, report), used+slotsOf(&report); report.Chunk != nil {
			l.uploadSlots += slotsOf(&report)
		}
		a.move(t, reported)
	}
	// Small results go first, and then the upload, so that neither can be starved.
	var upload *task
	for _, t := range l.tasks {
		switch {
		case t.stage != finished:
		case t.report.Chunk == nil:
			// A shard hears no failure under a spent number, so those wait for the next letter.
			if used < room && (!listing || t.report.Failure == exchange.NoFailure) {
				add(t, t.report)
			}
		case t.isHalfSent() && (upload == nil || !upload.isHalfSent()), upload == nil && t.uploaded == 0 && slotsOf(&t.report) > a.uplink.slots:
			upload = t
		}
	}
	if a.uplink.waiting == 0 {
		return used
	}
	if room = min(room, used+a.uplink.slots); upload != nil && used < room {
		report := upload.rest()
		report.Chunk.Bytes = report.Chunk.Bytes[:min(len(report.Chunk.Bytes), (room-used)*slotBytes-len(report.Sealed))]
		add(upload, report)
	}
	for _, t := range l.tasks {
		if t.stage == finished && t.report.Chunk != nil && !t.isHalfSent() {
			if report := t.rest(); used+slotsOf(&report) <= room {
				add(t, report)
			}
		}
	}
	return used
}

func (t *task) isHalfSent() bool { return 0 < t.uploaded && t.uploaded < len(t.report.Chunk.Bytes) }

// resumeUploads follows the answer to a lane's letter. The reports that it does not acknowledge go in the next.
func (a *Agent) resumeUploads(l *lane, reply *exchange.Reply, now moment) {
	if l.uploadSlots > 0 {
		a.uplink.noteAnswer(l.uploadSlots, now-l.sentAt)
	}
	for _, unfinished := range reply.Unfinished {
		if t := l.find(unfinished.Job, unfinished.Task); t != nil && t.stage == reported && t.report.Chunk != nil {
			a.move(t, finished)
			t.uploaded, l.reportAt = min(int(unfinished.Offset), len(t.report.Chunk.Bytes)), now
		}
	}
}
