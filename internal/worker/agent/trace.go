package agent

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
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
			if !grant.Task.IsCombine() && !grant.Kept {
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

func showGrants(hook func(time.Time, ident.Job, []exchange.Grant), asked time.Time, reply *exchange.Reply) {
	for i := 0; hook != nil && i < len(reply.Parts); i++ {
		if grants := slices.DeleteFunc(slices.Clone(reply.Parts[i].Grants), func(g exchange.Grant) bool { return g.Kept }); len(grants) > 0 {
			hook(asked, reply.Parts[i].Job, grants)
		}
	}
}

// A bidLog has the times of a connection's last bids, for the hooks.
type bidLog struct {
	// born is when the machine started, since when the connection did, and earlier the last number of the bids before that.
	born, since time.Time
	earlier     uint64
	last        [3]struct {
		receipt keys.Receipt
		at      time.Time
	}
}

func (b *bidLog) note(sealed []byte, at time.Time) {
	copy(b.last[1:], b.last[:])
	b.last[0].receipt, b.last[0].at = keys.ReceiptOf(sealed), at
}

// askedAt is when the machine sent what an answer is to, given when it sent that shard's open letter.
func (b *bidLog) askedAt(answer *wire.Answer, reply *exchange.Reply, letter time.Time) time.Time {
	if answer.Letter {
		return letter
	}
	receipt, _ := receiptOf(answer.Sealed)
	for _, bid := range b.last {
		if bid.receipt == receipt {
			return bid.at
		}
	}
	if reply.Seq <= b.earlier { // A placer can replay a deal of an earlier connection.
		return b.born
	}
	return b.since
}
