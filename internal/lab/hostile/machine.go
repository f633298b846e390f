package hostile

import (
	"encoding/binary"
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

type machine struct {
	id         ident.Machine
	enrollment ident.Enrollment
	seq        uint64
	held       []kernel.Held
	// vice is the chance that a report is not the truth.
	vice float64
}

// Truth is the true result of a task.
func Truth(task ident.Task) []byte { return binary.AppendUvarint([]byte("answer"), uint64(task)) }

// honestReport says that the function fails on a document of some groups.
func honestReport(held kernel.Held) kernel.Report {
	return kernel.Report{Held: held, Sealed: Truth(held.Task), Faulty: held.Task%22 == 6}
}

// report draws lies from few, so that liars often agree.
func (r *Rig) report(m *machine, held kernel.Held) kernel.Report {
	report := honestReport(held)
	if r.Rand.Float64() >= m.vice {
		return report
	}
	switch r.Rand.IntN(6) {
	case 0:
		report.Faulty = !report.Faulty
	case 1, 2:
		return kernel.Report{Held: held, Failure: exchange.Failure(1 + r.Rand.IntN(int(exchange.FailureKinds)-1))}
	case 3:
		report.Sealed = Truth(ident.Task(r.Rand.Uint32()))
	default:
		report.Sealed, report.Faulty = []byte("the same lie"), r.oneIn(4)
	}
	return report
}

func (m *machine) turn() *kernel.Turn {
	m.seq++
	return &kernel.Turn{Machine: m.id, Enrollment: m.enrollment, Seq: m.seq}
}

func (m *machine) receive(reply *kernel.Reply) {
	m.seq = max(m.seq, reply.Seq)
	for _, closed := range reply.Closed {
		m.held = slices.DeleteFunc(m.held, func(held kernel.Held) bool { return held == closed.Held })
	}
	for i := range reply.Grants {
		if held := reply.Grants[i].Held(); !slices.Contains(m.held, held) {
			m.held = append(m.held, held)
		}
	}
}
