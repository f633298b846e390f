package sandbox

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"capline/guest/workspace"
	simd "capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// This is a sandbox's side of capline_tensor_2. It only records operations: the workspace is in a back end's process,
// which no module's code shares.

func (a *arguments) narrow() uint32 { return uint32(a.word()) }

// transfer reads rows of the workspace, and the address of as many numbers with no gaps.
func (a *arguments) transfer() (workspace.Rows, []float32) {
	rows := workspace.Rows{At: a.narrow(), Count: a.narrow(), Width: a.narrow(), Pitch: a.narrow()}
	start, count := a.word(), uint64(rows.Count)*uint64(rows.Width)
	numbers := simd.View[float32](a.words(start, count))
	a.memory.markWarm(start, start+4*count)
	return rows, numbers
}

// workspaceImports is as tensorImports is.
var workspaceImports = []struct {
	name, parameters string
	do               func(m *machine, a *arguments)
}{
	{"read", "iil", func(m *machine, a *arguments) { m.recorder.Read(a.bytes(a.word(), a.word()), a.offset()) }},
	{"reserve", "iiiii", func(m *machine, a *arguments) {
		m.reserve(workspace.Shape{Floats: a.narrow(), Caches: a.narrow(), Tokens: a.narrow(), Width: a.narrow(), HeadSize: a.narrow()})
	}},
	{"write", "iiiii", func(m *machine, a *arguments) { m.recorder.Write(a.transfer()) }},
	{"fetch", "iiiii", func(m *machine, a *arguments) {
		rows, numbers := a.transfer()
		m.recorder.Fetch(numbers, rows)
	}},
	{"do", "i", func(m *machine, a *arguments) {
		copy(tensorop.AsBytes(m.op[:]), a.bytes(a.word(), uint64(tensorop.OpBytes)))
		m.recorder.Do(&m.op[0])
	}},
}

func (m *machine) exportWorkspace(host wazero.HostModuleBuilder) {
	host.NewFunctionBuilder().WithFunc(func() uint64 { return m.recorder.DataSize() }).Export("data_size")
	a := new(arguments)
	for _, operation := range workspaceImports {
		host.NewFunctionBuilder().WithGoFunction(api.GoFunc(func(_ context.Context, stack []uint64) {
			*a = arguments{m.memory, stack}
			operation.do(m, a)
		}), valueTypes(operation.parameters), nil).Export(operation.name)
	}
}

func (m *machine) openWorkspace() error {
	weights, err := m.data.mapped()
	m.recorder = tensorop.NewRecorder(weights, func(list tensorop.List) []float32 {
		m.encoded = list.Append(m.encoded[:0])
		return simd.View[float32](m.mustAsk(kindList, m.encoded))
	})
	return err
}

// reserve takes the workspace out of the module's memory limit, which so covers both, and alike on every machine.
func (m *machine) reserve(shape workspace.Shape) {
	m.recorder.Reserve(shape)
	if shape.Bytes() > uint64(len(m.memory.space)-m.memory.size) {
		panic(hostError{memoryError(m.settings.MemoryLimit)})
	}
	m.memory.space = m.memory.space[:(len(m.memory.space)-int(shape.Bytes()))/wasmPage*wasmPage]
	encoded, _ := binary.Append(nil, binary.LittleEndian, shape) // It has a fixed size.
	m.mustAsk(kindShape, encoded)
}

func (m *machine) mustAsk(kind byte, body []byte) []byte {
	reply, err := m.ask(kind, body)
	if err != nil {
		panic(hostError{fmt.Errorf("%w: %w", ErrBroken, err)})
	}
	return reply
}

// keepWorkspace ends the module's start.
func (m *machine) keepWorkspace() (err error) {
	defer func() {
		if reason := recover(); reason != nil {
			err = reason.(hostError).error
		}
	}()
	m.recorder.Keep()
	return nil
}

// ask puts a question to the parent in the middle of a call. The reply is good until the next, since a call collects no garbage.
func (s *server) ask(kind byte, body []byte) (reply []byte, err error) {
	if err := writeFrame(s.out, kind, body); err != nil {
		return nil, err
	}
	kind, size, err := readHeader(s.in)
	if err != nil {
		return nil, err
	} else if kind != kindDone || size > math.MaxInt32 {
		return nil, tensorop.ErrLost
	}
	if size > cap(s.reply) {
		s.reply = make([]byte, max(size, 2*cap(s.reply)))
	}
	_, err = io.ReadFull(s.in, s.reply[:size])
	return s.reply[:size], err
}

// inputPart is how much of its input a module with a workspace is sent at a time. The pipe must be free for replies.
const inputPart = pipeBytes

// A pulledInput asks for each further part as the module reads it. A part that is not full is the last.
type pulledInput struct {
	machine *machine
	// unread lies in part.
	part, unread []byte
}

func (p *pulledInput) Read(to []byte) (int, error) {
	if len(p.unread) == 0 && len(p.part) == inputPart {
		p.part = append(p.part[:0], p.machine.mustAsk(kindMore, nil)...)
		p.unread = p.part
	}
	if len(p.unread) == 0 {
		return 0, io.EOF
	}
	n := copy(to, p.unread)
	p.unread = p.unread[n:]
	return n, nil
}
