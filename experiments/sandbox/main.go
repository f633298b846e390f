// Command sandbox measures a model's CPU time in the sandbox against the same code's natively, on Linux.
// The time is that of this process and of its sandboxes together.
package main

import (
	"bytes"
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
	"time"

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

func main() {
	size := flag.Int("group", 5, "documents in a group")
	rounds := flag.Int("rounds", 5, "passes over the documents, each after a native one")
	mode := flag.String("mode", "exe", "the module's build mode: exe, or c-shared for one that starts once")
	flag.Parse()
	docs := readDocuments(flag.Arg(0))
	// Each lap is timed by itself, so that its best time is one that other programs on the host disturbed least.
	laps, groups := slices.Collect(slices.Chunk(docs, 20**size)), math.Ceil(float64(len(docs))/float64(*size))
	dir := must(os.MkdirTemp("", "model"))
	defer func() { check(os.RemoveAll(dir)) }()
	writeWeights()
	native := build(dir, "native", "exe", "", "")
	ctx := context.Background()
	wasm := must(os.ReadFile(build(dir, "module", *mode, "wasip1", "wasm")))
	began := time.Now()
	program := must(new(function.Loader).Load(ctx, function.ModuleSpec(wasm), func(context.Context) ([]byte, error) { return wasm, nil }))
	loaded := time.Since(began)
	var own, theirs [][]float64
	for range *rounds {
		nativeTimes, want := runNatively(native, laps)
		times, labels := runInSandbox(ctx, program, laps, *size)
		if !slices.Equal(labels, want) {
			log.Fatal("the labels differ")
		}
		own, theirs = append(own, times), append(theirs, nativeTimes)
	}
	fmt.Printf("%-8s loaded in %.1f s", *mode, loaded.Seconds())
	for _, way := range []struct {
		name string
		pick func([]float64) float64
	}{{"best", slices.Min[[]float64]}, {"median", median}} {
		a, b := total(own, way.pick)/1e3/groups, total(theirs, way.pick)/1e3/groups
		fmt.Printf("; %s %.0f µs a group over %.0f = %.2f", way.name, a, b, a/b)
	}
	fmt.Println()
}

// total adds up, over the laps, one of the times that the rounds took.
func total(rounds [][]float64, pick func([]float64) float64) (sum float64) {
	for lap := range rounds[0] {
		var times []float64
		for _, round := range rounds {
			times = append(times, round[lap])
		}
		sum += pick(times)
	}
	return sum
}

func runInSandbox(ctx context.Context, program function.Program, laps [][][]byte, size int) (times []float64, labels []string) {
	pids := family()
	for _, lap := range laps {
		before := cpuTime(pids)
		for group := range slices.Chunk(lap, size) {
			labels = append(labels, must(function.Labels(program, must(program.Run(ctx, group))))...)
		}
		times = append(times, cpuTime(pids)-before)
	}
	return times, labels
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

func runNatively(path string, laps [][][]byte) (times []float64, labels []string) {
	var input bytes.Buffer
	check(gob.NewEncoder(&input).Encode(laps))
	command := exec.Command(path)
	command.Stdin = &input
	output := gob.NewDecoder(bytes.NewReader(must(command.Output())))
	check(output.Decode(&times))
	check(output.Decode(&labels))
	return times, labels
}

// family lists this process and its children.
func family() []int {
	pids := []int{os.Getpid()}
	for _, list := range must(filepath.Glob("/proc/self/task/*/children")) {
		for pid := range strings.FieldsSeq(string(must(os.ReadFile(list)))) {
			pids = append(pids, must(strconv.Atoi(pid)))
		}
	}
	return pids
}

func cpuTime(pids []int) (nanoseconds float64) {
	for _, pid := range pids {
		var t unix.Timespec
		check(unix.ClockGettime(int32(^pid<<3|2), &t)) // The process's CPU clock.
		nanoseconds += float64(t.Nano())
	}
	return nanoseconds
}
