package tensorhost

import (
	"math"

	"capline/guest/tensor"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorhost/vector/curve"
)

// A roundedAttention is an attention whose products are of 16-bit integers, which take half the time of floats.
//
// A piece is a band of 64 columns, which holds whole heads. Its queries have one scale, its keys another and its values a third.
type roundedAttention attention

// These are what the largest number of a band becomes. No sum of a head's or a chunk's products overflows.
const (
	scoreLimit = 5792
	valueLimit = 2730

	_ = int32(lanes * scoreLimit * scoreLimit)
	_ = int32(chunk * valueLimit << curve.PairedBits)
)

// bandPairs is how many pairs a row of a band makes. A pair of integers takes the place of a float.
const bandPairs = lanes / 2

// In bandScratch, a query's or a key's pair is two of its neighbouring numbers. A value of a chunk's first half is
// paired with one of its second, as their weights will be.
type bandScratch struct {
	queryPairs           [lanes * bandPairs]float32
	keyPairs, valuePairs [tensor.MaxRoundedTokens * bandPairs]float32
}

func (a *roundedAttention) applies() bool {
	return a.Rounded && !a.Causal && a.sharers == 1 && a.keys.Count <= tensor.MaxRoundedTokens &&
		a.keys.Width%lanes == 0 && lanes%a.HeadSize == 0 && a.HeadSize > 1
}

// A band is some rows' columns, with the factor that takes them to integers.
type band struct {
	tensor.Rows
	factor float32
}

func (a *roundedAttention) band(rows tensor.Rows, piece int, limit float32) band {
	rows = rows.Columns(piece*lanes, (piece+1)*lanes)
	return band{rows, limit / max(a.set.Peak(extent(rows), rows.Pitch), leastSize)}
}

func (a *roundedAttention) do(c *core, piece int) {
	keys := a.band(a.keys, piece, scoreLimit)
	a.roundWords(c.keyPairs[:], keys.Rows, keys.factor)
	values := a.band(a.values, piece, valueLimit)
	a.roundValues(c, values)
	queries := a.band(a.queries, piece, scoreLimit)
	toScore, toValue := a.Scale*math.Log2E/queries.factor/keys.factor, 1/values.factor
	if !(max(toScore, -toScore) <= math.MaxFloat32) {
		toValue = float32(math.NaN()) // Or an overflow would show as zeros.
	}

	for first := 0; first < queries.Count; first += lanes {
		n := min(lanes, queries.Count-first)
		a.roundWords(c.queryPairs[:], queries.Slice(first, first+n), queries.factor)
		(*attention)(a).transpose(c, c.queries[:bandPairs*lanes], tensor.Dense(c.queryPairs[:], n, bandPairs), askers{count: n}, true)
		c.tile.Columns, c.tile.ToPitch = n, lanes
		for column := 0; column < lanes; column += a.HeadSize {
			a.takeHead(c, column, toScore, toValue)
		}
		(*attention)(a).transpose(c, c.found[:lanes*lanes], a.to, askers{piece, first, n}, false)
	}
}

func (a *roundedAttention) roundWords(pairs []float32, rows tensor.Rows, factor float32) {
	a.set.RoundWords(vector.View[int16](pairs), extent(rows), rows.Pitch, factor, scoreLimit)
}

func (a *roundedAttention) roundValues(c *core, values band) {
	round := func(line, lines, row, partner int) {
		to := c.valuePairs[line*lanes:][:lines*lanes]
		a.set.RoundPairs(to, values.Data[row*values.Pitch:], values.Data[partner*values.Pitch:], values.Pitch, values.factor, valueLimit)
	}
	for start := 0; start < values.Count; start += chunk {
		n := min(chunk, values.Count-start)
		if n > 1 {
			round(start/2, n/2, start, start+count(n, 2))
		}
		if middle := start + n/2; n%2 == 1 { // Its partner will have no weight.
			round(start/2+n/2, 1, middle, middle)
		}
	}
}

// takeHead fills the lines of found for the head that begins at a column of the band.
func (a *roundedAttention) takeHead(c *core, column int, toScore, toValue float32) {
	found, t := c.found[column*lanes:][:a.HeadSize*lanes], &c.tile
	c.beginSoftmax(found)
	for start := 0; start < a.keys.Count; start += chunk {
		n := min(chunk, a.keys.Count-start)
		scores, half := c.scores[:n*lanes], count(n, 2)

		t.To, t.Rows, t.Steps, t.Factor, t.Keep = scores, n, a.HeadSize/2, toScore, nil
		t.Left, t.LeftPitch, t.LeftStep = vector.View[byte](c.keyPairs[start*bandPairs+column/2:]), 4*bandPairs, 4
		t.Right = vector.View[byte](c.queries[column/2*lanes:])
		a.set.MultiplyPairs(t)

		c.raiseHighest(a.set, scores)
		copy(c.scores[n*lanes:2*half*lanes], hidden[:])
		a.set.PowerPairs(scores[:half*lanes], c.scores[half*lanes:], &c.highest, &c.totals)

		t.To, t.Rows, t.Steps, t.Factor, t.Keep = found, a.HeadSize, half, toValue, &c.kept
		t.Left, t.LeftPitch, t.LeftStep = vector.View[byte](c.valuePairs[start*bandPairs+column:]), 4, vector.LineBytes
		t.Right = vector.View[byte](scores)
		a.set.MultiplyPairs(t)
	}
	a.set.Divide(found, &c.totals)
}
