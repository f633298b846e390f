package control

import (
	"context"
	"slices"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

func (c *caller) numberAccounts(_ context.Context, request api.NumbersRequest) (numbers []uint32, _ error) {
	role, err := roleOf(request.Role)
	if err == nil {
		err = checkBatch(request.Names, 0)
	}
	if err == nil {
		c.directory.Inspect(func(state *directory.State) { numbers, err = state.Find(role, request.Names, c.seen) })
	}
	return numbers, err
}

// spell checks the names of a request that may have them by number. It returns them all, and the numbers for its command.
// others counts whatever else the request names.
func (c *caller) spell(role directory.Role, names []string, numbered *api.Numbered, others int) (all []string, numbers ident.Set, _ error) {
	if numbered == nil {
		return names, nil, checkBatch(names, others)
	}
	c.directory.Inspect(func(state *directory.State) { all = state.Spelt(role, nil, numbered.Numbers) })
	switch {
	case len(names) > 0 || len(all) == 0:
		return nil, nil, api.Errorf(api.Invalid, "the call must have either names or numbers")
	case api.DigestOf(all) != numbered.Digest:
		return nil, nil, api.Errorf(api.Conflict, "nothing was changed, since the accounts' numbers are not those that were looked up, as after a restore: repeat the call")
	}
	return all, numbered.Numbers, nil
}

// logNames writes a change's line once for each batch of its names, so that no line grows with the fleet.
func (c *caller) logNames(message string, names []string, details ...any) {
	for at := 0; at == 0 || at < len(names); at += api.MaxBatch {
		c.Logger.Info(message, slices.Concat([]any{"by", c.name}, details, []any{"names", names[at:min(at+api.MaxBatch, len(names))]})...)
	}
}
