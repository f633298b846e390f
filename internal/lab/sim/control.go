package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
	"capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

const (
	pollWait    = 500 * time.Millisecond
	pollTimeout = time.Second
)

// A control stands in for the directory's side of control.Server, on one boot of one node.
type control struct {
	*world
	node  replica.NodeID
	state *directory.State
	// waiting holds checks to make after each entry. One that returns true is dropped.
	waiting []func() bool
}

// commit runs then right after the commands apply, and never if they fail. With no commands it is a barrier.
func (c *control) commit(then func([]directory.Outcome), commands ...directory.Command) {
	c.OnNode(c.node, 0, func() {
		if c.stopped {
			return
		}
		c.directory.Propose(c.node, directory.Encode(commands...), func(applied replica.Applied[[]directory.Outcome], err error) {
			if err == nil {
				c.waiting = slices.DeleteFunc(c.waiting, func(over func() bool) bool { return over() })
				then(applied.Outcome())
			}
		})
	})
}

// await runs then once the local state has reached a condition, or after pollWait.
func (c *control) await(reached func() bool, then func(reached bool)) {
	over := false
	end := func() {
		if !over {
			over = true
			then(reached())
		}
	}
	if reached() {
		end()
		return
	}
	c.OnNode(c.node, pollWait, end)
	c.waiting = append(c.waiting, func() bool {
		if reached() {
			c.OnNode(c.node, 0, end)
		}
		return over
	})
}

// servePoll notes how far a shard has come, and answers with what followed.
func (c *control) servePoll(poll directory.Progress, reply func(feed.Update)) {
	progress := directory.Command{Progress: &poll}
	wait := func([]directory.Outcome) {
		c.await(func() bool { return c.state.LastPressing() > poll.Version }, func(bool) {
			c.commit(func(outcomes []directory.Outcome) {
				check(outcomes[0].Err)
				reply(c.state.Update(poll.Shard, poll.Version))
			}, progress)
		})
	}
	if c.state.Following().Has(poll.Shard, min(poll.Version, c.state.LastPressing())) {
		wait(nil)
	} else {
		c.commit(wait, progress)
	}
}

// A follower is the shard's side of the feed.
type follower struct {
	// round numbers the polls. Unlike the real follower, this one also proposes the answers to those it gave up on.
	round    int
	deadline time.Duration
	archived map[ident.Job]time.Duration
}

func (g *gate) keepFollowing() {
	if g.Now() >= g.follower.deadline {
		g.sync(nil)
	}
}

// sync commits news, if there is any, and then polls for more.
func (g *gate) sync(steps []byte) {
	f := &g.follower
	f.round++
	f.deadline = g.Now() + pollTimeout
	round := f.round
	g.do(steps, func(state *shard.State) {
		if round != f.round || g.Now() < g.shard.deafUntil {
			return
		}
		g.archiveEnded()
		poll := directory.Progress{Shard: g.shard.id, Version: state.Version()}
		g.directory.reach(g.world, func(c *control) {
			c.servePoll(poll, func(update feed.Update) { g.travel(func() { g.hear(&update) }) })
		})
	})
}

func (g *gate) hear(update *feed.Update) {
	g.OnNode(g.node, 0, func() {
		if g.shard.servers[g.node] == g && g.Now() >= g.shard.deafUntil {
			g.sync(shard.AppendSync(nil, update))
		}
	})
}

// stallFeed cuts one shard off from the directory, while machines still reach it.
func (w *world) stallFeed() {
	if s := pick(w, w.shards); !w.calm {
		s.deafUntil = w.Now() + w.upTo(4*time.Second)
		w.note("stall the feed", "shard", s.id, "until", s.deafUntil)
	}
}

// archiveEnded stores the shard's ended jobs, and has the directory record that.
func (g *gate) archiveEnded() {
	f := &g.follower
	if f.archived == nil {
		f.archived = map[ident.Job]time.Duration{}
	}
	for _, j := range g.state.Jobs() {
		id := j.Order().ID
		if !j.Ended() || g.Now() < f.archived[id] || g.chance(0.5) {
			continue
		}
		f.archived[id] = g.Now() + 2*pollTimeout
		archive := directory.Archive{Job: id, Key: fmt.Sprint(len(g.archives)), Merges: g.state.MergeCount()}
		g.archives[archive.Key] = capture(j.Snapshot())
		g.directory.reach(g.world, func(c *control) {
			c.commit(func([]directory.Outcome) {}, directory.Command{Archive: &archive})
		})
	}
}

// ask commits steps for a job and reads it, wherever it is. The caller must have just committed an entry.
func (c *control) ask(id ident.Job, steps []byte, read func(*job.Job)) {
	bound, exists := c.state.Job(id)
	switch {
	case !exists:
		c.Failf("one result: job %v was confirmed, and the directory does not know it", id)
	case bound.Archive != nil:
		c.note("read an archive", "job", id)
		read(must.Get(job.LoadArchive(bytes.NewReader(c.archives[bound.Archive.Key]), c.state.Merges())))
	default:
		c.await(func() bool { return c.state.Following().Has(bound.Shard, bound.Bound) }, func(opened bool) {
			if opened {
				c.shards[bound.Shard-1].reach(c.world, func(g *gate) { g.query(id, steps, read) })
			}
		})
	}
}

func (g *gate) query(id ident.Job, steps []byte, read func(*job.Job)) {
	g.do(steps, func(state *shard.State) {
		if j := state.Job(id); j != nil {
			read(j)
			return
		}
		g.directory.reach(g.world, func(c *control) {
			c.commit(func([]directory.Outcome) {
				if bound, _ := c.state.Job(id); bound.Place == directory.Live {
					c.Failf("one result: shard %d should hold job %v, and does not", bound.Shard, id)
				}
			})
		})
	})
}
