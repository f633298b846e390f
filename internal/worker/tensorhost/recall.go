package tensorhost

import (
	"math"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorhost/vector/curve"
)

// A recall is the task of one Recall. A piece is a block of the queries of one band of the cache.
//
// A query's scores are one row of a product with the keys. Its weights, which have 15 bits, are two rows of a product
// with the values. Both sums are of integers, so neither owes anything to the order of the keys or to the other queries.
type recall struct {
	set *vector.Set
	cache
	to, queries tensor.Rows
	keyCount    int
	causal      bool
	toScore     float32
	// Queries are numbered by row, and then by which of the sharers of a head they are. A band has blocks of most each.
	sharers, blocks, most int
}

// mostAskers queries go through the keys together, if the scratch holds their scores.
const mostAskers = vector.MatrixRows

type recallScratch struct {
	scores  [tensor.MaxTokens + lanes]float32
	weights [2 * (tensor.MaxTokens + 2*lanes)]int16
	// rounded has the whole band of each query, and left its own head.
	rounded, left [mostAskers * (workspace.MaxCachedHead + lanes)]int16
	found         [2 * mostAskers * lanes]float32
	// The last of each of these may be read, and are not used.
	bandRoundings   [mostAskers]vector.Rounding
	queryRoundings  [mostAskers + vector.TileRows]vector.Rounding
	weightRoundings [2*mostAskers + vector.TileRows]vector.Rounding
	// places has where each query of the band's first head begins in its row.
	places      [mostAskers]struct{ row, column int }
	shares      [mostAskers]float32
	sums, zeros vector.Line
}

// recallWork is what a number of a key and of its value cost a query, in products of bytes.
const recallWork = 5

func (h *Host) recallFrom(c cache, width int, to, queries tensor.Rows, op *workspace.Op) {
	r := &h.recall
	*r = recall{set: h.set, cache: c, to: to, queries: queries, keyCount: int(op.Position), causal: op.Has(workspace.Causal), sharers: queries.Width / width}
	r.toScore = float32(op.Number() * math.Log2E)
	if c.headSize >= lanes {
		r.toScore *= 1.0 / lanes // Both sides are rotated.
	}
	r.most = max(1, min(mostAskers, tensor.MaxTokens/((count(r.keyCount, lanes)+1)*lanes)))
	r.blocks = count(queries.Count*r.sharers, r.most)
	h.run(r, width/c.band*r.blocks, int64(queries.Count)*int64(queries.Width)*int64(r.keyCount)*recallWork)
}

func (r *recall) do(c *core, piece int) {
	if c.recall == nil {
		c.recall = new(recallScratch)
	}
	// The last queries see the most keys. Taken first, they leave the cores small pieces to end with.
	band, heads := piece/r.blocks, r.band/r.headSize
	q := askers{head: band * heads, first: (r.blocks - 1 - piece%r.blocks) * r.most}
	q.count = min(r.most, r.queries.Count*r.sharers-q.first)
	keys := count(r.seen((q.first+q.count-1)/r.sharers), lanes) * lanes
	row, sharer := q.first/r.sharers, q.first%r.sharers
	for i := range q.count {
		c.recall.places[i].row, c.recall.places[i].column = row, (q.head*r.sharers+sharer)*r.headSize
		sharer++
		if sharer == r.sharers {
			row, sharer = row+1, 0
		}
	}
	for head := range heads {
		r.roundQueries(c, q.count, head)
		r.score(c, q.count, band, head, keys)
		r.mix(c, q.count, band, head, keys, r.weigh(c.recall, q.count, band, keys))
	}
}

// seen is how many keys a row's queries see.
func (r *recall) seen(row int) int {
	if !r.causal {
		return r.keyCount
	}
	return r.keyCount - r.queries.Count + row + 1
}

// numberBytes is the size of a rounded number on the left of a product.
func (r *recall) numberBytes() int {
	if r.set.Widens {
		return 2
	}
	return 1
}

// pitch is that of rows of so many rounded numbers. At an odd number of cache lines, they share no set of the cache.
func (r *recall) pitch(numbers int) int { return numbers*r.numberBytes() | 64 }

// roundQueries fills left for one head of the band. It takes all through each step before the next, so that the processor need not wait.
func (r *recall) roundQueries(c *core, askers, head int) {
	s, size, pitch := c.recall, r.numberBytes(), r.pitch(r.headSize)
	left := vector.View[byte](s.left[:])
	if r.headSize == r.band {
		r.roundBands(c, left, pitch, s.queryRoundings[:askers], 0)
		return
	}
	// Unless heads are shared, the second's queries are in the bands of the first's.
	rounded, further := vector.View[byte](s.rounded[:]), head*r.sharers*r.headSize
	if head == 0 || r.sharers > 1 {
		r.roundBands(c, rounded, size*lanes, s.bandRoundings[:askers], further)
	}
	for i := range askers {
		own := left[i*pitch:][:size*r.headSize]
		copy(own, rounded[size*(i*lanes+(s.places[i].column+further)%lanes):])
		s.queryRoundings[i] = vector.Rounding{Scale: s.bandRoundings[i].Scale, Offset: -128 * r.sumOf(own)}
	}
}

// roundBands rounds the band that lies so many columns further than each query's place.
func (r *recall) roundBands(c *core, to []byte, pitch int, roundings []vector.Rounding, further int) {
	var bands [mostAskers][]float32
	var sizes [mostAskers]float32
	for i := range roundings {
		place := c.recall.places[i]
		bands[i] = c.group[i*r.band:][:r.band]
		copy(bands[i], r.queries.Data[place.row*r.queries.Pitch+(place.column+further)&^(lanes-1):])
	}
	for i := range roundings {
		bands[i], sizes[i] = r.spread(r.set, bands[i], bands[i])
	}
	for i := range roundings {
		roundings[i] = roundTo(r.set, to[i*pitch:], r.numberBytes(), bands[i], sizes[i], byteLimit)
		roundings[i].Scale *= r.toScore
	}
}

