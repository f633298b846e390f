package ptx

import "fmt"

// At is the address index × size bytes after r.
func (r Reg) At(index Reg, size Operand) Reg {
	if r.kind == Int {
		return r.Add(index.Mul(size))
	}
	return r.k.op("mad.wide.s32", Pointer, Int, index, size, r)
}

// access spells the space, the count and the size of a load or a store at r.
func (r Reg) access(regs []Reg) string {
	space, count, size := "global", "", ".b32"
	if r.kind == Int {
		space = "shared"
	}
	if len(regs) > 1 {
		count = fmt.Sprint(".v", len(regs))
	}
	if regs[0].kind == Pointer {
		size = ".b64"
	}
	return space + count + size
}

// Load reads 1, 2 or 4 registers, of at most 16 bytes together. Their size must divide the address.
func (r Reg) Load(kind Kind, n, offset int) []Reg {
	to := Each(n, func(int) Reg { return r.k.fresh(kind) })
	r.k.emit("ld.%s %s, [%s+%d]", r.access(to), list(to), r, offset)
	return to
}

// LoadIf is Load in the threads whose flag is set. The others get otherwise.
func (r Reg) LoadIf(flag Reg, otherwise Operand, kind Kind, n, offset int) []Reg {
	to := r.k.Vars(n, kind, otherwise)
	r.k.emit("@%s ld.%s %s, [%s+%d]", flag, r.access(to), list(to), r, offset)
	return to
}

// LoadHalf reads 16 bits at a Pointer.
func (r Reg) LoadHalf() Reg { return r.k.op("ld.global.u16", Int, Int, "["+r.name+"+0]") }

// Store is the reverse of Load.
func (r Reg) Store(offset int, from ...Reg) {
	r.k.emit("st.%s [%s+%d], %s", r.access(from), r, offset, list(from))
}

// StoreIf is Store in the threads whose flag is set.
func (r Reg) StoreIf(flag Reg, offset int, from ...Reg) {
	r.k.emit("@%s st.%s [%s+%d], %s", flag, r.access(from), r, offset, list(from))
}

// StoreByteIf writes the lowest byte of a register to shared memory, in the threads whose flag is set.
func (r Reg) StoreByteIf(flag Reg, offset int, from Reg) {
	r.k.emit("@%s st.shared.u8 [%s+%d], %s", flag, r, offset, from)
}

// Fetch starts copying 16 bytes to shared memory at r. They are there after both land and Await:
// Turing holds them in registers until the first, and Ampere copies them in the background until the second.
func (r Reg) Fetch(offset int, from Reg, fromOffset int) (land func()) {
	if r.k.Arch < Ampere {
		words := from.Load(Int, 4, fromOffset)
		return func() { r.Store(offset, words...) }
	}
	r.k.emit("cp.async.cg.shared.global [%s+%d], [%s+%d], 16", r, offset, from, fromOffset)
	return func() {}
}

// Commit ends a group of fetches.
func (k *Kernel) Commit() {
	if k.Arch >= Ampere {
		k.emit("cp.async.commit_group")
	}
}

// Await waits for all of the thread's groups of fetches but the last n.
func (k *Kernel) Await(n int) {
	if k.Arch >= Ampere {
		k.emit("cp.async.wait_group %d", n)
	}
}
