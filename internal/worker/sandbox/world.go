package sandbox

import (
	"errors"
	"io"
	"math/rand"
	"time"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/sys"
)

// A world is all that a module sees outside its memory. It is the same at the start of every call, on every
// machine. Owners' results must match, so the times and random bytes that it gives may never change.
type world struct {
	input      io.Reader
	output     []byte
	mostOutput int
	stderr     io.Writer
	random     *rand.Rand
	// now is the clocks' reading, and start what they read when each call begins.
	now, start clocks
}

// clocks count the time that has passed by each of the two clocks. A reading advances them, and a sleep the
// monotonic one, since otherwise a sleeping module would spin until enough readings had gone by.
type clocks struct{ wall, monotonic time.Duration }

const (
	wallTick      = time.Millisecond
	monotonicTick = time.Microsecond
	randomSeed    = 42
)

var epoch = time.Date(2022, time.January, 1, 0, 0, 0, 0, time.UTC)

// config ties an instance to the world. What it leaves out wazero denies: there are no files, sockets or environment.
func (w *world) config() wazero.ModuleConfig {
	return wazero.NewModuleConfig().WithName("").
		WithStdin(readerFunc(w.read)).WithStdout(writerFunc(w.print)).WithStderr(w.stderr).WithRandSource(readerFunc(w.draw)).
		WithWalltime(w.walltime, sys.ClockResolution(time.Microsecond)).
		WithNanotime(w.nanotime, sys.ClockResolution(monotonicTick)).
		WithNanosleep(func(nanoseconds int64) { w.now.monotonic += time.Duration(nanoseconds) })
}

// keep makes the present the time at which calls begin.
func (w *world) keep() { w.start = w.now }

func (w *world) begin(input io.Reader) {
	w.input, w.output, w.random, w.now = input, w.output[:0], nil, w.start
}

// read fills p if it can, so that the module cannot tell how its input came through the pipe.
func (w *world) read(p []byte) (int, error) {
	if w.input == nil {
		return 0, io.EOF
	}
	n, err := io.ReadFull(w.input, p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = io.EOF
	}
	return n, err
}

// print collects standard output. wazero turns the panic into the call's error, which stops a module that floods it.
func (w *world) print(p []byte) (int, error) {
	if len(w.output)+len(p) > w.mostOutput {
		panic(ErrOutputTooLarge)
	}
	if size := len(w.output) + len(p); size > cap(w.output) && size > maxOutput {
		// Growing by steps would leave four times as much garbage. Pages that are never written take no memory.
		w.output = append(make([]byte, 0, w.mostOutput), w.output...)
	}
	w.output = append(w.output, p...)
	return len(p), nil
}

func (w *world) draw(p []byte) (int, error) {
	if w.random == nil { // Seeding takes 10 µs, which most calls of a reactor can save.
		w.random = rand.New(rand.NewSource(randomSeed))
	}
	return w.random.Read(p)
}

func (w *world) walltime() (sec int64, nsec int32) {
	now := epoch.Add(w.now.wall)
	w.now.wall += wallTick
	return now.Unix(), int32(now.Nanosecond())
}

func (w *world) nanotime() int64 {
	w.now.monotonic += monotonicTick
	return int64(w.now.monotonic)
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
