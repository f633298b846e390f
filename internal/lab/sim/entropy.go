package sim

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"

	"capline/internal/base/must"
)

// fixEntropy has a seed decide all that this process reads from crypto/rand, and so the cluster's keys, and each job's secret and lots.
func fixEntropy(seed uint64) {
	// Without this setting, Go makes key pairs from the system's entropy, whatever reader it is given.
	must.Get(0, os.Setenv("GODEBUG", os.Getenv("GODEBUG")+",cryptocustomrand=1"))
	cryptorand.Reader = &entropy{seed: seed, streams: map[callers]*rand.ChaCha8{}}
}

// entropy has a stream for each place that reads it, so that the order in which goroutines come from different places changes nothing.
type entropy struct {
	seed    uint64
	mu      sync.Mutex
	streams map[callers]*rand.ChaCha8
}

// callers reach past the libraries, to the code that wants the bytes.
type callers [12]uintptr

func (e *entropy) Read(p []byte) (int, error) {
	var place callers
	depth := runtime.Callers(2, place[:])
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.streams[place] == nil {
		e.streams[place] = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, e.seed, describe(place[:depth]))))
	}
	return e.streams[place].Read(p)
}

// describe names a place without its addresses, which may change from run to run.
func describe(place []uintptr) (text string) {
	for frames, more := runtime.CallersFrames(place), true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		text += fmt.Sprint(frame.Function, "+", frame.PC-frame.Entry, " ")
	}
	return text
}
