package control

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// hasRecord reports whether a run can be asked. Any other has left at most its charges and its handout.
func hasRecord(run *directory.Job) bool {
	return run.Place == directory.Live || run.Place == directory.Archived
}

// began reports whether a run began before this call.
func (c *caller) began(run *directory.Job) bool { return run.Bound != 0 && run.Bound <= c.seen }

// forbiddenInOtherRuns gathers what the other runs of a job's documents gave to owners who turned out to be none of their readers.
// merged is the version of the last merge. unsure tells that a run whose own record is lost may have more.
func (c *caller) forbiddenInOtherRuns(ctx context.Context, bound *directory.Job, own *job.Status, runs []directory.Job, merged uint64) (found []job.Overrun, unsure bool, _ error) {
	for at, run := range runs {
		var answer finding
		var inferred bool
		var err error
		switch {
		case run.Order.Terms.Readers.IsZero() || !c.began(&run):
		case !hasRecord(&run):
			answer, inferred, err = c.forbiddenInGone(ctx, runs, at)
		case run.Order.ID == bound.Order.ID:
		case run.Place == directory.Live:
			if err = c.directory.AwaitShard(ctx, run.Shard, merged); err != nil {
				break
			}
			fallthrough
		default:
			_, answer, err = c.ask(ctx, run.Order.ID, query{})
		}
		if err != nil && api.CodeOf(err) != api.Damaged {
			return nil, false, unlessDeleted(err)
		}
		cutShort := run.Place == directory.Lost || run.EndUnconfirmed || job.EndedByRestore(answer.Status.Reason) || run.Order.ID == bound.Order.ID && job.EndedByRestore(own.Reason)
		unsure = unsure || (err != nil || inferred && run.Place.Gone()) && mayPrecede(&run, merged) || cutShort && c.hasShutOut(&run)
		found = append(found, foundIn(run.Order.ID, job.Forbidden(answer.Status.Overruns))...)
	}
	return found, unsure, nil
}

// hasShutOut reports whether a merge has made an owner whose reads would be a finding, in the part of a run that a restore has lost.
func (c *caller) hasShutOut(run *directory.Job) (has bool) {
	if readers := run.Order.Terms.Readers; !readers.IsZero() {
		c.directory.Inspect(func(state *directory.State) { has = len(state.ShutOutSince(run, readers, true)) > 0 })
	}
	return has
}

// mayPrecede reports whether a run may have begun before the last merge, without which it has no forbidden reader.
// The register does not keep that order, as directory.State.ShutOutSince says.
func mayPrecede(run *directory.Job, merged uint64) bool {
	return merged > run.Bound || run.Dropped == 0 && merged > 0
}

// foundIn returns a copy of a run's findings in which the forbidden readers name it.
func foundIn(run ident.Job, overruns []job.Overrun) []job.Overrun {
	overruns = slices.Clone(overruns)
	for i := range overruns {
		if overruns[i].Forbidden {
			overruns[i].Runs = []ident.Job{run}
		}
	}
	return overruns
}

// forbiddenInGone looks for a missing handout at each call, since it may have been put back.
func (c *caller) forbiddenInGone(ctx context.Context, runs []directory.Job, at int) (_ finding, inferred bool, _ error) {
	run := &runs[at].Order
	found, err := c.once(ctx, recount{run: run.ID, forbidden: true}, func(ctx context.Context) (f finding, _ error) {
		h, err := c.handoutOf(ctx, &runs[at])
		if err == nil {
			f.Status.Overruns = h.Forbidden
		}
		return f, err
	})
	if inferred = isLostRecord(err); inferred {
		found, err = c.once(ctx, recount{run: run.ID, forbidden: true, inferred: true}, func(ctx context.Context) (f finding, _ error) {
			h, _, err := c.inferHandout(ctx, runs, at, nil)
			f.Status.Overruns = h.Forbidden
			return f, err
		})
	}
	return found, inferred, err
}

func isLostRecord(err error) bool {
	return errors.Is(err, archive.ErrUnknownCharges) || api.CodeOf(err) == api.Damaged
}

// handoutOf returns, as of today's merges, what a run with no record gave out.
func (c *caller) handoutOf(ctx context.Context, gone *directory.Job) (*archive.Handout, error) {
	run := &gone.Order
	h, err := c.Archives.ReadHandout(ctx, run)
	if err != nil {
		return nil, c.unlessOvertaken(ctx, gone, err)
	}
	var merges []roster.Merge
	var tags job.MergeTags
	c.directory.Inspect(func(state *directory.State) {
		merges = state.RegisterMerges(0)
		tags = state.TagsOfMerges(merges, func(j *directory.Job) bool { return j.Order.ID == run.ID })
	})
	h.CatchUp(run, merges, tags)
	return h, nil
}

// inferHandout is for a run that left none. It takes what the charges gained between the nearest runs that have records.
// That may be the work of several runs, so it answers by the terms of the first, which bind them all.
// It has only the grants to owners who are shut out and to the wanted enrollments, and none of a group that they had before.
func (c *caller) inferHandout(ctx context.Context, runs []directory.Job, at int, wanted []ident.Enrollment) (*archive.Handout, job.Readers, error) {
	for at > 0 && !hasRecord(&runs[at-1]) {
		at--
	}
	h, readers := new(archive.Handout), runs[at].Order.Terms.Readers
	var shutOut [][]ident.Enrollment
	c.directory.Inspect(func(state *directory.State) {
		for owner := range state.ShutOutSince(&runs[at], readers, false) {
			shutOut = append(shutOut, state.Union(roster.Merge{owner}))
		}
	})
	if wanted = slices.Sorted(slices.Values(append(slices.Concat(shutOut...), wanted...))); len(wanted) == 0 {
		return h, readers, nil
	}
	before, err := c.grantsByLatest(ctx, runs[:at], wanted)
	if err == nil {
		h.Grants, err = c.grantsBeforeNextRecord(ctx, runs[at:], wanted)
	}
	for e, groups := range h.Grants {
		earlier := before.To([]ident.Enrollment{e})
		h.Grants[e] = slices.DeleteFunc(groups, func(group uint32) bool { return isAmong(earlier, group) })
	}
	slices.SortFunc(shutOut, func(a, b []ident.Enrollment) int { return cmp.Compare(a[0], b[0]) })
	for _, members := range shutOut {
		if found, is := readers.Judge(members, "", nil, h.Grants.To); is {
			h.Forbidden = append(h.Forbidden, found)
		}
	}
	return h, readers, err
}

// grantsBeforeNextRecord returns what the first of some runs that has a record inherited, or else the charges that they left.
func (c *caller) grantsBeforeNextRecord(ctx context.Context, runs []directory.Job, to []ident.Enrollment) (archive.Grants, error) {
	for _, run := range runs {
		if hasRecord(&run) && c.began(&run) {
			if _, answer, err := c.ask(ctx, run.Order.ID, query{GivenTo: to, Inherited: true}); err != nil || answer.Status.Stored > 0 {
				return answer.Grants, err
			}
		}
	}
	left, err := c.grantsByLatest(ctx, runs, to)
	return left.Grants, err
}
