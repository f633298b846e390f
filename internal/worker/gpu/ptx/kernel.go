// Package ptx writes kernels in NVIDIA's portable assembly, which the driver compiles for the GPU at hand.
//
// Every operation on floats names its rounding, which forbids the driver to fuse or reorder it. The package writes only
// instructions that consumers' GPUs have, from Turing on.
package ptx

import (
	"fmt"
	"strings"
)

// An Arch is a compute capability times ten. A later GPU runs the kernels of an earlier.
type Arch int

// The architectures whose instructions differ. Ampere has a larger product, and copies that run in the background.
const (
	Turing Arch = 75
	Ampere Arch = 80
)

const (
	// Entry is the name of every kernel.
	Entry = "run"
	// Warp is how many threads run in step.
	Warp = 32
	// MaxShared is the bytes that a block may share on any GPU.
	MaxShared = 48 << 10
)

// A Kernel is being written. The driver allots its registers, so each result gets a new one.
type Kernel struct {
	Arch Arch
	// Threads is the size of a block. Blocks, if set, is how many must fit a multiprocessor together, which limits their registers.
	Threads, Blocks int

	body   strings.Builder
	params []string
	// names counts the registers and labels, and shared the bytes of the block's memory.
	names, shared int
}

// Text returns the finished kernel.
func (k *Kernel) Text() string {
	var s strings.Builder
	fmt.Fprintf(&s, ".version 7.0\n.target sm_%d\n.address_size 64\n.visible .entry %s(%s)\n.maxntid %d\n.minnctapersm %d\n{\n",
		k.Arch, Entry, strings.Join(k.params, ", "), k.Threads, max(k.Blocks, 1))
	for _, kind := range []Kind{Flag, Int, Float, Pointer} {
		fmt.Fprintf(&s, ".reg .%s %%%c<%d>;\n", strings.Replace(kind.suffix(), "s", "b", 1), kind, k.names+1)
	}
	fmt.Fprintf(&s, ".shared .align 128 .b8 common[%d];\n%sret;\n}\n", max(k.shared, 4), k.body.String())
	return s.String()
}

func (k *Kernel) emit(format string, a ...any) { fmt.Fprintf(&k.body, format+";\n", a...) }

// Param reads the next argument.
func (k *Kernel) Param(kind Kind) Reg {
	name := fmt.Sprint("arg", len(k.params))
	k.params = append(k.params, ".param ."+kind.suffix()+" "+name)
	return k.op("ld.param."+kind.suffix(), kind, kind, "["+name+"]")
}

// Thread is the thread's number in its block.
func (k *Kernel) Thread() Reg { return k.Var(Int, "%tid.x") }

// Block is the block's number along "x", "y" or "z".
func (k *Kernel) Block(axis string) Reg { return k.Var(Int, "%ctaid."+axis) }

// Shared sets aside bytes of the block's memory, and returns their address.
func (k *Kernel) Shared(bytes int) Reg {
	k.shared += bytes
	return k.op("mov.u32", Int, Int, "common").Add(k.shared - bytes)
}

// Barrier waits for all threads of the block.
func (k *Kernel) Barrier() { k.emit("bar.sync 0") }

func (k *Kernel) newLabel() string {
	k.names++
	return fmt.Sprint("L", k.names)
}

func (k *Kernel) place(label string) { k.body.WriteString(label + ":\n") }

// If runs body in the threads whose flag is set.
func (k *Kernel) If(flag Reg, body func()) {
	end := k.newLabel()
	k.emit("@!%s bra %s", flag, end)
	body()
	k.place(end)
}

// For runs body for each i from start up to end.
func (k *Kernel) For(start, end, step Operand, body func(i Reg)) {
	i, top := k.Var(Int, start), k.newLabel()
	k.place(top)
	k.If(i.Lt(end), func() {
		body(i)
		i.Set(i.Add(step))
		k.emit("bra %s", top)
	})
}

// Product adds a (16 × 32 bytes) times b (32 × 8) to sums, on the tensor cores. Signs is such as "s8.u8".
//
// A lane is number t of the four in group g. It has bytes 4t to 4t+3 of row g in a[0], and of row g+8 in a[1], and in
// a[2] and a[3] those 16 further on. It has the same bytes of column g in b[0] and b[1]. Its sums are those of
// columns 2t and 2t+1, in row g and then in row g+8.
func (k *Kernel) Product(sums, a, b []Reg, signs string) {
	one := func(shape string, sums, a, b []Reg) {
		k.emit("mma.sync.aligned.%s.row.col.s32.%s.s32 %s, %s, %s, %[3]s", shape, signs, list(sums), list(a), list(b))
	}
	if k.Arch >= Ampere {
		one("m16n8k32", sums, a, b)
		return
	}
	for i := range 4 {
		one("m8n8k16", sums[i%2*2:][:2], a[i:][:1], b[i/2:][:1])
	}
}

// Each makes n values.
func Each[T any](n int, f func(i int) T) []T {
	all := make([]T, n)
	for i := range all {
		all[i] = f(i)
	}
	return all
}
