package timeline

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A Report says where a drill's time went. drills/README.md defines each figure.
type Report struct {
	Phases []Phase `json:"phases"`
	// Before and After divide up the cores' time, on either side of the moment when 90% of the machines had finished.
	Before []Share `json:"before_90"`
	After  []Share `json:"after_90"`
	// Needed is the share of all computing that a clean run of every group takes.
	Needed float64 `json:"needed_share"`
	// LastTenth and LastHundredth say why those shares of the machines finished last.
	LastTenth     []Share `json:"last_tenth"`
	LastHundredth []Share `json:"last_hundredth"`
}

// A Phase has the seconds by which half, 90% and all of the machines that ever reached a point had done so.
type Phase struct {
	Name   string  `json:"name"`
	Half   float64 `json:"half_s"`
	Ninety float64 `json:"ninety_s"`
	Last   float64 `json:"last_s"`
}

// Report sums up the jobs that were added. The samples are in order, from the start to the end.
func (m *Machines) Report(startedNs int64, samples []Sample) Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	phase := func(name string, reached func(*career) int64) Phase {
		var seconds []float64
		for i := range m.careers {
			if at := reached(&m.careers[i]); at != 0 {
				seconds = append(seconds, time.Duration(at-startedNs).Seconds())
			}
		}
		slices.Sort(seconds)
		return Phase{name, quantile(seconds, 0.5), quantile(seconds, 0.9), quantile(seconds, 1)}
	}
	finished := phase("last result", func(c *career) int64 { return c.last.sent })
	report := Report{Phases: []Phase{
		phase("first key", func(c *career) int64 { return c.firstKey }),
		phase("last key", func(c *career) int64 { return c.lastKey }),
		phase("last group", func(c *career) int64 { return c.lastGroup }),
		finished,
	}}
	ninety := time.Duration(finished.Ninety * float64(time.Second))
	report.LastTenth = m.causes(0.1, startedNs+int64(ninety))
	report.LastHundredth = m.causes(0.01, startedNs+int64(ninety))
	if len(samples) == 0 {
		return report
	}
	first, last := samples[0], samples[len(samples)-1]
	place, _ := slices.BinarySearchFunc(samples, ninety, func(s Sample, at time.Duration) int { return cmp.Compare(s.At, at) })
	turn := samples[min(place, len(samples)-1)]
	report.Before, report.After = sharesBetween(first, turn), sharesBetween(turn, last)
	if computed := last.Spent[Computing] - first.Spent[Computing]; computed > 0 {
		report.Needed = m.needed / computed
	}
	return report
}

func quantile(sorted []float64, q float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(math.Ceil(q*float64(len(sorted))))-1]
}
