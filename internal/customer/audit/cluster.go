package audit

import (
	"context"
	"iter"
	"slices"

	"capline/client"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A Cluster answers a customer's calls. A *client.Client is one, and checks that the keys are those that its token pins.
// An audit may make two calls at once.
type Cluster interface {
	Transcript(context.Context, ident.Job) (client.Transcript, error)
	Status(context.Context, ident.Job) (client.JobStatus, error)
	SealedResults(context.Context, ident.Job, ident.Task) iter.Seq2[client.SealedResult, error]
}

// Fetch downloads a job's bundle, and checks nothing.
func Fetch(ctx context.Context, cluster Cluster, id ident.Job) (*Bundle, error) {
	fetched, err := cluster.Transcript(ctx, id)
	if err != nil {
		return nil, err
	}
	head := fetched.Head
	return &Bundle{Keys: head.Attest, Manifest: head.Manifest, Proof: head.Proof, Checkpoint: head.Checkpoint, Records: fetched.Records}, nil
}

// fetchRuns returns the runs before a job, oldest first, as far back as the cluster still has them.
func fetchRuns(ctx context.Context, cluster Cluster, id ident.Job, bundle *Bundle) (runs []*Bundle, _ error) {
	for seen := map[ident.Job]bool{id: true}; ; {
		id, found := bundle.Predecessor()
		if !found || seen[id] {
			return runs, nil
		}
		earlier, err := Fetch(ctx, cluster, id)
		if client.CodeOf(err) == client.NotFound {
			return runs, nil
		} else if err != nil {
			return nil, err
		}
		seen[id], bundle, runs = true, earlier, slices.Insert(runs, 0, earlier)
	}
}

// Job fetches and verifies the bundle of known.Job, and compares it with the status and results that the cluster shows.
// Unless known.Runs has them, it fetches the earlier runs of a rerun too.
func Job(ctx context.Context, cluster Cluster, known Known) (*Report, *Bundle, error) {
	bundle, err := Fetch(ctx, cluster, known.Job)
	if err == nil && known.Runs == nil {
		known.Runs, err = fetchRuns(ctx, cluster, known.Job, bundle)
	}
	if err != nil {
		return nil, nil, err
	}
	groups, stop := gatherGroups(ctx, cluster, known.Job)
	defer stop()
	report, replayed, err := verify(ctx, bundle, known)
	if replayed != nil {
		err = report.conclude(report.compareShown(ctx, cluster, replayed, groups))
	}
	return report, bundle, err
}

func (report *Report) compareShown(ctx context.Context, cluster Cluster, replayed *replay, groups iter.Seq2[job.Result, error]) error {
	status, err := cluster.Status(ctx, report.Job)
	if err != nil {
		return err
	}
	if err := report.compareStatus(status.Status); err != nil {
		return err
	}
	if err := replayed.compareResults(ident.GroupTask, groups); err != nil {
		return err
	}
	if err := replayed.compareResults(ident.CombineTask, cluster.SealedResults(ctx, report.Job, ident.CombineTask(0))); err != nil {
		return err
	}
	report.ResultsCompared = true
	return nil
}
