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

// shownResults are those that the cluster shows of one slice. They are hashed as they are read, which must be one kind after the other.
type shownResults struct {
	cluster Cluster
	slice   ident.Job
	hash    *attest.ResultsHash

	download  sync.WaitGroup
	stretches []stretch
	err       error
}

// gatherResults starts to download the groups' results of each slice, so that the replay can run meanwhile, and keeps only their outcomes.
// stop abandons that.
func gatherResults(ctx context.Context, cluster Cluster, ids []ident.Job) (shown []*shownResults, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	for _, id := range ids {
		s := &shownResults{cluster: cluster, slice: id, hash: attest.NewResultsHash()}
		s.download.Go(func() { s.stretches, s.err = condense(s.hashed(ctx, ident.GroupTask(0))) })
		shown = append(shown, s)
	}
	return shown, func() {
		cancel()
		for _, s := range shown {
			s.download.Wait()
		}
	}
}

// groups waits for the download, and yields the results as they were shown.
func (s *shownResults) groups(yield func(job.Result, error) bool) {
	s.download.Wait()
	for _, one := range s.stretches {
		for n := range one.length {
			if !yield(job.Result{Task: one.nth(n), Failure: one.failure, Disputed: one.disputed}, nil) {
				return
			}
		}
	}
	if s.err != nil {
		yield(job.Result{}, s.err)
	}
}

// condense stops at one result more than any job has groups, since the comparison is sure to have failed by then.
func condense(results iter.Seq2[job.Result, error]) (stretches []stretch, _ error) {
	count := 0
	for result, err := range results {
		count++
		if err != nil || count > job.MaxGroups+1 {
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

func (s *shownResults) hashed(ctx context.Context, from ident.Task) iter.Seq2[job.Result, error] {
	return func(yield func(job.Result, error) bool) {
		for result, err := range s.cluster.SliceResults(ctx, s.slice, from) {
			s.hash.Add(result.Task, result.Sealed)
			if !yield(result, err) {
				return
			}
		}
	}
}
