// Package relay calls a shared C library from a static program, which cannot load one itself.
//
// It writes a dynamic executable of about a kilobyte that needs the library, and runs that as a child. The two share
// memory, in which the parent queues calls and the child makes them. So the library never sees the parent's memory, and
// ending the child frees all that the library held. journal/gpu-driver.md has the alternatives.
package relay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// The layout of the shared memory, which loop_linux_amd64.s follows.
const (
	// baseAt is where the child tells the address that the memory has there.
	baseAt = 0
	// stoppedAt is where it tells the address of the call at which it stopped, and statusAt what that returned.
	stoppedAt, statusAt = 8, 16
	// callsAt begins the calls. Each is the address of a function's address, and its arguments. A zero ends them.
	callsAt      = 64
	maxArguments = 11
	callBytes    = 8 * (1 + maxArguments)
	maxCalls     = 4096
	// roomAt begins what the arguments point to.
	roomAt = callsAt + (maxCalls+2)*callBytes
)

// ErrUnsupported is the error of Start on a system for which no relay is written.
var ErrUnsupported = errors.New("it takes Linux on an x86-64 processor")

// A StatusError is a function's return of anything but zero.
type StatusError struct {
	Function string
	Status   int
}

func (e StatusError) Error() string { return fmt.Sprintf("%s returned %d", e.Function, e.Status) }

// A Library is for one goroutine, except that any may call Close. Its functions take integers and pointers, and return
// a C int, which is zero for success.
type Library struct {
	functions []string
	child     child
	memory    []byte
	base      uint64
	// calls counts those that are queued, and used the bytes of the room that they point to.
	calls, used int
}

// A child is the running executable.
type child interface {
	// ReadWriter sends a byte to have the calls made, and gets one once they are.
	io.ReadWriter
	// end returns once the process has gone, with what it said.
	end() error
	pid() int
}

// Start loads the library, whose calls may point to room bytes between two flushes. The child gets only env.
func Start(name string, functions []string, room int, env []string) (*Library, error) {
	child, memory, err := startChild(name, functions, roomAt+room, env)
	if err != nil {
		return nil, err
	}
	l := &Library{functions: functions, child: child, memory: memory}
	if err := l.await(); err != nil {
		return nil, err
	}
	l.base = binary.LittleEndian.Uint64(memory[baseAt:])
	return l, nil
}

// PID is that of the process in which the library runs.
func (l *Library) PID() int { return l.child.pid() }

// Close ends that process, even in the middle of a call.
func (l *Library) Close() { _ = l.child.end() } // The error would say that it was killed.

// Fits reports whether one more call can be queued, with so many bytes for it to point to.
func (l *Library) Fits(bytes int) bool {
	return l.calls < maxCalls && roomAt+l.used+bytes <= len(l.memory)
}

// Room sets aside bytes for a call to point to, at an address that 16 divides. What the call writes there can be read after
// Flush, until Room is next used.
func (l *Library) Room(bytes int) (here []byte, there uint64) {
	start := roomAt + l.used
	l.used += (bytes + 15) / 16 * 16
	return l.memory[start : start+bytes], l.base + uint64(start)
}

// Queue adds a call of one of the functions that Start was given.
func (l *Library) Queue(function string, arguments ...uint64) {
	index := slices.Index(l.functions, function)
	if index < 0 || l.calls == maxCalls || len(arguments) > maxArguments {
		panic("relay: an unknown function, too many calls or too many arguments: " + function)
	}
	call := l.memory[callsAt+l.calls*callBytes:][:callBytes]
	binary.LittleEndian.PutUint64(call, slotOf(index))
	for i, argument := range arguments {
		binary.LittleEndian.PutUint64(call[8+8*i:], argument)
	}
	l.calls++
}

// Flush makes the queued calls in order, and drops those after the first that fails.
func (l *Library) Flush() error {
	end := callsAt + l.calls*callBytes
	l.calls, l.used = 0, 0
	binary.LittleEndian.PutUint64(l.memory[end:], 0)
	_, _ = l.child.Write([]byte{0}) // If the child has gone, await says why.
	if err := l.await(); err != nil {
		return err
	}
	stopped := binary.LittleEndian.Uint64(l.memory[stoppedAt:]) - l.base
	if stopped == uint64(end) {
		return nil
	}
	index := (binary.LittleEndian.Uint64(l.memory[stopped:]) - slotOf(0)) / 8
	return StatusError{l.functions[index], int(int32(binary.LittleEndian.Uint32(l.memory[statusAt:])))}
}

func (l *Library) await() error {
	if _, err := io.ReadFull(l.child, make([]byte, 1)); err != nil {
		return l.child.end()
	}
	return nil
}

// The executable is loaded at origin. After its headers come the size of the shared memory, and the slots in which the
// system's loader puts the functions' addresses.
const (
	origin  = 0x400000
	sizeAt  = 0x200
	slotsAt = sizeAt + 8
)

func slotOf(function int) uint64 { return origin + slotsAt + 8*uint64(function) }
