package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/presence"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func tagsOf(list []string) (job.Tags, error) {
	tags, err := job.TagsOf(list...)
	if err != nil {
		return "", api.Errorf(api.Invalid, "%v", err)
	} else if n := len(tags.List()); n > job.MaxTags {
		return "", api.Errorf(api.Invalid, "the call has %d tags, and the limit is %d", n, job.MaxTags)
	}
	return tags, nil
}

// askEndsWithin is the longest that a shard which does not answer can put off the taking of a tag.
const askEndsWithin = time.Second

// endedRequiring lists the jobs that require any of some tags and have ended, which the directory hears only once they are archived.
// One whose shard does not answer counts as running.
func (c *caller) endedRequiring(ctx context.Context, tags job.Tags) []ident.Job {
	var jobs []ident.Job
	c.directory.Inspect(func(state *directory.State) { jobs = state.Requiring(tags) })
	asking, cancel := context.WithTimeout(ctx, askEndsWithin)
	defer cancel()
	ended, _ := eachJob(ctx, jobs, func(_ context.Context, id ident.Job) ([]ident.Job, error) {
		if _, found, err := c.ask(asking, id, query{}); err == nil && found.Status.State.Ended() {
			return []ident.Job{id}, nil
		}
		return nil, nil
	})
	return slices.Concat(ended...)
}

func (c *caller) setTags(ctx context.Context, request api.TagsRequest) (reply api.TagsReply, _ error) {
	give, errGive := tagsOf(request.Give)
	take, errTake := tagsOf(request.Take)
	names, numbers, errNames := c.spell(directory.Owner, request.Names, request.Numbered, 0)
	if err := cmp.Or(errGive, errTake, errNames); err != nil {
		return reply, err
	} else if give == take || give.Common(take) != "" {
		return reply, api.Errorf(api.Invalid, "the call must give or take a tag, and cannot do both to one")
	}
	command := directory.SetTags{By: c.id, Seen: c.seen, Names: request.Names, Numbered: numbers, Give: give, Take: take, Dated: true, Ended: c.endedRequiring(ctx, take)}
	outcome, err := c.directory.Commit(ctx, directory.Command{Tags: &command}, nil)
	if err != nil {
		return reply, err
	}
	c.logNames("tags set", names, "given", give, "taken", take)
	c.directory.Inspect(func(state *directory.State) {
		ids, _ := state.Find(directory.Owner, names, c.seen) // The command has just found them.
		var named roster.Merge
		for _, id := range ids {
			named = append(named, ident.Enrollment(id))
		}
		reply.Lacking = state.Names(slices.DeleteFunc(state.Union(named), func(e ident.Enrollment) bool {
			return state.Account(directory.Owner, uint32(e)).Tags.HasAll(give)
		}))
	})
	return reply, c.awaitInForce(ctx, outcome.Version, directory.Owner)
}

func (c *caller) knowTags(_ context.Context, list []string) (_ api.None, err error) {
	tags, err := tagsOf(list)
	if err == nil {
		c.directory.Inspect(func(state *directory.State) { err = state.CheckEverHeld(tags) })
	}
	return api.None{}, err
}

func (c *caller) nameReaders(_ context.Context, request api.ReadersRequest) (readers job.Readers, err error) {
	readers.Require, err = tagsOf(request.Require)
	if err != nil {
		return readers, err
	} else if len(request.Exclude) > job.MaxExcluded {
		return readers, api.Errorf(api.Invalid, "the job excludes %d owners, and the limit is %d: have the operator give the others a tag, and require that", len(request.Exclude), job.MaxExcluded)
	}
	excluded := make([]ident.Enrollment, len(request.Exclude))
	c.inspectNumbers(func(n numbering) {
		err = n.state.CheckTags(readers.Require)
		for i := 0; err == nil && i < len(excluded); i++ {
			excluded[i], err = n.excluded(request.Exclude[i], c.seen)
		}
	})
	readers.Exclude = job.EnrollmentsOf(excluded...)
	return readers, err
}

func (c *caller) listTags(context.Context, api.None) (api.TagList, error) {
	list := api.TagList{Tags: []api.TagCount{}}
	c.directory.Inspect(func(state *directory.State) {
		for _, tag := range state.Tags() {
			list.Tags = append(list.Tags, api.TagCount{Tag: tag, Owners: c.Presence.CensusOf(state, job.Readers{Require: job.Tags(tag)}).Seen})
		}
	})
	return list, nil
}

func (c *caller) checkKnown(readers job.Readers) (err error) {
	if !readers.IsZero() {
		c.directory.Inspect(func(state *directory.State) { err = state.CheckReaders(readers) })
	}
	return err
}

// ownersFor counts those who may read a job, and says which of them its plan leaves out. shutOut counts the others seen in the last day.
func (c *caller) ownersFor(terms job.Terms, inputBytes uint64) (owners presence.Census, left presence.Unfit, shutOut int) {
	left = c.Presence.UnfitFor(c.directory, terms, inputBytes)
	c.directory.Inspect(func(state *directory.State) {
		owners = c.Presence.CensusOf(state, terms.Readers)
		shutOut = c.Presence.Census(state).Seen - owners.Seen
		if !terms.Readers.IsZero() {
			left.Outdated = maps.Clone(left.Outdated)
			maps.DeleteFunc(left.Outdated, func(e ident.Enrollment, _ bool) bool { return !state.MayRead(terms.Readers, e) })
		}
	})
	return owners, left, shutOut
}
