package cli

import (
	"context"
	"slices"

	"capline/internal/ledger/setup"
	"capline/internal/proto/layout"
)

// moveIfStuck writes the folder of a ledger's next generation, if it is dead and its groups cannot take in a new member.
func (a *clusterCommands) moveIfStuck(ctx context.Context, path string, id layout.NodeID, place, folder string) (stuck bool, _ error) {
	if err := setup.CheckEmpty(folder); err != nil {
		return false, usageErrorf("%w", err)
	}
	config, ledgers, err := a.dialLedgers(ctx, path)
	if err != nil {
		return false, err
	}
	defer ledgers.Close()
	var health layout.Health
	for health = range ledgers.Watch(ctx, electionPatience) {
		if !health.NeedsMove(id) {
			break
		}
	}
	if err := ctx.Err(); err != nil {
		return false, err
	}
	if !health.NeedsMove(id) || !anyAnswers(health) {
		return false, nil
	}
	node, err := health.PlanMove(id, place)
	if err != nil {
		return true, usageErrorf("%w", err)
	}
	if err := health.CheckMove(id, nil); err != nil {
		return true, exitErrorf(exitHeld, "nothing was changed: %w", err)
	}
	if err := setup.WriteJoiner(folder, config, health.Layout, node); err != nil {
		return true, err
	}
	return true, a.emit(map[string]any{"node": node, "folder": folder, "layout": health.Layout}, func(p *page) {
		p.linef("Some of ledger %d's groups have no quorum, so the new one keeps that number. Move %s to its machine, and start it:", id, folder)
		p.linef("")
		showFolders(p, []serverFolder{{"ledger", node.Addr, folder}})
		p.linef("")
		p.linef("Nothing changes until it starts. From then on the old host is shut out. %s", followChange)
	})
}

func anyAnswers(health layout.Health) bool {
	return slices.ContainsFunc(health.Nodes, func(n layout.NodeHealth) bool { return n.Error == "" })
}
