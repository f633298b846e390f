package cli

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/dustin/go-humanize"

	"golang.org/x/sync/errgroup"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/customer/audit"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/ident"
)

// An exposure is the most that any one owner may read, or could read, of a job's input.
type exposure struct {
	Most  jobdir.Size `json:"most"`
	Whole jobdir.Size `json:"of"`
}

// worstExposure is that of an owner who draws the largest groups.
func worstExposure(sizes jobdir.Sizes, groups uint32) *exposure {
	return &exposure{sizes.Most(groups), sizes.Whole()}
}

// shares has what each owner could read, by its lowest enrollment.
type shares map[ident.Enrollment]jobdir.Size

// largest has the most groups, the most documents and the most bytes that any owner could read.
func (s shares) largest(whole jobdir.Size) *exposure {
	e := &exposure{Whole: whole}
	for _, size := range s {
		e.Most = jobdir.Size{Groups: max(e.Most.Groups, size.Groups), Documents: max(e.Most.Documents, size.Documents), Bytes: max(e.Most.Bytes, size.Bytes)}
	}
	return e
}

// restsOnClustersWord reports whether the run that counts all others was deleted.
func restsOnClustersWord(report *audit.Report) bool {
	return report.AllRuns != nil && !report.AllRuns.Audited
}

// wholeRecount is the one that counts the most runs.
func wholeRecount(report *audit.Report) *audit.Recount {
	if report.AllRuns != nil && report.AllRuns.Audited {
		return report.AllRuns.Recount
	}
	return report.Recount
}

// sharesOf counts all runs of an audited job's documents. With no sizes it counts only groups.
func sharesOf(ctx context.Context, c *client.Client, report *audit.Report, local *jobdir.Job, sizes jobdir.Sizes) (shares, error) {
	all, recount := shares{}, wholeRecount(report)
	if restsOnClustersWord(report) {
		// It tells how many groups and not which, so each owner is taken to have the largest.
		list, err := c.Exposures(ctx, report.Job, 0)
		most := sizes.Bounds()
		for _, e := range list.Exposures {
			all[e.Owner] = most(e.Groups)
		}
		return all, err
	}
	found := make([]jobdir.Size, len(recount.Exposures))
	var adding errgroup.Group
	adding.SetLimit(runtime.GOMAXPROCS(0))
	for i, e := range recount.Exposures {
		found[i].Groups = int64(e.Groups)
		if sizes.Documents != nil {
			groups := recount.GroupsOf(e.Owner)
			adding.Go(func() error {
				found[i] = local.Contents().SizeOf(sizes, groups)
				return nil
			})
		}
	}
	_ = adding.Wait() // None fails.
	for i, e := range recount.Exposures {
		all[e.Owner] = found[i]
	}
	return all, nil
}

// auditedExposure audits a job, and returns the most that any owner could read of it. sizes may be empty.
func auditedExposure(ctx context.Context, c *client.Client, local *jobdir.Job, sizes jobdir.Sizes) (*exposure, error) {
	report, _, err := audit.Job(ctx, c, audit.Known{Job: local.ID(), Manifests: local.Manifests()})
	if err == nil && report.Recount == nil {
		err = errors.New(report.Opinion().Conclusion)
	}
	if err == nil && sizes.Documents == nil {
		sizes, err = local.Contents().Sizes()
	}
	if err != nil {
		return nil, err
	}
	all, err := sharesOf(ctx, c, report, local, sizes)
	return all.largest(sizes.Whole()), err
}

// String writes "30 of 6,046 documents (0.5%) and 1.1 MB of 32 MB (3.4%)".
func (e *exposure) String() string {
	text := fmt.Sprintf("%s of %s (%s)", words.Number(e.Most.Documents), words.Count(e.Whole.Documents, "document"), words.Percent(e.Most.Documents, e.Whole.Documents))
	if e.Whole.Bytes == 0 {
		return text
	}
	return fmt.Sprintf("%s and %s of %s (%s)", text, humanize.Bytes(uint64(e.Most.Bytes)), humanize.Bytes(uint64(e.Whole.Bytes)), words.Percent(e.Most.Bytes, e.Whole.Bytes))
}
