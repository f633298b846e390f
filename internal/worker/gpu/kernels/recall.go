package kernels

import (
	"math"

	"capline/guest/workspace"
	"capline/internal/worker/gpu/ptx"
	"capline/internal/worker/tensorhost/vector/curve"
)

// In recalling a warp takes 16 askers of one head of the cache. An asker is a head of a query, and those that share
// a head of the cache are numbered by row and then by their own head, so that a single token fills a warp well too.
// A lane has two askers. The warp goes through the keys twice: for each asker's highest score, and then for the weights.
type recalling struct {
	cache
	causal, aligned bool
}

const (
	recallWarps, warpAskers = 4, 16
	// mostColumns of the values are all that a warp has registers for. A wider head is taken in slabs.
	mostColumns = 128
)

func planRecall(s *Step) kernel {
	return recalling{cacheOf(s.Shape), s.Has(workspace.Causal), s.aligned()}
}

func (c recalling) slabs() int { return count(c.head, mostColumns) }

func (c recalling) launch(q *Queue, s *Step) {
	_, most := s.rows()
	width, toScore := int(s.Shape.Width), s.Number()*math.Log2E
	if c.head >= workspace.Band {
		toScore *= 1.0 / 64 // Both sides are rotated.
	}
	sharers := s.Parts[0].From.Width / width
	grid := [3]int{count(most*sharers, recallWarps*warpAskers), width / c.head * c.slabs(), len(s.Parts)}
	q.start(c, s.Parts, grid, sharers, width/c.band()*c.bytes(), toScore)
}

// A recallWriter has the registers of a warp. Each array has a value for each of the lane's askers.
type recallWriter struct {
	recalling
	k       *ptx.Kernel
	lane, t reg
	// first is the address of the head's band in the first chunk, and stride the distance to the next.
	// From there, keys and values are the distances to what this lane reads first.
	first, stride, keys, values reg
	// All askers see the keys before unmasked, and none those from end on.
	unmasked, end reg

	queries               [2][]reg
	scales, seen, highest [2]reg
}

func (c recalling) write(k *ptx.Kernel) {
	k.Threads = recallWarps * warp
	p, sharers := openPart(k, "z"), k.Param(ptx.Int)
	w := recallWriter{recalling: c, k: k, lane: k.Thread().Rem(warp), t: k.Thread().Rem(4), stride: k.Param(ptx.Int)}
	toScore, askers, inBand := k.Param(ptx.Float), p.count.Mul(sharers), c.band()/c.head
	head, firstColumn := k.Block("y").Div(c.slabs()), k.Block("y").Rem(c.slabs()).Mul(c.head/c.slabs())
	w.first = p.second.at.At(head.Div(inBand), c.bytes())
	w.keys = head.Rem(inBand).Mul(chunkKeys * c.head).Add(w.lane.Mul(c.run() / 4))
	w.values = head.Rem(inBand).Mul(c.head).Add(firstColumn).Mul(chunkKeys).Add(w.lane.Mul(16))
	seenBy := func(asker reg) reg {
		if !c.causal {
			return p.position
		}
		return p.position.Sub(p.count).Add(asker.Min(askers.Sub(1)).Div(sharers)).Add(1)
	}
	// The last askers see the most keys. Taken first, they leave small pieces to end with.
	block := askers.Sub(1).Div(recallWarps * warpAskers).Sub(k.Block("x"))
	top := block.Mul(recallWarps).Add(k.Thread().Div(warp)).Mul(warpAskers)

	k.If(top.Gt(-1).And(top.Lt(askers)), func() {
		w.unmasked, w.end = seenBy(top).Mask(-chunkKeys), seenBy(top.Add(warpAskers-1))
		var exists, to [2]reg
		for i := range 2 {
			asker := top.Add(w.lane.Div(4)).Add(8 * i)
			row, own := asker.Div(sharers), head.Mul(sharers).Add(asker.Rem(sharers))
			exists[i], w.seen[i], to[i] = asker.Lt(askers), seenBy(asker), p.to.row(row).At(own.Mul(c.head).Add(firstColumn), 4)
			w.roundQuery(i, p.from.row(row).At(own.Div(inBand), 4*c.band()), exists[i], own.Rem(inBand), toScore)
		}
		w.findHighest()
		for i, found := range w.weighValues() {
			for j, x := range found {
				to[i].At(w.t, 8).StoreIf(exists[i], j/2*32+j%2*4, x)
			}
		}
	})
}

// roundQuery takes the band in which an asker is the first head, or the second.
func (w *recallWriter) roundQuery(asker int, band, exists, inBand, toScore reg) {
	words, scale := w.roundKey(w.k, band, exists, w.aligned)
	w.scales[asker] = scale.Mul(toScore)
	if w.head < w.band() {
		w.queries[asker] = ptx.Each(len(words[0]), func(i int) reg { return words[0][i].Where(inBand.Eq(0), words[1][i]) })
		return
	}
	for _, run := range words {
		w.queries[asker] = append(w.queries[asker], run...)
	}
}

