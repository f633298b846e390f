package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/lab/functiontest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/spec"
	"capline/internal/worker/function"
	"capline/internal/worker/loop"
)

// The compressor's channel is shared, so it must be made outside any test's bubble.
func init() { newSample(500) }

// A sample is a job with one group, as its customer has it.
type sample struct {
	id, input ident.Job
	keys      *keys.Job
	function  spec.Spec
	docs      [][]byte
	record    []byte
	machine   ident.Machine
}

// newSample has a document of each length. The built-in gives neighbours different labels.
// The rest is noise, since a pooled decompressor cannot pass from one bubble to another.
func newSample(lengths ...int) sample {
	words := []string{"attorney ", "invoice ", "contract ", "patent ", "salary ", "family "}
	var docs [][]byte
	for i, length := range lengths {
		doc := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(doc)
		copy(doc, words[i])
		docs = append(docs, doc)
	}
	secret := keys.NewJobSecret()
	return sample{id: secret.ID(), input: secret.ID(), keys: secret.Keys(), function: spec.Spec{Cost: 2, Format: spec.Current}, machine: 1}.with(docs)
}

func (s sample) with(docs [][]byte) sample {
	s.docs, s.record = docs, s.keys.SealGroup(nil, 0, len(docs), must.Get(function.AppendGroup(nil, docs)))
	return s
}

// A held task is one that a test has given to a runner.
type held struct {
	Task
	sample  sample
	ended   chan struct{}
	report  exchange.Report
	endedAt loop.Moment
	bench   *bench
}

func (h *held) Finished(report exchange.Report, now loop.Moment) {
	h.bench.Drop(&h.Task)
	h.bench.FreeRecord(&h.Task)
	h.report, h.endedAt = report, now
	close(h.ended)
}

func (h *held) Missing(now loop.Moment) { h.Finished(exchange.Report{Failure: exchange.Disowned}, now) }
func (h *held) Withheld()               {}
func (h *held) Resumed()                {}
func (h *held) Advanced()               {}

func (h *held) Evicted() {
	h.bench.Drop(&h.Task)
	h.bench.FreeRecord(&h.Task)
	h.fetch()
}

func (h *held) fetch() {
	h.bench.Reserve(&h.Task)
	h.Record.Bytes = append(h.Record.Bytes, h.sample.record...)
	h.bench.Enqueue(&h.Task)
}

func (b *bench) give(s sample) *held {
	h := &held{sample: s, ended: make(chan struct{}), bench: b}
	h.Task = Task{Grant: exchange.Grant{Key: s.keys.Group(0)}, Job: s.id, Input: s.input, Function: s.function, Machine: s.machine, Holder: h, Size: int64(len(s.record))}
	b.loop.Change(func() {
		b.Admit(&h.Task)
		h.fetch()
	})
	return h
}

// check waits for the task's result, which must be that of one call on the whole group.
func (h *held) check(t *testing.T, program function.Function) {
	t.Helper()
	<-h.ended
	want := must.Get(program.Run(t.Context(), h.sample.docs))
	if got, err := h.open(); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the result is %x, not %x: %v, %v", got, want, h.report.Failure, err)
	}
}

func (h *held) open() ([]byte, error) {
	if h.report.Chunk == nil {
		return h.resultKey().Open(h.Job, h.Grant.Task, h.report.Sealed)
	}
	records, recordsErr := h.resultKey().OpenRecords(h.Job, h.Grant.Task, h.report.Chunk.Bytes)
	summary, err := h.resultKey().Open(h.Job, h.Grant.Task, exchange.Stub(h.report.Sealed).Summary())
	return append(records, summary...), errors.Join(recordsErr, err)
}

func (b *bench) checkAllIsFree(t *testing.T) {
	t.Helper()
	b.loop.Wait()
	if b.busy != 0 || len(b.runs) > 0 || b.freeMemory() != b.config.Memory {
		t.Errorf("%d cores, %d runs and %d bytes are still taken", b.busy, len(b.runs), b.config.Memory-b.freeMemory())
	}
}

var builtIn = function.BuiltIn(2)

// aSecondAByte is a Piece.
func aSecondAByte(ctx context.Context, _ ident.Job, _ ident.Task, docs [][]byte, place int, run func()) {
	if sleep.For(ctx, time.Duration(len(docs[place]))*time.Second) {
		run()
	}
}

