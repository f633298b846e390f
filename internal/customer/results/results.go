// Package results fetches and opens a job's results, joins to them the rows of earlier runs and of this machine, and sums them up.
// Finish makes on this machine the rows that are lacking.
package results

import (
	"context"
	"iter"

	"capline/internal/base/codec"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/worker/function"
)

// A Reader reads jobs' results under one customer's token.
type Reader struct {
	caller *api.Caller
	tried  func(documents int)
	// finishing is the job that Finish works on, if it made this Reader.
	finishing ident.Job
}

// NewReader returns a Reader. tried is as for [jobdir.TryOn], when Finish is given another module.
func NewReader(caller *api.Caller, tried func(documents int)) *Reader {
	return &Reader{caller: caller, tried: tried}
}

// reorderedPage is about how many bytes of results are opened at a time.
const reorderedPage = 256 << 10

// A SealedResult is a settled task as the ledger keeps it: accepted with its Sealed bytes, or failed.
type SealedResult = job.Result

// A Result is a settled task with its opened bytes, which a failed one lacks.
// Its Task and Inputs name groups by their places in the input.
type Result struct {
	SealedResult
	Plain []byte
	// Dealt is the task as the cluster knows it.
	Dealt ident.Task

	// records are Plain's, if they were asked for and it has any.
	records []function.Record
}

// SealedResults yields the tasks of from's kind that are settled by now, in order, and stops after an error.
// Start at GroupTask(0) or CombineTask(0). It needs no secret, so its groups have the cluster's
// numbers: see [jobdir.Job.InputGroup].
func (rd *Reader) SealedResults(ctx context.Context, id ident.Job, from ident.Task) iter.Seq2[SealedResult, error] {
	return flatten(ctx, rd.pages(ctx, id, from))
}

// Results is SealedResults with each result opened, and with the groups numbered and ordered as in the input.
func (rd *Reader) Results(ctx context.Context, j *jobdir.Job, from ident.Task) iter.Seq2[Result, error] {
	return rd.opened(ctx, j, from, nil)
}

// opened is Results, and also splits each result into its records if it is given the job's program.
func (rd *Reader) opened(ctx context.Context, j *jobdir.Job, from ident.Task, program function.Program) iter.Seq2[Result, error] {
	if !from.IsCombine() && j.Terms().Function.Large {
		pages := func(ctx context.Context) iter.Seq2[[]SealedResult, error] {
			return rd.largeGroupPages(ctx, j, from.Index())
		}
		return flatten(ctx, openLarge(ctx, j, pages, program))
	}
	return flatten(ctx, ahead(ctx, func(ctx context.Context, yield func([]Result, error) bool) {
		pages := rd.pages(ctx, j.ID(), from)
		if !from.IsCombine() {
			pages = rd.groupPages(ctx, j, from.Index())
		}
		for page, err := range pages {
			if !yield(openAll(j, page, program), err) {
				return
			}
		}
	}))
}

// groupPages fetches all of the groups' results, and then yields those from a place in the input on, in its order.
func (rd *Reader) groupPages(ctx context.Context, j *jobdir.Job, from uint32) iter.Seq2[[]SealedResult, error] {
	return inInputOrder(j, from, rd.SealedResults(ctx, j.ID(), ident.GroupTask(0)))
}

