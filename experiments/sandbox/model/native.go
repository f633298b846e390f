//go:build !wasip1

package main

import (
	"encoding/gob"
	"errors"
	"os"
	"syscall"
)

// Natively the program is given laps of documents, and then times classify alone over each lap that it is asked
// for. No process is started and nothing is read in that time.
func init() {
	in, out := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	var laps [][][]byte
	var lap int
	for err := in.Decode(&laps); err == nil && in.Decode(&lap) == nil; {
		var labels []string
		began := cpuTime()
		for _, doc := range laps[lap] {
			labels = append(labels, classify(doc))
		}
		spent := float64(cpuTime() - began)
		err = errors.Join(out.Encode(labels), out.Encode(spent))
	}
	os.Exit(0)
}

func cpuTime() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}
