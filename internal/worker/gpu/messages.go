package gpu

import (
	"errors"
	"time"

	"capline/internal/worker/gpu/backend"
	"capline/internal/worker/gpu/cuda"
	"capline/internal/worker/tensorop"
)

// Both ends are the same program, so these go as gob. A module's lists stay encoded until the process checks them.

// A request opens the process, as the first must, or else has a batch.
type request struct {
	Open  *opening
	Batch []encodedWork
	// Share is the part of the time for which the GPU may work.
	Share float64
}

type opening struct {
	// Memory is the most that the process may allocate on the GPU.
	Memory int64
	// SelfTest stands in for the rest.
	SelfTest bool
	Bounds   tensorop.Bounds
	DataPath string
	Start    [][]byte
}

type encodedWork struct {
	Seat  int
	Fresh bool
	List  []byte
}

type answer struct {
	Failure *failure
	// Info and PID, which is that of the driver's process, answer an opening.
	Info    cuda.Info
	PID     int
	Fetched [][]byte
	Took    time.Duration
}

// A failure is an error that says whose doing it is.
type failure struct {
	Text  string
	Blame blame
	// Differs tells that the GPU gave other bits than the processor.
	Differs bool
}

func (f *failure) Error() string { return f.Text }

type blame int

const (
	// blameGPU is for every error that is not known to be something else.
	blameGPU blame = iota
	blameJob
	blameMemory
)

func failureOf(err error) *failure {
	f := &failure{Text: err.Error(), Differs: errors.Is(err, backend.ErrDiffers)}
	if errors.As(err, new(backend.Declined)) {
		f.Blame = blameJob
	} else if errors.Is(err, cuda.ErrNoMemory) {
		f.Blame = blameMemory
	}
	return f
}

func blameOf(err error) blame {
	if f, known := errors.AsType[*failure](err); known {
		return f.Blame
	}
	return blameGPU
}
