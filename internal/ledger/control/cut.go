package control

import (
	"cmp"
	"context"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

// cut counts the machines of the owners who were seen in the last day.
func (c *caller) cut(_ context.Context, terms job.Terms) (cut job.Cut, _ error) {
	if err := terms.Validate(); err != nil {
		return nil, api.Errorf(api.Invalid, "%v", err)
	}
	c.directory.Inspect(func(state *directory.State) {
		rule, machines := state.SlicingRule(), 0
		if terms.Groups/rule.Groups < 2 { // So a small job costs no pass over the fleet.
			return
		}
		for _, m := range state.Machines() {
			if !m.Vacant() && m.Standing == directory.Active && state.Seen(m.Enrollment) {
				machines++
			}
		}
		cut = rule.Cut(terms, machines, len(state.Layout().ReadyShards()))
	})
	return cut, nil
}

func (c *caller) setSlicing(ctx context.Context, change api.Slicing) (rule api.Slicing, err error) {
	read := func(state *directory.State, _ directory.Outcome) { rule = api.Slicing(state.SlicingRule()) }
	if cmp.Or(change.Groups, change.Machines) == 0 {
		c.directory.Inspect(func(state *directory.State) { read(state, directory.Outcome{}) })
		return rule, nil
	}
	_, err = c.directory.Commit(ctx, directory.Command{Slicing: (*directory.Slicing)(&change)}, read)
	return rule, err
}
