package sandbox

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"
)

// processName is the only argument of a sandbox's process, in place of the program's name.
const processName = "capline-sandbox"

// This works in any program that can run a module, such as a customer's own or a test, with no line in its main.
func init() {
	if len(os.Args) == 1 && os.Args[0] == processName {
		in, out := standardStreams()
		s := &server{in: bufio.NewReaderSize(in, pipeBytes), out: bufio.NewWriter(out)}
		_ = s.serve() // It ends when the parent has gone, or has been told why.
		os.Exit(1)
	}
}

// A server is the process's side of a sandbox.
type server struct {
	in  *bufio.Reader
	out *bufio.Writer
	// reply and input are used again for each.
	reply []byte
	input pulledInput
}

func (s *server) serve() error {
	// A terminal or a service manager signals the whole family, and a worker that is told to stop finishes its work.
	signal.Ignore(os.Interrupt, syscall.SIGTERM)
	runtime.GOMAXPROCS(2) // The module holds one without a break.
	go endWithParent()
	yieldMemoryFirst()
	_, _ = s.out.WriteString(greeting)
	if err := s.out.Flush(); err != nil {
		return err
	}
	var m *machine
	var backend *backendServer
	var given settings
	if err := s.answer(func(body []byte) (_ []byte, err error) {
		if err = json.Unmarshal(body, &given); err == nil && given.Backend != nil {
			backend, err = newBackendServer(given)
		} else if err == nil {
			m, err = newMachine(given, s.stderr(given))
		}
		if err == nil && given.Trial {
			err = m.try()
		}
		return nil, err
	}); err != nil {
		return err
	}
	if backend != nil {
		return s.serveBackend(backend)
	}
	m.ask = s.ask
	return s.serveModule(m, given)
}

func (s *server) serveModule(m *machine, given settings) error {
	var garbage *collector
	if err := s.answer(func(wasm []byte) ([]byte, error) {
		if err := withinMemory(given.MachineMemory, func() error { return m.compile(wasm) }); err != nil {
			return nil, err
		}
		// The module's time limit runs from this answer on, so the sandbox's own chores come before it.
		garbage = newCollector(m.space())
		return nil, given.confine()
	}); err != nil {
		return err
	}
	if err := s.answer(func(params []byte) ([]byte, error) {
		if err := m.start(params); err != nil {
			return nil, err
		}
		return json.Marshal(started{m.interfaceVersion(), int64(m.memory.size - m.data.inMemory), m.imageBytes(), m.tensors != nil, m.recorder != nil})
	}); err != nil {
		return err
	}
	for {
		if err := s.serveCall(m); err != nil {
			return err
		}
		garbage.collectIfDue()
	}
}

// answer serves one step of starting, and fails if the step does.
func (s *server) answer(step func(request []byte) ([]byte, error)) error {
	_, request, err := readFrame(s.in, math.MaxInt32)
	if err != nil {
		return err
	}
	body, failure := step(request)
	if err := writeAnswer(s.out, body, failure); err != nil {
		return err
	}
	return failure
}

func (s *server) serveCall(m *machine) error {
	operation, size, err := readHeader(s.in)
	if err != nil {
		return err
	}
	if operation == kindCores {
		m.useCores(size)
		return nil
	}
	input := &io.LimitedReader{R: s.in, N: int64(size)}
	read := io.Reader(input)
	if m.recorder != nil && m.recorder.Bounds().Floats > 0 {
		first := slices.Grow(s.input.part[:0], size)[:size]
		if _, err := io.ReadFull(input, first); err != nil {
			return err
		}
		s.input, read = pulledInput{m, first, first}, &s.input
	}
	output, failure := m.call(Operation(operation), read)
	// An answer must never rest on input that was cut short.
	if _, err := s.in.Discard(int(input.N)); err != nil {
		return err
	}
	if !m.rewind() {
		writeHeader(s.out, kindSpent, 0)
		_ = writeAnswer(s.out, output, failure)
		return io.EOF
	}
	return writeAnswer(s.out, output, failure)
}

func (s *server) stderr(given settings) io.Writer {
	if !given.WantStderr {
		return io.Discard
	}
	return writerFunc(func(p []byte) (int, error) {
		return len(p), writeFrame(s.out, kindStderr, p[:min(len(p), maxOutput)])
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// endWithParent ends a process whose parent died in the middle of a call, and so will never enforce its time limit.
// On every system, a write to a pipe fails once its reader has gone.
func endWithParent() {
	for range time.Tick(time.Second) {
		if _, err := os.Stderr.Write([]byte{0}); err != nil {
			os.Exit(1)
		}
	}
}

// withinMemory runs work, unless the process passes limit first. Work then goes on, and the process must end.
func withinMemory(limit uint64, work func() error) (err error) {
	// The interval is short enough that little can be allocated between two checks.
	checks := time.NewTicker(5 * time.Millisecond)
	defer checks.Stop()
	result := make(chan error, 1)
	go func() { result <- work() }()
	for done := false; !done; {
		select {
		case err = <-result:
			done = true
		case <-checks.C:
		}
		// The total never falls, so the last check sees a peak that the others missed.
		if limit > 0 && readMetric("/memory/classes/total:bytes") > limit {
			return fmt.Errorf("%w: compiling it takes more than %d MiB", ErrNoRoom, limit>>20)
		}
	}
	return err
}

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// A collector collects garbage between calls. A collection during one would stop every goroutine, endWithParent
// too, and then wait for ever on a module that never returns.
type collector struct{ due uint64 }

const (
	allocatedMetric = "/gc/heap/allocs:bytes"
	collectEvery    = 8 << 20
	// garbageRoom is more than wazero's deepest stack and those that it outgrew. Past it the runtime collects by itself.
	garbageRoom = 256 << 20
)

func newCollector(memoryLimit uint64) *collector {
	debug.SetGCPercent(-1)
	debug.FreeOSMemory() // The compiler's.
	debug.SetMemoryLimit(int64(readMetric("/gc/heap/live:bytes") + spaceOnHeap*memoryLimit + garbageRoom))
	return &collector{readMetric(allocatedMetric) + collectEvery}
}

func (c *collector) collectIfDue() {
	allocated := readMetric(allocatedMetric)
	switch {
	case allocated < c.due:
		return
	case allocated > c.due+2*collectEvery: // An unusual call, whose memory the next will not need.
		debug.FreeOSMemory()
	default:
		runtime.GC()
	}
	c.due = allocated + collectEvery
}
