package sandbox

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/cpu"

	"capline/internal/lab/functiontest"
	"capline/internal/proto/ident"
)

const patience = 2 * time.Minute

var usual = Options{MemoryLimit: 64 << 20}

// isRaced tells of the race detector. A sandbox runs this binary, so it then takes several times the memory.
func isRaced() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func skipIfRaced(t *testing.T) {
	if isRaced() {
		t.Skip("this would measure the race detector's memory")
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func open(t *testing.T, wasm []byte, options Options) *Module {
	return must(new(Pool).Open(t.Context(), wasm, options, patience))
}

// idleNow takes the lock, since the pool's timer may be sweeping.
func (pool *Pool) idleNow() []idleProcess {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	return slices.Clone(pool.idle)
}

func run(ctx context.Context, m *Module, docs ...string) (string, error) {
	var items [][]byte
	for _, doc := range docs {
		items = append(items, []byte(doc))
	}
	output, err := m.Call(ctx, ident.Job{}, patience, Run, items)
	return string(output), err
}

// someWarm marks none of the pages, all, or some.
func someWarm(random *rand.Rand, size int) []bool {
	warm, share := make([]bool, size/wasmPage), random.IntN(3)
	for i := range warm {
		warm[i] = random.IntN(2) < share
	}
	return warm
}

func forBothInterfaces(t *testing.T, test func(t *testing.T, probe []byte)) {
	t.Parallel()
	t.Run("command", func(t *testing.T) { t.Parallel(); test(t, functiontest.Build(t, functiontest.Probe)) })
	t.Run("reactor", func(t *testing.T) { t.Parallel(); test(t, functiontest.Reactor(t, functiontest.Probe)) })
}

func TestNoCallDependsOnThoseBeforeIt(t *testing.T) {
	forBothInterfaces(t, func(t *testing.T, probe []byte) {
		m := open(t, probe, usual)
		commands := []string{
			"runs", "chance", "grow 100000", "grow 5000000", "grow 30000000", "close", "quit", "panic", "hoard", "flood", strings.Repeat("long", 50_000),
		}
		outcome := func(command string) string {
			output, err := run(t.Context(), m, command, "runs")
			if err != nil {
				return err.Error()
			}
			return output
		}
		first := map[string]string{}
		for _, command := range commands {
			first[command] = outcome(command)
			m.pool.take(m, ident.Job{}, nil).end() // The next command has a new process.
		}
		if first["runs"] != "1\n2\n" || !strings.HasSuffix(first["grow 5000000"], " 5000000\n1\n") || !strings.Contains(first["hoard"], "memory limit of 64 MiB") {
			t.Fatalf("%.80q", first)
		}
		var callers sync.WaitGroup
		for seed := range uint64(3) {
			callers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 60 {
					command := commands[random.IntN(len(commands))]
					if got := outcome(command); got != first[command] {
						t.Errorf("%.20s gave %.80q, and at first %.80q", command, got, first[command])
					}
				}
			})
		}
		if callers.Wait(); len(m.pool.idleNow()) == 0 || len(m.pool.idleNow()) > 3 {
			t.Errorf("%d processes are left of 3 callers", len(m.pool.idleNow()))
		}
	})
}

func TestAReactorsGlobalsAndSizeGoBackToo(t *testing.T) {
	t.Parallel()
	// It adds 1 to the global and a page to the memory, and prints the sum of what they were as a byte.
	const code = "\x41\x08" + "\x23\x00" + "\x41\x01\x40\x00" + "\x6a\x3a\x00\x00" + "\x23\x00\x41\x01\x6a\x24\x00"
	for _, limits := range []string{"\x00\x01", "\x01\x01\x02"} { // The second reaches its own maximum.
		m := open(t, functiontest.Tiny{Export: "run", Text: "?", Code: code, Memory: limits}.Assemble(), usual)
		for range 3 {
			if got := must(run(t.Context(), m)); got != "\x01" {
				t.Fatalf("got %q", got)
			}
		}
	}
}

