package kernels

import (
	"math"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/gpu/ptx"
	"capline/internal/worker/tensorhost/vector/curve"
)

// These are what the largest number of a band becomes, as in package tensorhost.
const scoreLimit, valueLimit = 5792, 2730

// rounds reports whether Rounded has an effect on a part.
func (s *Step) rounds(p *Part) bool {
	return s.Kind == workspace.Attend && s.Has(workspace.Rounded) && !s.Has(workspace.Causal) && p.From.Width == p.Second.Width &&
		p.Second.Count <= tensor.MaxRoundedTokens && p.From.Width%64 == 0 && 64%s.HeadSize == 0 && s.HeadSize > 1
}

// In roundedAttending a warp takes 16 queries of a head. The total of the weights is one chain of floats, in which a
// chunk's halves take turns. So the keys are packed in that order, and each of four lanes gets laneKeys neighbouring places.
type roundedAttending struct {
	head    int
	aligned bool
}

// A packed chunk has fragments, each of which is a tensor core's right operand in both planes:
// 12 for each 32 columns of the keys, and then 3 for each 8 of the values.
const laneKeys, fragmentBytes = attendChunk / 4, 16 * warp

func (r roundedAttending) keyFragments() int   { return 12 * count(r.head, 32) }
func (r roundedAttending) valueFragments() int { return 3 * count(r.head, 8) }
func (r roundedAttending) chunkBytes() int {
	return fragmentBytes * (r.keyFragments() + r.valueFragments())
}

// arguments are those of both kernels. The packing leaves three factors for each band, and the chunks of each head.
func (r roundedAttending) arguments(q *Queue, s *Step) []any {
	width, chunks := s.Parts[0].From.Width, 0
	for _, p := range s.Parts {
		chunks = max(chunks, count(p.Second.Count, attendChunk))
	}
	heads := width / r.head
	return []any{q.spare(forScales, 16*len(s.Parts)*width/64), q.spare(forRounded, len(s.Parts)*heads*chunks*r.chunkBytes()), heads, chunks, s.Number() * math.Log2E}
}

// open reads the arguments. It returns the address of a band's factors, and what gives that of a head's chunk.
func (r roundedAttending) open(k *ptx.Kernel, band reg) (p part, factors reg, chunkOf func(head, chunk reg) reg, scale reg) {
	p = openPart(k, "z")
	table, packed, heads, chunks := k.Param(ptx.Pointer), k.Param(ptx.Pointer), k.Param(ptx.Int), k.Param(ptx.Int)
	before := k.Block("z").Mul(heads)
	chunkOf = func(head, chunk reg) reg { return packed.At(before.Add(head).Mul(chunks).Add(chunk), r.chunkBytes()) }
	return p, table.At(before.Div(64/r.head).Add(band), 16), chunkOf, k.Param(ptx.Float)
}

// In packing a block finds the factor of one band of the queries, the keys or the values, and rounds the last two.
type packing struct{ roundedAttending }

const ofQueries, ofKeys, ofValues = 0, 1, 2

func (r packing) launch(q *Queue, s *Step) {
	q.start(r, s.Parts, [3]int{s.Parts[0].From.Width / 64, 3, len(s.Parts)}, r.arguments(q, s)...)
}

// keyAt returns the key that has a place in a chunk of n, and whether there is one.
func keyAt(place, n reg) (key, exists reg) {
	return place.Div(2).Add(place.Rem(2).Mul(n.Add(1).Div(2))), place.Lt(n)
}

