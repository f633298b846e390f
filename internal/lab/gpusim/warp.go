package gpusim

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"strings"

	"capline/internal/worker/gpu/ptx"
)

const wholeWarp = math.MaxUint32

// A register has a value for each lane.
type register = [ptx.Warp]uint64

// A warp goes through all instructions in order. Lanes that branch forward are parked until it gets there.
type warp struct {
	program *program
	device  *Device
	shared  []byte

	registers []register
	next      int
	active    uint32
	parked    []uint32
	atBarrier bool
	// copies are the groups of background copies that have not landed. The last is still open.
	copies [][]func()
}

// run stops after a barrier, or at the end.
func (w *warp) run() {
	for w.atBarrier = false; !w.atBarrier && w.next < len(w.program.instructions); {
		in := &w.program.instructions[w.next]
		w.active, w.parked[w.next] = w.active|w.parked[w.next], 0
		w.next++
		mask := w.active
		for lane := 0; in.guard != 0 && lane < ptx.Warp; lane++ {
			if isSet := w.registers[in.guard][lane] != 0; isSet == in.negated {
				mask &^= 1 << lane
			}
		}
		if mask != 0 {
			in.run(step{w, in, mask})
		}
	}
}

// A step is one instruction, in the lanes of a mask.
type step struct {
	*warp
	in   *instruction
	mask uint32
}

func (s step) operand(i int) *register { return &s.registers[s.in.operands[i]] }

func (s step) lanes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for m := s.mask; m != 0 && yield(bits.TrailingZeros32(m)); m &= m - 1 {
		}
	}
}

func (s step) needWholeWarp() {
	if s.mask != wholeWarp {
		panic("part of a warp runs " + s.in.name)
	}
}

// memory returns the bytes at the address that an operand and the next add up to.
func (s step) memory(shared bool, operand, lane, bytes int) []byte {
	address := s.operand(operand)[lane] + s.operand(operand + 1)[lane]
	switch {
	case address%uint64(bytes) != 0:
		panic("an access is not aligned: " + s.in.name)
	case shared:
		return s.shared[uint32(address):][:bytes]
	}
	return s.device.at(address, bytes)
}

var controls = map[string]func(s step){
	"ret": func(step) {},
	"bra": func(s step) {
		if target := s.program.labels[s.in.target]; target < s.next {
			s.next = target
		} else {
			s.parked[target], s.active = s.parked[target]|s.mask, s.active&^s.mask
		}
	},
	"bar.sync": func(s step) {
		s.needWholeWarp()
		s.atBarrier = true
	},
	"shfl.sync.bfly.b32": func(s step) {
		s.needWholeWarp()
		for lane := range ptx.Warp {
			s.operand(0)[lane] = s.operand(1)[lane^int(s.operand(2)[lane])]
		}
	},
	"shfl.sync.idx.b32": func(s step) {
		s.needWholeWarp()
		for lane := range ptx.Warp {
			s.operand(0)[lane] = s.operand(1)[s.operand(2)[lane]%ptx.Warp]
		}
	},
	"cp.async.cg.shared.global": func(s step) {
		open := &s.copies[len(s.copies)-1]
		for lane := range s.lanes() {
			to, from := s.memory(true, 0, lane, 16), s.memory(false, 2, lane, 16)
			for i := range to {
				to[i] = nanBytes
			}
			*open = append(*open, func() { copy(to, from) })
		}
	},
	"cp.async.commit_group": func(s step) { s.copies = append(s.copies, nil) },
	"cp.async.wait_group": func(s step) {
		for ; len(s.copies)-1 > int(s.operand(0)[0]); s.copies = s.copies[1:] {
			for _, land := range s.copies[0] {
				land()
			}
		}
	},
}

// meaning returns what an instruction does.
func meaning(name string) func(s step) {
	parts := strings.Split(name, ".")
	switch {
	case controls[name] != nil:
		return controls[name]
	case scalars[name] != nil:
		return eachLane(scalars[name])
	case parts[0] == "ld" || parts[0] == "st":
		return transfer(parts[0] == "st", parts[1] == "shared", map[string]int{"u8": 1, "u16": 2, "b32": 4, "b64": 8}[parts[len(parts)-1]])
	case parts[0] == "mma":
		return product(parts[3] == "m16n8k32", parts[7] == "s8", parts[8] == "s8")
	}
	panic("no such instruction: " + name)
}

func eachLane(f scalar) func(s step) {
	return func(s step) {
		last := len(s.in.operands) - 1
		to, a, b, c := s.operand(0), s.operand(1), s.operand(min(2, last)), s.operand(last)
		for lane := range s.lanes() {
			to[lane] = f(a[lane], b[lane], c[lane])
		}
	}
}

// transfer is a load or a store of registers of a size.
func transfer(store, shared bool, size int) func(s step) {
	return func(s step) {
		count := len(s.in.operands) - 2
		first, address := 0, count
		if store {
			first, address = 2, 0
		}
		for lane := range s.lanes() {
			memory := s.memory(shared, address, lane, count*size)
			for i := range count {
				var word [8]byte
				if r := &s.operand(first + i)[lane]; store {
					binary.LittleEndian.PutUint64(word[:], *r)
					copy(memory[i*size:], word[:size])
				} else {
					copy(word[:size], memory[i*size:])
					*r = binary.LittleEndian.Uint64(word[:])
				}
			}
		}
	}
}

// product is mma of bytes, in place. The large shape is four of the small.
func product(large, signedA, signedB bool) func(s step) {
	n := 1
	if large {
		n = 2
	}
	return func(s step) {
		s.needWholeWarp()
		for i := range n * n {
			a, b := unpack(s.operand(2*n+i), signedA), unpack(s.operand(2*n+n*n+i/2), signedB)
			for cell := range 64 {
				row, column, to := &a[cell/8], &b[cell%8], &s.operand(i%2*2 + cell%2)[cell/2]
				sum := int32(*to)
				for j, x := range row {
					sum += x * column[j]
				}
				*to = uint64(uint32(sum))
			}
		}
	}
}

// unpack returns the 16 bytes that each group of four lanes has.
func unpack(from *register, signed bool) (m [8][16]int32) {
	for i := range 128 {
		x := byte(from[i/4] >> (i % 4 * 8))
		m[i/16][i%16] = int32(x)
		if signed {
			m[i/16][i%16] = int32(int8(x))
		}
	}
	return m
}
