package kernels

import "capline/internal/worker/gpu/ptx"

const (
	// A product goes through its inputs in steps of stepBytes, and takes rows in tiles that divide tileRows.
	stepBytes, tileRows = 64, 128
)

// A productLayout is where a step's rounding leaves its rows for the product, one document's after another's.
type productLayout struct {
	// rounded has [step][row][stepBytes], scales has [group][row], and places the address to which each row's outputs go.
	rounded, scales, places uint64
	// padded is the rows that those have room for, and inputs the width as whole groups.
	rows, padded, groups, inputs int
}

func (q *Queue) layOut(s *Step) (l productLayout) {
	l.rows, _ = s.rows()
	l.padded, l.groups = count(l.rows, tileRows)*tileRows, count(s.Parts[0].From.Width, int(s.Group))
	l.inputs = l.groups * int(s.Group)
	l.rounded, l.scales, l.places = q.spare(forRounded, l.padded*l.inputs*int(s.Bits/8)), q.spare(forScales, 4*l.padded*l.groups), q.spare(forPlaces, 8*l.padded)
	return l
}

// alignedData returns the address of bytes of the data, which it first copies if 16 does not divide their offset.
// No converted model has such an offset.
func (q *Queue) alignedData(s *Step, offset uint64, bytes, use int) uint64 {
	if offset%16 == 0 {
		return s.Data + offset
	}
	at := q.spare(use, bytes)
	q.Copy(at, s.Data+offset, int64(bytes))
	return at
}

func planRounding(s *Step) kernel {
	const mostThreads, mostRuns = 512, 8
	group := int(s.Group)
	if s.Bits != 8 || s.Rotation > 64 || group > mostThreads*mostRuns*runNumbers {
		return anyRounding{int(s.Bits)}
	}
	runs := count(group, runNumbers*mostThreads)
	return quickRounding{runs, count(group, runs*runNumbers*warp) * warp, s.Rotation == 64, s.aligned()}
}

// startRounding launches a kernel whose block takes one group of one row.
func (q *Queue) startRounding(which kernel, s *Step, l productLayout, arguments ...any) {
	_, most := s.rows()
	gains := q.alignedData(s, s.Offset, 4*l.inputs, forMatrix)
	q.start(which, s.Parts, [3]int{most, len(s.Parts), l.groups},
		append([]any{l.rounded, l.scales, l.places, l.padded, s.Parts[0].From.Width, gains, int(s.Group)}, arguments...)...)
}

// A rounding is the group of one block. Its row is counted over all parts, and first is its first column.
type rounding struct {
	k                                                  *ptx.Kernel
	rounded, scales, padded, from, width, gains, group reg
	row, first                                         reg
}

// eachGroup reads the first arguments. The function that it returns writes a body for the blocks that have a row.
func eachGroup(k *ptx.Kernel) (r rounding, each func(body func())) {
	p, own := openPart(k, "y"), k.Block("x")
	r = rounding{k: k, rounded: k.Param(ptx.Pointer), scales: k.Param(ptx.Pointer), from: p.from.row(own), row: p.first.Add(own)}
	places := k.Param(ptx.Pointer)
	r.padded, r.width, r.gains, r.group = k.Param(ptx.Int), k.Param(ptx.Int), k.Param(ptx.Pointer), k.Param(ptx.Int)
	r.first = k.Block("z").Mul(r.group)
	return r, func(body func()) {
		k.If(own.Lt(p.count), func() {
			places.At(r.row, 8).StoreIf(r.first.Add(k.Thread()).Eq(0), 0, p.to.row(own))
			body()
		})
	}
}

// factor stores the group's scale, and returns what takes its size to the limit.
func (r rounding) factor(size reg, limit int) reg {
	size = size.Max(leastSize)
	r.scales.At(r.k.Block("z").Mul(r.padded).Add(r.row), 4).StoreIf(r.k.Thread().Eq(0), 0, size.Div(limit))
	return r.k.Var(ptx.Float, limit).Div(size)
}

// place is the address of a byte of the rounded row.
func (r rounding) place(offset reg) reg {
	return r.rounded.At(offset.Div(stepBytes).Mul(r.padded).Add(r.row), stepBytes).At(offset.Rem(stepBytes), 1)
}

// quickRounding serves the converter's matrices of 8 bits. It holds its group in registers, in runs of runNumbers.
type quickRounding struct {
	runs, threads    int
	rotated, aligned bool
}