func (r packing) write(k *ptx.Kernel) {
	k.Threads = blockThreads
	band, which, thread := k.Block("x"), k.Block("y"), k.Thread()
	p, factors, chunkOf, _ := r.open(k, band)
	pick := func(query, key, value reg) reg {
		return query.Where(which.Eq(ofQueries), key.Where(which.Eq(ofKeys), value))
	}
	from := rows{pick(p.from.at, p.second.at, p.third.at).At(band, 4*64), pick(p.from.pitch, p.second.pitch, p.third.pitch)}
	n, peak := pick(p.count, p.others, p.others), k.Var(ptx.Float, leastSize)
	k.For(thread.Div(16), n, 64, func(row reg) {
		for i := 0; i < 64; i += 16 {
			peak.Set(peakOf(peak, loadFour(from.row(row.Add(i)), thread.Rem(16).Mul(4), 64, row.Add(i).Lt(n), 0, r.aligned)))
		}
	})
	factor := k.Var(ptx.Float, valueLimit).Where(which.Eq(ofValues), scoreLimit).Div(acrossBlock(k, ptx.Float, peak, reg.Max))
	factors.At(which, 4).StoreIf(thread.Eq(0), 0, factor)

	// pack has each warp fill fragments in turn. four gives the lane's numbers, in a chunk of a size, for each half of one.
	g, t, inBand := thread.Rem(warp).Div(4), thread.Rem(4), 64/r.head
	pack := func(before, fragments, limit int, four func(head rows, size, fragment reg, half int) []reg) {
		k.For(thread.Div(warp), n.Add(attendChunk-1).Div(attendChunk).Mul(inBand*fragments), blockThreads/warp, func(i reg) {
			fragment, head, chunk := i.Rem(fragments), i.Div(fragments).Rem(inBand), i.Div(fragments*inBand)
			top := chunk.Mul(attendChunk)
			var words [4]reg
			for half := range 2 {
				x := four(rows{from.row(top).At(head, 4*r.head), from.pitch}, n.Sub(top).Min(attendChunk), fragment, half)
				words[half], words[2+half] = planes(ptx.Each(4, func(j int) reg { return toInteger(x[j], factor, limit) }))
			}
			chunkOf(band.Mul(inBand).Add(head), chunk).At(fragment, fragmentBytes).At(thread.Rem(warp), 16).Store(before*fragmentBytes, words[:]...)
		})
	}
	k.If(which.Eq(ofKeys), func() {
		pack(0, r.keyFragments(), scoreLimit, func(head rows, size, fragment reg, half int) []reg {
			key, exists := keyAt(g.Div(2).Mul(laneKeys).Add(fragment.Rem(12).Mul(2)).Add(g.Rem(2)), size)
			return loadFour(head.row(key), fragment.Div(12).Mul(32).Add(t.Mul(4)).Add(16*half), r.head, exists, 0, r.aligned)
		})
	})
	k.If(which.Eq(ofValues), func() {
		pack(r.keyFragments(), r.valueFragments(), valueLimit, func(head rows, size, fragment reg, half int) []reg {
			column := fragment.Div(3).Mul(8).Add(g)
			return ptx.Each(4, func(j int) reg {
				key, exists := keyAt(t.Mul(laneKeys).Add(fragment.Rem(3).Mul(8)).Add(4*half+j), size)
				return numberIf(exists.And(column.Lt(r.head)), 0, head.row(key), column)
			})
		})
	})
}

func (r roundedAttending) launch(q *Queue, s *Step) {
	_, most := s.rows()
	q.start(r, s.Parts, [3]int{count(most, recallWarps*warpAskers), s.Parts[0].From.Width / r.head, len(s.Parts)}, r.arguments(q, s)...)
}

// leftPlanes makes a left operand in both planes, given four integers for each of the lane's rows and each half of a step.
func leftPlanes(four func(row, half int) []reg) (a [2][]reg) {
	for i := range 4 {
		low, high := planes(four(i%2, i/2))
		a[0], a[1] = append(a[0], low), append(a[1], high)
	}
	return a
}

