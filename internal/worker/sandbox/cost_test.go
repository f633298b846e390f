package sandbox

import (
	"bytes"
	"encoding/binary"
	"flag"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"capline/internal/lab/functiontest"
)

var (
	timedModule = flag.String("module", "", "a module for BenchmarkWorkarounds, in place of examples/topics")
	timedData   = flag.String("data", "", "its data")
)

// It alternates calls with and without the workarounds, and reports the median ratio, which other load hardly moves.
func BenchmarkWorkarounds(b *testing.B) {
	wasm, s := functiontest.Example(b), settings{MemoryLimit: 256 << 20, DataPath: *timedData}
	if *timedModule != "" {
		wasm = must(os.ReadFile(*timedModule))
	}
	if s.DataPath != "" {
		s.DataBytes = must(os.Stat(s.DataPath)).Size()
	}
	text := strings.Repeat("Please pay the invoice by Friday, as the contract says. ", 200)
	input := append(binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text...)
	timer := func(passes ...pass) func() float64 {
		defer func(usual []pass) { forCompiler = usual }(forCompiler)
		forCompiler = passes
		m := must(newMachine(s, io.Discard))
		must(0, m.compile(wasm))
		must(0, m.start(nil))
		return func() float64 {
			defer m.rewind()
			began := time.Now()
			must(m.call(Run, bytes.NewReader(input)))
			return time.Since(began).Seconds()
		}
	}
	with, without := timer(forCompiler...), timer(withShortcut)
	var ratios []float64
	for b.Loop() {
		ratios = append(ratios, with()/without())
	}
	slices.Sort(ratios)
	b.ReportMetric(ratios[len(ratios)/2], "with/without")
}
