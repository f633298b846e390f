package customer

import (
	"context"
	_ "embed"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"path/filepath"

	"capline/client"
	"capline/internal/base/safefile"
	"capline/internal/lab/drill/scenario"
	"capline/internal/worker/function"
)

//go:generate wat2wasm lookup.wat
//go:embed lookup.wasm
var lookup []byte

var loader function.Loader

// giveData gives a job a module, and so many random bytes of its own for that to read. It returns the function, to run here.
func giveData(ctx context.Context, job *client.JobOptions, plan *scenario.Job, bytes int64, dir string) (_ function.Function, err error) {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(plan.Pace.Dice))
	path := filepath.Join(dir, plan.Name+".data")
	if err := safefile.WriteFrom(path, io.LimitReader(rand.NewChaCha8(seed), bytes)); err != nil {
		return nil, err
	}
	if job.Data, err = client.OpenData(path); err != nil {
		return nil, err
	}
	job.Module, job.Function.Module, job.Function.MemoryMiB = lookup, function.ModuleSpec(lookup).Module, 1
	_, program, err := loader.LoadNew(ctx, job.Function, lookup, job.Data, nil)
	return program, err
}
