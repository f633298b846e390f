package sandbox

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/edsrzf/mmap-go"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"capline/guest/tensor"
	"capline/internal/worker/tensorhost"
	simd "capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

// fastest is the set of instructions that a parent has its processes use. They have no environment, so this is how
// GODEBUG=cpu.avx512f=off and its like reach them.
func fastest() *simd.Set { return simd.Sets()[0] }

// CheckTensors reports why this machine should not be given modules that use the tensor operations, if it should not.
var CheckTensors = sync.OnceValue(func() error { return checkSet(fastest(), false) })

func checkSet(set *simd.Set, maySlow bool) error {
	if set == simd.Portable && !maySlow {
		return fmt.Errorf("this processor has neither AVX2 nor NEON's dot product, without which %s is too slow", tensor.Set)
	}
	return tensorhost.SelfTest(set)
}

type coresKey struct{}

// WithCores lets the tensor operations of calls made with the context use so many cores. That changes no result.
func WithCores(ctx context.Context, cores int) context.Context {
	return context.WithValue(ctx, coresKey{}, cores)
}

func coresOf(ctx context.Context) int {
	cores, _ := ctx.Value(coresKey{}).(int)
	return min(max(cores, 1), tensorhost.MaxCores)
}

// useCores keeps one more for the goroutine that watches the parent.
func (m *machine) useCores(cores int) {
	runtime.GOMAXPROCS(cores + 1)
	m.tensors.UseCores(cores)
}

func newTensorHost(s settings, data *dataFile) (*tensorhost.Host, error) {
	sets := simd.Sets()
	set := sets[max(0, slices.IndexFunc(sets, func(set *simd.Set) bool { return set.Name == s.Instructions }))]
	if err := checkSet(set, s.MayInterpret); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBroken, err)
	}
	weights, err := data.mapped()
	return tensorhost.NewWith(weights, set), err
}

// mapped returns the data outside the module's memory, where nothing can write to it. All processes share its pages.
func (d *dataFile) mapped() ([]byte, error) {
	if d.file == nil {
		return nil, nil
	}
	weights, err := mmap.MapRegion(d.file, d.size, mmap.RDONLY, 0, 0)
	if err != nil {
		return nil, refusal(uint64(d.size), err)
	}
	return weights, nil
}

// arguments reads those of one call of an import, in order. It checks only that each lies in the memory, and the host
// checks the rest.
type arguments struct {
	memory *linearMemory
	stack  []uint64
}

func (a *arguments) offset() uint64 {
	next := a.stack[0]
	a.stack = a.stack[1:]
	return next
}

func (a *arguments) word() uint64   { return uint64(api.DecodeU32(a.offset())) }
func (a *arguments) number() int    { return int(a.word()) }
func (a *arguments) flag() bool     { return a.word() != 0 }
func (a *arguments) float() float32 { return api.DecodeF32(a.offset()) }

func (a *arguments) bytes(start, size uint64) []byte {
	if start > uint64(a.memory.size) || size > uint64(a.memory.size)-start {
		panic(tensorop.ErrPlace)
	}
	return a.memory.space[start:][:size:size]
}

func (a *arguments) words(start, count uint64) []uint32 {
	if start%4 != 0 || count > uint64(a.memory.size) {
		panic(tensorop.ErrPlace)
	}
	return simd.View[uint32](a.bytes(start, 4*count))
}

// rows reads a count, a width, a pitch and an address. Each is under 2³², so their extent is under 2⁶⁴.
func (a *arguments) rows() tensor.Rows {
	view := a.words(a.word(), 4)
	count, width, pitch, start := uint64(view[0]), uint64(view[1]), uint64(view[2]), uint64(view[3])
	if count == 0 {
		return tensor.Rows{}
	}
	extent := a.words(start, (count-1)*pitch+width)
	a.memory.markWarm(start, start+4*uint64(len(extent)))
	return tensor.Rows{Data: simd.View[float32](extent), Count: int(count), Width: int(width), Pitch: int(pitch)}
}

func (a *arguments) matrix() tensor.Matrix {
	return tensor.Matrix{Offset: a.offset(), Bits: a.number(), Group: a.number(), Rotation: a.number()}
}

// tensorImports has each import, with a letter for each parameter: i for i32, l for i64 and f for f32.
var tensorImports = []struct {
	name, parameters string
	do               func(h *tensorhost.Host, a *arguments)
}{
	{"read", "iil", func(h *tensorhost.Host, a *arguments) { h.Read(a.bytes(a.word(), a.word()), a.offset()) }},
	{"lookup", "iilii", func(h *tensorhost.Host, a *arguments) {
		to := a.rows()
		h.Lookup(to, a.words(a.word(), uint64(to.Count)), tensor.Table{Offset: a.offset(), Rows: a.number(), Bits: a.number()})
	}},
	{"add", "ii", func(h *tensorhost.Host, a *arguments) { h.Add(a.rows(), a.rows()) }},
	{"linear", "iiliiii", func(h *tensorhost.Host, a *arguments) {
		h.Linear(a.rows(), a.rows(), a.matrix(), tensor.Activation(a.word()))
	}},
	{"gated", "iilliiii", func(h *tensorhost.Host, a *arguments) {
		to, from, offset, up := a.rows(), a.rows(), a.offset(), a.matrix()
		gate := up
		gate.Offset = offset
		h.Gated(to, from, gate, up, tensor.Activation(a.word()))
	}},
	{"normalize", "iiilfi", func(h *tensorhost.Host, a *arguments) {
		h.Normalize(a.rows(), a.rows(), a.rows(), tensor.Norm{Offset: a.offset(), Epsilon: a.float(), Centred: a.flag()})
	}},
	{"rotate", "iil", func(h *tensorhost.Host, a *arguments) { h.Rotate(a.rows(), a.number(), a.offset()) }},
	{"attend", "iiiiifi", func(h *tensorhost.Host, a *arguments) {
		h.Attend(a.rows(), a.rows(), a.rows(), a.rows(), tensor.Attention{HeadSize: a.number(), Scale: a.float(), Causal: a.flag()})
	}},
	{"attend_rounded", "iiiiif", func(h *tensorhost.Host, a *arguments) {
		h.Attend(a.rows(), a.rows(), a.rows(), a.rows(), tensor.Attention{HeadSize: a.number(), Scale: a.float(), Rounded: true})
	}},
}

func (m *machine) exportTensors(host wazero.HostModuleBuilder) {
	host.NewFunctionBuilder().WithFunc(func() uint64 { return m.tensors.DataSize() }).Export("data_size")
	a := new(arguments)
	for _, operation := range tensorImports {
		host.NewFunctionBuilder().WithGoFunction(api.GoFunc(func(_ context.Context, stack []uint64) {
			*a = arguments{m.memory, stack}
			operation.do(m.tensors, a)
		}), valueTypes(operation.parameters), nil).Export(operation.name)
	}
}

func valueTypes(letters string) (types []api.ValueType) {
	for _, letter := range letters {
		types = append(types, map[rune]api.ValueType{'i': api.ValueTypeI32, 'l': api.ValueTypeI64, 'f': api.ValueTypeF32}[letter])
	}
	return types
}
