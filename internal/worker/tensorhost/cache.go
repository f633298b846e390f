package tensorhost

import (
	"math"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorhost/vector/curve"
)

// A cache has rounded keys and values, laid out as weights are, so that attention is two products of bytes.
// Each band of columns has, one after another:
//
//	for each chunk of keys:
//	  lifts, scales  [64]float32
//	  keys           [band/4][64][4]uint8, each plus 128
//	for each 64 columns:
//	  values         [tokens/4][64][4]uint8, each plus 128, in the order of the set's weights
//	inverses         [tokens]float32
//
// A lift is the logarithm of a value's size, and is added to its key's scores as a bias. So a weight comes out of the
// softmax with its value's scale in it, and all of a query's weights can share one scale. The inverse takes it out of their total.
type cache struct {
	bytes []byte
	// tokens is a whole number of chunks.
	tokens, band, headSize int
}

func cacheOf(s workspace.Shape, bytes []byte) cache {
	return cache{bytes, count(int(s.Tokens), lanes) * lanes, max(int(s.HeadSize), workspace.Band), int(s.HeadSize)}
}

// chunkOf is the first position in the chunk of another.
func chunkOf(position int) int { return position &^ (lanes - 1) }

func (c *cache) ofBand(band int) []byte { return c.bytes[band*c.tokens*(2*c.band+12):] }

// keys, values and inverses return a band's, from the chunk of a position on.
func (c *cache) keys(band, position int) []byte {
	return c.ofBand(band)[chunkOf(position)*(c.band+8):]
}

func (c *cache) values(band, column, position int) []byte {
	return c.ofBand(band)[c.tokens*(c.band+8+column/lanes*lanes)+chunkOf(position)*lanes:]
}

func (c *cache) inverses(band, position int) []byte {
	return c.ofBand(band)[c.tokens*(2*c.band+8)+chunkOf(position)*4:]
}

// visitWritten visits all that storing so many rows from a position on may write.
func (c *cache) visitWritten(bands, position, rows int, visit func([]byte)) {
	tokens := count(position+rows, lanes)*lanes - chunkOf(position)
	for band := range bands {
		visit(c.keys(band, position)[:tokens*(c.band+8)])
		visit(c.inverses(band, position)[:tokens*4])
		for column := 0; column < c.band; column += lanes {
			visit(c.values(band, column, position)[:tokens*lanes])
		}
	}
}

// The sizes of values lie between these. Their ratio leaves the softmax room for every weight that counts.
const leastValue, mostValue = 0x1p-20, 0x1p30

var ones = func() (line [workspace.MaxCachedHead]float32) {
	for i := range line {
		line[i] = 1
	}
	return line
}()

// A storing is the task of one Store. A piece is the rows of one chunk.
type storing struct {
	set *vector.Set
	cache
	position     int
	keys, values tensor.Rows
}

// storingWork is what a number of a key and of its value cost, in products of bytes.
const storingWork = 300

func (h *Host) store(c cache, position int, keys, values tensor.Rows) {
	h.storing = storing{h.set, c, position, keys, values}
	h.run(&h.storing, count(position+keys.Count, lanes)-position/lanes, int64(keys.Count*keys.Width)*storingWork)
}

// A bandRun is so many bands that go through each step before the next, so that the processor need not wait for their sizes.
const bandRun = 8

func (s *storing) do(c *core, piece int) {
	first, bands := (s.position/lanes+piece)*lanes, s.keys.Width/s.band
	for at := max(first, s.position); at < min(first+lanes, s.position+s.keys.Count); at++ {
		keys, values := s.keys.Row(at-s.position), s.values.Row(at-s.position)
		for band := 0; band < bands; band += bandRun {
			s.storeKeys(c, at, band, keys[band*s.band:min(band+bandRun, bands)*s.band])
			s.storeValues(at, band, values[band*s.band:min(band+bandRun, bands)*s.band])
		}
	}
}

func (s *storing) storeKeys(c *core, at, firstBand int, keys []float32) {
	var spread [bandRun][]float32
	var sizes [bandRun]float32
	bands, rounded := len(keys)/s.band, vector.View[int8](c.outputs[:])
	for i := range bands {
		spread[i], sizes[i] = s.spread(s.set, c.group[i*s.band:], keys[i*s.band:][:s.band])
	}
	for i := range bands {
		s.set.RoundBytes(rounded[i*s.band:], spread[i], lanes, byteLimit/sizes[i], byteLimit)
	}
	for i := range bands {
		lane := vector.View[uint32](s.cache.keys(firstBand+i, at))[at%lanes:]
		lane[lanes] = math.Float32bits(sizes[i] / byteLimit)
		for step, four := range vector.View[uint32](rounded[i*s.band:][:s.band]) {
			lane[(2+step)*lanes] = four ^ 0x80808080
		}
	}
}

func (s *storing) storeValues(at, firstBand int, values []float32) {
	var peaks, factors [bandRun]float32
	bands, lane := len(values)/s.band, at%lanes
	for i := range bands {
		peaks[i] = s.set.Peak(values[i*s.band:][:s.band], lanes)
	}
	for i := range bands {
		lift, inverse := measure(peaks[i])
		vector.View[float32](s.cache.keys(firstBand+i, at))[lane], vector.View[float32](s.inverses(firstBand+i, at))[lane] = lift, inverse
		factors[i] = byteLimit * inverse
	}
	step, own := lane%vector.TotalLanes, uint32(0xff)<<(lane/vector.TotalLanes*8)
	if s.set.Widens {
		step, own = lane/4, 0xff<<(lane%4*8)
	}
	for i := range bands {
		for column := 0; column < s.band; column += lanes {
			line := vector.View[float32](s.cache.values(firstBand+i, column, at))[step*lanes:][:lanes]
			s.set.Insert(line, values[i*s.band+column:], factors[i], math.Float32frombits(own), math.Float32frombits(^own))
		}
	}
}

// spread returns a band of a key or a query as it is to be rounded, and its size. A rotation would mix the heads of a band that has two.
func (c *cache) spread(set *vector.Set, scratch, band []float32) (_ []float32, size float32) {
	if c.headSize < lanes {
		return band, atLeast(set.Peak(band, lanes), leastSize)
	}
	rotated := scratch[:len(band)]
	return rotated, atLeast(set.Spread(rotated, band, ones[:]), leastSize)
}

// atLeast is max for what is no NaN, and quicker.
func atLeast(x, least float32) float32 {
	if x > least {
		return x
	}
	return least
}

// measure takes a value's largest magnitude. One that is too large makes whatever sees it negative infinity.
func measure(peak float32) (lift, inverse float32) {
	if peak >= mostValue {
		return float32(math.Inf(1)), 1.0 / mostValue
	}
	size := atLeast(peak, leastValue)
	bits := math.Float32bits(size)
	fraction := math.Float32frombits(bits&(1<<23-1)|127<<23) - 1
	for _, term := range curve.Logarithm {
		lift = float32(lift*fraction) + term
	}
	return lift + float32(int32(bits>>23)-127), 1 / size
}