func (r *recall) sumOf(rounded []byte) (sum int32) {
	if r.set.Widens {
		for _, x := range vector.View[int16](rounded) {
			sum += int32(x)
		}
		return sum
	}
	var pairs uint32
	for _, four := range vector.View[uint32](rounded) {
		four ^= 0x80808080
		pairs += four&0x00ff00ff + four>>8&0x00ff00ff
	}
	return int32(pairs&0xffff+pairs>>16) - 128*int32(len(rounded))
}

// fetchAhead has a product fetch so many bytes, unless earlier blocks of queries have brought the cache in.
func (r *recall) fetchAhead(t *vector.Tile, from uintptr, bytes int) {
	if r.blocks > 1 {
		bytes = 0
	}
	t.Ahead, t.AheadStep, t.AheadLine, t.AheadLines = from, min(bytes, 64), from, bytes/64
	t.Home, t.HomePitch = address(t.To), 0
}

// score fills a row of so many scores for each query.
func (r *recall) score(c *core, askers, band, head, keys int) {
	s, t, chunkBytes := c.recall, &c.tile, lanes*(r.band+8)
	t.ToPitch, t.LeftPitch, t.Groups, t.Steps, t.Columns = keys+16, r.pitch(r.headSize), 1, r.headSize/4, lanes
	for start := 0; start < keys; start += lanes {
		chunk := r.keys(band, start)
		numbers, next := vector.View[float32](chunk[:2*vector.LineBytes]), chunk[chunkBytes:]
		t.To, t.Rows, t.Left, t.Roundings = s.scores[start:], askers, vector.View[byte](s.left[:]), s.queryRoundings[:]
		t.Biases, t.Scales, t.Right = (*vector.Line)(numbers), numbers[lanes:], chunk[(2+head*t.Steps)*vector.LineBytes:]
		if start+lanes == keys {
			next = r.values(band, 0, 0)
		}
		r.fetchAhead(t, address(next), chunkBytes)
		r.set.MultiplyBytes(t)
	}
}

// mostWhole is the most keys for which a sum of whole weights times values has 32 bits. Those of their bytes are then
// exact as floats, so both ways give the same result.
const mostWhole = 512

// weigh turns each row of scores into rows of weights, and returns how many each has.
func (r *recall) weigh(s *recallScratch, askers, band, keys int) (rows int) {
	weights, pitch, inverses := vector.View[byte](s.weights[:]), r.pitch(keys), vector.View[float32](r.inverses(band, 0))[:keys]
	if rows = 2; r.set.Widens && keys <= mostWhole {
		rows = 1
	}
	for i := range askers {
		scores := s.scores[i*(keys+16):][:keys]
		hide(scores[r.seen(s.places[i].row):])
		s.shares[i] = r.set.Greatest(scores)
	}
	for i := range askers {
		scores, highest, high, low := s.scores[i*(keys+16):][:keys], s.shares[i], weights[rows*i*pitch:], weights[(rows*i+1)*pitch:]
		var total float32
		var sums [2]int32
		switch {
		case rows == 1:
			total = r.set.WholeWeights(vector.View[int16](high), scores, inverses, &s.sums, highest)
			sums[0] = int32(s.sums[0])
		case r.set.Widens:
			total = r.set.WeightWords(vector.View[int16](high), vector.View[int16](low), scores, inverses, &s.sums, highest)
			sums = [2]int32{int32(s.sums[0]), int32(s.sums[vector.TotalLanes])}
		default:
			total = r.set.WeightBytes(vector.View[int8](high), vector.View[int8](low), scores, inverses, &s.sums, highest)
			sums[0] = int32(math.Float32bits(s.sums[0]))
			sums[1] = int32(math.Float32bits(s.sums[vector.TotalLanes])) - 128*int32(keys) - 256*sums[0]
		}
		for j := range rows {
			s.weightRoundings[rows*i+j] = vector.Rounding{Scale: 1, Offset: -128 * sums[j]}
		}
		s.shares[i] = (1.0 / (curve.MostWeight * 256)) / total
	}
	return rows
}

// mix multiplies the weights by the values, and writes the results.
func (r *recall) mix(c *core, askers, band, head, keys, rows int) {
	s, t := c.recall, &c.tile
	t.ToPitch, t.LeftPitch, t.Steps, t.Columns = lanes, r.pitch(keys), keys/4, min(lanes, r.headSize)
	for done := 0; done < r.headSize; done += lanes {
		t.To, t.Rows, t.Left, t.Roundings = s.found[:], rows*askers, vector.View[byte](s.weights[:]), s.weightRoundings[:]
		t.Biases, t.Scales, t.Right = &s.zeros, ones[:], r.values(band, done, 0)[4*head*r.headSize:]
		r.fetchAhead(t, address(t.Right)+lanes*lanes, (keys-lanes)*lanes)
		r.set.MultiplyBytes(t)
		for i, place := range s.places[:askers] {
			to, high, low := r.to.Data[place.row*r.to.Pitch+place.column+head*r.sharers*r.headSize+done:], s.zeros[:], s.found[i*lanes:]
			if rows == 2 {
				high, low = s.found[2*i*lanes:], s.found[(2*i+1)*lanes:]
			}
			r.set.Join(to[:t.Columns], high, low, s.shares[i])
		}
	}
}
