package customer

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"capline/client"
	"capline/internal/lab/drill/history"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/worker/function"
)

const (
	// sampleBytes is the size of a page read while the job runs: some hundreds of results.
	sampleBytes = 16 << 10
	// revisited is how many recent pages may be read again, to catch a result that vanishes and is recomputed.
	revisited      = 8
	resultsPerCore = 4096
)

var classifier = function.BuiltIn(0)

// truth holds the result of every group, computed locally.
type truth struct {
	results []byte
	ends    []uint32
}

func (t *truth) add(result []byte) {
	t.results = append(t.results, result...)
	t.ends = append(t.ends, uint32(len(t.results)))
}

func (t *truth) of(group uint32) []byte {
	switch {
	case int(group) >= len(t.ends):
		return nil
	case group == 0:
		return t.results[:t.ends[0]]
	}
	return t.results[t.ends[group-1]:t.ends[group]]
}

// A reader reads one job's results, one page at a time, and records what each showed.
type reader struct {
	job     *client.Job
	program function.Function
	truth   truth
	record  func(history.Log)
	// wrong holds the accepted results that differ from the truth.
	wrong  map[uint32][]byte
	recent []ident.Task
}

// Sample reads one small page, through any placer: by turns a new one, and one that it has read lately.
// It must not run beside itself or ReadAll.
func (j *Job) Sample(ctx context.Context) error {
	status, r := j.View().Status, &j.reader
	from := ident.GroupTask(rand.Uint32N(j.Terms.Groups))
	if status.Combines > 0 && rand.N(4) == 0 {
		from = ident.CombineTask(rand.Uint32N(status.Combines))
	}
	if len(r.recent) > 0 && rand.N(2) == 0 {
		from = r.recent[rand.N(len(r.recent))]
	} else {
		r.recent = append(r.recent[max(len(r.recent)+1-revisited, 0):], from)
	}
	ctx, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	_, err := r.read(ctx, j.anyPlacer(), from, sampleBytes, false)
	if j.unserved(err) {
		return nil
	}
	return unlessPassing(ctx, err)
}

// ReadAll is the final pass over every result.
func (j *Job) ReadAll(ctx context.Context) error {
	caller := j.client.Caller()
	for _, from := range []ident.Task{ident.GroupTask(0), ident.CombineTask(0)} {
		for page := (api.ResultsPage{Next: from, More: true}); page.More; {
			var err error
			if page, err = j.reader.read(ctx, caller, page.Next, 0, true); err != nil {
				return fmt.Errorf("reading its results: %w", err)
			}
		}
	}
	return nil
}

func (r *reader) read(ctx context.Context, caller *api.Caller, from ident.Task, size int, final bool) (api.ResultsPage, error) {
	reply, err := api.Results.Call(ctx, caller, api.ResultsRequest{Job: r.job.ID(), From: from, MaxBytes: size})
	if err != nil {
		return reply, err
	}
	page := history.Page{At: time.Now().UnixNano(), From: from, Until: history.ToTheEnd, Final: final}
	if reply.More {
		page.Until = reply.Next.Index()
	}
	results, err := r.open(reply.Page)
	if err != nil {
		return reply, err
	}
	for _, result := range results {
		right := r.isRight(ctx, result)
		if !right && !final {
			// A combine may be the right one of a wrong input that has not been read yet.
			for _, group := range result.Inputs {
				if _, err := r.read(ctx, caller, ident.GroupTask(group), 1, false); err != nil {
					return reply, err
				}
			}
			right = r.isRight(ctx, result)
		}
		page.Results = append(page.Results, history.Result{Task: result.Task, Digest: history.DigestOf(result.Sealed), Wrong: !right})
	}
	r.record(page.Append(nil))
	return reply, nil
}

// open returns a page's accepted results. One that does not open has no Plain. A large page takes several cores.
func (r *reader) open(page []byte) (results []client.Result, err error) {
	err = job.ReadResults(page, func(result job.Result) error {
		if len(result.Sealed) > 0 {
			results = append(results, client.Result{SealedResult: result})
		}
		return nil
	})
	var opening sync.WaitGroup
	for share := range slices.Chunk(results, resultsPerCore) {
		opening.Go(func() {
			for i := range share {
				share[i].Plain, _ = r.job.Open(share[i].Task, share[i].Sealed)
			}
		})
	}
	opening.Wait()
	return results, err
}

// isRight compares a group's result with the function of its documents, and a combine's with the function of
// the accepted results under it.
func (r *reader) isRight(ctx context.Context, result client.Result) bool {
	if result.Plain == nil {
		return false
	}
	if group := result.Task.Index(); !result.Task.IsCombine() {
		right := bytes.Equal(result.Plain, r.truth.of(group))
		if !right {
			r.wrong[group] = result.Plain
		}
		return right
	}
	inputs := make([][]byte, len(result.Inputs))
	for i, group := range result.Inputs {
		if inputs[i] = r.wrong[group]; inputs[i] == nil {
			inputs[i] = r.truth.of(group)
		}
	}
	want, err := r.program.Combine(ctx, inputs)
	return err == nil && bytes.Equal(result.Plain, want)
}
