//go:build !wasip1

package main

import (
	"encoding/gob"
	"fmt"
	"os"
	"syscall"
)

// Natively the program prints the CPU time of classify alone over the documents on its input, in nanoseconds,
// and then their labels. No process is started and nothing is read in that time.
func init() {
	var docs [][]byte
	if err := gob.NewDecoder(os.Stdin).Decode(&docs); err != nil {
		panic(err)
	}
	labels := make([]string, len(docs))
	var spent int64
	for range 2 { // The first pass brings the weights in.
		began := cpuTime()
		for i, doc := range docs {
			labels[i] = classify(doc)
		}
		spent = cpuTime() - began
	}
	fmt.Println(spent)
	for _, label := range labels {
		fmt.Println(label)
	}
	os.Exit(0)
}

func cpuTime() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}
