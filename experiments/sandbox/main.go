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
	modes := flag.String("modes", "exe,c-shared", "the modules' build modes")
	flag.Parse()
	docs := readDocuments(flag.Arg(0))
	groups := slices.Collect(slices.Chunk(docs, *size))
	dir := must(os.MkdirTemp("", "model"))
	defer func() { check(os.RemoveAll(dir)) }()
	writeWeights()
	native := build(dir, "native", "exe", "", "")
	ctx := context.Background()
	for mode := range strings.SplitSeq(*modes, ",") {
		wasm := must(os.ReadFile(build(dir, mode, mode, "wasip1", "wasm")))
		began := time.Now()
		program := must(new(function.Loader).Load(ctx, function.ModuleSpec(wasm), func(context.Context) ([]byte, error) { return wasm, nil }))
		loaded := time.Since(began)
		var own, parent, theirs, ratios []float64
		for range *rounds {
			nativeTime, want := runNatively(native, docs)
			var labels []string
			before := cpuTimes()
			for _, group := range groups {
				labels = append(labels, must(function.Labels(program, must(program.Run(ctx, group))))...)
			}
			var spent float64
			after := cpuTimes()
			for pid, total := range after {
				spent += total - before[pid]
			}
			parent = append(parent, after[os.Getpid()]-before[os.Getpid()])
			if !slices.Equal(labels, want) {
				log.Fatal("the labels differ")
			}
			own, theirs, ratios = append(own, spent), append(theirs, nativeTime), append(ratios, spent/nativeTime)
		}
		perGroup := 1e3 * float64(len(groups))
		fmt.Printf("%-8s loaded in %.2f s; %.0f µs a group (%.0f in this process), natively %.0f; ratio %.2f (%.2f to %.2f)\n", mode, loaded.Seconds(),
			median(own)/perGroup, median(parent)/perGroup, median(theirs)/perGroup, median(ratios), slices.Min(ratios), slices.Max(ratios))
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

func runNatively(path string, docs [][]byte) (nanoseconds float64, labels []string) {
	var input bytes.Buffer
	check(gob.NewEncoder(&input).Encode(docs))
	command := exec.Command(path)
	command.Stdin = &input
	lines := strings.Fields(string(must(command.Output())))
	return must(strconv.ParseFloat(lines[0], 64)), lines[1:]
}

// cpuTimes returns the nanoseconds of this process and of its living children.
func cpuTimes() map[int]float64 {
	pids, times := []int{os.Getpid()}, map[int]float64{}
	for _, list := range must(filepath.Glob("/proc/self/task/*/children")) {
		for pid := range strings.FieldsSeq(string(must(os.ReadFile(list)))) {
			pids = append(pids, must(strconv.Atoi(pid)))
		}
	}
	for _, pid := range pids {
		var t unix.Timespec
		if unix.ClockGettime(int32(^pid<<3|2), &t) == nil { // The process's CPU clock.
			times[pid] = float64(t.Nano())
		}
	}
	return times
}
