package restore

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
)

// findUnlisted returns the uploads whose lists the way back to an earlier release took out of the store.
// The cluster has served without them since, and a list that is on record and lost would stop its customer's every submit.
func (h *heir) findUnlisted(ctx context.Context, expected directory.Expected) ([]ident.Job, error) {
	missing := map[string]ident.Job{}
	h.directory.Inspect(func(state *directory.State) {
		for _, l := range state.Lists {
			missing[l.Job.String()] = l.Job
		}
	})
	if len(missing) == 0 {
		return nil, nil
	}
	for info, err := range h.Blobs.List(ctx, "archives/sent/"+ident.Hash(h.Vault.Root()).String()) {
		if err != nil {
			return nil, err
		} else if strings.Contains(info.Key, "/heads/") {
			delete(missing, path.Base(info.Key))
		}
	}
	if len(missing) == 0 {
		return nil, nil
	}
	forgotten, err := h.Register.ForgottenLists(ctx, expected)
	return slices.DeleteFunc(slices.Collect(maps.Values(missing)), func(id ident.Job) bool { return !forgotten[id] }), err
}
