package control

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// given lists what one owner was given of a job's documents, from the latest of their runs that has a record.
func (c *caller) given(ctx context.Context, request api.GivenRequest) (given api.Given, err error) {
	bound, _, err := c.ask(ctx, request.Job, query{})
	if err != nil {
		return given, err
	}
	var runs []directory.Job
	c.directory.inspect(func(state *directory.State) {
		runs, given.Partial = state.Runs(bound.Order.Input()), !state.KnowsEveryRun(bound.Order.Input())
		if e := ownerNamed(state, request.Owner, c.seen); e != 0 {
			given.Enrollments = state.Union(roster.Merge{e})
		}
	})
	if given.Enrollments == nil {
		return given, api.Errorf(api.NotFound, "no owner has the name or number %.140q: ask the operator for it", request.Owner)
	}
	if err := c.checkReaders(ctx, &runs[len(runs)-1]); errors.Is(err, errUnknownCharges) {
		given.Partial = true
	} else if err != nil {
		return given, err
	}
	given.Runs = len(runs)
	for _, run := range slices.Backward(runs) {
		if found, err := c.givenBy(ctx, &run, &given); found || err != nil {
			return given, err
		}
	}
	return given, nil
}

// ownerNamed takes a name before a number, and returns zero for neither.
func ownerNamed(state *directory.State, owner string, seen uint64) ident.Enrollment {
	if ids, err := state.Find(directory.Owner, []string{owner}, seen); err == nil {
		return ident.Enrollment(ids[0])
	}
	if number, err := strconv.ParseUint(owner, 10, 32); err == nil && state.Names([]ident.Enrollment{ident.Enrollment(number)})[0] != "" {
		return ident.Enrollment(number)
	}
	return 0
}

// givenBy fills in the groups as of the end of one run, unless that run has no record of them.
func (c *caller) givenBy(ctx context.Context, run *directory.Job, given *api.Given) (found bool, err error) {
	switch {
	case run.Bound == 0 || run.Bound > c.seen: // It began after this call.
		return false, nil
	case run.Place == directory.Live || run.Place == directory.Archived:
		_, answer, err := c.ask(ctx, run.Order.ID, query{GivenTo: given.Enrollments})
		given.Groups, given.Partial = answer.Groups, given.Partial || job.EndedByRestore(answer.Status.Reason)
		return answer.Status.Stored > 0, err
	}
	under, err := c.keepCharges(ctx, run.Order.Input(), run.Order.ID)
	if errors.Is(err, errUnknownCharges) {
		given.Partial = true
		return false, nil
	} else if err != nil {
		return false, err
	}
	isTheirs := func(e ident.Enrollment) bool {
		_, found := slices.BinarySearch(given.Enrollments, e)
		return found
	}
	var read kernel.ChargeReader
	_, err = c.readCharges(ctx, chargesOf(run.Order.Input(), under), func(part []byte) error {
		read.Next(part, func(group uint32, readers []ident.Enrollment) bool {
			if slices.ContainsFunc(readers, isTheirs) {
				given.Groups = append(given.Groups, group)
			}
			return false
		})
		return nil
	})
	return true, err
}