func (r roundedAttending) write(k *ptx.Kernel) {
	k.Threads, k.Blocks = recallWarps*warp, 3
	head, lane, t := k.Block("y"), k.Thread().Rem(warp), k.Thread().Rem(4)
	p, table, chunkOf, scale := r.open(k, head.Div(64/r.head))
	factors := table.Load(ptx.Float, 4, 0)
	toScore := scale.Div(factors[ofQueries]).Div(factors[ofKeys])
	toValue := k.Var(ptx.Float, 1).Div(factors[ofValues]).Where(toScore.Abs().Lt(math.Inf(1)), math.NaN())
	top := k.Block("x").Mul(recallWarps).Add(k.Thread().Div(warp)).Mul(warpAskers)
	own := ptx.Each(2, func(i int) reg { return top.Add(lane.Div(4)).Add(8 * i) })
	k.If(top.Lt(p.count), func() {
		queries := ptx.Each(count(r.head, 32), func(step int) [2][]reg {
			return leftPlanes(func(row, half int) []reg {
				column := t.Mul(4).Add(32*step + 16*half)
				x := loadFour(p.from.row(own[row]).At(head, 4*r.head), column, r.head, own[row].Lt(p.count), 0, r.aligned)
				return ptx.Each(4, func(j int) reg { return toInteger(x[j], factors[ofQueries], scoreLimit).Where(column.Lt(r.head-j), 0) })
			})
		})
		highest, totals, found := k.Vars(2, ptx.Float, -math.MaxFloat32), k.Vars(2, ptx.Float, 0), k.Vars(4*count(r.head, 8), ptx.Float, 0)
		k.For(0, p.others, attendChunk, func(start reg) {
			at := chunkOf(head, start.Div(attendChunk)).At(lane, 16)
			fragment := func(i int) [2][]reg {
				words := at.Load(ptx.Int, 4, i*fragmentBytes)
				return [2][]reg{words[:2], words[2:]}
			}
			var scores [2][]reg
			for j := range 12 {
				for i, sum := range wordProduct(k, queries, ptx.Each(len(queries), func(step int) [2][]reg { return fragment(12*step + j) })) {
					scores[i/2] = append(scores[i/2], sum.Float().Mul(toScore))
				}
			}
			weights, kept := roundedWeights(k, scores, p.others.Sub(start), highest, totals)
			for j := range len(found) / 4 {
				for i, sum := range wordProduct(k, weights, ptx.Each(3, func(step int) [2][]reg { return fragment(r.keyFragments() + 3*j + step) })) {
					found[4*j+i].Set(found[4*j+i].Fma(kept[i/2], sum.Float().Mul(toValue)))
				}
			}
		})
		shares := ptx.Each(2, func(row int) reg { return k.Var(ptx.Float, 1).Div(totals[row]) })
		for i, f := range found {
			row, column := own[i/2%2], t.Mul(2).Add(i/4*8+i%2)
			p.to.row(row).At(head.Mul(r.head).Add(column), 4).StoreIf(row.Lt(p.count).And(column.Lt(r.head)), 0, clean(f.Mul(shares[i/2%2])))
		}
	})
}

// roundedWeights takes a chunk's scores, with n keys left, into each row's highest score and total.
// It returns the weights as left operands, and what raise does.
func roundedWeights(k *ptx.Kernel, scores [2][]reg, n reg, highest, totals []reg) (operands [][2][]reg, kept []reg) {
	lane, t := k.Thread().Rem(warp), k.Thread().Rem(4)
	beyond := func(places reg, x [2][]reg, to operand) {
		k.If(n.Lt(attendChunk), func() {
			left := places.Sub(t.Mul(laneKeys))
			for i := range 2 * laneKeys {
				x[i%2][i/2].Set(x[i%2][i/2].Where(left.Gt(i/2), to))
			}
		})
	}
	beyond(n, scores, minusInfinity)
	var weights [2][]reg
	for row, best := range highest {
		for _, score := range scores[row] {
			best = best.Max(score)
		}
		kept = append(kept, raise(highest[row], across(best, 4, reg.Max)))
		for _, score := range scores[row] {
			fraction, whole := splitPower(score.Sub(highest[row]), curve.PairedBits)
			weights[row] = append(weights[row], polynomial(fraction, curve.RoughPower).Mul(whole)) // This is exact.
		}
	}
	beyond(n.Add(n.Rem(2)), weights, 0) // An odd key's missing partner counts for 2⁻⁴⁷.
	for row, total := range totals {
		sum := clean(total.Mul(kept[row]))
		for turn := range 4 {
			for _, weight := range weights[row] {
				sum = sum.Add(weight)
			}
			sum = sum.From(lane.Sub(t).Add(turn))
		}
		total.Set(sum)
	}
	return ptx.Each(3, func(step int) [2][]reg {
		return leftPlanes(func(row, half int) []reg {
			return ptx.Each(4, func(j int) reg { return weights[row][8*step+4*half+j].Add(curve.ToInteger).As(ptx.Int) })
		})
	}), kept
}
