package volunteer

import (
	"math"
	"slices"
	"time"

	"capline/internal/worker/load"
)

// A low priority is not enough to stay out of the way. It counts only within a session or cgroup, and does nothing about
// two threads on one core. So the worker measures what other programs use, and halts as much of its work as would meet them.
// journal/yielding.md has the figures.

// A rival is a part of the machine that other programs may want. The processor is the only one here: package gpu watches its own.
type rival interface {
	// spare takes a reading, and returns how many tasks the worker may run at once, and why that is limited.
	spare() (tasks int, why string, _ error)
}

const (
	// yieldCheckEvery is the time between readings. A rise counts once two in a row have shown it.
	yieldCheckEvery = 400 * time.Millisecond
	// idleCheckEvery is the same for a worker that has no work, and nothing to yield to.
	idleCheckEvery = 2 * time.Second
	// calmReadings is how many must show less before the worker takes a core back.
	calmReadings = 10
	// background is the load, in threads, of a machine that nobody is using. A busy program shows more even while it shares its core.
	background = 0.25
)

// A processor is the rival that every machine has.
type processor struct {
	read func() (load.Load, error)
	// recent has the latest readings of what others use, the newest last.
	recent []float64
}

func (p *processor) spare() (tasks int, why string, _ error) {
	now, err := p.read()
	if err != nil {
		return math.MaxInt, "", err
	}
	p.recent = append(p.recent[max(0, len(p.recent)-calmReadings):], now.Others)
	wanted := slices.Min(p.recent)
	for i := 1; i < len(p.recent); i++ {
		wanted = max(wanted, min(p.recent[i-1], p.recent[i]))
	}
	if wanted < background {
		return math.MaxInt, "", nil
	}
	// What others use is only what the worker leaves them. With a little left idle, a program that wants more can show it.
	return max(0, int(float64(now.Cores)-wanted-background)), "other programs want the processor", nil
}

// findRivals takes long enough for a first reading, so that a worker which starts on a busy machine takes no work.
func findRivals() ([]rival, error) {
	meter, err := load.NewMeter()
	if err != nil {
		return nil, err
	}
	time.Sleep(yieldCheckEvery / 2)
	return []rival{&processor{read: meter.Read}}, nil
}
