package console

import (
	"math"
	"slices"
)

// The chart's plot area, in the units of its SVG view box.
const (
	plotLeft, plotRight = 64.0, 880.0
	plotTop, plotBottom = 16.0, 256.0

	maxColumns     = 120
	maxColumnWidth = 56.0
)

// A chart draws owners' exposures, largest first, against the working limit and the cap.
// Its size does not depend on the number of owners.
type chart struct {
	Columns      []column
	Ranks, Scale []tick
	Cap, Limit   tick
	// Bucketed tells that some columns stand for several owners.
	Bucketed bool
}

// A column stands for the owners ranked First to Last, and is as tall as the largest of them,
// so that an owner over the cap can never be averaged away.
type column struct {
	X, Y, Width, Height float64
	First, Last         int
	Most, Least         uint32
	// Class is "over" above the cap, "margin" above the working limit, and otherwise "within".
	Class string
}

// A tick marks a value at a position along an axis.
type tick struct {
	At    float64
	Value uint32
}

// newChart lays out exposures, which it sorts in place.
func newChart(exposures []uint32, limit, cap uint32) chart {
	slices.Sort(exposures)
	slices.Reverse(exposures)
	top := float64(max(cap, 1))
	if len(exposures) > 0 {
		top = max(top, float64(exposures[0]))
	}
	y := func(groups uint32) float64 { return plotBottom - (plotBottom-plotTop)*float64(groups)/(top*1.06) }

	c := chart{Cap: tick{y(cap), cap}, Limit: tick{y(limit), limit}, Bucketed: len(exposures) > maxColumns}
	for value, step := uint32(0), scaleStep(top); float64(value) <= top; value += step {
		c.Scale = append(c.Scale, tick{y(value), value})
	}

	ends := columnEnds(len(exposures))
	pitch := min(maxColumnWidth, (plotRight-plotLeft)/float64(max(1, len(ends))))
	first, nextRank := 0, 1
	for i, end := range ends {
		col := column{
			X: plotLeft + pitch*(float64(i)+0.1), Y: y(exposures[first]), Width: pitch * 0.8,
			First: first + 1, Last: end, Most: exposures[first], Least: exposures[end-1],
			Class: classOf(exposures[first], limit, cap),
		}
		col.Height = plotBottom - col.Y
		c.Columns = append(c.Columns, col)
		if nextRank <= end {
			c.Ranks = append(c.Ranks, tick{col.X + col.Width/2, uint32(nextRank)})
			nextRank = c.rankAfter(nextRank, len(ends))
		}
		first = end
	}
	return c
}

// rankAfter spaces the labels of the axis of owners.
func (c chart) rankAfter(rank, columns int) int {
	switch {
	case c.Bucketed:
		return rank * 10
	case columns <= 20:
		return rank + 1
	}
	return rank/10*10 + 10
}

func classOf(groups, limit, cap uint32) string {
	switch {
	case groups > cap:
		return "over"
	case groups > limit:
		return "margin"
	}
	return "within"
}

// columnEnds divides ranks among the columns. The largest owners matter most and get one each;
// after them columns grow geometrically.
func columnEnds(owners int) []int {
	var ends []int
	for end := 0; end < owners; {
		left := float64(maxColumns - len(ends))
		growth := math.Pow(float64(owners)/float64(max(end, 1)), 1/left)
		end = min(owners, max(end+1, int(math.Round(float64(end)*growth))))
		ends = append(ends, end)
	}
	return ends
}

// scaleStep is the round number that cuts top into at most five parts.
func scaleStep(top float64) uint32 {
	for unit := uint32(1); ; unit *= 10 {
		for _, step := range []uint32{unit, 2 * unit, 5 * unit} {
			if top <= 5*float64(step) {
				return step
			}
		}
	}
}
