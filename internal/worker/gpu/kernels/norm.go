package kernels

import (
	"cmp"

	"capline/guest/workspace"
	"capline/internal/worker/gpu/ptx"
)

// In normalizing a warp takes a row, or a head of one. Of the processor's 64 running totals, each lane keeps two.
// It reads the row again for each pass, from the cache, so that one kernel serves every width.
type normalizing struct{}

const normWarps = 4

func (n normalizing) launch(q *Queue, s *Step) {
	_, most := s.rows()
	width := cmp.Or(int(s.HeadSize), s.Parts[0].To.Width)
	heads := s.Parts[0].To.Width / width
	q.start(n, s.Parts, [3]int{count(most*heads, normWarps), len(s.Parts), 1}, width, heads, s.Data+s.Offset, s.Number(), int(s.Flags&workspace.Centred))
}

// A normRow is the row of one warp.
type normRow struct {
	k           *ptx.Kernel
	state, lane reg
	width       reg
}

func (normalizing) write(k *ptx.Kernel) {
	k.Threads = normWarps * warp
	p, width, heads := openPart(k, "y"), k.Param(ptx.Int), k.Param(ptx.Int)
	gains, epsilon, centred := k.Param(ptx.Pointer), k.Param(ptx.Float), k.Param(ptx.Int)
	unit := k.Block("x").Mul(normWarps).Add(k.Thread().Div(warp))
	own := func(r rows) reg { return r.row(unit.Div(heads)).At(unit.Rem(heads).Mul(width), 4) }
	k.If(unit.Lt(p.count.Mul(heads)), func() {
		r, to, change := normRow{k, own(p.from), k.Thread().Rem(warp), width}, own(p.to), own(p.second)
		k.If(p.second.pitch.Gt(0), func() {
			r.each(0, width, []reg{r.state, change}, func(_ int, column, inside reg, x []reg) {
				r.state.At(column, 4).StoreIf(inside, 0, clean(x[0].Add(x[1])))
			})
		})
		mean := k.Var(ptx.Float, 0)
		k.If(centred.Gt(0), func() { mean.Set(r.average(func(total, x reg) reg { return total.Add(x) })) })
		squares := r.average(func(total, x reg) reg { return x.Sub(mean).Fma(x.Sub(mean), total) })
		factor := k.Var(ptx.Float, 1).Div(squares.Add(epsilon).Sqrt())
		r.each(0, width, []reg{r.state, gains, gains.At(width, 4)}, func(_ int, column, inside reg, x []reg) {
			to.At(column, 4).StoreIf(inside, 0, clean(x[0].Sub(mean).Mul(factor).Fma(x[1], x[2])))
		})
	})
}

// each visits the lane's columns from start up to end, with the number of each source there. Which of its two totals a
// column belongs to is half. Past the end, inside is not set.
func (r normRow) each(start operand, end reg, sources []reg, visit func(half int, column, inside reg, x []reg)) {
	r.k.For(start, end, loadsAtOnce*warp, func(first reg) {
		own := first.Add(r.lane)
		columns := ptx.Each(loadsAtOnce, func(i int) reg { return own.Add(i * warp) })
		insides := ptx.Each(loadsAtOnce, func(i int) reg { return columns[i].Lt(end) })
		starts := ptx.Each(len(sources), func(j int) reg { return sources[j].At(own, 4) })
		loaded := ptx.Each(loadsAtOnce, func(i int) []reg {
			return ptx.Each(len(sources), func(j int) reg { return starts[j].LoadIf(insides[i], 0, ptx.Float, 1, 4*i*warp)[0] })
		})
		for i, x := range loaded {
			visit(i%2, columns[i], insides[i], x)
		}
	})
}

// average folds the whole runs of 64 apart from the rest, as the processor does.
func (r normRow) average(take func(total, x reg) reg) reg {
	fold := func(start operand, end reg) reg {
		totals := r.k.Vars(2, ptx.Float, 0)
		r.each(start, end, []reg{r.state}, func(half int, _, inside reg, x []reg) {
			totals[half].Set(take(totals[half], x[0]).Where(inside, totals[half]))
		})
		return across(totals[0].Add(totals[1]), warp, reg.Add)
	}
	cut := r.width.Mask(-64)
	return fold(0, cut).Add(fold(cut, r.width)).Div(r.width.Float())
}
