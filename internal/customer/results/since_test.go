package results

import (
	"errors"
	"slices"
	"testing"

	"capline/internal/proto/ident"
)

func TestNewRowsComeOnceEachInBatchesWhoseIDsAreBounded(t *testing.T) {
	const groups, idsEach = 30_000, 50
	all := make([]SealedResult, groups)
	for i := range all {
		all[i].Task = ident.GroupTask(uint32(i))
	}
	for _, perPage := range []int{7, groups} {
		pages := func(yield func([]SealedResult, error) bool) {
			slices.Chunk(all, perPage)(func(page []SealedResult) bool { return yield(page, nil) })
		}
		var shown []SealedResult
		err := inBatches(pages, idsEach, func(batch []SealedResult) error {
			if shown = append(shown, batch...); len(batch)*idsEach*idBytes > idsAtOnce {
				t.Errorf("a batch has %d IDs", len(batch)*idsEach)
			}
			return nil
		})
		if err != nil || !slices.EqualFunc(shown, all, func(a, b SealedResult) bool { return a.Task == b.Task }) {
			t.Errorf("pages of %d gave %d results: %v", perPage, len(shown), err)
		}
		full, calls := errors.New("the disk is full"), 0
		if err := inBatches(pages, idsEach, func([]SealedResult) error { calls++; return full }); !errors.Is(err, full) || calls != 1 {
			t.Errorf("%d calls that failed gave %v", calls, err)
		}
	}
}
