package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"unicode"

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

func (c *caller) setTags(ctx context.Context, request api.TagsRequest) (reply api.TagsReply, _ error) {
	give, errGive := tagsOf(request.Give)
	take, errTake := tagsOf(request.Take)
	if err := cmp.Or(errGive, errTake, checkBatch(request.Names, 0)); err != nil {
		return reply, err
	} else if give == take || give.Common(take) != "" {
		return reply, api.Errorf(api.Invalid, "the call must give or take a tag, and cannot do both to one")
	}
	outcome, err := c.directory.Commit(ctx, directory.Command{Tags: &directory.SetTags{By: c.id, Seen: c.seen, Names: request.Names, Give: give, Take: take}}, nil)
	if err != nil {
		return reply, err
	}
	c.Logger.Info("tags set", "by", c.name, "given", give, "taken", take, "names", request.Names)
	c.directory.Inspect(func(state *directory.State) {
		ids, _ := state.Find(directory.Owner, request.Names, c.seen) // The command has just found them.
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

func (c *caller) nameReaders(_ context.Context, request api.ReadersRequest) (readers job.Readers, err error) {
	if readers.Require, err = tagsOf(request.Require); err != nil {
		return readers, err
	} else if len(request.Exclude) > job.MaxExcluded {
		return readers, api.Errorf(api.Invalid, "the job excludes %d owners, and the limit is %d: have the operator give the others a tag, and require that", len(request.Exclude), job.MaxExcluded)
	}
	excluded := make([]ident.Enrollment, len(request.Exclude))
	c.directory.Inspect(func(state *directory.State) {
		err = state.CheckTags(readers.Require)
		for i := 0; err == nil && i < len(excluded); i++ {
			excluded[i], err = ownerNamed(state, request.Exclude[i], c.seen)
			if api.CodeOf(err) == api.NotFound {
				err = api.Errorf(api.Invalid, "no owner has the name or number %.140q: `capline readers WORD` finds owners by a word of their names", request.Exclude[i])
			}
		}
	})
	readers.Exclude = job.EnrollmentsOf(excluded...)
	return readers, err
}

func wordsOf(name string) []string {
	return strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

func (c *caller) findReaders(_ context.Context, search api.ReadersSearch) (found api.ReadersFound, _ error) {
	if search.Words == "" {
		found.Tags = []api.TagCount{}
		c.directory.Inspect(func(state *directory.State) {
			for _, tag := range state.Tags() {
				found.Tags = append(found.Tags, api.TagCount{Tag: tag, Owners: c.Presence.CensusOf(state, job.Readers{Require: job.Tags(tag)}).Seen})
			}
		})
		return found, nil
	}
	wanted := wordsOf(search.Words)
	if len(wanted) == 0 || len(search.Words) > directory.MaxName {
		return found, api.Errorf(api.Invalid, "a search must have a word, and at most %d bytes", directory.MaxName)
	}
	// The names are only copied under the directory's lock, so that a search holds nothing up.
	var names []string
	c.directory.Inspect(func(state *directory.State) {
		accounts := state.Accounts(directory.Owner)
		names = make([]string, len(accounts))
		for i := range accounts {
			names[i] = accounts[i].Name
		}
	})
	found.Owners = []api.FoundOwner{}
	for i, name := range names {
		if own := wordsOf(name); slices.ContainsFunc(wanted, func(word string) bool { return !slices.Contains(own, word) }) {
			continue
		} else if len(found.Owners) == api.MaxFound {
			return api.ReadersFound{}, api.Errorf(api.Invalid, "more than %d owners have %q in their names: add a word, or ask the operator", api.MaxFound, search.Words)
		}
		found.Owners = append(found.Owners, api.FoundOwner{Number: ident.Enrollment(i + 1), Name: name})
	}
	c.directory.Inspect(func(state *directory.State) {
		for i, owner := range found.Owners {
			found.Owners[i].Tags = state.CommonTags(state.MembersOf(owner.Number))
		}
	})
	return found, nil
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

// forbiddenBefore gathers what the runs before a job gave to owners who turned out to be none of their readers.
func (c *caller) forbiddenBefore(ctx context.Context, bound *directory.Job, runs []directory.Job) (found []job.Overrun, _ error) {
	for _, run := range runs {
		if run.Order.EarlierRuns() >= bound.Order.EarlierRuns() || run.Order.Terms.Readers.IsZero() || run.Place != directory.Archived {
			continue
		}
		_, answer, err := c.ask(ctx, run.Order.ID, query{})
		if code := api.CodeOf(err); err != nil && code != api.NotFound && code != api.Damaged {
			return nil, err
		}
		found = append(found, job.Forbidden(answer.Status.Overruns)...)
	}
	return found, nil
}
