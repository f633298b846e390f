package sim

import (
	"fmt"
	"io"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"time"
)

// hangAfter is real time. The fake clock stops in a busy loop, or if a goroutine waits for a mutex whose holder waits for the clock.
const hangAfter = 5 * time.Minute

// A pulse tells a world that hangs from one that a busy machine slows, whose clock still moves.
type pulse struct{ seconds atomic.Int64 }

// beat runs for ever, on the fake clock.
func (p *pulse) beat() {
	for {
		time.Sleep(time.Second)
		p.seconds.Add(1)
	}
}

// await runs on the real clock. It returns the world's outcome, or a failure if the fake clock stands still for hangAfter.
func (p *pulse) await(ended <-chan Outcome, history io.Writer) Outcome {
	for {
		before := p.seconds.Load()
		select {
		case outcome := <-ended:
			return outcome
		case <-time.After(hangAfter):
		}
		if p.seconds.Load() == before {
			failure := fmt.Sprintf("hang: the clock stands still after %d s", before)
			_, _ = fmt.Fprintf(history, "%sFAILURE: %s\n", stacks(), failure)
			return Outcome{Failure: failure}
		}
	}
}

// stacks puts last the goroutines that can stop the clock, since only a history's end may be shown.
func stacks() string {
	var all, durable, others strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&all, 2) // A Builder takes all.
	for stack := range strings.SplitSeq(all.String(), "\n\n") {
		if strings.Contains(stack, "(durable)") {
			durable.WriteString(stack + "\n\n")
		} else {
			others.WriteString(stack + "\n\n")
		}
	}
	return durable.String() + others.String()
}
