package archive

import (
	"context"
	"slices"

	"capline/internal/base/headway"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/migrate"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// An archive is never rewritten, so each load takes the merges that came after it. A ledger fetches those once, for all jobs.
// What they mean for the tags that a job requires is that job's own, and is fetched for it alone.

// A page of merges has about so many bytes, and one of their tags takes the directory about 2 ms.
const mergePageBytes, tagPageEffort = 1 << 20, 1 << 19

// A mergeList is the first so many of the directory's merges, in the register's order. It never changes.
type mergeList []roster.Merge

// A mergePage has merges from a number on, and counts them all.
type mergePage struct {
	Merges []roster.Merge
	Total  int
}

// A tagQuery asks whether the merges from one number to another leave their owners the tags that a run requires.
type tagQuery struct {
	Run      ident.Job
	Required job.Tags
	From, To int
}

var (
	mergesRPC    = rpc.Path[int, mergePage]("/v1/control/merge-page")
	mergeTagsRPC = rpc.Path[tagQuery, []bool]("/v1/control/merge-tags")
)

func (s *Store) serveMerges(ctx context.Context, from int) (page mergePage, err error) {
	err = s.withMerges(ctx, func(_ *directory.State, all []roster.Merge) {
		page = mergePage{directory.MergesWithin(all[max(0, min(from, len(all))):], mergePageBytes), len(all)}
	})
	return page, err
}

func (s *Store) serveMergeTags(ctx context.Context, q tagQuery) (meet []bool, err error) {
	err = s.withMerges(ctx, func(state *directory.State, all []roster.Merge) {
		if 0 <= q.From && q.From < q.To && q.To <= len(all) {
			meet = state.MeetRequirement(all[q.From:q.To], q.Run, q.Required, tagPageEffort)
		}
	})
	if err == nil && len(meet) == 0 {
		err = api.Errorf(api.Unavailable, "the directory lacks merges %d to %d, which this ledger was told of", q.From, q.To)
	}
	return meet, err
}

func (s *Store) withMerges(ctx context.Context, read func(*directory.State, []roster.Merge)) error {
	d, err := s.Directory.Leading()
	var closed bool
	if err == nil {
		err = d.Barrier(ctx, func(state *directory.State) {
			if closed = state.Closed(); !closed {
				read(state, state.RegisterMerges(0))
			}
		})
	}
	if err == nil && closed {
		return d.ErrClosed() // Their order is not settled, and the caller keeps what it is told.
	}
	return err
}

// mergesUpTo returns the directory's merges. It asks for the latest if it has fewer than count, and keeps each page for a repeat.
func (s *Store) mergesUpTo(ctx context.Context, count int) (known mergeList, _ error) {
	if cached := s.knownMerges.Load(); cached != nil {
		known = *cached
	}
	for len(known) < count {
		page, err := mergesRPC.Call(ctx, s.Mesh, layout.Directory, len(known))
		if err != nil {
			return nil, err
		}
		known, count = slices.Concat(known, page.Merges), page.Total
		s.knownMerges.Store(new(known))
		if len(known) < count {
			headway.Note(ctx)
		}
	}
	return known, nil
}

// tagsFor returns the tags by which a run judges the merges from a number on.
func (s *Store) tagsFor(ctx context.Context, run *job.Order, merges mergeList, from int) (tags job.MergeTags, _ error) {
	q := tagQuery{run.ID, run.Terms.Readers.Require, from, len(merges)}
	for q.Required != "" && q.From < q.To {
		meet, err := mergeTagsRPC.Call(ctx, s.Mesh, layout.Directory, q)
		if err != nil {
			return nil, err
		}
		for _, meets := range meet {
			if meets {
				tags.Set(merges[q.From], q.Required)
			}
			q.From++
		}
		if q.From < q.To {
			headway.Note(ctx)
		}
	}
	return tags, nil
}

// catchUp returns a loaded job after those of the merges that are news to it.
func (s *Store) catchUp(ctx context.Context, get source, archive *directory.Archive, j *kernel.Job, merges mergeList) (*kernel.Job, error) {
	own, from := j.Merges(), 0
	for from < min(len(own), len(merges)) && slices.Equal(own[from], merges[from]) {
		from++
	}
	if from == len(merges) {
		return j, nil
	}
	if !migrate.CanCatchUp(j) {
		if !lacksAny(j, merges[from:]) {
			return j, nil
		}
		return s.decodeJob(ctx, get, archive, merges) // Those releases had no tags.
	}
	tags, err := s.tagsFor(ctx, j.Order(), merges, from)
	if err == nil {
		j.CatchUp(merges[from:], tags)
	}
	return j, err
}

// lacksAny does not go by their number, since the job may have a merge that a restore has lost.
func lacksAny(j *kernel.Job, merges []roster.Merge) bool {
	var seen roster.Roster
	for _, merge := range j.Merges() {
		seen.Merge(merge)
	}
	return slices.ContainsFunc(merges, func(merge roster.Merge) bool { return !seen.Implies(merge) })
}
