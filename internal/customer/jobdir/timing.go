package jobdir

import (
	"context"
	"time"
)

// timedFor is how long a module runs for an estimate. One call may take timingPatience.
const timedFor, timingPatience = 300 * time.Millisecond, time.Minute

// TimeGroup returns about how long one of this machine's cores takes for a usual group, or zero if it cannot tell.
// Of a function whose documents stand alone it runs one document of each group that it draws, since a large model takes minutes for all.
func (o Options) TimeGroup(ctx context.Context, draw func() ([][]byte, error)) (time.Duration, error) {
	_, program, err := o.load()
	if err != nil {
		return 0, err
	}
	patient, cancel := context.WithTimeout(ctx, timingPatience)
	defer cancel()
	_, _ = program.Run(patient, [][]byte{[]byte("a")}) // This only starts the sandbox, and reads the data in.
	var sum time.Duration
	for groups, began := 1, time.Now(); ; groups++ {
		docs, err := draw()
		if err != nil {
			return 0, err
		}
		run, start := docs, time.Now()
		if program.Each() {
			run = docs[groups%len(docs):][:1]
		}
		if _, err := program.Run(patient, run); err != nil {
			return 0, ctx.Err() // A machine that is too small or slow for the module may still submit it.
		}
		sum += time.Since(start) * time.Duration(len(docs)/len(run))
		if time.Since(began) >= timedFor {
			return sum / time.Duration(groups), nil
		}
	}
}
