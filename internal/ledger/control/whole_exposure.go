package control

import (
	"cmp"
	"context"
	"slices"

	"capline/internal/jobstatus"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// mergedOwners is called under the directory's lock, and what it returns is used outside it.
func (s *Server) mergedOwners(state *directory.State) *directory.MergedOwners {
	owners := state.MergedOwners(s.merged.Load())
	s.merged.Store(owners)
	return owners
}

// presentOwners has every merge that a shard has answered with so far. Callers share it, and must not change it.
func (c *caller) presentOwners() *roster.Roster {
	var owners *directory.MergedOwners
	c.directory.Inspect(func(state *directory.State) { owners = c.mergedOwners(state) })
	return owners.Roster()
}

// sumExposures adds up what each owner has read of each slice. It returns them in the order of the owners.
//
// A merge reaches the slices one by one, so they may list the same reader under different owners. A slice that still has
// an owner in parts counts the largest, since they may overlap. The sum then lies between those before and after the merge.
func sumExposures(parts []exposed, owners *roster.Roster) (sum []job.Exposure) {
	if len(parts) == 1 { // Its list is exact, on one side of the merge or the other.
		return slices.Collect(exposuresIn(parts[0].latest.Exposures))
	}
	var byOwner, inSlice []uint32
	for _, part := range parts {
		clear(inSlice)
		for e := range exposuresIn(part.latest.Exposures) {
			owner := owners.Owner(e.Owner)
			byOwner, inSlice = roster.Grow(byOwner, owner), roster.Grow(inSlice, owner)
			if e.Groups > inSlice[owner] {
				byOwner[owner] += e.Groups - inSlice[owner]
				inSlice[owner] = e.Groups
			}
		}
	}
	for owner, groups := range byOwner {
		if groups > 0 {
			sum = append(sum, job.Exposure{Owner: ident.Enrollment(owner), Groups: groups})
		}
	}
	return sum
}

// addExposure fills in what a sliced job's status has by owner. That takes every slice's exposures, and so its archive,
// so the two figures of a job that has ended with no overrun are kept until the next merge.
func (c *caller) addExposure(ctx context.Context, all sliced, views []sliceView, s *api.JobStatus) error {
	var merges int
	c.directory.Inspect(func(state *directory.State) { merges = state.RegisterMergeCount() })
	key := recount{run: cmp.Or(s.CountedIn, s.ID)}
	isSettled := s.Archived && s.LatestLimit == 0 && !s.ExposureIncomplete && s.LatestRun == s.CountedIn &&
		!slices.ContainsFunc(views, func(v sliceView) bool { return len(v.status.Overruns) > 0 })
	if kept, known := c.sums.get(key, merges); known && isSettled {
		s.Owners, s.LargestExposure = kept.Status.Owners, kept.Status.LargestExposure
		return nil
	}
	overruns, err := c.wholeOverruns(ctx, all, views, s)
	jobstatus.Find(&s.Status, overruns)
	if err == nil && isSettled && len(overruns) == 0 && !s.ExposureIncomplete {
		c.sums.put(key, counted{merges, finding{Status: job.Status{Owners: s.Owners, LargestExposure: s.LargestExposure}}})
	}
	return err
}

// wholeOverruns fills in the status's owners, and returns those whose total is over the cap and those who are forbidden in any slice.
func (c *caller) wholeOverruns(ctx context.Context, all sliced, views []sliceView, s *api.JobStatus) (overruns []job.Overrun, _ error) {
	parts, err := eachSlice(ctx, all, func(ctx context.Context, slice *directory.Job) (exposed, error) {
		part, err := c.exposuresOfSlice(ctx, slice)
		if isLostRecord(err) || slice.Place == directory.Lost {
			return exposed{lost: true}, nil
		}
		return part, err
	})
	if err != nil {
		return nil, err
	}
	var ownBars, latestBars []job.Bar
	var readable sliced
	for i, part := range parts {
		ownBars, latestBars = append(ownBars, part.own.Bars...), append(latestBars, part.latest.Bars...)
		// These two are all that is known of a slice whose archive is lost.
		s.Owners, s.LargestExposure = max(s.Owners, views[i].status.Owners), max(s.LargestExposure, views[i].status.LargestExposure)
		if part.lost {
			s.ExposureIncomplete = true
		} else {
			readable = append(readable, all[i])
		}
	}
	exposures := sumExposures(parts, c.presentOwners())
	s.Owners = max(s.Owners, uint32(len(exposures)))
	for _, e := range exposures {
		s.LargestExposure = max(s.LargestExposure, e.Groups)
		if e.Groups <= s.CapInForce() {
			continue
		}
		o := job.Overrun{Owner: e.Owner}
		c.directory.Inspect(func(state *directory.State) { o.Enrollments = state.Union(roster.Merge{e.Owner}) })
		given, err := c.givenOfWhole(ctx, readable, o.Enrollments)
		if err != nil {
			return nil, err
		}
		o.Owner, o.Groups = o.Enrollments[0], given.Groups
		o.Acknowledged = isAcknowledged(o, latestBars)
		if !slices.ContainsFunc(overruns, func(listed job.Overrun) bool { return listed.Owner == o.Owner }) {
			overruns = append(overruns, o)
		}
	}
	forbidden, err := c.wholeForbidden(ctx, all, views, ownBars)
	return append(overruns, forbidden...), err
}

// barOf matches the bars that stand for an overrun. A forbidden reader's count only their own run's groups, so those are not compared.
// Another's may count more than the overrun, if a slice's archive has been lost since.
func barOf(o job.Overrun) func(job.Bar) bool {
	return func(bar job.Bar) bool {
		return bar.Forbidden == o.Forbidden && isAmong(o.Enrollments, bar.Owner) && (o.Forbidden || int(bar.Groups) >= len(o.Groups))
	}
}

// isAcknowledged reports whether an overrun has held some slices, and all of those have been resumed.
func isAcknowledged(o job.Overrun, bars []job.Bar) bool {
	standsFor := barOf(o)
	return slices.ContainsFunc(bars, standsFor) && !slices.ContainsFunc(bars, func(bar job.Bar) bool { return standsFor(bar) && !bar.Acknowledged })
}
