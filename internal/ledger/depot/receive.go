package depot

import (
	"crypto/sha256"
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// patience is how long a letter waits for the store. A machine has one letter open at a shard, so a longer wait
// would keep it from its other jobs there. It also paces a machine that must ask again.
const patience = time.Second

// An arrival is a report of a large result on its way through the depot.
type arrival struct {
	*exchange.Report
	intake *Intake
	state  state
	// votes tells that its owner's vote could count when it came.
	votes bool
	// offset is where an unfinished or refused one goes on.
	offset int
	// upload is set if this chunk has completed one.
	upload *upload
	// segment has its records, if they are needed.
	segment *segment
}

type state uint8

const (
	// unheard reports are on tasks that the machine may not report on, or uploads that can no longer count.
	unheard state = iota
	unchecked
	// unfinished ones lack some of their records, and for refused ones the ledger has no room now.
	unfinished
	refused
	checked
	// mismatched records are not those of their stub.
	mismatched
)

// Receive takes the chunks out of an authenticated letter, and waits a while for the records that must be stored.
// It leaves in the letter the reports that may now be proposed, and returns those that the machine must send again.
// intakeOf may return nil. Before it waits it calls taken: the chunks' bytes are then dropped, or count as the depot's.
func Receive(machine ident.Machine, e ident.Enrollment, letter *exchange.Request, intakeOf func(ident.Job) *Intake, taken func()) (again []exchange.Unfinished) {
	var arrivals []*arrival
	heard := make([]exchange.Report, 0, len(letter.Reports))
	for i := range letter.Reports {
		if report := &letter.Reports[i]; report.Chunk == nil {
			heard = append(heard, *report)
		} else {
			arrivals = append(arrivals, &arrival{Report: report, intake: intakeOf(report.Job), state: refused})
		}
	}
	for rest := arrivals; len(rest) > 0; {
		end := 1
		for end < len(rest) && rest[end].intake == rest[0].intake {
			end++
		}
		if in := rest[0].intake; in != nil {
			in.take(machine, e, rest[:end])
		}
		rest = rest[end:]
	}
	for _, a := range arrivals {
		a.Chunk = nil
	}
	taken()
	late := make(chan struct{})
	defer time.AfterFunc(patience, func() { close(late) }).Stop()
	for _, a := range arrivals {
		a.await(late)
		switch a.state {
		case checked:
			heard = append(heard, *a.Report)
		case mismatched:
			a.Failure, a.Faulty, a.Sealed = exchange.BadOutput, false, nil
			heard = append(heard, *a.Report)
		case unfinished, refused:
			again = append(again, exchange.Unfinished{Name: exchange.Name{Job: a.Job, Task: a.Task}, Offset: uint32(a.offset)})
		case unheard, unchecked:
		}
	}
	letter.Reports = heard
	return again
}

func (a *arrival) await(late <-chan struct{}) {
	if a.state == refused {
		<-late
	} else if a.segment != nil {
		select {
		case <-a.segment.durable:
		case <-late:
		}
		if !a.segment.isDurable() {
			a.state, a.offset = unfinished, a.length()
		}
	}
}

func (a *arrival) length() int {
	_, length := exchange.Stub(a.Sealed).Records()
	return length
}

func (a *arrival) isWhole() bool { return a.Chunk.Offset == 0 && len(a.Chunk.Bytes) == a.length() }

func (a *arrival) judge(digest ident.Hash) {
	if want, _ := exchange.Stub(a.Sealed).Records(); digest == want {
		a.state = checked
	} else {
		a.state = mismatched
	}
}

func (in *Intake) take(machine ident.Machine, e ident.Enrollment, arrivals []*arrival) {
	in.shard.Inspect(func(k *kernel.Kernel) {
		for _, a := range arrivals {
			a.state = unheard
			if mayReport(k, machine, e, a.Report) {
				a.state, a.votes = unchecked, k.Job(in.job).Votes(e, a.Task)
			}
		}
	})
	for _, a := range arrivals {
		switch {
		case a.state == unheard:
		case a.isWhole():
			a.judge(sha256.Sum256(a.Chunk.Bytes))
		case a.Chunk.End() == a.length() && in.hasChecked(machine, e, a.Report):
			a.state = checked
		case !a.votes: // A machine holds a task until it asks for its list, and so could keep room in the spool for ever.
			a.state = unheard
			if u := in.current(machine); u != nil && u.task == a.Task {
				in.drop(machine, u)
			}
		default:
			in.extend(machine, e, a)
		}
	}
	in.shard.Inspect(func(k *kernel.Kernel) {
		in.mu.Lock()
		defer in.mu.Unlock()
		j := k.Job(in.job)
		for _, a := range arrivals {
			if a.state == checked && j != nil {
				in.count(k, j, e, a)
			}
		}
	})
	for _, a := range arrivals {
		if a.upload != nil && (a.segment == nil || a.segment.upload != a.upload) {
			a.upload.discard()
		}
	}
}

func mayReport(k *kernel.Kernel, machine ident.Machine, e ident.Enrollment, report *exchange.Report) bool {
	j := k.Job(report.Job)
	if _, barred := k.Seq(machine); barred || k.Barred(e) || j == nil || int(machine) >= k.Machines() {
		return false
	}
	holder, held := k.Holdings(machine)
	return holder == e && slices.Contains(held, kernel.Held{Job: j.Number(), Task: report.Task})
}
