package control

import (
	"context"

	"capline/internal/proto/api"
	"capline/internal/proto/attest"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// signCheckpoint answers a query for one. found has the status if the job has ended.
// Its results then never change, and are read a page at a time, so that a shard's other jobs go on.
func (s *Server) signCheckpoint(ctx context.Context, q query, found finding, transcript [][]byte) (_ finding, err error) {
	found.Covered = len(transcript)
	if !found.Status.State.Ended() {
		found.Checkpoint, err = s.signer.Checkpoint(q.Job, transcript)
		return found, err
	}
	results := attest.NewResultsHash()
	for _, first := range []ident.Task{ident.GroupTask(0), ident.CombineTask(0)} {
		for page := (finding{Next: first, More: true}); page.More; {
			page, err = s.serveQuery(ctx, query{
				Job: q.Job, Shard: q.Shard, Archive: q.Archive, Merges: q.Merges,
				Results: &api.ResultsRequest{From: page.Next, MaxBytes: api.PageBytes},
			})
			if err == nil {
				err = job.ReadResults(page.Attached, func(r job.Result) error { results.Add(r.Task, r.Sealed); return nil })
			}
			if err != nil || page.Missing {
				return finding{Missing: page.Missing}, err
			}
		}
	}
	outcome := attest.Outcome{Results: results.Sum(), Restored: job.EndedByRestore(found.Status.Reason)}
	found.Checkpoint, err = s.signer.LastCheckpoint(q.Job, transcript, outcome)
	return found, err
}
