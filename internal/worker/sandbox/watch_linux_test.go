package sandbox

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"capline/internal/lab/functiontest"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/ident"
)

// The call goes past the pool, which so measures nothing, as when its process is kept off the processor.
func TestASandboxStaysWithinTheMemoryThoughNobodyMeasuresIt(t *testing.T) {
	skipIfRaced(t)
	pool := &Pool{Memory: 384 << 20}
	m := must(pool.Open(t.Context(), functiontest.Reactor(t, functiontest.Model), Options{MemoryLimit: 256 << 20}, patience))
	p := pool.take(m, ident.Job{}, nil)
	defer p.end()
	answered := make(chan error)
	go func() {
		_, err := p.askCall(t.Context(), patience, Run, [][]byte{[]byte(strings.Repeat("x", 235))})
		answered <- err
	}()
	for peak := int64(0); ; peak = max(peak, p.memory()) {
		select {
		case err := <-answered:
			knownbugs.Expect(t, "k23-polled-memory", peak > pool.Memory, fmt.Sprintf("it took %d MiB of 384 (%v)", peak>>20, err))
			return
		case <-time.After(time.Millisecond):
		}
	}
}
