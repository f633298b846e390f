package audit

import (
	"context"
	"iter"

	"capline/client"
	"capline/internal/ident"
)

// A Cluster answers a customer's calls. A *client.Client is one, and checks that the keys are those that its token pins.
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
	report, replayed, err := verify(ctx, bundle, known)
	if replayed != nil {
		err = report.conclude(report.compareShown(ctx, cluster, replayed))
	}
	return report, bundle, err
}

func (report *Report) compareShown(ctx context.Context, cluster Cluster, replayed *replay) error {
	status, err := cluster.Status(ctx, report.Job)
	if err != nil {
		return err
	}
	if err := report.compareStatus(status.Status); err != nil {
		return err
	}
	for _, first := range []ident.Task{ident.GroupTask(0), ident.CombineTask(0)} {
		if err := replayed.compareResults(first, cluster.SealedResults(ctx, report.Job, first)); err != nil {
			return err
		}
	}
	report.ResultsCompared = true
	return nil
}
