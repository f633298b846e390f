package kernels

import (
	"math"

	"capline/guest/workspace"
	"capline/internal/worker/gpu/ptx"
	"capline/internal/worker/tensorhost/vector/curve"
)

// Attend takes its keys in chunks of attendChunk, and its askers in pieces of pieceAskers. Both are part of its definition,
// the second since an infinite value that is hidden from some askers of a piece still reaches them all.
const attendChunk, pieceAskers = 96, 64

func planAttend(s *Step) Plan {
	head, first := int(s.HeadSize), &s.Parts[0]
	aligned := head%4 == 0 && s.aligned()
	if s.rounds(first) {
		return Plan{packing{roundedAttending{head, aligned}}, roundedAttending{head, aligned}}
	}
	a := attending{head, pieceAskers / 8, s.Has(workspace.Causal), aligned}
	if _, most := s.rows(); most*first.From.Width/first.Second.Width <= 8 {
		a.each = 1
	}
	return Plan{first: a}
}

// In attending, each sum is a chain of float32 products, so no tensor core can help. A block takes a piece, and up to 128
// columns of its results. Its threads are 8 rows of 16. Each has some askers, with six keys of a chunk, and then four or
// eight columns.
type attending struct {
	head, each      int
	causal, aligned bool
}

func (a attending) slabs() int { return count(a.head, mostColumns) }

func (a attending) launch(q *Queue, s *Step) {
	_, most := s.rows()
	width := s.Parts[0].Second.Width
	sharers := s.Parts[0].From.Width / width
	q.start(a, s.Parts, [3]int{count(most*sharers, pieceAskers), width / a.head * a.slabs(), len(s.Parts)}, s.Number()*math.Log2E, sharers)
}

// weightPitch is the bytes of an asker's weights in shared memory. It is odd in units of 16, for the sake of the banks.
const weightPitch = 4*attendChunk + 16

type attendWriter struct {
	attending
	part
	k *ptx.Kernel
	// A thread has so many fours of columns. So many numbers of each key, or so many values, are in shared memory at once.
	fours, depth, strip int
	weights, common     reg

	scale, sharers, headNumber, firstColumn reg
	// askers counts the part's, top is the block's first, and end is how many keys its last sees.
	askers, top, end reg
	x, y             reg
}

func (a attending) write(k *ptx.Kernel) {
	k.Threads, k.Blocks = 128, 2
	w := attendWriter{attending: a, part: openPart(k, "z"), k: k, fours: min(2, count(a.head, 64)), depth: 32, strip: 32}
	if a.each == 1 {
		w.depth, w.strip = 64, attendChunk/w.fours
	} else if w.fours == 1 {
		k.Blocks = 3
	}
	w.weights, w.common = k.Shared(8*a.each*weightPitch), k.Shared(max((8*a.each+attendChunk)*w.keyPitch(), w.strip*256*w.fours))
	w.scale, w.sharers, w.x, w.y = k.Param(ptx.Float), k.Param(ptx.Int), k.Thread().Rem(16), k.Thread().Div(16)
	w.headNumber, w.firstColumn, w.askers = k.Block("y").Div(a.slabs()), k.Block("y").Rem(a.slabs()).Mul(mostColumns), w.count.Mul(w.sharers)
	w.top = w.askers.Sub(1).Div(pieceAskers).Sub(k.Block("x")).Mul(pieceAskers)
	k.If(w.top.Gt(-1), w.writePiece)
}

func (w *attendWriter) keyPitch() int { return 4*w.depth + 16 }

func (w *attendWriter) seenBy(asker reg) reg {
	if !w.causal {
		return w.others
	}
	return w.others.Sub(w.count).Add(asker.Min(w.askers.Sub(1)).Div(w.sharers)).Add(1)
}

func (w *attendWriter) headOf(r rows, asker reg) reg {
	return r.row(asker.Div(w.sharers)).At(w.headNumber.Mul(w.sharers).Add(asker.Rem(w.sharers)), 4*w.head)
}

func (w *attendWriter) writePiece() {
	k := w.k
	w.end = w.seenBy(w.top.Add(pieceAskers - 1))
	own := ptx.Each(w.each, func(i int) reg { return w.top.Add(w.y).Add(8 * i) })
	seen := ptx.Each(w.each, func(i int) reg { return w.seenBy(own[i]) })
	highest, total, found := k.Vars(w.each, ptx.Float, -math.MaxFloat32), k.Var(ptx.Float, 0), k.Vars(w.each*4*w.fours, ptx.Float, 0)
	k.For(0, w.end, attendChunk, func(start reg) {
		scores := w.score(start)
		kept := ptx.Each(w.each, func(i int) reg { return w.weigh(i, scores[6*i:][:6], seen[i].Sub(start), highest[i]) })
		for i, sum := range w.sumValues(start) {
			found[i].Set(found[i].Fma(kept[i/(4*w.fours)], sum))
		}
		w.addWeights(total, kept)
	})
	share := k.Var(ptx.Float, 1).Div(total)
	for i, asker := range own {
		factor := share.From(w.y.Rem(2).Mul(16).Add(i))
		for n := range w.fours {
			storeFour(w.headOf(w.to, asker), w.firstColumn.Add(w.x.Mul(4)).Add(64*n), w.head, asker.Lt(w.askers), w.aligned,
				ptx.Each(4, func(j int) reg { return clean(found[(i*w.fours+n)*4+j].Mul(factor)) }))
		}
	}
}