const runNumbers = 8

func (c quickRounding) launch(q *Queue, s *Step) { q.startRounding(c, s, q.layOut(s)) }

func (c quickRounding) write(k *ptx.Kernel) {
	k.Threads = c.threads
	r, each := eachGroup(k)
	each(func() {
		offsets := ptx.Each(c.runs, func(i int) reg { return k.Thread().Add(i * c.threads).Mul(runNumbers) })
		held := ptx.Each(c.runs, func(run int) (x []reg) {
			inside := offsets[run].Lt(r.group)
			for i := 0; i < runNumbers; i += 4 {
				column := r.first.Add(offsets[run]).Add(i)
				gains := r.gains.At(column, 4).LoadIf(inside, 0, ptx.Float, 4, 0)
				for j, v := range loadFour(r.from, column, r.width, inside, 0, c.aligned) {
					x = append(x, v.Mul(gains[j]))
				}
			}
			return x
		})
		peak := k.Var(ptx.Float, 0)
		for _, x := range held {
			if c.rotated {
				spread(k, x)
			}
			peak = peakOf(peak, x)
		}
		factor := r.factor(acrossBlock(k, ptx.Float, peak, reg.Max), byteLimit)
		for run, x := range held {
			r.place(r.first.Add(offsets[run])).StoreIf(offsets[run].Lt(r.group), 0, toBytes(x, factor)...)
		}
	})
}

// anyRounding serves the rest, more slowly: one warp works on its group in the device's memory.
type anyRounding struct{ bits int }

func (a anyRounding) launch(q *Queue, s *Step) {
	l := q.layOut(s)
	q.startRounding(a, s, l, int(s.Rotation), q.spare(forGroups, 4*l.rows*l.inputs), 4*l.inputs)
}

func (a anyRounding) write(k *ptx.Kernel) {
	k.Threads = warp
	r, each := eachGroup(k)
	lane, rotation := k.Thread(), k.Param(ptx.Int)
	x := rows{k.Param(ptx.Pointer), k.Param(ptx.Int)}.row(r.row).At(r.first, 4)
	each(func() {
		k.For(lane, r.group, warp, func(i reg) {
			column := r.first.Add(i)
			x.At(i, 4).Store(0, numberIf(column.Lt(r.width), 0, r.from, column).Mul(number(r.gains, column)))
		})
		k.For(1, rotation, 0, func(half reg) {
			k.Barrier()
			k.For(lane, r.group.Div(2), warp, func(pair reg) {
				i := pair.Mul(2).Sub(pair.Rem(half))
				u, v := number(x, i), number(x, i.Add(half))
				x.At(i, 4).Store(0, u.Add(v))
				x.At(i.Add(half), 4).Store(0, u.Sub(v))
			})
			half.Set(half.Mul(2))
		})
		k.Barrier()
		if a.bits == 8 {
			a.storeBytes(r, x)
		} else {
			a.storeWords(r, x)
		}
	})
}

func (anyRounding) storeBytes(r rounding, x reg) {
	k, peak := r.k, r.k.Var(ptx.Float, 0)
	k.For(k.Thread(), r.group, warp, func(i reg) { peak.Set(peak.Max(number(x, i).Abs())) })
	factor := r.factor(across(peak, warp, reg.Max), byteLimit)
	k.For(k.Thread().Mul(4), r.group, 4*warp, func(i reg) {
		r.place(r.first.Add(i)).Store(0, toBytes(x.At(i, 4).Load(ptx.Float, 4, 0), factor)...)
	})
}

func (anyRounding) storeWords(r rounding, x reg) {
	k, totals := r.k, r.k.Vars(2, ptx.Float, 0)
	k.For(k.Thread(), r.group, 2*warp, func(i reg) {
		for half, total := range totals {
			v := number(x, i.Add(half*warp))
			total.Set(v.Fma(v, total))
		}
	})
	factor := r.factor(across(totals[0].Add(totals[1]), warp, reg.Add).Sqrt(), wordLimit)
	k.For(k.Thread().Mul(2), r.group, 2*warp, func(i reg) {
		pair := x.At(i, 4).Load(ptx.Float, 2, 0)
		r.place(r.first.Add(i).Mul(2)).Store(0, toInteger(pair[0], factor, wordLimit).Bytes(toInteger(pair[1], factor, wordLimit), 0x5410))
	})
}
