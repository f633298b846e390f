package audit

import (
	"context"
	"iter"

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

// Job fetches and verifies the bundle of known.Job, and compares it with the status and results that the cluster shows.
func Job(ctx context.Context, cluster Cluster, known Known) (*Report, *Bundle, error) {
	fetched, err := cluster.Transcript(ctx, known.Job)
	if err != nil {
		return nil, nil, err
	}
	head := fetched.Head
	bundle := &Bundle{Keys: head.Attest, Manifest: head.Manifest, Proof: head.Proof, Checkpoint: head.Checkpoint, Records: fetched.Records}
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
