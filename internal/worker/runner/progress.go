package runner

import (
	"cmp"
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/loop"
)

// A machine expects a document's time to follow its bytes, at the rate of its task's finished documents, or else of the
// last task of that job or module. It foresees when each task will end by dealing what is left to its cores, as it will.

// pacesKept bounds the jobs whose last task a machine remembers.
const pacesKept = 4

// A jobPace is a job's last group on this machine.
type jobPace struct {
	job    ident.Job
	module spec.Hash
	worked time.Duration
	bytes  int64
}

// weight is a document's share of the work. An empty one still costs a call.
func weight(doc []byte) int64 { return int64(len(doc)) + 1 }

func (p jobPace) timeFor(bytes int64) time.Duration {
	return time.Duration(float64(p.worked) * float64(bytes) / float64(max(p.bytes, 1)))
}

func (m *Runner) notePace(r *run) {
	t := r.task
	if t.Task.IsCombine() || r.report.Failure != exchange.NoFailure {
		return
	}
	m.paces = slices.DeleteFunc(m.paces, func(p jobPace) bool { return p.job == t.Job })
	m.paces = slices.Delete(m.paces, 0, max(0, len(m.paces)+1-pacesKept))
	m.paces = append(m.paces, jobPace{t.Job, t.Function.Module, r.worked, r.bytes})
}

// paceOf is zero if the machine has done nothing like the task.
func (m *Runner) paceOf(t *Task) (pace jobPace) {
	for _, p := range m.paces {
		if !t.Task.IsCombine() && p.module == t.Function.Module && pace.job != t.Job {
			pace = p
		}
	}
	return pace
}

func (r *run) pace() jobPace {
	if r.doneBytes > 0 {
		return jobPace{worked: r.worked, bytes: r.doneBytes}
	}
	return r.runner.paceOf(r.task)
}

// shareDone goes by bytes, but gives each document one step of Progress.Done at least, so that the shard sees a family get on.
func (r *run) shareDone() uint16 {
	return uint16(int64(r.doneDocs) + int64(exchange.AllDone-len(r.docs))*r.doneBytes/max(r.bytes, 1))
}

// A forecast has the time until each core is free.
type forecast []time.Duration

// deal gives work to the core that is free first, and returns when it ends.
func (f forecast) deal(work time.Duration) time.Duration {
	core := slices.Index(f, slices.Min(f))
	f[core] += max(work, time.Millisecond)
	return f[core]
}

// Foresee brings the Progress of every task up to date. Work that has overrun is expected to overrun by as much again.
func (m *Runner) Foresee(now loop.Moment) {
	cores := make(forecast, max(m.busy, m.UsableCores()))
	for _, r := range m.runs {
		t, pace := r.task, r.pace()
		t.done, t.worked, t.left = r.shareDone(), r.worked, 0
		if r.hasCore && r.begun { // Until then it waits for its module or its data.
			t.worked += r.spent(now)
		}
		if r.hasCore && r.docs == nil {
			t.left = cores.deal((pace.timeFor(cmp.Or(r.bytes, pace.bytes)) - t.worked).Abs())
		}
		for _, p := range r.active {
			if r.made[p.Place] == nil {
				t.worked += p.worked(now)
				rest := (pace.timeFor(weight(r.docs[p.Place])) - p.worked(now)).Abs()
				for range p.width() {
					t.left = max(t.left, cores.deal(rest/time.Duration(p.width())))
				}
			}
		}
	}
	for _, r := range m.runs {
		t, pace := r.task, r.pace()
		for _, place := range r.waiting {
			t.left = max(t.left, cores.deal(pace.timeFor(weight(r.docs[place]))))
		}
		if pace.worked == 0 {
			t.left = 0
		}
	}
	for _, t := range m.queue {
		pace, pieces := m.paceOf(t), m.width(t.inPieces)
		t.left = 0
		for i := 0; i < pieces && pace.worked > 0; i++ {
			t.left = cores.deal(pace.worked / time.Duration(pieces))
		}
	}
}

// Progress returns what Foresee last found. A task that waits, even to start again, tells of no work, which is how the shard knows.
// It is not known while the task's saved work has yet to be read.
func (t *Task) Progress() (p exchange.Progress, known bool) {
	p = exchange.Progress{Name: t.Name(), LeftMillis: exchange.Millis(t.left)}
	if t.run != nil {
		p.Done, p.WorkedMillis = t.done, exchange.Millis(t.worked)
	}
	return p, t.opened || !t.hasSaved
}
