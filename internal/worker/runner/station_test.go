package runner

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"capline/internal/base/must"
	"capline/internal/lab/functiontest"
	"capline/internal/lab/long"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
	"capline/internal/worker/batch"
	"capline/internal/worker/function"
	"capline/internal/worker/loop"
	"capline/internal/worker/tensorhost"
	"capline/internal/worker/tensorop"
)

// writing returns three groups of one job whose model generates.
func (b *bench) writing(t *testing.T) (groups []sample, _ function.Program) {
	b.wasm = functiontest.Reactor(t, functiontest.Writer)
	b.dataPath, _ = functiontest.WriterData(t)
	asked := function.ModuleSpec(b.wasm)
	asked.MemoryMiB = 64
	terms, program, err := b.config.Loader.LoadNew(t.Context(), asked, b.wasm, must.Get(function.OpenData(b.dataPath)), nil)
	if err != nil || terms.Needs != spec.Workspace {
		t.Fatalf("it needs %v: %v", terms.Needs, err)
	}
	job := newSample(1)
	job.function = terms
	for group := range 3 {
		var docs [][]byte
		for i := range 4 {
			docs = append(docs, fmt.Append(nil, "document ", group, i))
		}
		groups = append(groups, job.with(docs))
	}
	return groups, program
}

// muchWaiting opens all of a gauge's seats. The test's model is too small to be worth any.
var muchWaiting = tensorop.Cost{Shared: 1e15}

// A meeting has the first piece open the seats, and holds the others until so many are seated at once.
type meeting struct {
	mu           sync.Mutex
	want, inside int
	begun        bool
	most         int
	full         chan struct{}
	gauge        *batch.Gauge
}

func (g *meeting) piece(ctx context.Context, _ ident.Job, _ ident.Task, _ [][]byte, _ int, run func()) {
	g.mu.Lock()
	isFirst := !g.begun
	if g.begun, g.inside = true, g.inside+1; g.inside == g.want && g.most < g.want {
		close(g.full)
	}
	g.most = max(g.most, g.inside)
	g.mu.Unlock()
	if isFirst {
		g.gauge.Note(muchWaiting)
	} else {
		select {
		case <-g.full:
		case <-time.After(5 * time.Minute):
		case <-ctx.Done():
		}
	}
	run()
	g.mu.Lock()
	g.inside--
	g.mu.Unlock()
}

type deviceInProcess struct{ opened int }

func (*deviceInProcess) Seats(ident.Job, *tensorop.Model) int { return 10 }

func (d *deviceInProcess) Open(_ context.Context, _ ident.Job, m *tensorop.Model) (tensorop.Backend, error) {
	d.opened++
	return tensorhost.NewBackend(tensorhost.New(must.Get(os.ReadFile(m.DataPath))), m), nil
}

func TestPiecesOfSeveralTasksShareAStation(t *testing.T) {
	long.Test(t)
	t.Parallel()
	loader, device := new(function.Loader), new(deviceInProcess)
	for name, c := range map[string]struct {
		config Config
		want   int
	}{
		"one core":      {Config{Cores: 1}, batch.ProcessorSeats},
		"little memory": {Config{Cores: 1, Memory: 200 << 20}, 3},
		"a device":      {Config{Cores: 2, Device: device}, 10},
	} {
		g := &meeting{want: c.want, full: make(chan struct{})}
		c.config.Piece, c.config.Loader = g.piece, loader
		m := newBench(t.Context(), c.config)
		groups, program := m.writing(t)
		caller, _ := function.CallerOf(program)
		g.gauge = caller.Gauge
		var tasks []*held
		for _, group := range groups {
			tasks = append(tasks, m.give(group))
		}
		for _, h := range tasks {
			h.check(t, program)
		}
		if m.checkAllIsFree(t); g.most != c.want {
			t.Errorf("%s: %d pieces were seated at once, not %d", name, g.most, c.want)
		}
	}
	if device.opened == 0 {
		t.Error("the device got no work")
	}
}

// A stationed runner has one core, at which a piece of a job that generates is seated.
func stationed() (*Runner, *run, *piece) {
	m := New(&loop.Loop{}, nil, nil, Config{Cores: 1, Memory: 8 << 30, Loader: new(function.Loader)})
	r := m.addRun(ident.Job{1}, 1)
	p := r.nextPiece()
	p.batcher, p.caller = batch.New(context.Background(), nil), batch.Caller{Job: r.task.Job, Gauge: new(batch.Gauge)}
	p.caller.Gauge.Note(muchWaiting)
	return m, r, p
}

func (m *Runner) addRun(job ident.Job, docs int) *run {
	r := &run{runner: m, task: &Task{Job: job, inPieces: true}, spread: spread{ended: make(chan error, 1)}}
	r.task.run, m.runs = r, append(m.runs, r)
	r.divide(make([][]byte, docs), nil)
	return r
}

func TestABatchTakesNoPieceAheadOfAnotherJobs(t *testing.T) {
	m, _, _ := stationed()
	m.addRun(ident.Job{1}, 1)
	m.addRun(ident.Job{2}, 1)
	m.addRun(ident.Job{1}, 1)
	if first, second := m.nextSeated(), m.nextSeated(); first == nil || second != nil || m.busy != 1 {
		t.Errorf("it started %v and %v, on %d cores", first, second, m.busy)
	}
}

func TestAMachineAsksForTasksToFillItsSeats(t *testing.T) {
	m, _, _ := stationed()
	if room := m.Room(1); room != batch.ProcessorSeats-1 {
		t.Errorf("it has room for %d tasks of one document", room)
	}
}

func TestAStationsTimeIsDividedAmongItsPieces(t *testing.T) {
	s, second := &station{cores: 1, seated: 1}, time.Second
	alone := s.share(2 * second)
	s.seated = 4
	s.setHalted(true, 6*second)
	s.setHalted(false, 60*second)
	if together := s.share(64*second) - alone; alone != 2*time.Second || together != 2*time.Second {
		t.Errorf("a piece had %v alone, and %v as one of four", alone, together)
	}
}