func TestTasksEndInTheirOrderAndAsSoonAsTheCoresAllow(t *testing.T) {
	for cores, want := range map[int][2]time.Duration{1: {200, 400}, 2: {100, 200}, 5: {80, 100}, 64: {80, 80}} {
		synctest.Test(t, func(t *testing.T) {
			m := newBench(t.Context(), Config{Cores: cores, Piece: aSecondAByte, Busy: func(busy int) {
				if busy > cores {
					t.Errorf("%d of %d cores are busy", busy, cores)
				}
			}})
			var tasks [2]*held
			for i := range tasks {
				tasks[i] = m.give(newSample(20, 30, 80, 30, 40))
				synctest.Wait()
			}
			for i, h := range tasks {
				h.check(t, builtIn)
				if h.endedAt != want[i]*time.Second || h.report.WorkedMicros != 200e6 || h.report.LongestMicros != 80e6 {
					t.Errorf("on %d cores task %d ended at %v, with %d µs and %d at most", cores, i, h.endedAt, h.report.WorkedMicros, h.report.LongestMicros)
				}
			}
			m.checkAllIsFree(t)
		})
	}
}

func TestAMachineHasRoomForATaskWhileACoreLacksAPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBench(t.Context(), Config{Cores: 12, Piece: aSecondAByte})
		for _, want := range []int{2, 1, 0, -1} {
			m.give(newSample(9, 9, 9, 9, 9))
			for range 2 { // before it is open, and after
				m.loop.Change(func() {
					if got := m.Room(12); got != want {
						t.Errorf("there is room for %d tasks, not %d", got, want)
					}
				})
				synctest.Wait()
			}
		}
	})
}

func TestProgressForeseesTheEndOnceADocumentIsFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBench(t.Context(), Config{Cores: 2, Piece: aSecondAByte})
		h := m.give(newSample(200, 300, 800, 300, 400))
		after := func(d time.Duration) (p exchange.Progress) {
			time.Sleep(d)
			m.loop.Change(func() {
				m.Foresee(m.loop.Now())
				p, _ = h.Progress()
			})
			return p
		}
		if p := after(100 * time.Second); p.Done != 0 || p.WorkedMillis != 200e3 || p.LeftMillis != 0 {
			t.Errorf("with nothing finished it says %+v", p)
		}
		if p := after(400 * time.Second); p.Done/100 != exchange.AllDone/5/100 || p.WorkedMillis != 1000e3 || p.LeftMillis < 495e3 || p.LeftMillis > 505e3 {
			t.Errorf("half way, with a fifth finished, it says %+v", p)
		}
	})
}

func TestADroppedTaskFreesItsCoresWhetherOrNotItsPiecesHaveAny(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBench(t.Context(), Config{Cores: 2, Piece: aSecondAByte, Attempt: func(_ context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			time.Sleep(time.Second) // so that both are open before either has a piece
			result, failure := run()
			return result, failure, true
		}})
		first, second := m.give(newSample(9, 9, 9, 9, 9, 9)), m.give(newSample(1, 1, 1))
		time.Sleep(5 * time.Second)
		for _, h := range []*held{second, first} {
			m.loop.Change(func() { h.Finished(exchange.Report{}, 0) })
			synctest.Wait()
		}
		if m.checkAllIsFree(t); m.loop.Now() != 5*time.Second {
			t.Errorf("they ran until %v", m.loop.Now())
		}
	})
}

func TestAModulesResultIsTheSameHoweverItIsSpread(t *testing.T) {
	t.Parallel()
	wasm, loader, dice := functiontest.Reactor(t, functiontest.Alone), new(function.Loader), rand.New(rand.NewPCG(1, 2))
	terms, program, err := loader.LoadNew(t.Context(), function.ModuleSpec(wasm), wasm, function.DataFile{}, nil)
	must.Get(0, err)
	for range 12 {
		var docs [][]byte
		for range 1 + dice.IntN(9) { // Some crash, and some are too long for the result.
			docs = append(docs, []byte([]string{"panic", "", "a", fmt.Sprint(dice.Int()), fmt.Sprintf("%5000d", dice.Int()), fmt.Sprintf("%6000d", 1)}[dice.IntN(6)]))
		}
		var calls atomic.Int64
		fitting := 1 + dice.Int64N(3)
		m := newBench(t.Context(), Config{Cores: 1 + dice.IntN(4), Memory: fitting*terms.ModuleMemory() + 1<<20, Loader: loader,
			Piece: func(_ context.Context, _ ident.Job, _ ident.Task, _ [][]byte, _ int, run func()) {
				if at := calls.Add(1); at > fitting {
					t.Errorf("%d calls run in the memory of %d", at, fitting)
				}
				defer calls.Add(-1)
				run()
			}})
		s := newSample(1).with(docs)
		m.wasm, s.function = wasm, terms
		h := m.give(s)
		h.check(t, program)
		m.loop.Change(func() { m.Close(&h.Task) })
		m.checkAllIsFree(t)
	}
}