func inInputOrder(j *jobdir.Job, from uint32, all iter.Seq2[SealedResult, error]) iter.Seq2[[]SealedResult, error] {
	return func(yield func([]SealedResult, error) bool) {
		ordered, err := j.InInputOrder(func(put func(uint32, []byte) error) error {
			var stub, entry []byte
			for result, err := range all {
				if err == nil {
					err = checkIsGroup(j, result.Task)
				}
				if err == nil {
					stub = result.Append(stub[:0])
					entry = append(codec.AppendBytes(entry[:0], stub), result.Records...)
					err = put(result.Task.Index(), entry)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			yield(nil, err)
			return
		}
		defer ordered.Discard()
		for place := from; place < j.Terms().Groups; {
			var page []SealedResult
			for size := 0; place < j.Terms().Groups && size < reorderedPage && err == nil; place++ {
				var entry []byte
				if entry, err = ordered.Get(nil, place); err != nil || len(entry) == 0 {
					continue
				}
				r := codec.NewReader(entry)
				page, err = appendPage(page, r.Bytes(len(entry)))
				if size += len(entry); err == nil && r.More() {
					page[len(page)-1].Records = r.Rest()
				}
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

func checkIsGroup(j *jobdir.Job, task ident.Task) error {
	if task.IsCombine() || task.Index() >= j.Record().Terms.Groups {
		return api.Errorf(api.Damaged, "the cluster lists a result for task %s, which is none of the job's groups", task)
	}
	return nil
}

func appendPage(page []SealedResult, encoded []byte) ([]SealedResult, error) {
	err := job.ReadResults(encoded, func(result SealedResult) error {
		page = append(page, result)
		return nil
	})
	return page, err
}

type partialKey struct{}

// WithPartial returns a context under which an ended job's results are read at once. Otherwise they wait until the
// blob store has the job's archive, or fail with the code [Unavailable], since a restore would lose them until then.
func WithPartial(ctx context.Context) context.Context {
	return context.WithValue(ctx, partialKey{}, true)
}

func isPartial(ctx context.Context) bool { return ctx.Value(partialKey{}) != nil }

// pages yields the results a page at a time, in a slice that it reuses.
func (rd *Reader) pages(ctx context.Context, id ident.Job, from ident.Task) iter.Seq2[[]SealedResult, error] {
	fetched := ahead(ctx, func(ctx context.Context, yield func([]byte, error) bool) {
		for next, more := from, true; more; {
			reply, err := api.Results.Call(ctx, rd.caller, api.ResultsRequest{Job: id, From: next, Partial: isPartial(ctx)})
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
				page, err = appendPage(page, encoded)
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

func flatten[T any](ctx context.Context, pages iter.Seq2[[]T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for page, err := range pages {
			for i := 0; i < len(page) && err == nil; i++ {
				if err = ctx.Err(); err == nil && !yield(page[i], nil) {
					return
				}
			}
			if err != nil {
				var none T
				yield(none, err)
				return
			}
		}
	}
}

// Open returns the plaintext of a result as the cluster lists it. A large one must have had [Reader.FetchRecords].
func Open(j *jobdir.Job, result SealedResult) ([]byte, error) {
	return open(j, j.Keys(), result.Task, &result)
}

func open(j *jobdir.Job, jobKeys *keys.Job, task ident.Task, result *SealedResult) (plain []byte, err error) {
	if key := jobKeys.Result(task); !result.IsLarge() {
		plain, err = key.Open(j.ID(), task, result.Sealed)
	} else if plain, err = key.OpenRecords(j.ID(), task, result.Records); err == nil {
		var summary []byte
		summary, err = key.Open(j.ID(), task, exchange.Stub(result.Sealed).Summary())
		plain = append(plain, summary...)
	}
	if err != nil {
		return nil, api.Errorf(api.Damaged, "the result of task %s does not open with the job's secret", task)
	}
	return plain, nil
}

// openAll opens a page on all cores. Owners who collude can agree on bytes that do not open. That spoils
// their one task, which is then given as failed, and not the rest of the job. program may be nil.
func openAll(j *jobdir.Job, page []SealedResult, program function.Program) []Result {
	opened := make([]Result, len(page))
	for i, sealed := range page {
		opened[i] = Result{SealedResult: sealed, Dealt: sealed.Task}
		if !sealed.Task.IsCombine() {
			opened[i].Task = ident.GroupTask(j.InputGroup(sealed.Task.Index()))
		}
		for k, number := range sealed.Inputs {
			sealed.Inputs[k] = j.InputGroup(number)
		}
	}
	onAllCores(opened, 256, func(share []Result) {
		jobKeys := j.Keys()
		for i := range share {
			result := &share[i]
			if result.Failure != exchange.NoFailure {
				continue
			}
			var err error
			if result.Plain, err = open(j, jobKeys, result.Dealt, &result.SealedResult); err != nil {
				result.Failure = exchange.BadOutput
			} else if program != nil {
				result.records, _ = program.Records(result.Plain) // One with none is judged as bad output.
			}
		}
	})
	return opened
}
