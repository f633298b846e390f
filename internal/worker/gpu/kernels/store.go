package kernels

import (
	"math"

	"capline/guest/workspace"
	"capline/internal/worker/gpu/ptx"
	"capline/internal/worker/tensorhost/vector/curve"
)

// A cache lies as [chunk][band], each of which is ordered as a warp of Recall reads it:
//
//	keys    [band / run][key][run]int8
//	values  [band][place]int8
//	scales of the keys, lifts and inverses of the values, each [place]float32
//
// A run is 64 columns, or a head of 32. A tensor core gives lane t of four the scores of keys 8j+2t and 8j+2t+1,
// so the place of such a key is 16t+2j, or the next, and each lane finds its 16 together.
type cache struct{ head int }

const chunkKeys = workspace.Chunk

func cacheOf(s workspace.Shape) cache { return cache{int(s.HeadSize)} }

func (c cache) band() int       { return max(c.head, workspace.Band) }
func (c cache) run() int        { return min(c.head, workspace.Band) }
func (c cache) valuesAt() int   { return chunkKeys * c.band() }
func (c cache) scalesAt() int   { return 2 * c.valuesAt() }
func (c cache) liftsAt() int    { return c.scalesAt() + 4*chunkKeys }
func (c cache) inversesAt() int { return c.liftsAt() + 4*chunkKeys }
func (c cache) bytes() int      { return c.inversesAt() + 4*chunkKeys }

// loadBand returns the lane's quarter of each run of a band, and their column in the band.
func (c cache) loadBand(k *ptx.Kernel, band, exists reg, aligned bool) (runs [][]reg, columns []reg) {
	columns = ptx.Each(c.band()/c.run(), func(run int) reg { return k.Thread().Rem(4).Mul(c.run() / 4).Add(run * c.run()) })
	return ptx.Each(len(columns), func(run int) (x []reg) {
		for i := 0; i < c.run()/4; i += 4 {
			x = append(x, loadFour(band, columns[run].Add(i), math.MaxInt32, exists, 0, aligned)...)
		}
		return x
	}), columns
}

func bandPeak(k *ptx.Kernel, least float64, runs [][]reg) reg {
	peak := k.Var(ptx.Float, least)
	for _, x := range runs {
		peak = peakOf(peak, x)
	}
	return across(peak, 4, reg.Max)
}

// roundKey returns the lane's bytes of each run of a key's band or a query's, and their scale.
func (c cache) roundKey(k *ptx.Kernel, band, exists reg, aligned bool) (words [][]reg, scale reg) {
	runs, _ := c.loadBand(k, band, exists, aligned)
	for _, x := range runs {
		if c.head >= workspace.Band {
			spread(k, x)
		}
	}
	size := bandPeak(k, leastSize, runs)
	factor := k.Var(ptx.Float, byteLimit).Div(size)
	return ptx.Each(len(runs), func(run int) []reg { return toBytes(runs[run], factor) }), size.Div(byteLimit)
}

// In storing a block takes one band of one chunk, and four lanes a key. The values are turned in shared memory.
type storing struct {
	cache
	aligned bool
}

func (c storing) launch(q *Queue, s *Step) {
	chunks := 0
	for _, p := range s.Parts {
		chunks = max(chunks, count(p.Position%chunkKeys+p.To.Count, chunkKeys))
	}
	bands := int(s.Shape.Width) / c.band()
	q.start(c, s.Parts, [3]int{chunks, len(s.Parts), bands}, bands)
}

// A value's size is kept between these. From the greater on, whatever sees it is negative infinity.
const leastValue, greatestValue = 0x1p-20, 0x1p30

func (c storing) write(k *ptx.Kernel) {
	k.Threads = 4 * chunkKeys
	p, bands, band, thread := openPart(k, "y"), k.Param(ptx.Int), k.Block("z"), k.Thread()
	chunk, key, t := p.position.Div(chunkKeys).Add(k.Block("x")), thread.Div(4), thread.Rem(4)
	top := chunk.Mul(chunkKeys).Sub(p.position)
	k.If(top.Lt(p.count), func() {
		to, row := p.to.at.At(chunk.Mul(bands).Add(band), c.bytes()), top.Add(key)
		exists, place := row.Gt(-1).And(row.Lt(p.count)), key.Mask(6).Mul(8).Add(key.Div(8).Mul(2)).Add(key.Rem(2))
		turned := k.Shared(c.valuesAt())
		for at := 0; at < c.valuesAt(); at += 16 * k.Threads { // The chunk's other keys keep their values.
			turned.At(thread, 16).Store(at, to.At(thread, 16).Load(ptx.Int, 4, c.valuesAt()+at)...)
		}

		words, scale := c.roundKey(k, p.second.row(row).At(band, 4*c.band()), exists, c.aligned)
		for run, own := range words {
			to.At(thread, c.run()/4).StoreIf(exists, run*chunkKeys*c.run(), own...)
		}
		values, columns := c.loadBand(k, p.third.row(row).At(band, 4*c.band()), exists, c.aligned)
		size := bandPeak(k, leastValue, values).Min(greatestValue)
		inverse := k.Var(ptx.Float, 1).Div(size)
		for at, x := range []reg{scale, lift(size), inverse} {
			to.At(place, 4).StoreIf(exists.And(t.Eq(0)), c.scalesAt()+at*4*chunkKeys, x)
		}

		k.Barrier()
		factor := inverse.Mul(byteLimit)
		for run, x := range values {
			for i, v := range x {
				turned.At(columns[run], chunkKeys).Add(place).StoreByteIf(exists, i*chunkKeys, toInteger(v, factor, byteLimit))
			}
		}
		k.Barrier()
		for at := 0; at < c.valuesAt(); at += 16 * k.Threads {
			to.At(thread, 16).Store(c.valuesAt()+at, turned.At(thread, 16).Load(ptx.Int, 4, at)...)
		}
	})
}

// lift is about the logarithm of a value's size.
func lift(size reg) reg {
	const fractionBits, bias = 23, 127
	bits := size.As(ptx.Int)
	fraction := bits.Mask(1<<fractionBits - 1).Add(bias << fractionBits).As(ptx.Float).Sub(1)
	sum := fraction.Mul(curve.Logarithm[0]).Add(curve.Logarithm[1])
	for _, term := range curve.Logarithm[2:] {
		sum = sum.Mul(fraction).Add(term) // The definition does not fuse these.
	}
	return sum.Add(bits.Shr(fractionBits).Sub(bias).Float()).Where(size.Lt(greatestValue), math.Inf(1))
}
