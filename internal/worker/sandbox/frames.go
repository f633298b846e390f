package sandbox

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"capline/internal/worker/tensorop"
)

// A process writes its greeting, and from then on the two sides exchange frames: a kind, a length and that many
// bytes. The parent sends settings, then the module, then calls, whose kind is their Operation. Each has one answer.
// Both sides are the same binary, so nothing has a version.
const (
	// greeting marks the end of whatever the program's other packages printed as they started.
	greeting = "\ncapline sandbox\n"

	kindSetup = 0

	kindDone   = 0
	kindFailed = 1 // An index into failures, and a text.
	// Two frames may come before an answer.
	kindStderr = 2
	kindSpent  = 3 // The process cannot go back to its start, so this answer is its last.
	// A module with a workspace asks questions too, to each of which the parent replies with kindDone or kindFailed.
	kindShape = 4 // Its workspace's.
	kindList  = 5 // Operations. The reply has what they fetch.
	kindMore  = 6 // The reply is the next part of its input.

	// maxOutput is more than any valid output, whose lines may repeat.
	maxOutput = 1 << 20
	pipeBytes = 64 << 10
)

// settings are what a process is told before it gets its module.
type settings struct {
	MemoryLimit uint64
	DataPath    string
	DataBytes   int64
	// MachineMemory is the pool's. If set, it bounds the process's memory while it compiles.
	MachineMemory uint64
	// CodeDir, if set, has the module's machine code or is to receive it.
	CodeDir                     string
	MayInterpret, MustInterpret bool
	WantStderr                  bool
	// OneCall spares the memory of an image. Trial says that no module will follow.
	OneCall, Trial bool
	// Instructions names the set for tensor operations.
	Instructions string
	// Backend, if set, makes the process a backendServer for such a model. No module will follow.
	Backend *tensorop.Bounds

	// fewThreads is for the parent. It keeps Go's runtime from starting a thread for each core before the process can tell it not to.
	fewThreads bool
}

// started answers the call that starts a module.
type started struct {
	Interface int
	// MemoryBytes is the size of its linear memory without its data. ImageBytes is what its image takes outside the process.
	MemoryBytes, ImageBytes    int64
	UsesTensors, UsesWorkspace bool
}

const (
	// kindStart follows the module, and asks for its start-up code to be run. It has the parameters.
	kindStart = 0xff
	// kindCores may come before a call. It has no body, and in place of a length the cores for tensor operations.
	kindCores = 0xfe
)

var failures = []error{ErrBroken, ErrNoRoom, ErrTrap, ErrMemoryLimit, ErrOutputTooLarge, ErrBadModule}

// A bufio.Writer keeps its first error for Flush, so no write before that needs a check.
func writeHeader(w *bufio.Writer, kind byte, size int) {
	_, _ = w.Write(binary.LittleEndian.AppendUint32(append(w.AvailableBuffer(), kind), uint32(size)))
}

func writeFrame(w *bufio.Writer, kind byte, body []byte) error {
	writeHeader(w, kind, len(body))
	_, _ = w.Write(body)
	return w.Flush()
}

// writeCall sends each item after its length, which is how the module reads them.
func writeCall(w *bufio.Writer, operation Operation, items [][]byte) error {
	size := 4 * len(items)
	for _, item := range items {
		size += len(item)
	}
	writeHeader(w, byte(operation), size)
	for _, item := range items {
		_, _ = w.Write(binary.LittleEndian.AppendUint32(w.AvailableBuffer(), uint32(len(item))))
		_, _ = w.Write(item)
	}
	return w.Flush()
}

func writeAnswer(w *bufio.Writer, body []byte, failure error) error {
	if failure == nil {
		return writeFrame(w, kindDone, body)
	}
	which := max(0, slices.IndexFunc(failures, func(kind error) bool { return errors.Is(failure, kind) }))
	detail := strings.TrimPrefix(failure.Error(), failures[which].Error())
	return writeFrame(w, kindFailed, append([]byte{byte(which)}, detail...))
}

func readFailure(body []byte) error {
	if len(body) == 0 || int(body[0]) >= len(failures) {
		return ErrBroken
	}
	return fmt.Errorf("%w%s", failures[body[0]], body[1:])
}

func readHeader(r *bufio.Reader) (kind byte, size int, err error) {
	header, err := r.Peek(5)
	if err != nil {
		return 0, 0, err
	}
	kind, size = header[0], int(binary.LittleEndian.Uint32(header[1:]))
	_, err = r.Discard(len(header))
	return kind, size, err
}

func readFrame(r *bufio.Reader, most int) (kind byte, body []byte, err error) {
	kind, size, err := readHeader(r)
	if err != nil {
		return 0, nil, err
	}
	if size < 0 || size > most {
		return 0, nil, fmt.Errorf("a frame of %d bytes", size)
	}
	body = make([]byte, size)
	_, err = io.ReadFull(r, body)
	return kind, body, err
}
