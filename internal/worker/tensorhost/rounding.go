package tensorhost

import (
	"capline/guest/tensor"
	"capline/internal/worker/tensorhost/vector"
)

const (
	// byteLimit is what the largest input of a group becomes in 8 bits.
	byteLimit = 127
	// wordLimit is what a group's length becomes in 16. Rounding adds at most 128 to that, so by Cauchy and Schwarz the
	// product of two such groups is under 2³¹.
	wordLimit = 32760
	// leastSize stands in for the size of a group of zeros, or of one that holds a NaN.
	leastSize = 1e-18

	// blockBytes bounds the rounded inputs that go through the weights together.
	blockBytes = 1 << 20
	// roundingWork is what an input costs, in products of bytes.
	roundingWork = 80
)

// A block is rounded rows. Its roundings are ordered by tile, then by group, and then by row.
type block struct {
	rows      [blockBytes]byte
	roundings [blockBytes / lanes]vector.Rounding
}

// A rounding is the task that fills a product's block. A piece is the rows of one tile.
type rounding product

func (p *rounding) do(c *core, tile int) {
	for row := tile * vector.TileRows; row < min((tile+1)*vector.TileRows, p.from.Count); row++ {
		from := p.from.row(row)
		for g := range p.groups {
			group := c.group[:p.Group]
			peak := p.rotate(group, from[g*p.Group:], p.gains[g*p.Group:])
			to := p.block.rows[row*p.pitch+g*p.Group*p.inputBytes:][:p.Group*p.inputBytes]
			p.block.roundings[(tile*p.groups+g)*vector.TileRows+row%vector.TileRows] = p.round(to, group, peak)
		}
	}
}

// rotate fills a group with inputs, weighed and rotated, and returns their largest magnitude.
func (p *rounding) rotate(group, from, gains []float32) (peak float32) {
	if len(from) < len(group) {
		clear(group[copy(group, from):])
		from = group
	}
	if p.Rotation == 0 {
		return p.set.Weigh(group, from, gains)
	}
	peak = p.set.Spread(group, from, gains)
	if p.Rotation == lanes {
		return peak
	}
	for half := lanes; half < p.Rotation; half *= 2 {
		for i := 0; i < len(group); i += 2 * half {
			p.set.Butterfly(group[i:i+half], group[i+half:])
		}
	}
	return p.set.Peak(group, lanes)
}

func (p *rounding) round(to []byte, group []float32, peak float32) vector.Rounding {
	size, limit := peak, float32(byteLimit)
	if p.Bits == 16 {
		size, limit = root(p.set.Squares(group, 0)), wordLimit
	}
	if !(size > leastSize) {
		size = leastSize
	}
	return roundTo(p.set, to, p.inputBytes, group, size, limit)
}

// roundTo writes integers of so many bytes each, such that size would become limit.
func roundTo(set *vector.Set, to []byte, bytes int, from []float32, size, limit float32) vector.Rounding {
	var sum float32
	if bytes == 2 {
		sum = set.RoundWords(vector.View[int16](to), from, lanes, limit/size, limit)
	} else {
		sum = set.RoundBytes(vector.View[int8](to), from, lanes, limit/size, limit)
	}
	// Only bytes use the sum, which is exact for them.
	const _ = uint(1<<24 - byteLimit*tensor.MaxWidth)
	return vector.Rounding{Scale: size / limit, Offset: -128 * int32(sum)}
}
