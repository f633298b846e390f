package audit

import (
	"context"
	"crypto/sha256"
	"iter"
	"slices"

	"capline/client"
	"capline/internal/proto/attest"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
)

// A Cluster answers a customer's calls. A *client.Client is one, and checks that the keys are those that its token pins.
// An audit may make two calls at once.
type Cluster interface {
	WhoAmI(context.Context) (client.Who, error)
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

// fetchRuns returns the runs before a job, oldest first, as far back as they were saved or the cluster still has them.
func fetchRuns(ctx context.Context, cluster Cluster, known Known, bundle *Bundle) (runs []*Bundle, err error) {
	saved := map[ident.Job]*Bundle{}
	for _, run := range known.Runs {
		if manifest, err := pack.DecodeManifest(run.Manifest, sha256.Sum256(run.Manifest)); err == nil {
			saved[manifest.Job] = run
		}
	}
	used := 0
	for seen := map[ident.Job]bool{known.Job: true}; ; {
		id, found := bundle.Predecessor()
		if !found || seen[id] {
			break
		}
		if bundle = saved[id]; bundle != nil {
			used++
		} else if bundle, err = Fetch(ctx, cluster, id); client.CodeOf(err) == client.NotFound {
			break
		} else if err != nil {
			return nil, err
		}
		seen[id], runs = true, slices.Insert(runs, 0, bundle)
	}
	if used < len(known.Runs) {
		// The job does not say that it follows them all. Verifying them as they were given tells whose mistake that is.
		return known.Runs, nil
	}
	return runs, nil
}

// auditorAt audits the runs that a deleted one cuts off from a bundle, each at most once.
func auditorAt(cluster Cluster, later *Bundle, seen map[ident.Job]bool) func(context.Context, ident.Job) (*Report, error) {
	return func(ctx context.Context, id ident.Job) (*Report, error) {
		if seen[id] {
			return nil, nil
		}
		seen[id] = true
		bundle, err := Fetch(ctx, cluster, id)
		if client.CodeOf(err) == client.NotFound {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		report, _, err := verify(ctx, bundle, Known{Job: id, Cluster: later.signer(), elsewhere: auditorAt(cluster, later, seen)})
		return report, err
	}
}

// Job fetches and verifies the bundle of known.Job, and compares it with the status and results that the cluster shows.
// It fetches too the earlier runs of a rerun that known.Runs lacks, and the run that has the exposure over all of them.
//
// A restore puts another history in the place of the one that was fetched, so an audit that fails across one is made once more.
func Job(ctx context.Context, cluster Cluster, known Known) (*Report, *Bundle, error) {
	before, err := cluster.WhoAmI(ctx)
	if err != nil {
		return nil, nil, err
	}
	report, bundle, err := allRuns(ctx, cluster, known)
	if err == nil && report.Violation == nil || client.CodeOf(err) == client.Unavailable {
		return report, bundle, err
	}
	if after, err := cluster.WhoAmI(ctx); err == nil && after.Now.Incarnation != before.Now.Incarnation {
		return allRuns(ctx, cluster, known)
	}
	return report, bundle, err
}

func allRuns(ctx context.Context, cluster Cluster, known Known) (*Report, *Bundle, error) {
	report, bundle, status, err := oneRun(ctx, cluster, known)
	if err == nil && report.Violation == nil {
		err = report.conclude(report.countAllRuns(ctx, cluster, known, status))
	}
	if err == nil && report.Violation == nil {
		report.takeForbidden(status)
		report.takeDoubts(status)
		report.ReadersIncomplete = status.ReadersIncomplete
		report.lacksRun = report.lacksRun || len(known.Runs) > 0 && len(report.Gaps) > 0 // A saved bundle lacks a merge.
		report.demandWholeChain()
	}
	return report, bundle, err
}

func oneRun(ctx context.Context, cluster Cluster, known Known) (_ *Report, _ *Bundle, status client.JobStatus, _ error) {
	bundle, err := Fetch(ctx, cluster, known.Job)
	if err == nil {
		known.Runs, err = fetchRuns(ctx, cluster, known, bundle)
	}
	if err != nil {
		return nil, nil, status, err
	}
	known.elsewhere = auditorAt(cluster, bundle, map[ident.Job]bool{known.Job: true})
	hashing := hashingCluster{cluster, attest.NewResultsHash()}
	groups, stop := gatherGroups(ctx, hashing, known.Job)
	defer stop()
	report, replayed, err := verify(ctx, bundle, known)
	if replayed == nil {
		return report, bundle, status, err
	}
	if status, err = cluster.Status(ctx, report.Job); err == nil {
		err = report.conclude(report.compareShown(ctx, hashing, status, replayed, groups))
	}
	return report, bundle, status, err
}

func (report *Report) compareShown(ctx context.Context, cluster hashingCluster, status client.JobStatus, replayed *replay, groups iter.Seq2[job.Result, error]) error {
	report.LatestRun = status.LatestRun
	if err := report.compareStatus(status.Status); err != nil {
		return err
	}
	if err := replayed.compareResults(ident.GroupTask, groups); err != nil {
		return err
	}
	if err := replayed.compareResults(ident.CombineTask, cluster.SealedResults(ctx, report.Job, ident.CombineTask(0))); err != nil {
		return err
	}
	if signed := report.ResultsDigest; signed != (ident.Hash{}) && signed != cluster.shown.Sum() {
		return violation(Results, "the results' bytes are not those that the cluster has signed")
	}
	report.ResultsCompared = true
	return nil
}