func TestNoProcessServesTwoJobs(t *testing.T) {
	t.Parallel()
	m := open(t, functiontest.Tiny{Export: "run", Text: "?"}.Assemble(), usual)
	served := map[*process]ident.Job{}
	for _, job := range []ident.Job{{1}, {2}, {1}, {2}} {
		must(m.Call(t.Context(), job, patience, Run, nil))
		idle := m.pool.idleNow()
		p := idle[len(idle)-1].process
		if before, used := served[p]; used && before != job {
			t.Fatalf("a process of job %s served job %s", before, job)
		}
		served[p] = job
	}
	if len(served) != 2 {
		t.Errorf("two jobs took %d processes", len(served))
	}
}

func TestACallersTimeLimitThatEndsWhileAProcessStartsIsNotTheMachinesFault(t *testing.T) {
	t.Parallel()
	m := open(t, functiontest.Tiny{Export: "run", Text: "?"}.Assemble(), usual)
	ctx, stop := context.WithCancelCause(t.Context())
	cause := TimeError(time.Second)
	stop(cause)
	if _, err := m.start(ctx, patience, false, nil, func(started, string) {}); !errors.Is(err, cause) {
		t.Errorf("it gave %v", err)
	}
}

// The release gave modules wazero's own fake clock and random bytes, and results may depend on them.
func TestTheWorldNeverChanges(t *testing.T) {
	w, drawn := new(world), make([]byte, 4)
	w.walltime()
	must(w.draw(drawn))
	if sec, nsec := w.walltime(); sec != 1640995200 || nsec != 1e6 || string(drawn) != "\x53\x8c\x7f\x96" {
		t.Errorf("%d s, %d ns, %x", sec, nsec, drawn)
	}
}

func TestImagesUndoEveryWrite(t *testing.T) {
	const limit, size = 32 << 20, 12 << 20
	for name, makeImage := range map[string]func([]byte, int, placedData) image{"this system's": newImage, "copied": newCopiedImage} {
		space, random := must(reserve(limit)), rand.New(rand.NewPCG(1, 2))
		for range 1000 {
			space[random.IntN(size)] = 7
		}
		copy(space[1<<20:], bytes.Repeat([]byte{9}, 6<<20)) // Full enough for huge pages.
		want := bytes.Clone(space)
		kept := makeImage(space, size, placedData{})
		for round := range 40 {
			used := size + wasmPage*random.IntN((limit-size)/wasmPage)
			// Some rounds write only what an earlier one did, with no new fault.
			places := rand.New(rand.NewPCG(uint64(round/3), 0))
			for range 1 << places.IntN(14) {
				if at := places.IntN(limit); at < used {
					space[at]++
				}
			}
			if err := kept.restore(used, someWarm(random, size)); err != nil || !bytes.Equal(space, want) {
				t.Fatalf("%s image, round %d: %v", name, round, err)
			}
		}
	}
}

