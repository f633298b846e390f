package audit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"iter"
	"slices"

	"capline/client"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// A Cluster answers a customer's calls. A *client.Client is one, and checks that the keys are those that its token pins.
// An audit may make several calls at once.
type Cluster interface {
	WhoAmI(context.Context) (client.Who, error)
	Transcript(context.Context, ident.Job) (client.Transcript, error)
	Status(context.Context, ident.Job) (client.JobStatus, error)
	SliceResults(context.Context, ident.Job, ident.Task) iter.Seq2[client.SealedResult, error]
}

// Fetch downloads a job's bundle, and checks nothing.
func Fetch(ctx context.Context, cluster Cluster, id ident.Job) (*Bundle, error) {
	fetched, err := cluster.Transcript(ctx, id)
	if err != nil {
		return nil, err
	}
	return BundleOf(fetched), nil
}

// BundleOf returns the bundle of a transcript that was fetched.
func BundleOf(fetched client.Transcript) *Bundle {
	head := fetched.Head
	b := &Bundle{Keys: head.Attest, Manifest: head.Manifest, Proof: head.Proof, Checkpoint: head.Checkpoint, Records: fetched.Records}
	for _, slice := range fetched.Later {
		b.Later = append(b.Later, BundleOf(slice))
	}
	return b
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
	if err == nil && len(known.Manifests) == 0 {
		err = bundle.checkIsNoLaterSlice(known.Job)
	}
	if err == nil {
		known.Runs, err = fetchRuns(ctx, cluster, known, bundle)
	}
	if err != nil {
		return nil, nil, status, err
	}
	known.elsewhere = auditorAt(cluster, bundle, map[ident.Job]bool{known.Job: true})
	shown, stop := gatherResults(ctx, cluster, bundle.sliceIDs(known.Job))
	defer stop()
	report, replayed, err := verify(ctx, bundle, known)
	if replayed == nil {
		return report, bundle, status, err
	}
	if status, err = cluster.Status(ctx, report.Job); err == nil {
		err = report.conclude(report.compareShown(ctx, status, replayed, shown))
	}
	return report, bundle, status, err
}

// checkIsNoLaterSlice refuses the ID of one, which a status shows too. Its record would fail as a job's, through no fault of the cluster.
func (b *Bundle) checkIsNoLaterSlice(id ident.Job) error {
	if m, err := pack.DecodeManifest(b.Manifest, sha256.Sum256(b.Manifest)); err == nil && m.Job == id && m.Slice.Index > 0 {
		return api.Errorf(api.NotFound, "there is no job %v: that is a slice of job %v, whose audit covers it", id, m.Slice.Job)
	}
	return nil
}

// sliceIDs is unchecked until the bundle is verified.
func (b *Bundle) sliceIDs(own ident.Job) []ident.Job {
	ids := []ident.Job{own}
	if len(b.Later) == 0 {
		return ids
	}
	if manifest, err := pack.DecodeManifest(b.Manifest, sha256.Sum256(b.Manifest)); err == nil {
		for _, slice := range manifest.Later {
			ids = append(ids, slice.Job)
		}
	}
	return ids
}

func (report *Report) compareShown(ctx context.Context, status client.JobStatus, replayed *run, shown []*shownResults) error {
	report.LatestRun = status.LatestRun
	if err := cmp.Or(report.compareStatus(status.Status), report.compareSlices(status.Slices)); err != nil {
		return err
	}
	err := eachSlice(len(replayed.slices), func(i int) error {
		r := replayed.slices[i]
		if err := r.compareResults(ident.GroupTask, shown[i].groups); err != nil {
			return err
		}
		if err := r.compareResults(ident.CombineTask, shown[i].hashed(ctx, ident.CombineTask(0))); err != nil {
			return err
		}
		if signed := replayed.signed[i]; signed != (ident.Hash{}) && signed != shown[i].hash.Sum() {
			return violation(Results, "the results' bytes are not those that the cluster has signed")
		}
		return nil
	})
	report.ResultsCompared = err == nil
	return err
}
