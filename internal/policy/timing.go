package policy

import (
	"cmp"
	"slices"
	"time"

	"capline/internal/base/running"
	"capline/internal/proto/ident"
)

// A size goes by about the last fadesAfter results.
const fadesAfter = 512

// A timing is the mean core time of a job's groups, or of its combines. Only accepted results are timed, since a lie takes no time.
type timing struct {
	running.Mean
	// even and variance are of the times at an even pace, and serial is the longest pieces' share.
	even, variance, serial running.Mean
	// first has the samples until there are enough.
	first []sample
}

// A sample is a machine's word on a task, in seconds. least is the smallest size that any reader gave that task.
type sample struct {
	owner                       ident.Enrollment
	worked, pace, serial, least float64
}

// size is the mean at an even pace. That does not depend on which machines have reported first.
func (t *timing) size() float64 { return t.even.Value }

// take holds a sample against the earlier ones. Whoever came first would so set the measure for all,
// so the first ones are counted afresh each time, against the median of their owners.
func (t *timing) take(s sample) {
	if t.Samples >= enoughTasks {
		t.first = nil
		t.count(s, t.size())
		return
	}
	*t = timing{first: append(t.first, s)}
	slices.SortStableFunc(t.first, func(a, b sample) int { return cmp.Compare(a.owner, b.owner) })
	sizes := make([]float64, 0, enoughTasks)
	for i, s := range t.first {
		if i == 0 || s.owner != t.first[i-1].owner {
			sizes = append(sizes, s.worked/s.pace)
		}
	}
	slices.Sort(sizes)
	for _, s := range t.first {
		t.count(s, sizes[(len(sizes)-1)/2])
	}
}

// count believes a pace as far as the time bears it out. A time that is far above both the usual one and the other reader's
// tells only of its machine. Each result weighs the same in the size, since the slowest machines' paces rest on fewest tasks.
func (t *timing) count(s sample, usual float64) {
	s.worked, usual = max(s.worked, time.Microsecond.Seconds()), max(usual, time.Microsecond.Seconds())
	if expected := max(s.least, usual) * s.pace; s.worked > farOff*expected+surveyEvery.Seconds() {
		s.worked = expected
	}
	size := min(max(s.worked/s.pace, usual/farOff), usual*farOff)
	t.Add(min(s.worked, size*farOff*farOff))
	// The first sizes may rest on paces that nothing had yet borne out, so they fade.
	t.even.Samples, t.variance.Samples = min(t.even.Samples, fadesAfter), min(t.variance.Samples, fadesAfter)
	t.even.Add(size)
	t.serial.Add(s.serial)
	t.variance.Add((size - t.size()) * (size - t.size()))
}
