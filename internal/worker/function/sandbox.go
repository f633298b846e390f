package function

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/experimental"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"
	"github.com/tetratelabs/wazero/sys"

	"capline/internal/proto/spec"
)

const (
	abiVersion = 1
	pageBytes  = 64 << 10
	// maxStdout is more than any valid output, whose labels may repeat.
	maxStdout = 1 << 20
)

// compiledModule is machine code and what the module said of itself. Each has a
// runtime of its own, so that dropping it frees everything.
type compiledModule struct {
	runtime     wazero.Runtime
	code        wazero.CompiledModule
	startBytes  uint64
	description description
}

// translate makes machine code of a module, and runs none of it.
func translate(ctx context.Context, wasm []byte) (*compiledModule, error) {
	if len(wasm) > spec.MaxModuleBytes {
		return nil, fmt.Errorf("%w: it is larger than %d MiB", ErrBadModule, spec.MaxModuleBytes>>20)
	}
	wasm, err := confine(wasm)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadModule, err)
	}
	config := wazero.NewRuntimeConfig().WithCloseOnContextDone(true).WithDebugInfoEnabled(false)
	m := &compiledModule{runtime: wazero.NewRuntimeWithConfig(ctx, config)}
	_, err = wasi_snapshot_preview1.Instantiate(ctx, m.runtime)
	if err == nil {
		m.code, err = m.runtime.CompileModule(ctx, wasm)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s; build it for WASI preview 1", ErrBadModule, firstLine(err))
	}
	return m, nil
}

func compile(ctx context.Context, wasm []byte, limits spec.Spec, stderr io.Writer) (*compiledModule, error) {
	m, err := translate(ctx, wasm)
	if err != nil {
		return nil, err
	}
	memory := m.code.ExportedMemories()["memory"]
	if memory == nil || m.code.ExportedFunctions()["_start"] == nil {
		return nil, fmt.Errorf("%w: it must export memory and _start; build it as a WASI command", ErrBadModule)
	}
	m.startBytes = uint64(memory.Min()) * pageBytes
	m.description, err = sandbox{m, limits, stderr}.describe(ctx)
	if err != nil {
		return nil, err
	}
	return m, nil
}

// sandbox runs a module under one job's limits.
type sandbox struct {
	module *compiledModule
	limits spec.Spec
	stderr io.Writer
}

func (s sandbox) describe(ctx context.Context) (description, error) {
	output, err := s.call(ctx, "describe", nil)
	if err != nil {
		return description{}, fmt.Errorf("asking the module to describe itself: %w", err)
	}
	return parseDescription(output, abiVersion)
}

// call runs one operation in a fresh instance and returns its standard output.
// What the configuration leaves out, wazero denies or fakes: there are no files,
// sockets or environment, and the clock and random bytes repeat on every run.
func (s sandbox) call(ctx context.Context, operation string, items [][]byte) ([]byte, error) {
	memory := &linearMemory{limit: uint64(s.limits.MemoryMiB) << 20}
	if s.module.startBytes > memory.limit {
		return nil, s.memoryError()
	}
	limited, stop := context.WithTimeout(ctx, time.Duration(s.limits.Seconds)*time.Second)
	defer stop()
	stdout := &boundedOutput{stop: stop}
	clock := new(fakeClock)
	config := wazero.NewModuleConfig().WithName("").WithArgs("function", operation).
		WithStdin(frame(items)).WithStdout(stdout).
		WithNanotime(clock.read, sys.ClockResolution(clockTick)).WithNanosleep(clock.sleep)
	if s.stderr != nil {
		// Hidden behind an interface: given an *os.File, wazero would let the
		// module stat, truncate and close it.
		config = config.WithStderr(struct{ io.Writer }{s.stderr})
	}
	instance, err := s.module.runtime.InstantiateModule(experimental.WithMemoryAllocator(limited, memory), s.module.code, config)
	if err == nil {
		err = instance.Close(ctx)
	}
	switch {
	case stdout.overflowed:
		return nil, fmt.Errorf("%w: it printed more than %d bytes", ErrOutputTooLarge, maxStdout)
	case err == nil:
		return stdout.bytes, nil
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case memory.refused:
		return nil, s.memoryError()
	case limited.Err() != nil:
		return nil, fmt.Errorf("%w of %d s", ErrTimeLimit, s.limits.Seconds)
	}
	if exit, ok := errors.AsType[*sys.ExitError](err); ok {
		return nil, fmt.Errorf("%w: exit status %d", ErrTrap, exit.ExitCode())
	}
	return nil, fmt.Errorf("%w: %s", ErrTrap, firstLine(err))
}

func (s sandbox) memoryError() error {
	return fmt.Errorf("%w of %d MiB", ErrMemoryLimit, s.limits.MemoryMiB)
}

// firstLine drops wazero's stack trace, and defuses names that the module chose.
func firstLine(err error) string {
	line, _, _ := strings.Cut(err.Error(), "\n")
	return fmt.Sprintf("%.200q", line)
}

// frame streams each item after its length, without copying the items.
func frame(items [][]byte) io.Reader {
	stream := make(net.Buffers, 0, 2*len(items))
	for _, item := range items {
		stream = append(stream, binary.LittleEndian.AppendUint32(nil, uint32(len(item))), item)
	}
	return &stream
}

// fakeClock is the monotonic clock. Sleeping advances it; wazero's own fake does
// not, so a sleeping module spins until enough readings have gone by.
type fakeClock struct{ now int64 }

const clockTick = time.Microsecond

func (c *fakeClock) read() int64 {
	c.now += int64(clockTick)
	return c.now
}

func (c *fakeClock) sleep(nanoseconds int64) { c.now += nanoseconds }

// boundedOutput collects standard output, and stops a module that floods it.
type boundedOutput struct {
	bytes      []byte
	overflowed bool
	stop       context.CancelFunc
}

func (o *boundedOutput) Write(p []byte) (int, error) {
	if len(o.bytes)+len(p) > maxStdout {
		o.overflowed = true
		o.stop()
		return 0, ErrOutputTooLarge
	}
	o.bytes = append(o.bytes, p...)
	return len(p), nil
}

// linearMemory enforces the memory limit. wazero's own limit would do so too,
// but is fixed at compile time and does not tell that it was hit.
type linearMemory struct {
	bytes   []byte
	limit   uint64
	refused bool
}

func (m *linearMemory) Allocate(_, _ uint64) experimental.LinearMemory { return m }

func (m *linearMemory) Reallocate(size uint64) []byte {
	if size > m.limit {
		m.refused = true
		return nil
	}
	if size > uint64(cap(m.bytes)) || m.bytes == nil {
		m.bytes = append(make([]byte, 0, min(2*size, m.limit)), m.bytes...)
	}
	m.bytes = m.bytes[:size]
	return m.bytes
}

func (m *linearMemory) Free() {}
