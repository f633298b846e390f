package directory

import (
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func readersOf(owners ...ident.Enrollment) Readers {
	var exposures []job.Exposure
	for _, e := range owners {
		exposures = append(exposures, job.Exposure{Owner: e, Groups: 1})
	}
	return ReadersOf(slices.Values(exposures))
}

func (r Readers) Among(enrollments []ident.Enrollment) int {
	return r.amongUpTo(enrollments, len(enrollments))
}

// archiveReadBy archives a job with a cap of ten groups.
func archiveReadBy(t *testing.T, s *State, id byte, largest uint32, readers Readers) {
	bind := binding(id, 10)
	do(t, s, bind)
	status := &job.Status{State: job.Finished, Terms: bind.Bind.Order.Terms, Stored: 10, LargestExposure: largest}
	do(t, s, Command{Archive: &Archive{Job: ident.Job{id}, Status: status, Merges: len(s.MergeLog), Readers: readers, Work: 1}})
}

func perhapsOverCap(s *State, after uint64) (jobs []ident.Job) {
	owners := s.MergedOwners(nil)
	for _, j := range s.PastJobsAfter(after) {
		if owners.PerhapsOverCap(j) {
			jobs = append(jobs, j.ID)
		}
	}
	return jobs
}

func TestAMergeVoidsOnlyTheStatusesOfJobsThatTwoOfItsOwnersRead(t *testing.T) {
	s := founded(t, 7)
	do(t, s, merging(s, "owner-1", "owner-6"))
	archiveReadBy(t, s, 1, 5, readersOf(1, 2, 3))
	archiveReadBy(t, s, 2, 6, readersOf(1, 3))
	archiveReadBy(t, s, 3, 10, readersOf(4, 5))
	archiveReadBy(t, s, 4, 1, nil) // as an earlier release left it
	for _, step := range []struct {
		a, b             int
		voided, suspects []byte
	}{
		{1, 7, []byte{4}, nil},
		{7, 2, []byte{1, 4}, nil},
		{6, 3, []byte{1, 2, 4}, []byte{1, 2}},
		{1, 4, []byte{1, 2, 4}, []byte{1, 2}},
	} {
		before := s.Version()
		do(t, s, merging(s, ownerName(step.a), ownerName(step.b)))
		var voided []byte
		for j := range s.AllJobs() {
			if !s.MergedOwners(nil).KeptStatusStands(j) {
				voided = append(voided, j.Order.ID[0])
			}
		}
		if !slices.Equal(voided, step.voided) {
			t.Errorf("%+v voids %v", step, voided)
		}
		for _, after := range []uint64{0, before} {
			if got := perhapsOverCap(s, after); !slices.EqualFunc(got, step.suspects, func(id ident.Job, want byte) bool { return id[0] == want }) {
				t.Errorf("after %+v, the jobs %v may be over the cap", step, got)
			}
		}
		if again := perhapsOverCap(s, s.Version()); again != nil {
			t.Errorf("with no change, the jobs %v are read again", again)
		}
	}
}

func TestAfterARestoreAnyMergeVoidsAStatus(t *testing.T) {
	s := founded(t, 3)
	archiveReadBy(t, s, 1, 5, readersOf(1, 3)) // The archive may know of a merge of 1 and 2 that the restore lost.
	s = restored(t, snapshotOf(t, s), s.Facts(0))
	do(t, s, merging(s, "owner-2", "owner-3"))
	if j := s.job(ident.Job{1}); s.MergedOwners(nil).KeptStatusStands(j) || !s.MayHaveRead(j, []ident.Enrollment{2}) || perhapsOverCap(s, 0) == nil {
		t.Error("the archive is passed over")
	}
}

func TestASketchHasEveryReaderAndFewOthers(t *testing.T) {
	const fleet = 150_000
	r := rand.New(rand.NewPCG(1, 4))
	for _, count := range []int{0, 1, 200, 2000, 16_000} {
		var owners []ident.Enrollment
		for _, i := range r.Perm(fleet) {
			owners = append(owners, ident.Enrollment(i+1))
		}
		sketch := readersOf(owners[:count]...)
		if found, others := sketch.Among(owners[:count]), sketch.Among(owners[count:]); found != count || others > fleet/4 {
			t.Errorf("of %d readers it has %d, and %d others", count, found, others)
		}
	}
}
