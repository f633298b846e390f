package customer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/client"
	"capline/internal/customer/results"
	"capline/internal/lab/drill/history"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/worker/function"
)

const (
	// sampleBytes is the size of a page read while the job runs: some hundreds of results.
	sampleBytes = 16 << 10
	// largeSampleBytes is a few stubs of large results.
	largeSampleBytes = 2 << 10
	// revisited is how many recent pages may be read again, to catch a result that vanishes and is recomputed.
	revisited      = 8
	resultsPerCore = 4096
	// A core takes as many large results as would have recordBytesPerCore with one document each.
	recordBytesPerCore, openingCores = 8 << 20, 8
)

var classifier = function.BuiltIn(0)

// A reader reads one job's results, one page at a time, and records what each showed.
type reader struct {
	job     *client.Job
	slices  []history.Slice
	program function.Function
	truth   truth
	record  func(history.Log)
	// wrong holds the accepted results that differ from the truth.
	wrong  map[uint32][]byte
	recent []place
}

// A place is a task of one slice, by that slice's own number.
type place struct {
	slice history.Slice
	task  ident.Task
}

// placeOf takes the whole job's number.
func (r *reader) placeOf(task ident.Task) place {
	if count := uint32(len(r.slices)); task.IsCombine() {
		return place{r.slices[task.Index()%count], ident.CombineTask(task.Index() / count)}
	}
	slice := r.slices[0]
	for _, later := range r.slices[1:] {
		if later.First <= task.Index() {
			slice = later
		}
	}
	return place{slice, ident.GroupTask(task.Index() - slice.First)}
}

// Sample reads one small page, through any placer: by turns a new one, and one that it has read lately.
// It must not run beside itself or ReadAll.
func (j *Job) Sample(ctx context.Context) error {
	status, r := j.View().Status, &j.reader
	from := r.placeOf(ident.GroupTask(rand.Uint32N(j.Terms.Groups)))
	if status.Combines > 0 && rand.N(4) == 0 {
		from = r.placeOf(ident.CombineTask(rand.Uint32N(status.Combines)))
	}
	if len(r.recent) > 0 && rand.N(2) == 0 {
		from = r.recent[rand.N(len(r.recent))]
	} else {
		r.recent = append(r.recent[max(len(r.recent)+1-revisited, 0):], from)
	}
	ctx, cancel := context.WithTimeout(ctx, glanceTimeout)
	defer cancel()
	size := sampleBytes
	if r.truth.function.Large {
		size = largeSampleBytes
	}
	_, err := r.read(ctx, j.anyPlacer(), from, size, false)
	if j.unserved(err) {
		return nil
	}
	return unlessPassing(ctx, err)
}

// ReadAll is the final pass over every result.
func (j *Job) ReadAll(ctx context.Context) error {
	caller := j.client.Caller()
	for _, first := range []ident.Task{ident.GroupTask(0), ident.CombineTask(0)} {
		for _, slice := range j.Slices() {
			for page := (api.ResultsPage{Next: first, More: true}); page.More; {
				var err error
				if page, err = j.reader.read(ctx, caller, place{slice, page.Next}, 0, true); err != nil {
					return fmt.Errorf("reading its results: %w", err)
				}
			}
		}
	}
	return nil
}

func (r *reader) read(ctx context.Context, caller *api.Caller, from place, size int, final bool) (api.ResultsPage, error) {
	slice := from.slice
	reply, err := api.Results.Call(ctx, caller, api.ResultsRequest{Job: slice.ID, From: from.task, MaxBytes: size})
	if err != nil {
		return reply, err
	}
	page := history.Page{At: time.Now().UnixNano(), From: slice.Task(from.task), Until: history.ToTheEnd, Final: final}
	if reply.More {
		page.Until = slice.Task(reply.Next).Index()
	}
	if end := slice.First + slice.Groups; !from.task.IsCombine() && end < slice.Total {
		page.Until = min(page.Until, end)
	}
	opened, err := r.open(ctx, caller, slice, reply.Page)
	if err != nil {
		return reply, err
	}
	for _, result := range opened {
		right := r.isRight(ctx, result)
		if !right && !final {
			// A combine may be the right one of a wrong input that has not been read yet.
			for _, group := range result.Inputs {
				if _, err := r.read(ctx, caller, r.placeOf(ident.GroupTask(group)), 1, false); err != nil {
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

// open returns a page's accepted results, with a group's gist as its Plain. One that does not open has none. A large page takes several cores.
func (r *reader) open(ctx context.Context, caller *api.Caller, slice history.Slice, page []byte) ([]client.Result, error) {
	var accepted []job.Result
	err := job.ReadResults(page, func(result job.Result) error {
		if len(result.Sealed) > 0 {
			result.Task, result.Inputs = slice.Task(result.Task), slice.RenumberGroups(result.Inputs)
			accepted = append(accepted, result)
		}
		return nil
	})
	opened, perCore := make([]client.Result, len(accepted)), resultsPerCore
	if r.truth.function.Large {
		perCore = 1 + recordBytesPerCore/int(r.truth.function.ResultBytes)
	}
	var opening errgroup.Group
	opening.SetLimit(openingCores)
	for first := 0; first < len(accepted); first += perCore {
		opening.Go(func() error {
			share := slices.Clone(accepted[first:min(first+perCore, len(accepted))])
			err := results.NewReader(caller, nil).FetchRecords(ctx, r.job.ID(), share)
			for i, result := range share {
				plain, _ := r.job.OpenResult(result)
				if plain != nil && !result.Task.IsCombine() {
					plain = r.truth.gist(plain)
				}
				opened[first+i] = client.Result{SealedResult: accepted[first+i], Plain: plain}
			}
			return err
		})
	}
	return opened, cmp.Or(opening.Wait(), err)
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
		inputs[i] = r.wrong[group]
		if inputs[i] == nil {
			inputs[i] = r.truth.of(group)
		}
	}
	want, err := r.program.Combine(ctx, inputs)
	return err == nil && bytes.Equal(result.Plain, want)
}
