package validation

import "gonum.org/v1/gonum/mathext"

// A Rate is Count out of Of, with Clopper and Pearson's exact 95% interval. Of none, it has no Value, and may be anything.
type Rate struct {
	Count int      `json:"count"`
	Of    int      `json:"of"`
	Value *float64 `json:"value"`
	Low   float64  `json:"low"`
	High  float64  `json:"high"`
}

// tail is the chance that the interval leaves out on each side.
const tail = 0.025

// RateOf takes a count from a random sample.
func RateOf(count, of int) Rate {
	r, hits, misses := Rate{Count: count, Of: of, High: 1}, float64(count), float64(of-count)
	if of > 0 {
		r.Value = new(hits / float64(of))
	}
	if hits > 0 {
		r.Low = mathext.InvRegIncBeta(hits, misses+1, tail)
	}
	if misses > 0 {
		r.High = mathext.InvRegIncBeta(hits+1, misses, 1-tail)
	}
	return r
}
