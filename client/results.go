package client

import (
	"context"
	"iter"
	"runtime"
	"slices"
	"sync"

	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

// A SealedResult is a settled task as the ledger keeps it: accepted with its Sealed bytes, or failed.
type SealedResult = job.Result

// A Result is a settled task with its opened bytes, which a failed one lacks.
type Result struct {
	SealedResult
	Plain []byte
}

// SealedResults yields the tasks of from's kind that are settled by now, in order, and stops after an error.
// Start at GroupTask(0) or CombineTask(0). It needs no secret.
func (c *Client) SealedResults(ctx context.Context, id JobID, from Task) iter.Seq2[SealedResult, error] {
	return flatten(c.pages(ctx, id, from))
}

// Results is SealedResults with each result opened.
func (c *Client) Results(ctx context.Context, j *Job, from Task) iter.Seq2[Result, error] {
	return flatten(ahead(ctx, func(ctx context.Context, yield func([]Result, error) bool) {
		for page, err := range c.pages(ctx, j.id, from) {
			if !yield(j.openAll(page), err) {
				return
			}
		}
	}))
}

// pages yields the results a page at a time, in a slice that it reuses.
func (c *Client) pages(ctx context.Context, id JobID, from Task) iter.Seq2[[]SealedResult, error] {
	fetched := ahead(ctx, func(ctx context.Context, yield func([]byte, error) bool) {
		for next, more := from, true; more; {
			reply, err := api.Results.Call(ctx, c.caller, api.ResultsRequest{Job: id, From: next})
			if !yield(reply.Page, err) || err != nil {
				return
			}
			next, more = reply.Next, reply.More
		}
	})
	return func(yield func([]SealedResult, error) bool) {
		var page []SealedResult
		for encoded, err := range fetched {
			if page = page[:0]; err == nil {
				err = job.ReadResults(encoded, func(result SealedResult) error {
					page = append(page, result)
					return nil
				})
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

func flatten[T any](pages iter.Seq2[[]T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for page, err := range pages {
			if err != nil {
				var none T
				yield(none, err)
				return
			}
			for _, item := range page {
				if !yield(item, nil) {
					return
				}
			}
		}
	}
}

// Open returns the plaintext of one task's sealed result.
func (j *Job) Open(task Task, sealed []byte) ([]byte, error) { return j.open(j.keys(), task, sealed) }

func (j *Job) open(jobKeys *keys.Job, task Task, sealed []byte) ([]byte, error) {
	plain, err := jobKeys.Result(task).Open(j.id, task, sealed)
	if err != nil {
		return nil, api.Errorf(Damaged, "the result of task %s does not open with the job's secret", task)
	}
	return plain, nil
}

// openAll opens a page on all cores. Owners who collude can agree on bytes that do not open. That spoils
// their one task, which is then given as failed, and not the rest of the job.
func (j *Job) openAll(page []SealedResult) []Result {
	opened := make([]Result, len(page))
	for i, sealed := range page {
		opened[i].SealedResult = sealed
	}
	var workers sync.WaitGroup
	for share := range slices.Chunk(opened, 256+len(opened)/runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			jobKeys := j.keys()
			for i := range share {
				if result := &share[i]; result.Failure == exchange.NoFailure {
					var err error
					if result.Plain, err = j.open(jobKeys, result.Task, result.Sealed); err != nil {
						result.Failure = exchange.BadOutput
					}
				}
			}
		})
	}
	workers.Wait()
	return opened
}
