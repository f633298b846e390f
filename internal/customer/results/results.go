// Package results fetches and opens a job's results, joins to them the rows of earlier runs and of this machine, and sums them up.
// Finish makes on this machine the rows that are lacking.
package results

import (
	"context"
	"iter"

	"capline/internal/base/codec"
	"capline/internal/customer/jobdir"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/worker/function"
)

// A Reader reads jobs' results under one customer's token.
type Reader struct {
	caller *api.Caller
	tried  func(documents int)
	// OpenBook returns the record of what the customer has sent, for the folder of some jobs. If it is nil, only their folders tell of later batches.
	OpenBook func(ctx context.Context, root string) (*sent.Book, error)
	// OpenJob opens the folders of a matter's batches, which it may have to fetch.
	OpenJob func(ctx context.Context, root string, id ident.Job) (*jobdir.Job, error)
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
	return func(yield func(SealedResult, error) bool) {
		all, err := rd.slicesOf(ctx, id)
		if err != nil {
			yield(SealedResult{}, err)
			return
		}
		flatten(ctx, rd.pagesInOrder(ctx, all, from))(yield)
	}
}

// SliceResults is SealedResults for one slice, with that slice's own numbers for its tasks.
func (rd *Reader) SliceResults(ctx context.Context, slice ident.Job, from ident.Task) iter.Seq2[SealedResult, error] {
	return flatten(ctx, rd.pages(ctx, jobdir.Slice{ID: slice}, from))
}

// Results is SealedResults with each result opened, and with the groups numbered and ordered as in the input.
func (rd *Reader) Results(ctx context.Context, j *jobdir.Job, from ident.Task) iter.Seq2[Result, error] {
	return rd.opened(ctx, j, from, nil)
}

// opened is Results, and also splits each result into its records if it is given the job's program.
func (rd *Reader) opened(ctx context.Context, j *jobdir.Job, from ident.Task, program function.Program) iter.Seq2[Result, error] {
	return func(yield func(Result, error) bool) {
		if err := j.Slicer().LearnCut(ctx, rd.caller); err != nil {
			yield(Result{}, err)
			return
		}
		flatten(ctx, rd.openedPages(ctx, j, from, program))(yield)
	}
}

func (rd *Reader) openedPages(ctx context.Context, j *jobdir.Job, from ident.Task, program function.Program) iter.Seq2[[]Result, error] {
	if !from.IsCombine() && j.Terms().Function.Large {
		pages := func(ctx context.Context) iter.Seq2[[]SealedResult, error] {
			return rd.largeGroupPages(ctx, j, from.Index())
		}
		return openLarge(ctx, j, pages, program)
	}
	// An opened result takes ten times the bytes of a small sealed one, so these have less room than large ones.
	const stretchBytes, room = 64 << 10, 1 << 20
	return inStretches(ctx, func(ctx context.Context) iter.Seq2[[]SealedResult, error] {
		if from.IsCombine() {
			return rd.pagesInOrder(ctx, j.Slices(), from)
		}
		return rd.groupPages(ctx, j, from.Index())
	}, stretchBytes, room, func(_ context.Context, page []SealedResult) ([]Result, error) { return openAll(j, page, program), nil })
}

// groupPages fetches all of the groups' results, and then yields those from a place in the input on, in its order. A page lasts until the next.
func (rd *Reader) groupPages(ctx context.Context, j *jobdir.Job, from uint32) iter.Seq2[[]SealedResult, error] {
	return inInputOrder(j, from, rd.groupsAsTheyCome(ctx, j))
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
		var page []SealedResult
		for place, groups := from, j.Terms().Groups; place < groups; {
			page = page[:0]
			for size := 0; place < groups && size < reorderedPage && err == nil; place++ {
				var entry []byte
				if entry, err = ordered.Get(nil, place); err != nil || len(entry) == 0 {
					continue
				}
				r := codec.NewReader(entry)
				page, err = appendPage(page, r.Bytes(len(entry)))
				size += len(entry)
				if err == nil && r.More() {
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

// pages yields one slice's results from a task of its own on. A page lasts until the next.
func (rd *Reader) pages(ctx context.Context, s jobdir.Slice, from ident.Task) iter.Seq2[[]SealedResult, error] {
	fetched := ahead(ctx, func(ctx context.Context, yield func([]byte, error) bool) {
		for next, more := from, true; more; {
			reply, err := api.Results.Call(ctx, rd.caller, api.ResultsRequest{Job: s.ID, From: next, Partial: isPartial(ctx)})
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
			if err == nil {
				err = renumber(page, s)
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
	return open(j.Keys(), result.Task, &result)
}

func open(jobKeys *jobdir.Keys, task ident.Task, result *SealedResult) (plain []byte, err error) {
	if key, slice, own := jobKeys.Result(task); !result.IsLarge() {
		plain, err = key.Open(slice, own, result.Sealed)
	} else if plain, err = key.OpenRecords(slice, own, result.Records); err == nil {
		var summary []byte
		summary, err = key.Open(slice, own, exchange.Stub(result.Sealed).Summary())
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
			result.Plain, err = open(jobKeys, result.Dealt, &result.SealedResult)
			if err != nil {
				result.Failure = exchange.BadOutput
			} else if program != nil {
				result.records, _ = program.Records(result.Plain) // One with none is judged as bad output.
			}
		}
	})
	return opened
}
