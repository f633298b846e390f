package model

import (
	"cmp"
	"slices"
	"time"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// A task is one piece, or one for each document.
type task struct {
	job    *Job
	number uint32
	id     ident.Task
	// waiting has the times of the pieces that no core has, the longest last.
	waiting              []time.Duration
	running, bytes       int
	prompt, first        bool
	came                 time.Duration
	total, longest, done time.Duration
}

func newTask(j *Job, held kernel.Held, speed float64) *task {
	t := &task{job: j, number: held.Job, id: held.Task, total: time.Duration(float64(j.Pace.Of(held.Task))/speed) + 1}
	_, t.bytes = j.Pace.Contents.Measure(t.id.Index())
	if j.Pace.InPieces(t.id) {
		for length := range j.Pace.Contents.Documents(t.id.Index()) {
			t.waiting = append(t.waiting, time.Duration(float64(t.total)*float64(length)/float64(max(1, t.bytes))))
		}
	} else {
		t.waiting = []time.Duration{t.total}
	}
	slices.Sort(t.waiting)
	t.longest = slices.Max(t.waiting)
	return t
}

type piece struct {
	task        *task
	takes, ends time.Duration
}

// cores run a machine's tasks in order, each one's longest piece first. One combine at a time pauses a piece, a task that is
// to go first takes the next core, and a task of a job that is ending the next turn.
type cores struct {
	count  int
	tasks  []*task
	pieces []piece
	// usual is a task's core time, and width its pieces. Both are zero until a piece has ended.
	usual time.Duration
	width int
	// perByte is the last group's time for each of its bytes.
	perByte time.Duration
}

func (c *cores) take(t *task) {
	at := 0
	if !t.id.IsCombine() {
		at, c.width = len(c.tasks), len(t.waiting)
	}
	for at > 0 && t.passes(c.tasks[at-1]) {
		at--
	}
	c.tasks = slices.Insert(c.tasks, at, t)
}

func (t *task) passes(other *task) bool {
	if t.first && !other.first {
		return !other.id.IsCombine()
	}
	return t.prompt && !other.prompt && other.running == 0 && t.came-other.came < 2*exchange.ResultsWait
}

func (c *cores) drop(test func(*task) bool) {
	c.tasks = slices.DeleteFunc(c.tasks, test)
	c.pieces = slices.DeleteFunc(c.pieces, func(p piece) bool { return !slices.Contains(c.tasks, p.task) })
}

// crash loses the pieces that are running.
func (c *cores) crash() {
	for _, p := range c.pieces {
		p.task.waiting, p.task.running = append(p.task.waiting, p.takes), 0
		slices.Sort(p.task.waiting)
	}
	c.pieces, c.usual, c.perByte = nil, 0, 0
}

func (c *cores) delay(by time.Duration) {
	for i := range c.pieces {
		c.pieces[i].ends += by
	}
}

// work ends and starts pieces, and returns when the next ends.
func (c *cores) work(now time.Duration, finish func(*task)) (next time.Duration) {
	for c.start(now); len(c.pieces) > 0; {
		first := slices.MinFunc(c.pieces, func(a, b piece) int { return int(a.ends - b.ends) })
		if first.ends > now {
			return first.ends
		}
		t, at := first.task, slices.Index(c.pieces, first)
		c.pieces, t.running, t.done = slices.Delete(c.pieces, at, at+1), t.running-1, t.done+first.takes
		if t.running+len(t.waiting) == 0 {
			c.tasks = slices.DeleteFunc(c.tasks, func(other *task) bool { return other == t })
			c.learn(t)
			finish(t)
		}
		c.start(first.ends)
	}
	return never
}

func (c *cores) learn(t *task) {
	if !t.id.IsCombine() {
		c.usual, c.perByte = (3*cmp.Or(c.usual, t.total)+t.total)/4, t.total/time.Duration(max(1, t.bytes))
	}
}

func (c *cores) start(at time.Duration) {
	for _, t := range c.tasks {
		for len(t.waiting) > 0 && len(c.pieces) < c.count {
			last := len(t.waiting) - 1
			c.pieces = append(c.pieces, piece{t, t.waiting[last], at + t.waiting[last]})
			t.waiting, t.running = t.waiting[:last], t.running+1
		}
		if len(t.waiting) == 0 {
			continue
		}
		if !t.id.IsCombine() || len(c.pieces) > c.count {
			return
		}
		c.pieces[0].ends += t.total
		c.pieces, t.waiting, t.running = append(c.pieces, piece{t, t.total, at + t.total}), nil, 1
	}
}

// queued counts the tasks that have not started.
func (c *cores) queued() (n int) {
	for _, t := range c.tasks {
		if t.running == 0 {
			n++
		}
	}
	return n
}

// need is a task for the idle cores, and a batch of up to ten seconds, less so many that are on their way.
func (c *cores) need(arriving int, roundTrip time.Duration) bid {
	idle, ahead, low := (max(0, c.count-len(c.pieces))+max(1, c.width)-1)/max(1, c.width), 0, 0
	if gap := c.usual / time.Duration(c.count); gap > 0 && gap <= exchange.ResultsWait {
		low = int(2 * roundTrip / gap)
		ahead = min(low+min(int(2*exchange.ResultsWait/gap), max(8, c.count/2, int(time.Second/2/gap))), 31*c.count)
	}
	if c.width == 0 {
		idle = min(idle, 1) // as an agent that has yet to see a record
	}
	want := min(exchange.MaxGrants, max(0, idle+max(0, ahead-c.queued())-arriving))
	return bid{want: want, idle: min(max(0, idle-arriving), want), low: c.queued()+arriving <= min(low, ahead/2), drained: len(c.tasks)+arriving == 0}
}

// progress foresees the end of each of a shard's tasks. Until a piece has ended it goes by the last group's bytes, as the agent does.
func (c *cores) progress(s *shard, now time.Duration) (all []exchange.Progress) {
	free := slices.Repeat([]time.Duration{now}, max(c.count, len(c.pieces)))
	for i, p := range c.pieces {
		free[i] = p.ends
	}
	for _, t := range c.tasks {
		ends, worked := now, t.done
		for _, p := range c.pieces {
			if p.task == t {
				ends, worked = max(ends, p.ends), worked+p.takes-(p.ends-now)
			}
		}
		for _, takes := range slices.Backward(t.waiting) {
			core := slices.Index(free, slices.Min(free))
			free[core] += takes
			ends = max(ends, free[core])
		}
		if t.job.shard != s {
			continue
		}
		p := exchange.Progress{Name: exchange.Name{Job: t.job.id, Task: t.id}, WorkedMillis: uint32(worked.Milliseconds())}
		p.Done = uint16(exchange.AllDone * t.done.Seconds() / t.total.Seconds())
		if t.done > 0 {
			p.LeftMillis = exchange.Millis(ends - now)
		} else if c.perByte > 0 && !t.id.IsCombine() {
			mistake := time.Duration(float64(c.perByte*time.Duration(t.bytes)-t.total) * t.longest.Seconds() / t.total.Seconds())
			p.LeftMillis = exchange.Millis((ends + mistake - now).Abs())
		}
		all = append(all, p)
	}
	return all
}
