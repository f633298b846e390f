//go:build !wasip1

package main

import (
	"encoding/gob"
	"errors"
	"os"
	"syscall"
)

// Natively the program times classify alone, over each lap of documents on its input. No process is started and
// nothing is read in that time.
func init() {
	var laps [][][]byte
	if err := gob.NewDecoder(os.Stdin).Decode(&laps); err != nil {
		panic(err)
	}
	var times []float64
	var labels []string
	for range 2 { // The first pass brings the weights in.
		times, labels = times[:0], labels[:0]
		for _, lap := range laps {
			began := cpuTime()
			for _, doc := range lap {
				labels = append(labels, classify(doc))
			}
			times = append(times, float64(cpuTime()-began))
		}
	}
	output := gob.NewEncoder(os.Stdout)
	if err := errors.Join(output.Encode(times), output.Encode(labels)); err != nil {
		panic(err)
	}
	os.Exit(0)
}

func cpuTime() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}
