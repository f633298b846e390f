package kernels

import "capline/internal/worker/gpu/ptx"

// This file has what the kernels are written with.

type (
	reg     = ptx.Reg
	operand = ptx.Operand
)

const warp = ptx.Warp

// count is how many units it takes to hold n.
func count(n, unit int) int { return (n + unit - 1) / unit }

// rows are Rows in a kernel. Their pitch is in bytes.
type rows struct{ at, pitch reg }

func (r rows) row(i reg) reg { return r.at.At(i, r.pitch) }

// A part is a Part in a kernel.
type part struct {
	to, from, second, third rows
	// count is that of To, and first is the sum of the counts of the parts before.
	count, others, position, first reg
}

// openPart reads the kernel's first argument, and the part that is the block's along an axis.
func openPart(k *ptx.Kernel, axis string) part {
	entry := k.Param(ptx.Pointer).At(k.Block(axis), entryBytes)
	at := append(entry.Load(ptx.Pointer, 2, 0), entry.Load(ptx.Pointer, 2, 16)...)
	pitch, n := entry.Load(ptx.Int, 4, 32), entry.Load(ptx.Int, 4, 48)
	return part{rows{at[0], pitch[0]}, rows{at[1], pitch[1]}, rows{at[2], pitch[2]}, rows{at[3], pitch[3]}, n[0], n[1], n[2], n[3]}
}

func number(row, column reg) reg { return row.At(column, 4).Load(ptx.Float, 1, 0)[0] }

func numberIf(wanted reg, otherwise operand, row, column reg) reg {
	return row.At(column, 4).LoadIf(wanted, otherwise, ptx.Float, 1, 0)[0]
}

// loadFour reads a row's numbers from column on, as far as they lie before end and the row is wanted.
func loadFour(row, column reg, end operand, wanted reg, otherwise operand, aligned bool) []reg {
	at := row.At(column, 4)
	if aligned {
		return at.LoadIf(wanted.And(column.Lt(end)), otherwise, ptx.Float, 4, 0)
	}
	return ptx.Each(4, func(i int) reg { return at.LoadIf(wanted.And(column.Add(i).Lt(end)), otherwise, ptx.Float, 1, 4*i)[0] })
}

// storeFour is the reverse of loadFour.
func storeFour(row, column reg, end operand, wanted reg, aligned bool, four []reg) {
	at := row.At(column, 4)
	if aligned {
		at.StoreIf(wanted.And(column.Lt(end)), 0, four...)
		return
	}
	for i, x := range four {
		at.StoreIf(wanted.And(column.Add(i).Lt(end)), 4*i, x)
	}
}

// across combines x over each run of so many lanes, in the order of the processor's fold.
func across(x reg, lanes int, combine func(reg, operand) reg) reg {
	for half := lanes / 2; half > 0; half /= 2 {
		x = combine(x, x.Swap(half))
	}
	return x
}

// acrossBlock is the greatest or the least x of all threads.
func acrossBlock(k *ptx.Kernel, kind ptx.Kind, x reg, combine func(reg, operand) reg) reg {
	if k.Threads == warp {
		return across(x, warp, combine)
	}
	found, lane := k.Shared(4*warp), k.Thread().Rem(warp)
	found.At(k.Thread().Div(warp), 4).StoreIf(lane.Eq(0), 0, across(x, warp, combine))
	k.Barrier()
	return across(found.At(lane.Min(k.Threads/warp-1), 4).Load(kind, 1, 0)[0], warp, combine)
}

// spread multiplies runs of 64 numbers by Hadamard's matrix. Each of some neighbouring lanes has len(x) of a run, in order.
func spread(k *ptx.Kernel, x []reg) {
	for half := 1; half < len(x); half *= 2 {
		for i := range x {
			if i&half == 0 {
				x[i], x[i+half] = x[i].Add(x[i+half]), x[i].Sub(x[i+half])
			}
		}
	}
	for lanes := 1; lanes*len(x) < 64; lanes *= 2 {
		sign := k.Var(ptx.Float, 1).Where(k.Thread().Mask(lanes).Eq(0), -1)
		for i := range x {
			x[i] = x[i].Fma(sign, x[i].Swap(lanes))
		}
	}
}

// peakOf is the greatest magnitude of the numbers that are no NaN, or else least.
func peakOf(least reg, x []reg) reg {
	for _, v := range x {
		least = least.Max(v.Abs())
	}
	return least
}

// planes splits four integers of 16 bits, each at the low end of its register, into their low bytes and their high bytes.
func planes(w []reg) (low, high reg) {
	a, b := w[0].Bytes(w[1], 0x5140), w[2].Bytes(w[3], 0x5140)
	return a.Bytes(b, 0x5410), a.Bytes(b, 0x7632)
}

// toBytes rounds numbers to ±127, four to a register.
func toBytes(x []reg, factor reg) []reg {
	return ptx.Each(len(x)/4, func(word int) reg {
		low, _ := planes(ptx.Each(4, func(i int) reg { return toInteger(x[4*word+i], factor, byteLimit) }))
		return low
	})
}

// wordProduct multiplies integers of 16 bits as four products of bytes, which is exact modulo 2³².
// An operand has its low and its high plane for each step of 32.
func wordProduct(k *ptx.Kernel, a, b [][2][]reg) []reg {
	const low, high = 0, 1
	signs, sums := [...]string{low: "u8", high: "s8"}, k.Vars(4, ptx.Int, 0)
	add := func(i, j int) {
		for step := range a {
			k.Product(sums, a[step][i], b[step][j], signs[i]+"."+signs[j])
		}
	}
	shift := func() { sums = ptx.Each(4, func(i int) reg { return sums[i].Shl(8) }) }
	add(high, high)
	shift()
	add(high, low)
	add(low, high)
	shift()
	add(low, low)
	return sums
}
