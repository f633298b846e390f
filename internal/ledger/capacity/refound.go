package capacity

import (
	"maps"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/proto/layout"
)

// CheckRefounding refuses new ledgers that would each have more jobs than any had before, and more than fit their memory.
// If that is zero, they are taken to be like the smallest that the directory has recorded.
func CheckRefounding(state *directory.State, next layout.Layout, memory int64) error {
	if recorded := slices.Collect(maps.Values(state.LedgersMemory())); memory == 0 && len(recorded) > 0 {
		memory = slices.Min(recorded)
	}
	r := New(Config{Memory: memory})
	var most int64
	for _, before := range r.promised(state, state.Layout()) {
		most = max(most, before.sum)
	}
	after := r.promised(state, next)
	for _, node := range next.Nodes {
		r.memory[node.ID] = memory
		if err := r.overfills(node.ID, after[node.ID]); err != nil && after[node.ID].sum > most {
			return err
		}
	}
	return nil
}