// score returns six for each of the thread's askers. Heads are padded so that no sum changes, not even a zero's sign.
func (w *attendWriter) score(start reg) []reg {
	k, askers, pitch, perPass := w.k, 8*w.each, w.keyPitch(), w.k.Threads/(w.depth/4)
	line, column := k.Thread().Div(w.depth/4), k.Thread().Rem(w.depth/4).Mul(4)
	scores := k.Vars(w.each*6, ptx.Float, 0)
	k.For(0, w.head, w.depth, func(done reg) {
		at := column.Add(done)
		loaded := ptx.Each((askers+attendChunk)/perPass, func(i int) []reg {
			if i*perPass < askers {
				asker := w.top.Add(line).Add(i * perPass)
				q := loadFour(w.headOf(w.from, asker), at, w.head, asker.Lt(w.askers), 0, w.aligned)
				return ptx.Each(4, func(j int) reg { return clean(q[j].Mul(w.scale)).Where(at.Lt(w.head-j), 0) })
			}
			key := start.Add(line).Add(i*perPass - askers)
			return loadFour(w.second.row(key).At(w.headNumber, 4*w.head), at, w.head, key.Lt(w.end), minusZero, w.aligned)
		})
		k.Barrier()
		for i, four := range loaded {
			w.common.At(line, pitch).At(column, 4).Store(i*perPass*pitch, four...)
		}
		k.Barrier()
		k.For(0, 4*w.depth, 16, func(offset reg) {
			keys := ptx.Each(6, func(j int) []reg { return w.common.At(w.x, pitch).Add(offset).Load(ptx.Float, 4, (askers+16*j)*pitch) })
			for i := range w.each {
				for n, q := range w.common.At(w.y, pitch).Add(offset).Load(ptx.Float, 4, 8*i*pitch) {
					for j, key := range keys {
						scores[6*i+j].Set(key[n].Fma(q, scores[6*i+j]))
					}
				}
			}
		})
	})
	return scores
}

// raise takes in a chunk's best score, and returns by how much earlier chunks now count for less.
func raise(highest, best reg) (kept reg) {
	best = best.Max(highest)
	kept = powerPlus(highest.Sub(best), -curve.Least)
	highest.Set(best)
	return kept
}

// weigh leaves in shared memory the weights of an asker that sees so many of the chunk's keys, and returns what raise does.
func (w *attendWriter) weigh(asker int, scores []reg, seen, highest reg) (kept reg) {
	best := highest
	for j := range scores {
		scores[j] = scores[j].Where(w.x.Add(16*j).Lt(seen), minusInfinity)
		best = best.Max(scores[j])
	}
	kept = raise(highest, across(best, 16, reg.Max))
	for j, score := range scores {
		w.weights.At(w.y, weightPitch).At(w.x, 4).Store(8*asker*weightPitch+64*j, powerPlus(score.Sub(highest), -curve.Least))
	}
	return kept
}

// sumValues returns the chunk's weighed values, for each asker's columns. Minus zero is the only value that changes no sum.
func (w *attendWriter) sumValues(start reg) []reg {
	k, pitch := w.k, 256*w.fours
	sums := k.Vars(w.each*4*w.fours, ptx.Float, 0)
	k.For(0, w.end.Sub(start).Min(attendChunk), w.strip, func(done reg) {
		loaded := ptx.Each(w.strip*w.fours/8, func(i int) []reg {
			key, column := start.Add(done).Add(w.y).Add(i/w.fours*8), w.firstColumn.Add(w.x.Mul(4)).Add(i%w.fours*64)
			return loadFour(w.third.row(key).At(w.headNumber, 4*w.head), column, w.head, key.Lt(w.end), minusZero, w.aligned)
		})
		k.Barrier()
		for i, four := range loaded {
			w.common.At(w.y, pitch).At(w.x, 16).Store(i/w.fours*8*pitch+i%w.fours*256, four...)
		}
		k.Barrier()
		k.For(0, w.strip, 4, func(key reg) {
			weights := ptx.Each(w.each, func(i int) []reg {
				return w.weights.At(w.y, weightPitch).At(done.Add(key), 4).Load(ptx.Float, 4, 8*i*weightPitch)
			})
			for n := range 4 * w.fours {
				for j, value := range w.common.At(key, pitch).At(w.x, 16).Load(ptx.Float, 4, n*256) {
					for i := range w.each {
						sum := sums[(i*w.fours+n%w.fours)*4+j]
						sum.Set(value.Fma(weights[i][n/w.fours], sum))
					}
				}
			}
		})
	})
	return sums
}

// addWeights goes on with an asker's total. That is one chain too, which thread x keeps for asker x of its row.
func (w *attendWriter) addWeights(total reg, kept []reg) {
	asker, own := w.x.Rem(w.each), kept[0]
	for i := 1; i < w.each; i++ {
		own = kept[i].Where(asker.Eq(i), own)
	}
	sum, weights := clean(total.Mul(own)), w.weights.At(asker.Mul(8).Add(w.y), weightPitch)
	for i := range attendChunk / 4 {
		for _, weight := range weights.Load(ptx.Float, 4, 16*i) {
			sum = sum.Add(weight)
		}
	}
	total.Set(sum)
}
