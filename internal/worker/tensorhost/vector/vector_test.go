package vector

import (
	"math"
	"slices"
	"testing"
)

// Package tensorhost compares the sets' results. These test the second line of defence, which it never reaches.

func panics(do func()) (did bool) {
	defer func() { did = recover() != nil }()
	do()
	return false
}

func TestATileThatPassesItsSlicesNeverRuns(t *testing.T) {
	for _, set := range Sets() {
		exact := func(stepBytes int) *Tile {
			return &Tile{
				To: make([]float32, 3*Lanes, 9*Lanes), Rows: 3, ToPitch: Lanes, Left: make([]byte, 12*stepBytes), LeftPitch: 4 * stepBytes,
				Right: make([]byte, 4*LineBytes), Steps: 4, Groups: 1, Roundings: make([]Rounding, TileRows), Scales: make([]float32, Lanes),
				Biases: new(Line), LeftStep: 4, Columns: Lanes,
			}
		}
		common := []func(*Tile){
			func(t *Tile) { t.To = t.To[1:] }, func(t *Tile) { t.Left = t.Left[1:] }, func(t *Tile) { t.Right = t.Right[1:] },
			func(t *Tile) { t.Rows = 0 }, func(t *Tile) { t.Rows++ }, func(t *Tile) { t.Steps = 0 },
			func(t *Tile) { t.ToPitch = -1 }, func(t *Tile) { t.LeftPitch = math.MinInt },
		}
		integers := slices.Concat(common, []func(*Tile){
			func(t *Tile) { t.Scales = t.Scales[1:] }, func(t *Tile) { t.Roundings = t.Roundings[1:] }, func(t *Tile) { t.Biases = nil },
			func(t *Tile) { t.Groups = 0 }, func(t *Tile) { t.Groups, t.Steps = -1, -4 }, func(t *Tile) { t.Rows, t.ToPitch, t.LeftPitch = 7, 0, 0 },
		})
		floats := slices.Concat(common, []func(*Tile){func(t *Tile) { t.Columns++ }, func(t *Tile) { t.LeftStep = -4 }})
		check := func(name string, multiply func(*Tile), stepBytes int, faults []func(*Tile)) {
			multiply(exact(stepBytes))
			for i, spoil := range faults {
				tile := exact(stepBytes)
				spoil(tile)
				if !panics(func() { multiply(tile) }) {
					t.Errorf("%s: %s ran with fault %d", set.Name, name, i)
				}
			}
		}
		check("bytes", set.MultiplyBytes, map[bool]int{false: 4, true: 8}[set.Widens], integers)
		check("words", set.MultiplyWords, 4, integers)
		check("floats", set.MultiplyFloats, 4, floats)
		check("pairs", set.MultiplyPairs, 4, floats)
	}
}

func TestARowLoopStopsAtItsShortestSlice(t *testing.T) {
	ones := slices.Repeat([]float32{1}, 8*Lanes)
	for _, set := range native() {
		for name, write := range map[string]func(to []float32){
			"output": func(to []float32) { set.Add(to[:2*Lanes-1], ones) },
			"input":  func(to []float32) { set.Add(to, ones[:2*Lanes-1]) },
			"pitch":  func(to []float32) { set.ReLU(to[:3*Lanes-1], 2*Lanes, ones) },
			"back":   func(to []float32) { set.ReLU(to[4*Lanes:], -Lanes, ones[:3*Lanes]) },
		} {
			to := make([]float32, len(ones))
			write(to)
			if sumGo(to) != Lanes {
				t.Errorf("%s, %s: it wrote %v numbers", set.Name, name, sumGo(to))
			}
		}
	}
}

func TestTheFusedSumIsRoundedOnce(t *testing.T) {
	// The product is halfway between two floats, and the addend too small for 64 bits to show.
	const a = 1 + 0x1p-12
	if up, down := fma(a, a, 0x1p-80), fma(a, a, -0x1p-80); up != 1+0x1p-11+0x1p-23 || down != 1+0x1p-11 {
		t.Errorf("got %x and %x", up, down)
	}
}
