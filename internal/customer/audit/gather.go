package audit

import (
	"context"
	"iter"
	"sync"

	"capline/internal/proto/attest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A stretch is tasks in a row that are shown with one outcome. A clean job's groups are a single stretch.
type stretch struct {
	first    ident.Task
	length   uint32
	failure  exchange.Failure
	disputed bool
}

// nth steps by two, since the two kinds of task take turns in their numbers.
func (s stretch) nth(n uint32) ident.Task { return s.first + 2*ident.Task(n) }

// gatherGroups starts to download the groups' results, so that the replay can run meanwhile, and keeps only their outcomes.
// The sequence waits for the download, and yields them as they were shown. stop abandons it.
func gatherGroups(ctx context.Context, cluster Cluster, id ident.Job) (shown iter.Seq2[job.Result, error], stop func()) {
	var (
		download  sync.WaitGroup
		stretches []stretch
		err       error
	)
	ctx, cancel := context.WithCancel(ctx)
	download.Go(func() { stretches, err = condense(cluster.SealedResults(ctx, id, ident.GroupTask(0))) })
	shown = func(yield func(job.Result, error) bool) {
		download.Wait()
		for _, s := range stretches {
			for n := range s.length {
				if !yield(job.Result{Task: s.nth(n), Failure: s.failure, Disputed: s.disputed}, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(job.Result{}, err)
		}
	}
	return shown, func() { cancel(); download.Wait() }
}

// condense stops at one result more than any job has groups, since the comparison is sure to have failed by then.
func condense(results iter.Seq2[job.Result, error]) (stretches []stretch, _ error) {
	count := 0
	for result, err := range results {
		if count++; err != nil || count > job.MaxGroups+1 {
			return stretches, err
		}
		next := stretch{first: result.Task, length: 1, failure: result.Failure, disputed: result.Disputed}
		if last := len(stretches) - 1; last >= 0 && stretches[last].leadsTo(next) {
			stretches[last].length++
		} else {
			stretches = append(stretches, next)
		}
	}
	return stretches, nil
}

func (s stretch) leadsTo(next stretch) bool {
	return next.first == s.nth(s.length) && next.failure == s.failure && next.disputed == s.disputed
}

// A hashingCluster hashes the results that it shows, which must be read one kind after the other.
type hashingCluster struct {
	Cluster
	shown *attest.ResultsHash
}

func (c hashingCluster) SealedResults(ctx context.Context, id ident.Job, from ident.Task) iter.Seq2[job.Result, error] {
	return func(yield func(job.Result, error) bool) {
		for result, err := range c.Cluster.SealedResults(ctx, id, from) {
			if c.shown.Add(result.Task, result.Sealed); !yield(result, err) {
				return
			}
		}
	}
}
