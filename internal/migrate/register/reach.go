package register

import (
	"context"
	"maps"
	"slices"

	"capline/internal/ledger/directory"
)

// Reach returns the last version of each life that the store knows to have been saved, though its pieces may be lost. It is never nil.
func (r *Register) Reach(ctx context.Context) ([]uint64, error) {
	last, _, err := r.lives.Load(ctx)
	if err != nil {
		return nil, err
	}
	spans, err := r.spans(ctx, r.all)
	byLife := map[uint32]uint64{directory.LifeOf(last.Reached): last.Reached}
	for _, s := range spans {
		byLife[directory.LifeOf(s.to)] = max(byLife[directory.LifeOf(s.to)], s.to)
	}
	return slices.Sorted(maps.Values(byLife)), err
}
