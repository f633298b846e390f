package sandbox

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"capline/internal/lab/long"
	"capline/internal/proto/ident"
	"capline/internal/worker/batch"
	"capline/internal/worker/brake"
)

// An ambush is a context that acts as a request of a process begins, since each looks for its brake.
type ambush struct {
	context.Context
	atRequest func()
}

func (a ambush) Value(key any) any {
	value := a.Context.Value(key)
	if _, isBrake := value.(*brake.Brake); isBrake {
		a.atRequest()
	}
	return value
}

// killBusy ends the pool's back ends that are at work, or its sandboxes, and reports whether there were any.
func (pool *Pool) killBusy(backends bool) (killed bool) {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	for p := range pool.busy {
		if (p.model != nil) == backends {
			p.kill()
			<-p.exited
			killed = true
		}
	}
	return killed
}

func TestAProcessThatIsKilledAtAnyRequestIsNeverTheModulesFault(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := openWriter(t)
	call := func(ctx context.Context) (string, error) {
		output, err := m.Call(batch.With(ctx, batch.New(ctx, nil)), ident.Job{1}, patience, Run, [][]byte{[]byte("a")})
		return string(output), err
	}
	want := must(call(t.Context()))
	m.Retire() // Each call now starts its processes, so their starts are tried too.
	for _, backends := range []bool{false, true} {
		failures := 0
		for at, reached := int32(1), true; reached; at++ {
			var requests atomic.Int32
			var killed atomic.Bool
			got, err := call(ambush{brake.With(t.Context(), new(brake.Brake)), func() {
				if requests.Add(1) == at {
					killed.Store(m.pool.killBusy(backends))
				}
			}})
			if reached = requests.Load() >= at; err == nil && got == want {
				continue
			} else if !killed.Load() || !errors.Is(err, ErrBroken) || ownFault(err) != nil {
				t.Errorf("a kill (of back ends: %t) at request %d gives %q and %v, and none %q", backends, at, got, err, want)
			}
			failures++
		}
		if failures < 4 {
			t.Errorf("only %d kills (of back ends: %t) came in time", failures, backends)
		}
	}
}

func TestPagesThatTheSystemRefusesTheCompilerAreNotTheModulesFault(t *testing.T) {
	if err := compileError(syscall.ENOMEM, ""); !errors.Is(err, ErrBroken) || ownFault(err) != nil {
		t.Errorf("a refusal gives %v", err)
	}
	for _, reason := range []any{"a bug", errors.New("an invalid section")} {
		if err := compileError(reason, ""); !errors.Is(err, ErrBadModule) {
			t.Errorf("%v gives %v", reason, err)
		}
	}
}
