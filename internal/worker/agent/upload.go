package agent

import (
	"errors"
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// A large result's records ride in letters: whole if they fit, and otherwise a chunk in each. A lane has one such upload at a time.
//
// A request has exchange.MaxGrants slots, of which a small result takes one. A letter should also leave within about a second,
// so that nothing waits long behind it, and its bytes follow from that.
const (
	slotBytes = exchange.MaxSealedResult

	leastLetter, firstLetter = 2 * slotBytes, 3 * slotBytes
	quickLetter, slowLetter  = 1500 * time.Millisecond, 3 * time.Second
	// A letter that is still leaving after longestLetter is given up for smaller ones, well before its shard would take the machine for silent.
	longestLetter = 75 * time.Second
	// backlogLetters is how many letters' worth of results may wait before the machine asks for no more work.
	backlogLetters = 2
)

var errLineSlowed = errors.New("the line has become too slow for a letter that was under way")

// An uplink is what the machine knows of sending results.
type uplink struct {
	// letter is how many bytes of them one may have.
	letter int
	// These sum up the results of the tasks that are finished or reported: those that wait for the line, and for the ledger.
	waiting, stalled int
}

// isBacklogged reports whether the machine should take no work of any job. Results that wait for the ledger matter only for their memory.
func (a *Agent) isBacklogged() bool {
	return a.uplink.waiting > backlogLetters*a.uplink.letter || int64(a.uplink.stalled) > a.config.Memory/4
}

// stalledJobs lists those of which the ledger keeps so much waiting that the machine wants no more.
func (a *Agent) stalledJobs() (jobs []ident.Job) {
	most := backlogLetters * a.uplink.letter
	if a.uplink.stalled <= most {
		return nil
	}
	bytes := map[ident.Job]int{}
	for _, l := range a.lanes {
		for _, t := range l.tasks {
			if !t.stalled {
				continue
			}
			bytes[t.Job] += bytesOf(&t.report)
			if bytes[t.Job] > most && !slices.Contains(jobs, t.Job) {
				jobs = append(jobs, t.Job)
			}
		}
	}
	slices.SortFunc(jobs, func(a, b ident.Job) int { return slices.Compare(a[:], b[:]) })
	return jobs
}

// count follows a task's move between stages.
func (u *uplink) count(t *task, to stage) {
	waits := func(s stage) bool { return s == finished || s == reported }
	switch {
	case waits(t.stage) == waits(to):
	case waits(to):
		u.waiting, t.uploaded = u.waiting+bytesOf(&t.report), 0
	default:
		u.setStalled(t, false)
		u.waiting -= bytesOf(&t.report)
	}
}

func (u *uplink) setStalled(t *task, stalled bool) {
	bytes := bytesOf(&t.report)
	if t.stalled == stalled {
		return
	} else if !stalled {
		bytes = -bytes
	}
	t.stalled, u.stalled, u.waiting = stalled, u.stalled+bytes, u.waiting-bytes
}

// noteAnswer follows a letter of so many bytes. One that was slow though it did not crawl may only have waited for the ledger.
func (u *uplink) noteAnswer(bytes int, took time.Duration, crawled bool) {
	switch {
	case 3*bytes < u.letter && !crawled:
	case took < quickLetter:
		u.letter = min(2*u.letter, exchange.MaxResultBytes)
	case took > slowLetter && crawled && bytes > slotBytes:
		u.letter = max(int(time.Duration(bytes)*quickLetter/took), leastLetter)
	case took > slowLetter && !crawled:
		u.letter = max(u.letter/2, leastLetter)
	}
}

// noteMoving takes the placer's word that a transfer is slow, and goes on.
func (a *Agent) noteMoving(now moment) error {
	for _, l := range a.lanes {
		l.crawls = l.open
		if l.open && now-l.sentAt > longestLetter && len(l.letter.Sealed) > 2*leastLetter {
			return errLineSlowed
		}
	}
	return nil
}

// withdraw takes back a letter that crawled on a connection which has ended. It may yet have arrived, so the next asks for the list.
func (a *Agent) withdraw(l *lane, now moment) {
	for _, t := range l.tasks {
		if t.stage == reported {
			a.move(t, finished)
		}
	}
	l.open, l.letter, l.unlisted, l.reportAt, a.uplink.letter = false, wire.Letter{}, true, now, leastLetter
}

func bytesOf(report *exchange.Report) int {
	if report.Chunk == nil {
		return len(report.Sealed)
	}
	return len(report.Sealed) + len(report.Chunk.Bytes)
}

func slotsOf(report *exchange.Report) int { return max(1, (bytesOf(report)+slotBytes-1)/slotBytes) }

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
	left := a.uplink.letter
	add := func(t *task, report exchange.Report) {
		if used+slotsOf(&report) <= room && bytesOf(&report) <= left {
			letter.Reports, used, left = append(letter.Reports, report), used+slotsOf(&report), left-bytesOf(&report)
			a.move(t, reported)
		}
	}
	// Small results go first, and then the upload, so that neither can be starved.
	var upload *task
	for _, t := range l.tasks {
		if t.doubted && t.stage == finished {
			a.disown(t)
		}
		switch {
		case t.stage != finished:
		case t.report.Chunk == nil:
			// A shard hears no failure under a spent number, so those wait for the next letter.
			if !listing || t.report.Failure == exchange.NoFailure {
				add(t, t.report)
			}
		case t.isHalfSent() && (upload == nil || !upload.isHalfSent()), upload == nil && t.uploaded == 0 && bytesOf(&t.report) > a.uplink.letter:
			upload = t
		}
	}
	if upload != nil {
		report := upload.rest()
		most := min(left, (room-used)*slotBytes) - len(report.Sealed)
		if upload.stalled { // It only asks whether there is room again.
			most = min(most, slotBytes)
		}
		if most > 0 {
			report.Chunk.Bytes = report.Chunk.Bytes[:min(len(report.Chunk.Bytes), most)]
			add(upload, report)
		}
	}
	for _, t := range l.tasks {
		if t.stage == finished && t.report.Chunk != nil && !t.isHalfSent() {
			add(t, t.rest())
		}
	}
	return used
}

func (t *task) isHalfSent() bool { return 0 < t.uploaded && t.uploaded < len(t.report.Chunk.Bytes) }

// resumeUploads follows the answer to a lane's letter. The reports that it does not acknowledge go in the next.
func (a *Agent) resumeUploads(l *lane, reply *exchange.Reply, now moment) {
	for _, unfinished := range reply.Unfinished {
		if t := l.find(unfinished.Job, unfinished.Task); t != nil && t.stage == reported && t.report.Chunk != nil {
			a.move(t, finished)
			before, whole := t.uploaded, len(t.report.Chunk.Bytes)
			t.uploaded, l.reportAt = min(int(unfinished.Offset), whole), now
			a.uplink.setStalled(t, t.uploaded <= before || t.uploaded == whole)
			if t.stalled { // Others go first next time.
				l.tasks = append(slices.DeleteFunc(l.tasks, func(other *task) bool { return other == t }), t)
			}
		}
	}
}
