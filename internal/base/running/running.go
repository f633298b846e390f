// Package running keeps means and rates of what is still going on. Zero values are ready to use.
package running

import (
	"math"
	"time"
)

// A Mean is of all the samples so far.
type Mean struct {
	Samples int
	Value   float64
}

// Add takes a sample.
func (m *Mean) Add(sample float64) {
	m.Samples++
	m.Value += (sample - m.Value) / float64(m.Samples)
}

// A Rate is how fast Total has grown of late. It is the quotient of two sums that decay alike, so it needs no first guess.
type Rate struct {
	Total     int
	PerSecond float64

	read             int
	counted, seconds float64
}

// Advance lets time pass. What is older than span counts for little, and the time before Total first grew for nothing.
func (r *Rate) Advance(elapsed, span time.Duration) {
	if r.Total > 0 && elapsed > 0 {
		kept := math.Exp(-elapsed.Seconds() / span.Seconds())
		r.counted, r.seconds = r.counted*kept+float64(r.Total-r.read), r.seconds*kept+elapsed.Seconds()
		r.read, r.PerSecond = r.Total, r.counted/r.seconds
	}
}
