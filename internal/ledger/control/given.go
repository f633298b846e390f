package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"capline/internal/kernel/roster"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// given lists what one owner was given of a job's documents, from the latest of their runs that has a record.
func (c *caller) given(ctx context.Context, request api.GivenRequest) (given api.Given, err error) {
	if err := c.checkPass(ctx, request.Pass); err != nil {
		return given, err
	}
	all, err := c.slicesOf(request.Job)
	if err != nil {
		return given, err
	}
	own, err := eachSlice(ctx, all, func(ctx context.Context, slice *directory.Job) (finding, error) {
		return c.askOnce(ctx, slice, query{})
	})
	if err != nil {
		return given, err
	}
	var enrollments []ident.Enrollment
	c.directory.Inspect(func(state *directory.State) {
		var e ident.Enrollment
		if e, err = ownerNamed(state, request.Owner, c.seen); err == nil {
			enrollments = state.Union(roster.Merge{e})
		}
	})
	if err != nil {
		return given, err
	}
	given, err = c.givenOfWhole(ctx, all, enrollments)
	given.Cap = all.join(func(i int) job.Status { return own[i].Status }).CapInForce()
	return given, err
}

// givenOfWhole returns all of that but the cap, for an owner's enrollments in order.
func (c *caller) givenOfWhole(ctx context.Context, all sliced, enrollments []ident.Enrollment) (api.Given, error) {
	parts, err := eachSlice(ctx, all, func(ctx context.Context, slice *directory.Job) (api.Given, error) {
		return c.givenOfSlice(ctx, slice, enrollments)
	})
	given := api.Given{Enrollments: enrollments, Runs: parts[0].Runs}
	for i, part := range parts {
		given.Groups, given.Partial = append(given.Groups, inWhole(all[i].Order.Slice, part.Groups)...), given.Partial || part.Partial
	}
	return given, err
}

func (c *caller) givenOfSlice(ctx context.Context, slice *directory.Job, enrollments []ident.Enrollment) (given api.Given, _ error) {
	var runs []directory.Job
	c.directory.Inspect(func(state *directory.State) {
		runs, given.Partial = state.Runs(slice.Order.Input()), !state.KnowsEveryRun(slice.Order.Input())
	})
	if err := c.checkReaders(ctx, &runs[len(runs)-1]); errors.Is(err, archive.ErrUnknownCharges) {
		given.Partial = true
	} else if err != nil {
		return given, err
	}
	latest, err := c.grantsByLatest(ctx, runs, enrollments)
	given.Runs, given.Groups, given.Partial = len(runs), latest.To(enrollments), given.Partial || latest.partial
	return given, err
}

// granted is what some enrollments got. partial tells that the cluster has lost part of the record.
type granted struct {
	archive.Grants
	partial bool
}

func isAmong[T cmp.Ordered](sorted []T, item T) bool {
	_, found := slices.BinarySearch(sorted, item)
	return found
}

// grantsByLatest returns what some enrollments, in order, had got by the last of some runs that has a record of that.
func (c *caller) grantsByLatest(ctx context.Context, runs []directory.Job, to []ident.Enrollment) (given granted, _ error) {
	for _, run := range slices.Backward(runs) {
		if found, err := c.givenBy(ctx, &run, to, &given); found || err != nil {
			return given, unlessDeleted(err)
		}
	}
	return given, nil
}

// ownerNamed refuses text that is one owner's name and another's number.
func ownerNamed(state *directory.State, owner string, seen uint64) (ident.Enrollment, error) {
	var named, numbered ident.Enrollment
	digits, isNumber := strings.CutPrefix(owner, api.OwnerNumber)
	if number, ok := api.ParseNumber(digits); ok {
		e := ident.Enrollment(number.Value)
		if state.Names([]ident.Enrollment{e})[0] != "" && (number.Check == "" || number.Check == ownerCheck(state, e)) {
			numbered = e
		}
	}
	// A customer has no list to copy a name from, and cannot see how its accents are encoded.
	for _, name := range []string{owner, norm.NFC.String(owner), norm.NFD.String(owner)} {
		if ids, err := state.Find(directory.Owner, []string{name}, seen); err == nil && (!isNumber || numbered == 0) {
			named = cmp.Or(named, ident.Enrollment(ids[0]))
		}
	}
	switch {
	case named == 0 && numbered == 0:
		return 0, api.Errorf(api.NotFound, "no owner has the name or number %.140q: ask the operator for it", owner)
	case named != 0 && numbered != 0 && state.OwnerOf(named) != state.OwnerOf(numbered):
		return 0, api.Errorf(api.Invalid, "%q is one owner's name and another's number: write %s%d for the owner of that name, or %[2]s%[4]d for the other",
			owner, api.OwnerNumber, named, numbered)
	}
	return cmp.Or(named, numbered), nil
}

// givenBy fills in the groups as of the end of one run, unless that run has no record of them.
func (c *caller) givenBy(ctx context.Context, run *directory.Job, to []ident.Enrollment, given *granted) (found bool, err error) {
	switch {
	case !c.began(run):
		return false, nil
	case hasRecord(run):
		_, answer, err := c.ask(ctx, run.Order.ID, query{GivenTo: to})
		return answer.fill(given), err
	}
	grants := archive.Grants{}
	_, err = c.readCharges(ctx, run, func(group uint32, readers []ident.Enrollment) {
		for _, e := range readers {
			if isAmong(to, e) {
				grants[e] = append(grants[e], group)
			}
		}
	})
	if errors.Is(err, archive.ErrUnknownCharges) {
		given.partial = true
		return false, nil
	}
	given.Grants = grants
	return true, err
}

// fill reports whether a run has a record. Until a rerun has all of the earlier charges, those that it has count for nothing.
func (f *finding) fill(given *granted) (found bool) {
	if found = f.Status.Stored > 0; found {
		given.Grants = f.Grants
	}
	given.partial = given.partial || job.EndedByRestore(f.Status.Reason)
	return found
}