// eachChunk visits the chunks, with the scores of the lane's 16 keys. A hidden key's is negative infinity.
func (w *recallWriter) eachChunk(visit func(chunk reg, scores [2][]reg)) {
	chunk := w.k.Var(ptx.Pointer, w.first)
	take := func(start reg, masked bool) {
		scores := w.score(chunk)
		for i := 0; masked && i < 2; i++ {
			left := w.seen[i].Sub(start).Sub(w.t.Mul(2))
			for j, score := range scores[i] {
				scores[i][j] = score.Where(left.Gt(j/2*8+j%2), minusInfinity)
			}
		}
		visit(chunk, scores)
		chunk.Set(chunk.At(w.stride, 1))
	}
	w.k.For(0, w.unmasked, chunkKeys, func(start reg) { take(start, false) })
	w.k.For(w.unmasked, w.end, chunkKeys, func(start reg) { take(start, true) })
}

// ofKeys reads a float for each of the lane's keys.
func (w *recallWriter) ofKeys(chunk reg, at int) (floats []reg) {
	own := chunk.At(w.t, 64)
	for i := range 4 {
		floats = append(floats, own.Load(ptx.Float, 4, at+16*i)...)
	}
	return floats
}

// score leaves a NaN as it is, since all that follows takes one for negative infinity.
func (w *recallWriter) score(chunk reg) (scores [2][]reg) {
	// A sum that starts from the bits of ToInteger needs only a subtraction to become a float, which is quicker than converting.
	const _ = uint(1<<22 - byteLimit*byteLimit*workspace.MaxCachedHead)
	keyScales, lifts, keys, runWords := w.ofKeys(chunk, w.scalesAt()), w.ofKeys(chunk, w.liftsAt()), chunk.At(w.keys, 1), w.run()/16
	for tile := range chunkKeys / 8 {
		sums := w.k.Vars(4, ptx.Int, int(math.Float32bits(curve.ToInteger)))
		for run := range w.head / w.run() {
			words := keys.Load(ptx.Int, runWords, (run*chunkKeys+8*tile)*w.run())
			for i := 0; i < runWords; i += 2 {
				w.k.Product(sums, leftOperand(w.queries, run*runWords+i), words[i:][:2], "s8.s8")
			}
		}
		for i, sum := range sums {
			asker, key := i/2, 2*tile+i%2
			scores[asker] = append(scores[asker], sum.As(ptx.Float).Sub(curve.ToInteger).Fma(w.scales[asker].Mul(keyScales[key]), lifts[key]))
		}
	}
	return scores
}

// leftOperand takes two words of each of the lane's rows.
func leftOperand(words [2][]reg, at int) []reg {
	return []reg{words[0][at], words[1][at], words[0][at+1], words[1][at+1]}
}

func (w *recallWriter) findHighest() {
	highest := w.k.Vars(2, ptx.Float, minusInfinity)
	w.eachChunk(func(_ reg, scores [2][]reg) {
		for i, best := range highest {
			for _, score := range scores[i] {
				best.Set(best.Max(score))
			}
		}
	})
	for i, best := range highest {
		w.highest[i] = across(best, 4, reg.Max)
	}
}

// weighValues returns each asker's results: those of columns 8j+2t and 8j+2t+1, for each j.
func (w *recallWriter) weighValues() (found [2][]reg) {
	const unit = 256 // A weight has a byte after the point, so it is multiplied in two planes.
	k, tiles := w.k, w.head/w.slabs()/8
	// Of the 16 running totals of the definition, a lane has four for each asker. sums has those of each plane and tile.
	totals := [2][]reg{k.Vars(4, ptx.Float, 0), k.Vars(4, ptx.Float, 0)}
	sums := ptx.Each(2, func(int) [][]reg { return ptx.Each(tiles, func(int) []reg { return k.Vars(4, ptx.Int, 0) }) })
	w.eachChunk(func(chunk reg, scores [2][]reg) {
		inverses, values := w.ofKeys(chunk, w.inversesAt()), chunk.At(w.values, 1)
		var weights [2][2][]reg
		for i := range 2 {
			whole := ptx.Each(len(inverses), func(j int) reg {
				fraction, power := splitPower(scores[i][j].Sub(w.highest[i]), 0)
				y := polynomial(fraction, curve.Weight).Fma(power, -curve.MostWeight*curve.Least)
				totals[i][j%4].Set(y.Fma(inverses[j], totals[i][j%4]))
				return y.Fma(unit, curve.ToInteger+unit/2).As(ptx.Int) // With half a unit added, the low byte can have a sign.
			})
			for j := 0; j < len(whole); j += 4 {
				low, high := planes(whole[j:])
				weights[0][i], weights[1][i] = append(weights[0][i], low.Xor(0x80808080)), append(weights[1][i], high)
			}
		}
		for tile := range tiles {
			words := values.Load(ptx.Int, 4, w.valuesAt()+8*tile*chunkKeys)
			for plane := range sums {
				k.Product(sums[plane][tile], leftOperand(weights[plane], 0), words[:2], "s8.s8")
				k.Product(sums[plane][tile], leftOperand(weights[plane], 2), words[2:], "s8.s8")
			}
		}
	})
	for i, own := range totals {
		total := across(own[0].Add(own[2]), 4, reg.Add).Add(across(own[1].Add(own[3]), 4, reg.Add))
		share := k.Var(ptx.Float, 1.0/(curve.MostWeight*unit)).Div(total)
		found[i] = ptx.Each(2*tiles, func(j int) reg {
			low, high := sums[0][j/2][2*i+j%2], sums[1][j/2][2*i+j%2]
			return clean(high.Float().Fma(unit, low.Float()).Mul(share))
		})
	}
	return found
}
