package kernels

import (
	"math"

	"capline/internal/worker/gpu/ptx"
)

// In the simplest kernels a block takes blockNumbers of a part's numbers, in the order of its rows.
const blockThreads, blockNumbers = 256, 1024

// startEach launches a kernel that is written with eachNumber, for rows of a width.
func (q *Queue) startEach(which kernel, s *Step, width int, arguments ...any) {
	_, most := s.rows()
	q.start(which, s.Parts, [3]int{count(most*width, blockNumbers), len(s.Parts), 1}, append([]any{width}, arguments...)...)
}

// eachNumber reads the first arguments. The function that it returns writes a body for the block's numbers.
func eachNumber(k *ptx.Kernel) (p part, width reg, each func(body func(row, column reg))) {
	k.Threads = blockThreads
	p, width = openPart(k, "y"), k.Param(ptx.Int)
	return p, width, func(body func(row, column reg)) {
		first := k.Block("x").Mul(blockNumbers)
		k.For(first.Add(k.Thread()), first.Add(blockNumbers).Min(p.count.Mul(width)), blockThreads, func(i reg) {
			row := i.Div(width)
			body(row, i.Sub(row.Mul(width)))
		})
	}
}

type copying struct{}

func (c copying) launch(q *Queue, s *Step) { q.startEach(c, s, s.Parts[0].To.Width) }

func (copying) write(k *ptx.Kernel) {
	p, _, each := eachNumber(k)
	each(func(row, column reg) { p.to.row(row).At(column, 4).Store(0, number(p.from.row(row), column)) })
}

type lookup struct{ bits int }

func (l lookup) launch(q *Queue, s *Step) {
	q.startEach(l, s, s.Parts[0].To.Width, s.Data+s.Offset, int(s.TableRows))
}

func (l lookup) write(k *ptx.Kernel) {
	p, width, each := eachNumber(k)
	table, tableRows := rows{k.Param(ptx.Pointer), width.Mul(l.bits / 8)}, k.Param(ptx.Int)
	each(func(row, column reg) {
		id, found := p.from.row(row).Load(ptx.Int, 1, 0)[0], k.Var(ptx.Float, minusInfinity)
		k.If(id.Gt(-1).And(id.Lt(tableRows)), func() {
			if l.bits == 32 {
				found.Set(number(table.row(id), column))
			} else {
				found.Set(table.row(id).At(column, 2).LoadHalf().Shl(16).As(ptx.Float))
			}
		})
		p.to.row(row).At(column, 4).Store(0, found)
	})
}

type adding struct{}

func (a adding) launch(q *Queue, s *Step) { q.startEach(a, s, s.Parts[0].To.Width) }

func (adding) write(k *ptx.Kernel) {
	p, _, each := eachNumber(k)
	terms := p.others.Div(p.count)
	each(func(row, column reg) {
		sum := number(p.to.row(row), column)
		k.For(0, terms, 1, func(i reg) { sum.Set(clean(sum.Add(number(p.from.row(row.Add(i)), column)))) })
		p.to.row(row).At(column, 4).Store(0, sum)
	})
}

// In a rotation a thread takes a pair of numbers.
type rotation struct{}

func (r rotation) launch(q *Queue, s *Step) {
	q.startEach(r, s, s.Parts[0].To.Width/2, s.Data+s.Offset, int(s.HeadSize/2))
}

func (rotation) write(k *ptx.Kernel) {
	p, _, each := eachNumber(k)
	table, half := k.Param(ptx.Pointer), k.Param(ptx.Int)
	each(func(row, pair reg) {
		i, turns := pair.Rem(half), table.At(p.position.Add(row), half.Mul(8))
		head := p.to.row(row).At(pair.Sub(i), 8)
		a, b, cosine, sine := number(head, i), number(head, i.Add(half)), number(turns, i), number(turns, i.Add(half))
		head.At(i, 4).Store(0, clean(a.Mul(cosine).Sub(b.Mul(sine))))
		head.At(i.Add(half), 4).Store(0, clean(b.Mul(cosine).Add(a.Mul(sine))))
	})
}

// loadsAtOnce is how many numbers a thread asks for before it uses any, since it waits long for each.
const loadsAtOnce = 8

// In highest a block takes a row.
type highest struct{}

func (h highest) launch(q *Queue, s *Step) {
	_, most := s.rows()
	q.start(h, s.Parts, [3]int{most, len(s.Parts), 1}, s.Parts[0].From.Width)
}

func (highest) write(k *ptx.Kernel) {
	k.Threads = blockThreads
	p, width, row := openPart(k, "y"), k.Param(ptx.Int), k.Block("x")
	k.If(row.Lt(p.count), func() {
		best, place := k.Var(ptx.Float, minusInfinity), k.Var(ptx.Int, 0)
		k.For(k.Thread(), width, loadsAtOnce*blockThreads, func(first reg) {
			columns := ptx.Each(loadsAtOnce, func(i int) reg { return first.Add(i * blockThreads) })
			found := ptx.Each(loadsAtOnce, func(i int) reg { return numberIf(columns[i].Lt(width), minusInfinity, p.from.row(row), columns[i]) })
			for i, x := range found {
				place.Set(columns[i].Where(x.Gt(best), place))
				best.Set(best.Max(x))
			}
		})
		beaten := best.Lt(acrossBlock(k, ptx.Float, best, reg.Max))
		first := acrossBlock(k, ptx.Int, k.Var(ptx.Int, math.MaxInt32).Where(beaten, place), reg.Min)
		p.to.row(row).StoreIf(k.Thread().Eq(0), 0, first)
	})
}
