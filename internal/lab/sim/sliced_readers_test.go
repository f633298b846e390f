package sim

import (
	"slices"
	"testing"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/customer/audit"
	jobs "capline/internal/proto/job"
)

// The first slice is settled when an owner loses its tag, so only the others give a key after that, to the owner that it is merged with.
func TestAForbiddenReaderOfOneSliceIsShownWithWhatItReadOfAll(t *testing.T) {
	playSliced(t, slicedOwners, func(s *slicedScene) {
		must.Get(s.operator.SetTags(s.ctx, client.TagsRequest{Names: s.names, Give: []string{theTag}}))
		s.readers = must.Get(s.customer.Readers(s.ctx, client.ReadersRequest{Require: []string{theTag}}))
		j, rest := s.submitFirstSlice()
		first := s.until(j.ID(), "settled in its first slice", func(status client.JobStatus) bool { return status.Slices[0].Settled })
		owners := s.names[:2]
		inFirst := s.readBy(owners, first)
		must.Get(s.operator.SetTags(s.ctx, client.TagsRequest{Names: owners[:1], Take: []string{theTag}}))
		s.stalls.Store(true)
		rest()
		s.until(j.ID(), "read in a later slice", func(status client.JobStatus) bool { return len(s.readBy(owners, status)) > len(inFirst) })
		must.Get(s.operator.SetTags(s.ctx, client.TagsRequest{Names: owners[1:], Take: []string{theTag}}))
		effects := must.Get(s.operator.PreviewMerge(s.ctx, owners...)).Effects
		s.mergeOwners(owners)
		held := s.until(j.ID(), "held", func(status client.JobStatus) bool { return status.State == client.Held })
		read := must.Get(s.customer.GivenTo(s.ctx, j.ID(), owners[0])).Groups
		expect := func(what string, overruns []jobs.Overrun, acknowledged bool) {
			if len(inFirst) == 0 || len(overruns) != 1 || !slices.Equal(overruns[0].Groups, read) || overruns[0].Acknowledged != acknowledged {
				s.failf("the owner has read %v, of which %v in the first slice, and %s has %+v", read, inFirst, what, overruns)
			}
		}
		expect("the status", held.Overruns, false)
		if len(effects) != 1 || int(effects[0].ForbiddenGroups) != len(read) {
			s.failf("the owner has read %d groups, and the dry run gave %+v", len(read), effects)
		}
		s.stalls.Store(false)
		must.Get(s.customer.Resume(s.ctx, j.ID(), held.Notice))
		s.expectSound(j)
		expect("the last status", s.statusOf(j.ID()).Overruns, true)
		report, _, err := audit.Job(s.ctx, s.customer, audit.Known{Job: j.ID(), Manifests: j.Manifests()})
		s.demand(err, "auditing")
		expect("the audit", report.Overruns, true)
	})
}
