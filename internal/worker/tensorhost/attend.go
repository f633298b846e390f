package tensorhost

import (
	"math"

	"capline/guest/tensor"
	"capline/guest/workspace"
	"capline/internal/worker/tensorhost/vector"
)

// An attention is the task of one call of Attend. A piece is up to 64 queries of the same keys, one in each lane.
//
// So keys and values are read where they lie, and a softmax never crosses lanes. The keys are taken in chunks, and what
// the earlier ones gave is scaled down when a higher score comes. Chunks begin at fixed keys, so finite numbers give a
// query the same result whichever others are asked with it.
type attention struct {
	tensor.Attention
	set                       *vector.Set
	to, queries, keys, values tensor.Rows
	// sharers is how many heads of a query share one head of the keys, and blocks how many pieces such a head has.
	sharers, blocks int
}

// chunk is part of the results' definition. Its scores fit in any first cache.
const chunk = 96

// attentionWork is what a number of a key and of its value cost a query, in products of bytes.
const attentionWork = 10

// attentionScratch has a line for each number of a head, or for each key of a chunk.
type attentionScratch struct {
	queries, found                [tensor.MaxHeadSize * lanes]float32
	scores                        [chunk * lanes]float32
	highest, totals, kept, unused vector.Line
	// nowhere stands in for the head of a lane that has no query.
	nowhere [tensor.MaxHeadSize]float32
}

// Attend gives each query the values of the keys that it matches.
func (h *Host) Attend(to, queries, keys, values tensor.Rows, a tensor.Attention) {
	h.require(workspace.AttendStep(a), to, queries, keys, values)
	sharers := queries.Width / keys.Width
	h.attention = attention{a, h.set, to, queries, keys, values, sharers, count(queries.Count*sharers, lanes)}
	work := int64(max(queries.Count*sharers, lanes/4)) * int64(keys.Width) * int64(keys.Count) * attentionWork
	if rounded := (*roundedAttention)(&h.attention); rounded.applies() {
		h.run(rounded, keys.Width/lanes, work/2)
		return
	}
	h.run(&h.attention, keys.Width/a.HeadSize*h.attention.blocks, work)
}

// askers are the queries of a piece. Those of a head of the keys are numbered by row, and then by their own head.
type askers struct{ head, first, count int }

func (a *attention) do(c *core, piece int) {
	// The last queries see the most keys. Taken first, they leave the cores small pieces to end with.
	q := askers{head: piece / a.blocks, first: (a.blocks - 1 - piece%a.blocks) * lanes}
	q.count = min(lanes, a.queries.Count*a.sharers-q.first)
	queries, found := c.queries[:a.HeadSize*lanes], c.found[:a.HeadSize*lanes]

	a.transpose(c, queries, a.queries, q, true)
	c.kept = lineOf(a.Scale * math.Log2E)
	a.set.Scale(queries, &c.kept)
	c.beginSoftmax(found)
	for start, seen := 0, a.seen(q.first+q.count-1); start < seen; start += chunk {
		a.takeChunk(c, q, start, min(start+chunk, seen))
	}
	a.set.Divide(found, &c.totals)
	a.transpose(c, found, a.to, q, false)
}

// seen is how many keys a query sees.
func (a *attention) seen(asker int) int {
	if !a.Causal {
		return a.keys.Count
	}
	return a.keys.Count - a.queries.Count + asker/a.sharers + 1
}

func (a *attention) takeChunk(c *core, q askers, start, end int) {
	scores, t := c.scores[:(end-start)*lanes], &c.tile
	t.Columns, t.ToPitch = q.count, lanes

	t.Right, t.Steps, t.Keep = vector.View[byte](c.queries[:]), a.HeadSize, nil
	a.multiply(t, scores, a.keys.Data[start*a.keys.Pitch+q.head*a.HeadSize:], a.keys.Pitch, 1)
	for key := max(start, a.seen(q.first)); key < end; key++ {
		blind := (key-(a.keys.Count-a.queries.Count))*a.sharers - q.first
		copy(scores[(key-start)*lanes:], hidden[:blind])
	}

	c.raiseHighest(a.set, scores)
	a.set.Powers(scores, &c.highest, &c.totals)

	t.Right, t.Steps, t.Keep = vector.View[byte](scores), end-start, &c.kept
	a.multiply(t, c.found[:a.HeadSize*lanes], a.values.Data[start*a.values.Pitch+q.head*a.HeadSize:], 1, a.values.Pitch)
}

func (s *attentionScratch) beginSoftmax(found []float32) {
	clear(found)
	s.totals, s.highest = vector.Line{}, lowest
}

// raiseHighest takes in a chunk's scores, and sets kept to the factors by which earlier chunks now count for less.
func (s *attentionScratch) raiseHighest(set *vector.Set, scores []float32) {
	s.kept = s.highest
	set.Highest(scores, &s.highest)
	set.Powers(s.kept[:], &s.highest, &s.unused)
	set.Scale(s.totals[:], &s.kept)
}

// multiply fills each line of to from a row of left.
func (a *attention) multiply(t *vector.Tile, to, left []float32, pitch, step int) {
	t.LeftPitch, t.LeftStep = 4*pitch, 4*step
	t.To, t.Rows, t.Left = to, len(to)/lanes, vector.View[byte](left)
	a.set.MultiplyFloats(t)
}

// transpose moves each asker's head into a lane of lines, or out of it.
func (a *attention) transpose(c *core, lines []float32, rows tensor.Rows, q askers, inward bool) {
	const side = vector.Side
	heads, strips, size := &c.from, &c.to, len(lines)/lanes
	row, sharer := q.first/a.sharers, q.first%a.sharers
	for lane := 0; lane < q.count; lane += side {
		for i := range side {
			head := c.nowhere[:]
			if lane+i < q.count {
				head = rows.Data[row*rows.Pitch+(q.head*a.sharers+sharer)*size:][:size]
			}
			heads[i], strips[i] = head, lines[:cap(lines)][i*lanes+lane:]
			sharer++
			if sharer == a.sharers {
				row, sharer = row+1, 0
			}
		}
		if inward {
			a.set.Transpose(strips, heads, side*lanes, side, size/side)
		} else {
			a.set.Transpose(heads, strips, side, side*lanes, size/side)
		}
		for n := size / side * side; n < size; n++ {
			for i, head := range heads {
				if inward {
					lines[n*lanes+lane+i] = head[n]
				} else {
					head[n] = lines[n*lanes+lane+i]
				}
			}
		}
	}
}

// hidden has the scores of a key that is not seen, and lowest the least that are finite.
var hidden, lowest = lineOf(float32(math.Inf(-1))), lineOf(-math.MaxFloat32)

func lineOf(x float32) (line vector.Line) {
	for i := range line {
		line[i] = x
	}
	return line
}
