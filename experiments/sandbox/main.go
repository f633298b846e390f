// Command sandbox measures a model's CPU time in the sandbox against the same code's natively, on Linux.
// The time is that of this process and of its sandboxes together.
package main

import (
	"context"
	"encoding/binary"
	"encoding/gob"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"capline/internal/worker/function"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// A runner labels one lap of documents, and returns the nanoseconds of CPU time that it took.
type runner func(lap int) (labels []string, spent float64)

func main() {
	size := flag.Int("group", 5, "documents in a group")
	rounds := flag.Int("rounds", 5, "passes over the documents")
	mode := flag.String("mode", "exe", "the module's build mode: exe, or c-shared for one that starts once")
	variants := flag.String("variants", "product", "values of SANDBOX_VARIANT to compare, with variants.patch applied")
	flag.Parse()
	docs := readDocuments(flag.Arg(0))
	// The runners take turns, lap by lap, so that whatever else runs on the host disturbs them alike.
	laps := slices.Collect(slices.Chunk(docs, 100**size))
	dir := must(os.MkdirTemp("", "model"))
	defer func() { check(os.RemoveAll(dir)) }()
	writeWeights()
	wasm := must(os.ReadFile(build(dir, "module", *mode, "wasip1", "wasm")))
	names, runners := []string{"native"}, []runner{natively(build(dir, "native", "exe", "", ""), laps)}
	for name := range strings.SplitSeq(*variants, ",") {
		check(os.Setenv("SANDBOX_VARIANT", name))
		names, runners = append(names, name), append(runners, inSandbox(wasm, laps, *size))
	}
	best, usual := make([]float64, len(runners)), make([]float64, len(runners))
	times := make([][]float64, len(runners)*len(laps))
	for turn := range *rounds * len(laps) {
		var want []string
		for i, run := range runners {
			lap := turn % len(laps)
			labels, spent := run(lap)
			if i == 0 {
				want = labels
			} else if !slices.Equal(labels, want) {
				log.Fatal("the labels differ")
			}
			times[i*len(laps)+lap] = append(times[i*len(laps)+lap], spent)
		}
	}
	for i, lap := range times {
		best[i/len(laps)] += slices.Min(lap)
		usual[i/len(laps)] += median(lap)
	}
	perGroup := 1e3 * math.Ceil(float64(len(docs))/float64(*size))
	for i, name := range names {
		fmt.Printf("%-8s %-14s laps at their best: %5.0f µs a group, %5.2f times native; at their median: %5.0f µs, %5.2f times\n",
			*mode, name, best[i]/perGroup, best[i]/best[0], usual[i]/perGroup, usual[i]/usual[0])
	}
}

func inSandbox(wasm []byte, laps [][][]byte, size int) runner {
	ctx, others := context.Background(), children()
	program := must(new(function.Loader).Load(ctx, function.ModuleSpec(wasm), func(context.Context) ([]byte, error) { return wasm, nil }))
	pids := append(slices.DeleteFunc(children(), func(pid int) bool { return slices.Contains(others, pid) }), os.Getpid())
	must(program.Run(ctx, laps[0][:1]))
	return func(lap int) (labels []string, spent float64) {
		before := cpuTime(pids...)
		for group := range slices.Chunk(laps[lap], size) {
			labels = append(labels, must(function.Labels(program, must(program.Run(ctx, group))))...)
		}
		return labels, cpuTime(pids...) - before
	}
}

func natively(path string, laps [][][]byte) runner {
	command := exec.Command(path)
	in, out := gob.NewEncoder(must(command.StdinPipe())), gob.NewDecoder(must(command.StdoutPipe()))
	check(command.Start())
	check(in.Encode(laps))
	return func(lap int) (labels []string, spent float64) {
		check(in.Encode(lap))
		check(out.Decode(&labels))
		check(out.Decode(&spent))
		return labels, spent
	}
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func readDocuments(root string) (docs [][]byte) {
	check(filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".txt") {
			docs = append(docs, must(os.ReadFile(path)))
		}
		return err
	}))
	return docs
}

func writeWeights() {
	random := rand.New(rand.NewPCG(1, 2))
	var weights []byte
	for len(weights) < 12<<20 {
		weights = binary.LittleEndian.AppendUint32(weights, math.Float32bits(random.Float32()-0.5))
	}
	check(os.WriteFile("model/weights.bin", weights, 0o644))
}

func build(dir, name, mode, system, arch string) string {
	path := filepath.Join(dir, name)
	command := exec.Command("go", "build", "-C", "model", "-buildvcs=false", "-buildmode="+mode, "-o", path)
	command.Env, command.Stderr = append(os.Environ(), "GOOS="+system, "GOARCH="+arch), os.Stderr
	check(command.Run())
	return path
}

func children() (pids []int) {
	for _, list := range must(filepath.Glob("/proc/self/task/*/children")) {
		for pid := range strings.FieldsSeq(string(must(os.ReadFile(list)))) {
			pids = append(pids, must(strconv.Atoi(pid)))
		}
	}
	return pids
}

func cpuTime(pids ...int) (nanoseconds float64) {
	for _, pid := range pids {
		var t unix.Timespec
		check(unix.ClockGettime(int32(^pid<<3|2), &t)) // The process's CPU clock.
		nanoseconds += float64(t.Nano())
	}
	return nanoseconds
}
