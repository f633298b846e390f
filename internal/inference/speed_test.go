package inference

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/edsrzf/mmap-go"

	"capline/internal/base/must"
	"capline/internal/inference/header"
	"capline/internal/worker/tensorhost"
	"capline/internal/worker/tensorhost/vector"
	"capline/internal/worker/tensorop"
)

var modelPath = flag.String("model", "testdata/prompt.model", "the converted model that the benchmarks time")

// A rehearsal records what a model asks of its host, so that only the back end is timed.
type rehearsal struct {
	contents
	data  []byte
	model tensorop.Model
	last  tensorop.List
}

func rehearse() *rehearsal {
	file := must.Get(os.Open(*modelPath))
	defer file.Close()
	r := &rehearsal{data: must.Get(mmap.Map(file, mmap.RDONLY, 0))}
	must.Get(0, header.Read(file, int64(len(r.data)), &r.contents))
	recorder := tensorop.NewRecorder(r.data, func(l tensorop.List) []float32 {
		r.last = tensorop.List{Ops: append(r.last.Ops, l.Ops...), Written: append(r.last.Written, l.Written...)}
		return make([]float32, l.Fetched())
	})
	if r.Task == "prompt" {
		r.Decoder.open(recorder)
	} else {
		r.Encoder.open(recorder, nil)
	}
	r.model.Bounds = recorder.Bounds()
	return r
}

// list returns what reading so many tokens takes, of which a decoder may know some.
func (r *rehearsal) list(count int) tensorop.List {
	tokens := make([]uint32, count)
	for i := range tokens {
		tokens[i] = uint32(5 + i*37%300)
	}
	if r.last = (tensorop.List{}); r.Task == "prompt" {
		r.Decoder.best(tokens, nil)
	} else {
		r.Encoder.run(tokens)
	}
	return r.last
}

// time reports the milliseconds of a batch, after one that prepares its seats.
func (r *rehearsal) time(b *testing.B, name string, documents int, first, timed tensorop.List) {
	sets := vector.Sets()
	for _, set := range sets[:max(1, len(sets)-1)] {
		b.Run(fmt.Sprintf("%s/%s,documents=%d", set.Name, name, documents), func(b *testing.B) {
			backend, batch := tensorhost.NewBackend(tensorhost.NewWith(r.data, set), &r.model), make([]tensorop.Work, documents)
			defer backend.Close()
			run := func(list tensorop.List, fresh bool) {
				for i := range batch {
					batch[i] = tensorop.Work{Seat: i, Fresh: fresh, List: list}
				}
				if _, _, err := backend.Run(b.Context(), batch); err != nil {
					b.Fatal(err)
				}
			}
			run(first, true)
			var times []float64
			for fresh := slices.Equal(first.Ops, timed.Ops); b.Loop(); {
				began := time.Now()
				run(timed, fresh)
				times = append(times, time.Since(began).Seconds()*1e3)
			}
			slices.Sort(times)
			b.ReportMetric(times[0], "least-ms")
			b.ReportMetric(times[len(times)/2], "median-ms")
		})
	}
}

func BenchmarkReading(b *testing.B) {
	for _, c := range []struct{ tokens, documents int }{{24, 1}, {24, 8}, {256, 1}, {512, 1}, {2000, 1}} {
		if r := rehearse(); c.tokens <= max(r.Decoder.Tokens, r.Encoder.Tokens) {
			list := r.list(c.tokens)
			r.time(b, fmt.Sprint("tokens=", c.tokens), c.documents, list, list)
		}
	}
}

// BenchmarkGenerating times one step, after so many tokens.
func BenchmarkGenerating(b *testing.B) {
	for _, tokens := range []int{128, 512} {
		if r := rehearse(); tokens < r.Decoder.Tokens {
			first, step := r.list(tokens), r.list(tokens+1)
			for _, documents := range []int{1, 8} {
				r.time(b, fmt.Sprint("tokens=", tokens), documents, first, step)
			}
		}
	}
}
