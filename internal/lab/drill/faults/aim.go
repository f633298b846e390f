package faults

import (
	"context"
	"fmt"
	"slices"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

const (
	// surveyTimeout keeps a paused ledger from delaying the next fault for long.
	surveyTimeout = 300 * time.Millisecond
	surveyEvery   = 500 * time.Millisecond
)

type leadership struct {
	node layout.NodeID
	term uint64
}

// FollowLeaders notes who leads each shard until ctx ends, if any event aims by that. A fault may come
// when a shard has no leader, and then hits the one that led last.
func (in *Injector) FollowLeaders(ctx context.Context) {
	wanted := slices.ContainsFunc(in.events, func(e scenario.Event) bool { return e.Target.GoesByLeader() })
	for ; wanted; wanted = sleep.For(ctx, surveyEvery) {
		in.survey(ctx)
	}
}

func (in *Injector) survey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	health := in.cluster.Health(ctx)
	in.mu.Lock()
	defer in.mu.Unlock()
	if health.Layout.Version > in.layout.Version {
		in.layout = health.Layout
	}
	for _, node := range health.Nodes {
		for _, replica := range node.Replicas {
			if replica.Leading && replica.Term >= in.leaders[replica.Group].term {
				in.leaders[replica.Group] = leadership{node.ID, replica.Term}
			}
		}
	}
}

func (in *Injector) awaitLeader(ctx context.Context, shard ident.Shard) error {
	for {
		in.survey(ctx)
		in.mu.Lock()
		known := in.leaders[shard].node != 0 && int(shard) < len(in.layout.Groups)
		in.mu.Unlock()
		if known {
			return nil
		}
		if !sleep.For(ctx, surveyEvery) {
			return fmt.Errorf("%s never had a leader: %w", layout.GroupName(shard), ctx.Err())
		}
	}
}

func (in *Injector) aim(target scenario.Target, shard ident.Shard, dice *scenario.Dice) []*server {
	leader := in.leaders[shard].node
	switch target {
	case scenario.Leader:
		return in.serversOf(in.cluster.Ledger(leader))
	case scenario.Follower:
		var followers []*localcluster.Process
		for _, node := range in.layout.Groups[shard].Members {
			if node != leader {
				followers = append(followers, in.cluster.Ledger(node))
			}
		}
		return oneOf(in.serversOf(followers...), dice)
	case scenario.Zone:
		zone := in.cluster.Ledger(leader).Zone
		return in.serversOf(slices.DeleteFunc(in.cluster.Processes(), func(p *localcluster.Process) bool { return p.Zone != zone })...)
	case scenario.AllLedgers:
		return in.serversOf(in.cluster.Ledgers...)
	case scenario.OnePlacer:
		return oneOf(in.serversOf(in.cluster.Placers...), dice)
	}
	return in.serversOf(in.cluster.Placers...)
}

func (in *Injector) serversOf(processes ...*localcluster.Process) []*server {
	servers := make([]*server, len(processes))
	for i, p := range processes {
		servers[i] = in.servers[p]
	}
	return servers
}

// oneOf prefers a server with no fault in force, since hitting a dead one would test nothing.
func oneOf(servers []*server, dice *scenario.Dice) []*server {
	if sound := slices.DeleteFunc(slices.Clone(servers), func(s *server) bool { return s.kills+s.pauses+s.cuts+s.starvations > 0 }); len(sound) > 0 {
		servers = sound
	}
	return []*server{servers[dice.Uint64()%uint64(len(servers))]}
}
