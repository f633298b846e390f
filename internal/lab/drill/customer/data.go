package customer

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"path/filepath"
	"sync"

	"capline/client"
	"capline/internal/base/safefile"
	"capline/internal/lab/drill/scenario"
	"capline/internal/worker/function"
)

//go:generate wat2wasm lookup.wat
//go:embed lookup.wasm
var lookup []byte

//go:generate wat2wasm lookup_large.wat
//go:embed lookup_large.wasm
var lookupLarge []byte

// mostInMemory is the most data that lookup can read.
const mostInMemory = 1 << 30

var loader function.Loader

// MakeData writes the random data of a cast's jobs, and returns each job's file, which may be none. Jobs that name theirs share it.
func MakeData(cast *scenario.Cast, dir string) ([]client.Data, error) {
	files, named := make([]client.Data, len(cast.Work)), map[string]client.Data{}
	for i, plan := range cast.Work {
		class := cast.Jobs[plan.Class]
		files[i] = named[class.Data]
		if class.DataMB == 0 || !files[i].IsZero() {
			continue
		}
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], uint64(plan.Pace.Dice))
		path := filepath.Join(dir, plan.Name+".data")
		err := safefile.WriteFrom(path, io.LimitReader(rand.NewChaCha8(seed), int64(class.DataMB*1e6)))
		if err == nil {
			files[i], err = client.OpenData(path)
		}
		if err != nil {
			return nil, err
		} else if class.Data != "" {
			named[class.Data] = files[i]
		}
	}
	return files, nil
}

// giveData gives a job some data, and a module that reads it. It returns the function, to run here.
func giveData(ctx context.Context, job *client.JobOptions, data client.Data, each bool) (function.Function, error) {
	job.Data, job.Module = data, lookup
	if data.Bytes > mostInMemory {
		job.Module = lookupLarge
	}
	if each { // The two have one length, so the module stays whole.
		job.Module = bytes.Replace(job.Module, []byte(`"each":false`), []byte(`"each": true`), 1)
	}
	job.Function.Module, job.Function.MemoryMiB = function.ModuleSpec(job.Module).Module, 1
	_, program, err := loader.LoadNew(ctx, job.Function, job.Module, job.Data, nil)
	return program, err
}

// sharing has jobs that share data make their folders in turn, so that all link to the first one's copy.
var sharing sync.Mutex

func newJob(dir string, in client.Input, terms client.JobOptions, shares bool) (*client.Job, error) {
	if shares {
		sharing.Lock()
		defer sharing.Unlock()
	}
	return client.NewJob(dir, in, terms)
}
