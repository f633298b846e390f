package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/customer/audit"
	"capline/internal/customer/intake"
)

// An exposure is the most that any one owner may read, or could read, of a job's input.
type exposure struct {
	Most  client.Size `json:"most"`
	Whole client.Size `json:"of"`
}

func sizesOf(in *intake.Input) (sizes client.Sizes) {
	for group := range in.Groups {
		sizes.Add(in.GroupSize(group))
	}
	return sizes
}

// worstExposure is that of an owner who draws the largest groups.
func worstExposure(sizes client.Sizes, groups uint32) *exposure {
	return &exposure{sizes.Most(groups), sizes.Whole()}
}

// actualExposure has the most groups, the most documents and the most bytes that any owner could read.
func actualExposure(local *client.Job, sizes client.Sizes, recount *audit.Recount) *exposure {
	e := &exposure{Whole: sizes.Whole()}
	for _, owner := range recount.Exposures {
		_, groups := recount.GivenTo(owner.Owner)
		size := local.SizeOf(sizes, groups)
		e.Most = client.Size{Groups: max(e.Most.Groups, size.Groups), Documents: max(e.Most.Documents, size.Documents), Bytes: max(e.Most.Bytes, size.Bytes)}
	}
	return e
}

// auditedExposure is actualExposure for a job that has not been audited yet. sizes may be empty.
func auditedExposure(ctx context.Context, c *client.Client, local *client.Job, sizes client.Sizes) (*exposure, error) {
	report, _, err := audit.Job(ctx, c, audit.Known{Job: local.ID(), Manifests: local.Manifests()})
	if err == nil && report.Recount == nil {
		err = errors.New(report.Opinion().Conclusion)
	}
	if err == nil && sizes.Documents == nil {
		sizes, err = local.Sizes()
	}
	if err != nil {
		return nil, err
	}
	return actualExposure(local, sizes, report.Recount), nil
}

// String writes "30 of 6,046 documents (0.5%) and 1.1 MB of 32 MB (3.4%)".
func (e *exposure) String() string {
	text := fmt.Sprintf("%s of %s (%s)", words.Number(e.Most.Documents), words.Count(e.Whole.Documents, "document"), words.Percent(e.Most.Documents, e.Whole.Documents))
	if e.Whole.Bytes == 0 {
		return text
	}
	return fmt.Sprintf("%s and %s of %s (%s)", text, humanize.Bytes(uint64(e.Most.Bytes)), humanize.Bytes(uint64(e.Whole.Bytes)), words.Percent(e.Most.Bytes, e.Whole.Bytes))
}
