package ptx

import (
	"fmt"
	"math"
	"math/bits"
	"strings"
)

// A Kind is a register's type.
type Kind byte

// The kinds. An Int also addresses the block's shared memory, and a Pointer the GPU's.
const (
	Flag    Kind = 'p'
	Int     Kind = 'r'
	Float   Kind = 'f'
	Pointer Kind = 'd'
)

var suffixes = map[Kind]string{Flag: "pred", Int: "s32", Float: "f32", Pointer: "s64"}

func (kind Kind) suffix() string { return suffixes[kind] }

// A Reg is a register of each thread. Its methods write instructions, and return the register of the result.
type Reg struct {
	k    *Kernel
	kind Kind
	name string
}

func (r Reg) String() string { return r.name }

// An Operand is a Reg or a number.
type Operand = any

func spell(kind Kind, x Operand) string {
	switch n := x.(type) {
	case int:
		if kind == Float {
			return spell(kind, float32(n))
		}
	case float64:
		return spell(kind, float32(n))
	case float32:
		return fmt.Sprintf("0f%08X", math.Float32bits(n))
	}
	return fmt.Sprint(x)
}

func list(regs []Reg) string {
	return "{" + strings.Join(Each(len(regs), func(i int) string { return regs[i].name }), ", ") + "}"
}

func (k *Kernel) fresh(kind Kind) Reg {
	k.names++
	return Reg{k, kind, fmt.Sprintf("%%%c%d", kind, k.names)}
}

// op writes an instruction whose numbers are of a kind.
func (k *Kernel) op(name string, result, kind Kind, operands ...Operand) Reg {
	to := k.fresh(result)
	k.emit("%s %s, %s", name, to, strings.Join(Each(len(operands), func(i int) string { return spell(kind, operands[i]) }), ", "))
	return to
}

// Var returns a new register that holds x.
func (k *Kernel) Var(kind Kind, x Operand) Reg { return k.op("mov."+kind.suffix(), kind, kind, x) }

// Vars returns n of them.
func (k *Kernel) Vars(n int, kind Kind, x Operand) []Reg {
	return Each(n, func(int) Reg { return k.Var(kind, x) })
}

// Set changes the register itself, as a loop must.
func (r Reg) Set(x Operand) { r.k.emit("mov.%s %s, %s", r.kind.suffix(), r, spell(r.kind, x)) }

func (r Reg) arithmetic(forFloats, forIntegers string, x Operand) Reg {
	name := forIntegers
	if r.kind == Float {
		name = forFloats
	}
	return r.k.op(name+"."+r.kind.suffix(), r.kind, r.kind, r, x)
}

// Add is r + x.
func (r Reg) Add(x Operand) Reg { return r.arithmetic("add.rn", "add", x) }

// Sub is r - x.
func (r Reg) Sub(x Operand) Reg { return r.arithmetic("sub.rn", "sub", x) }

// Mul is r × x.
func (r Reg) Mul(x Operand) Reg { return r.arithmetic("mul.rn", "mul.lo", x) }

// Min returns the lesser, or the one that is no NaN.
func (r Reg) Min(x Operand) Reg { return r.arithmetic("min", "min", x) }

// Max returns the greater, or the one that is no NaN.
func (r Reg) Max(x Operand) Reg { return r.arithmetic("max", "max", x) }

// Div is r / x. It takes no negative integer.
func (r Reg) Div(x Operand) Reg {
	if n, known := x.(int); known && r.kind == Int && bits.OnesCount(uint(n)) == 1 {
		return r.Shr(bits.TrailingZeros(uint(n)))
	}
	return r.arithmetic("div.rn", "div", x)
}

// Rem is what Div of integers leaves.
func (r Reg) Rem(x Operand) Reg {
	if n, known := x.(int); known && bits.OnesCount(uint(n)) == 1 {
		return r.Mask(n - 1)
	}
	return r.k.op("rem.s32", Int, Int, r, x)
}

// Fma is r × b + c, rounded once.
func (r Reg) Fma(b, c Operand) Reg { return r.k.op("fma.rn.f32", Float, Float, r, b, c) }

// Abs is a float's magnitude.
func (r Reg) Abs() Reg { return r.k.op("abs.f32", Float, Float, r) }

// Sqrt is a float's root, correctly rounded.
func (r Reg) Sqrt() Reg { return r.k.op("sqrt.rn.f32", Float, Float, r) }

// Float converts an integer.
func (r Reg) Float() Reg { return r.k.op("cvt.rn.f32.s32", Float, Int, r) }

// As takes the same 32 bits for another kind.
func (r Reg) As(kind Kind) Reg { return r.k.op("mov.b32", kind, kind, r) }

// Mask is r & x.
func (r Reg) Mask(x Operand) Reg { return r.k.op("and.b32", Int, Int, r, x) }

// Xor is r ^ x.
func (r Reg) Xor(x Operand) Reg { return r.k.op("xor.b32", Int, Int, r, x) }

// Shl is r << n.
func (r Reg) Shl(n Operand) Reg { return r.k.op("shl.b32", Int, Int, r, n) }

// Shr is r >> n, with no sign.
func (r Reg) Shr(n Operand) Reg { return r.k.op("shr.u32", Int, Int, r, n) }

// Bytes picks four of the eight bytes of r and other, by the hexadecimal digits of which.
func (r Reg) Bytes(other Reg, which int) Reg { return r.k.op("prmt.b32", Int, Int, r, other, which) }

func (r Reg) compare(how string, x Operand) Reg {
	return r.k.op("setp."+how+"."+r.kind.suffix(), Flag, r.kind, r, x)
}

// Lt is the flag r < x.
func (r Reg) Lt(x Operand) Reg { return r.compare("lt", x) }

// Gt is the flag r > x.
func (r Reg) Gt(x Operand) Reg { return r.compare("gt", x) }

// Eq is the flag r == x.
func (r Reg) Eq(x Operand) Reg { return r.compare("eq", x) }

// And is set if both flags are.
func (r Reg) And(flag Reg) Reg { return r.k.op("and.pred", Flag, Flag, r, flag) }

// Where is r if the flag is set, and otherwise x.
func (r Reg) Where(flag Reg, x Operand) Reg {
	return r.k.op("selp."+r.kind.suffix(), r.kind, r.kind, r, x, flag)
}

// Swap is the r of the lane whose number differs in these bits. The whole warp must run it.
func (r Reg) Swap(bits int) Reg {
	return r.k.op("shfl.sync.bfly.b32", r.kind, Int, r, bits, Warp-1, -1)
}

// From is the r of a lane. The whole warp must run it.
func (r Reg) From(lane Reg) Reg { return r.k.op("shfl.sync.idx.b32", r.kind, Int, r, lane, Warp-1, -1) }
