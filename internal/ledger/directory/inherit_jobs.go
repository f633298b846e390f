package directory

import (
	"cmp"
	"math"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Work measures how far a job has got. It only rises during the job's life, so of two copies the one with more is the later.
func Work(status *job.Status) uint64 {
	work := 1 + status.Grants + uint64(status.Accepted) + uint64(status.CombinesAccepted)
	if status.State == job.Finished {
		work++
	}
	return work
}

// work takes an archive from before Work was recorded for the job's last state.
func (a *Archive) work() uint64 {
	if a.Work == 0 {
		return math.MaxUint64
	}
	return a.Work
}

// MayHaveLaterArchive reports, until a restored directory opens, whether the blob store may have more of the job than it does.
func (j *Job) MayHaveLaterArchive() bool { return j.Place == Lost || j.Copied > 0 && !j.Place.Gone() }

// inheritJob makes a job that the backup lacks Lost, and then keeps its deletion, or else its latest archive.
func (s *restorer) inheritJob(fact *JobFact, written uint64) {
	j := s.job(fact.Order.ID)
	if j == nil {
		customer := s.byHash[fact.Customer]
		if customer.role != Customer || customer.id == 0 {
			return // as in enrollmentOf
		}
		place := Lost
		if fact.Place == Deleted {
			place = Deleted
		}
		j = s.addJob(Job{Order: fact.Order, Customer: customer.id, Name: fact.Name, Shard: s.readerOf(fact.Order.ID), Place: place, Bound: s.nextVersion(), Ended: fact.Ended})
	}
	j.existedAt(written)
	j.Unheard = j.Unheard && fact.Customer == (ident.Hash{}) // An archive that was found says nothing of later runs.
	j.RunsForgotten, j.EndUnconfirmed = j.RunsForgotten || fact.RunsForgotten, j.EndUnconfirmed || fact.EndUnconfirmed
	j.ReadsForgotten = j.ReadsForgotten || fact.ReadsForgotten
	j.Owners = min(cmp.Or(j.Owners, fact.Owners), cmp.Or(fact.Owners, j.Owners))
	if j.Archive == nil && !j.Place.Gone() {
		j.Credited = j.Credited.join(fact.Credited)
	}
	switch {
	case j.Place.Gone():
	case fact.Place.Gone():
		j.Uploading = fact.Uploading
		j.inheritEnd(fact)
		s.move(j, Deleting, nil)
	case fact.Archive == nil, !s.supersedes(fact.Archive, j):
	default:
		if j.Archive == nil {
			s.addResults(j, fact.Archive.Tally) // Only one that the earlier history lacks has it.
			s.addOutvoted(fact.Archive.Outvoted)
		}
		j.inheritEnd(fact)
		s.move(j, Archived, fact.Archive.kept())
		j.EndInDoubt = false
	}
}

// WouldDisplace reports whether inheriting an archive would discard results that the directory has of its job.
func (s *restorer) WouldDisplace(archive *Archive) bool {
	j := s.job(archive.Job)
	return j != nil && (j.Archive != nil || j.Place == Live) && s.supersedes(archive, j)
}

// supersedes reports whether an archive takes the place of what the directory has of its job. It wins a tie with the
// backup's copy, since Work counts neither a cancellation nor a merge, and customers may have seen those in the archive.
func (s *restorer) supersedes(archive *Archive, j *Job) bool {
	if j.Archive != nil {
		return archive.work() > j.Archive.work()
	}
	return archive.work() >= j.Copied
}
