package agent

import (
	"context"
	"log/slog"

	"capline/internal/proto/exchange"
	"capline/internal/proto/wire"
)

// logGrants gives a volunteer its own record of which groups it could read, to hold against the cluster's.
func (a *Agent) logGrants(reply *exchange.Reply) {
	if !a.log.Enabled(context.Background(), slog.LevelDebug) {
		return
	}
	for _, part := range reply.Parts {
		var groups []uint32
		for _, grant := range part.Grants {
			if !grant.Task.IsCombine() {
				groups = append(groups, grant.Task.Index())
			}
			for _, input := range grant.Inputs {
				groups = append(groups, input.Group)
			}
		}
		a.log.Debug("given keys", "job", part.Job, "input", part.Input, "groups", groups)
	}
}

func (a *Agent) countMessages(frames wire.Batch) {
	if hook := a.config.Hooks.Messages; hook != nil && len(frames) > 0 {
		count := 0
		for range frames.All() {
			count++
		}
		hook(count)
	}
}
