package sandbox

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/lab/functiontest"
	"capline/internal/lab/long"
	"capline/internal/proto/ident"
	"capline/internal/worker/batch"
	"capline/internal/worker/tensorhost"
	"capline/internal/worker/tensorop"
)

func writerOptions(t *testing.T) Options {
	path, size := functiontest.WriterData(t)
	return Options{MemoryLimit: 64 << 20, DataPath: path, DataBytes: size}
}

func openWriter(t *testing.T) *Module {
	m := must((&Pool{Memory: 8 << 30}).Open(t.Context(), functiontest.Reactor(t, functiontest.Writer), writerOptions(t), patience))
	t.Cleanup(m.Retire)
	return m
}

// together makes a call for each document, all at once.
func together(ctx context.Context, m *Module, limit time.Duration, docs ...string) (labels []string, errs []error) {
	labels, errs = make([]string, len(docs)), make([]error, len(docs))
	var calls sync.WaitGroup
	for i, doc := range docs {
		calls.Go(func() {
			output, err := m.Call(ctx, ident.Job{1}, limit, Run, [][]byte{[]byte(doc)})
			labels[i], errs[i] = string(output), err
		})
	}
	calls.Wait()
	return labels, errs
}

// A testDevice does its work in this process. spoil may stand in for each batch's outcome.
type testDevice struct {
	spoil   func(batches int, took time.Duration) (time.Duration, error)
	batches atomic.Int32
}

type testBackend struct {
	*tensorhost.Backend
	device *testDevice
}

func (d *testDevice) Seats(ident.Job, *tensorop.Model) int { return 8 }

func (d *testDevice) Open(_ context.Context, _ ident.Job, m *tensorop.Model) (tensorop.Backend, error) {
	return testBackend{tensorhost.NewBackend(tensorhost.New(must(os.ReadFile(m.DataPath))), m), d}, nil
}

func (b testBackend) Run(ctx context.Context, work []tensorop.Work) ([][]float32, time.Duration, error) {
	fetched, took, err := b.Backend.Run(ctx, work)
	if batches := b.device.batches.Add(1); err == nil && b.device.spoil != nil {
		took, err = b.device.spoil(int(batches), took)
	}
	return fetched, took, err
}

func TestCallsOnAWorkspace(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m, docs := openWriter(t), []string{"one", "a second, which is much longer than that", "", "four" + strings.Repeat(".", 3*inputPart-8)}
	var want []string
	for _, doc := range docs {
		labels, errs := together(t.Context(), m, patience, doc)
		want = append(want, must(labels[0], errs[0]))
	}
	if len(slices.Compact(slices.Sorted(slices.Values(want)))) != len(docs) {
		t.Fatalf("the labels do not tell the documents apart: %q", want)
	}
	// check runs the documents beside another, and returns that one's error.
	check := func(t *testing.T, device batch.Device, limit time.Duration, other string) error {
		labels, errs := together(batch.With(t.Context(), batch.New(t.Context(), device)), m, limit, append([]string{other}, docs...)...)
		for i := range docs {
			if labels[i+1] != want[i] || errs[i+1] != nil {
				t.Errorf("document %d gave %q and %v, and alone %q", i, labels[i+1], errs[i+1], want[i])
			}
		}
		return errs[0]
	}

	t.Run("give in a batch, and in used seats, what they give alone", func(t *testing.T) {
		for range 3 {
			must(0, check(t, nil, patience, "a fifth"))
		}
		if reflect.ValueOf(m.Gauge()).Elem().IsZero() || !m.UsesWorkspace() || m.UsesTensors() {
			t.Errorf("its gauge has seen no list, or it started as %+v", m.started)
		}
	})
	t.Run("read input that is longer than a pipe holds, after they have fetched", func(t *testing.T) {
		var start uint32
		must(fmt.Sscanf(must(run(t.Context(), m, docs[3][:32])), "%x", &start))
		if whole := fmt.Sprintf("%08x\n", crc32.Update(start, crc32.IEEETable, []byte(docs[3][32:]))); want[3] != whole {
			t.Errorf("got %q, not %q", want[3], whole)
		}
	})
	t.Run("fail alone if they break a rule", func(t *testing.T) {
		if err := check(t, nil, patience, "misuse"); !errors.Is(err, ErrTrap) || !strings.HasSuffix(err.Error(), tensorop.ErrCache.Error()) {
			t.Errorf("got %v", err)
		}
	})
	t.Run("run out of time alone", func(t *testing.T) {
		if isRaced() {
			t.Skip("the race detector would use up the others' time")
		}
		for _, doc := range []string{"spin", "endless"} {
			if err := check(t, nil, time.Second, doc); !errors.Is(err, ErrTimeLimit) {
				t.Errorf("%s gave %v", doc, err)
			}
		}
	})
	for name, spoil := range map[string]func(int, time.Duration) (time.Duration, error){
		"works": nil,
		"fails once": func(batches int, took time.Duration) (time.Duration, error) {
			return took, map[int]error{3: tensorop.ErrLost}[batches]
		},
		"always fails":      func(int, time.Duration) (time.Duration, error) { return 0, errors.New("a fault") },
		"charges them days": func(int, time.Duration) (time.Duration, error) { return 1000 * time.Hour, nil },
	} {
		t.Run("give the same with a device that "+name, func(t *testing.T) {
			device := &testDevice{spoil: spoil}
			if must(0, check(t, device, patience, "a fifth")); device.batches.Load() == 0 {
				t.Error("the device got no work")
			}
		})
	}
	t.Run("of two jobs share no process", func(t *testing.T) {
		ctx := batch.With(t.Context(), batch.New(t.Context(), nil))
		for job := range byte(2) {
			must(m.Call(ctx, ident.Job{7 + job}, patience, Run, [][]byte{nil}))
		}
		backends := map[ident.Job]int{}
		for _, p := range m.pool.idleNow() {
			if p.model != nil {
				backends[p.job]++
			}
		}
		if backends[ident.Job{7}] > 1 || backends[ident.Job{8}] != 1 {
			t.Errorf("the back ends' jobs are %v", backends)
		}
	})
}

func TestAWorkspaceCountsAgainstTheFunctionsMemory(t *testing.T) {
	long.Test(t)
	t.Parallel()
	options := writerOptions(t)
	options.Params = []byte("huge")
	if _, err := new(Pool).Open(t.Context(), functiontest.Reactor(t, functiontest.Writer), options, patience); !errors.Is(err, ErrMemoryLimit) {
		t.Errorf("got %v", err)
	}
}
