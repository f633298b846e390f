package results

import (
	"context"
	"iter"
	"slices"

	"capline/internal/customer/jobdir"
)

// eachOutcomeAhead is eachOutcome, but works the outcomes out on a goroutine of its own, since visit may take as long.
func (rd *Reader) eachOutcomeAhead(ctx context.Context, j *jobdir.Job, groups iter.Seq2[jobdir.Group, error], visit func(outcome) error) error {
	const pageBytes, rowBytes, usualOutcomes = 256 << 10, 256, 1 << 10
	pages := ahead(ctx, func(ctx context.Context, yield func([]outcome, error) bool) {
		var page []outcome
		size, isWanted := 0, true
		err := rd.eachOutcome(ctx, j, groups, func(o outcome) error {
			o.IDs = slices.Clone(o.IDs) // groups reuses them.
			page, size = append(page, o), size+len(o.combined)
			for _, r := range o.rows {
				size += rowBytes + longBytes(r.Fields)
			}
			if size < pageBytes {
				return nil
			}
			if isWanted = yield(page, nil); !isWanted {
				return errEnough
			}
			page, size = make([]outcome, 0, min(len(page), usualOutcomes)), 0
			return nil
		})
		if isWanted {
			yield(page, err)
		}
	})
	for page, failure := range pages {
		for _, o := range page {
			if err := visit(o); err != nil {
				return err
			}
		}
		if failure != nil {
			return failure
		}
	}
	return nil
}