func TestLimitsHoldOutsideLoopsAndLinearMemory(t *testing.T) {
	t.Parallel()
	// Grows the table by 2^21 entries, and traps if that is allowed.
	const growTable = "\xd0\x70\x41\x80\x80\x80\x01\xfc\x0f\x00\x41\x7f\x47\x04\x40\x00\x0b"
	type tiny = functiontest.Tiny
	for name, test := range map[string]struct {
		wasm []byte
		want error
	}{
		"shallow recursion":     {tiny{Code: "\x41\x05\x10\x02"}.Assemble(), nil},
		"endless recursion":     {tiny{Code: "\x41\x3f\x10\x02"}.Assemble(), ErrTimeLimit},
		"a reactor's recursion": {tiny{Code: "\x41\x3f\x10\x02", Export: "run"}.Assemble(), ErrTimeLimit},
		"deep recursion":        {tiny{Code: "\x10\x01"}.Assemble(), ErrTrap},
		"growing table":         {tiny{Code: growTable}.Assemble(), nil},
		"a reactor's table":     {tiny{Code: "\x41\x00\xd0\x70\x26\x00", Export: "run"}.Assemble(), ErrBadModule},
		"a table.set's byte":    {tiny{Code: "\x41\x26\x1a", Export: "run"}.Assemble(), nil},
		"huge table":            {tiny{Table: "\x00\x80\x80\x80\x01"}.Assemble(), ErrBadModule},
		"huge memory":           {tiny{Memory: "\x00\x80\x10"}.Assemble(), ErrMemoryLimit},
		"data outside memory":   {tiny{Memory: "\x00\x00"}.Assemble(), ErrBadModule},
		"no exports":            {[]byte(wasmHeader), ErrBadModule},
		"cut short":             {tiny{}.Assemble()[:50], ErrBadModule},
		"not a module":          {[]byte("#!/bin/sh"), ErrBadModule},
		// The element section claims 2^24 segments, for which wazero makes room before it reads one.
		"greedy": {[]byte(wasmHeader + "\x09\x04\x80\x80\x80\x08"), ErrNoRoom},
	} {
		limit := patience
		if errors.Is(test.want, ErrTimeLimit) {
			limit = 100 * time.Millisecond
		}
		m, err := (&Pool{Memory: 384 << 20}).Open(t.Context(), test.wasm, Options{MemoryLimit: 1 << 20}, patience)
		if err == nil {
			_, err = m.Call(t.Context(), ident.Job{}, limit, Run, nil)
		}
		if crowdedOut := isRaced() && errors.Is(err, errCrowdedOut); !errors.Is(err, test.want) && !crowdedOut {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestCompilingHasATimeLimitOfItsOwn(t *testing.T) {
	t.Parallel()
	wasm, pool, hurried := functiontest.Build(t, functiontest.Probe), new(Pool), usual
	hurried.compileTime = 20 * time.Millisecond // It takes seconds.
	if _, err := pool.Open(t.Context(), wasm, hurried, patience); !errors.Is(err, ErrTimeLimit) || !strings.Contains(err.Error(), "compiling") || len(pool.idleNow()) > 0 {
		t.Errorf("got %v, and %d processes are kept", err, len(pool.idleNow()))
	}
}

func TestAProcessEndedFromOutsideIsNotTheModulesFault(t *testing.T) {
	t.Parallel()
	var victim *process
	options := usual
	options.Stderr = writerFunc(func(p []byte) (int, error) { victim.kill(); return len(p), nil })
	// It prints to standard error, and then never returns.
	const code = "\x41\x02\x41\x00\x41\x01\x41\x80\x10\x10\x00\x1a" + "\x41\x3f\x10\x02"
	m := open(t, functiontest.Tiny{Text: "a", Code: code}.Assemble(), options)
	victim = m.pool.idleNow()[0].process
	if _, err := run(t.Context(), m); !errors.Is(err, ErrBroken) {
		t.Errorf("during a call: %v", err)
	}
	m = open(t, functiontest.Tiny{Text: "a"}.Assemble(), usual)
	m.pool.idleNow()[0].kill()
	<-m.pool.idleNow()[0].exited
	if got, err := run(t.Context(), m); got != "a" {
		t.Errorf("between calls: %v", err)
	}
}

func TestMessagesComeThroughWhileALargeInputWaits(t *testing.T) {
	t.Parallel()
	var messages bytes.Buffer
	options, text := usual, strings.Repeat("m", 2000)
	options.Stderr = &messages
	const complain = "\x41\x02\x41\x00\x41\x01\x41\x80\x20\x10\x00\x1a"
	m := open(t, functiontest.Tiny{Text: text, Code: strings.Repeat(complain, 200)}.Assemble(), options)
	if got := must(run(t.Context(), m, strings.Repeat("x", 1<<20))); got != text || messages.Len() != 200*len(text) {
		t.Errorf("%d bytes of output and %d of messages", len(got), messages.Len())
	}
}

func TestAProcessorThatWouldInterpretTakesNoModules(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("SSE4.1 is amd64's")
	}
	if err := Check(t.Context()); err != nil {
		t.Fatal(err)
	}
	cpu.X86.HasSSE41 = false
	defer func() { cpu.X86.HasSSE41 = true }()
	wasm := functiontest.Tiny{Text: "a"}.Assemble()
	_, openErr := new(Pool).Open(t.Context(), wasm, usual, patience)
	for _, err := range []error{Check(t.Context()), openErr} {
		if !errors.Is(err, ErrBroken) || !strings.Contains(err.Error(), "SSE4.1") {
			t.Error(err)
		}
	}
	if got := must(run(t.Context(), open(t, wasm, Options{MemoryLimit: 1 << 20, MayInterpret: true}))); got != "a" {
		t.Errorf("the interpreter gave %q", got)
	}
}

func TestModulesRunWithNoTemporaryFolder(t *testing.T) {
	for _, name := range []string{"TMPDIR", "TMP"} {
		t.Setenv(name, filepath.Join(os.DevNull, "none"))
	}
	m := open(t, functiontest.Tiny{Text: "a"}.Assemble(), usual)
	m.pool.take(m, ident.Job{}, nil).end()
	if got := must(run(t.Context(), m)); got != "a" || len(m.code) != 0 {
		t.Errorf("got %q", got)
	}
}

func TestIdleProcessesEnd(t *testing.T) {
	t.Parallel()
	var pool Pool
	var first *process
	for i := range 20 {
		m := must(pool.Open(t.Context(), functiontest.Tiny{}.Assemble(), usual, patience))
		if len(m.code) == 0 {
			t.Fatal("no machine code was kept")
		}
		if i == 0 {
			first = pool.idleNow()[0].process
		}
	}
	<-first.exited // Others needed its room.
	pool.mu.Lock()
	last := pool.idle[len(pool.idle)-1]
	pool.idle[len(pool.idle)-1].since = last.since.Add(-idleTime)
	pool.mu.Unlock()
	pool.sweep()
	<-last.exited
}

func TestAHeldExecutableOutlivesItsPath(t *testing.T) {
	path := filepath.Join(t.TempDir(), "capline.exe")
	if err := os.WriteFile(path, []byte("old"), 0o700); err != nil {
		t.Fatal(err)
	}
	held := holdExecutable(path, nil)
	defer closeAll(held.file)
	if found := must(held.locate()); found != must(filepath.EvalSymlinks(path)) {
		t.Errorf("found %s", found)
	}
	if err := errors.Join(os.Rename(path, path+".old"), os.WriteFile(path, []byte("new"), 0o700)); err != nil {
		t.Fatal(err)
	}
	copied := must(held.locate())
	defer func() { _ = os.Remove(copied) }()
	if got := must(os.ReadFile(copied)); string(got) != "old" || must(held.locate()) != copied {
		t.Errorf("%s holds %q", copied, got)
	}
}

func FuzzRewriteKeepsWhatItAcceptsWellFormed(f *testing.F) {
	f.Add(functiontest.Tiny{Text: "a"}.Assemble())
	f.Add(functiontest.Tiny{Locals: "\x01\x02\x7f", Code: randomSwitch(rand.New(rand.NewPCG(1, 2)))}.Assemble())
	f.Add(functiontest.Tiny{Export: "run", Code: "\xfd\x0c" + strings.Repeat("\x26", 16) + "\x1a"}.Assemble())
	f.Fuzz(func(t *testing.T, wasm []byte) {
		if r, err := rewrite(wasm); err == nil {
			must(rewrite(r.wasm))
		}
	})
}
