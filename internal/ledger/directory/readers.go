package directory

import (
	"iter"
	"sort"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A merge changes a job's status only if it joins two owners who have both read the job or, if the job says who may read, one who has.
// So the directory keeps a sketch of each archived job's readers, and no other archive is opened after a merge.

const (
	// With bitsPerReader, at most a quarter of the other owners pass for readers, and a sixteenth of their pairs.
	bitsPerReader = 4
	// The most bytes tell a fleet of 65,000 owners exactly.
	leastReadersBytes, mostReadersBytes = 32, 8 << 10
)

// Readers has a bit set for each owner who had read a job when it was archived, at its number modulo the length.
// An owner who had been merged is there by its lowest enrollment. Earlier releases' archives have none, which rules nobody out.
type Readers []byte

// ReadersOf sketches a job's readers.
func ReadersOf(exposures iter.Seq[job.Exposure]) Readers {
	count, highest := 0, 0
	for e := range exposures {
		count, highest = count+1, max(highest, int(e.Owner))
	}
	readers := make(Readers, min(highest/8+1, max(count*bitsPerReader/8, leastReadersBytes), mostReadersBytes))
	for e := range exposures {
		readers[int(e.Owner)/8%len(readers)] |= 1 << (e.Owner % 8)
	}
	return readers
}

// amongUpTo returns the most of some enrollments that can be readers. It stops counting at enough.
func (r Readers) amongUpTo(enrollments []ident.Enrollment, enough int) (most int) {
	for i := 0; i < len(enrollments) && most < enough; i++ {
		if e := enrollments[i]; len(r) == 0 || r[uint32(e)/8%uint32(len(r))]&(1<<(e%8)) != 0 {
			most++
		}
	}
	return most
}

// A PastJob has what tells whether merges have changed a job's status. It stays valid without the directory's lock.
type PastJob struct {
	ID      ident.Job
	archive *Archive
	dropped uint64
	// selective tells that the job says who may read.
	selective bool
	// fromMerge is the first merge that counts.
	fromMerge int
}

func pastJob(j *Job, fromMerge int) PastJob {
	return PastJob{j.Order.ID, j.Archive, j.Dropped, !j.Order.Terms.Readers.IsZero(), fromMerge}
}

// mayJoin reports whether so many readers of an archived job may have become one owner. One is enough if the job says who may read.
// Another incarnation counted its merges in another list, and may have had some that are lost, so its archives give no bound.
func (m *MergedOwners) mayJoin(j PastJob, readers int) bool {
	if j.dropped <= m.inherited && j.fromMerge < m.merges {
		return true
	}
	if j.selective {
		readers = 1
	}
	for members := range m.since(max(j.fromMerge, j.archive.Merges)) {
		if len(members) >= readers && j.archive.Readers.amongUpTo(members, readers) == readers {
			return true
		}
	}
	return false
}

// KeptStatusStands reports whether no merge has changed the status that was kept with a job's archive.
func (m *MergedOwners) KeptStatusStands(j *Job) bool {
	return j.Archive != nil && j.Archive.Status != nil && !m.mayJoin(pastJob(j, 0), 2)
}

// MayHaveRead is false if none of the enrollments of some whole owners has read an archived job.
func (m *MergedOwners) MayHaveRead(j *Job, enrollments []ident.Enrollment) bool {
	return mayHaveRead(j, enrollments, m.inherited)
}

func mayHaveRead(j *Job, enrollments []ident.Enrollment, inherited uint64) bool {
	return j.Archive == nil || j.Dropped <= inherited || j.Archive.Readers.amongUpTo(enrollments, 1) > 0
}

// PerhapsOverCap is false for a job whose merged readers, each with the largest exposure, stay within the cap, and may all read it.
func (m *MergedOwners) PerhapsOverCap(j PastJob) bool {
	if j.archive == nil || j.archive.Status == nil {
		return true
	}
	largest, capGroups := j.archive.Status.LargestExposure, j.archive.Status.CapInForce()
	if largest == 0 {
		return j.selective && m.mayJoin(j, 1)
	}
	return largest > capGroups || m.mayJoin(j, int(capGroups/largest)+1)
}

// PastJobsAfter lists the jobs that have left the ledgers, and whose exposure may have changed after a version. It takes one pass over them.
func (s *tagTable) PastJobsAfter(version uint64) (jobs []PastJob) {
	first := sort.Search(len(s.MergeLog), func(i int) bool { return s.MergeLog[i].Version > version })
	merged, candidates := first < len(s.MergeLog), s.JobsAfter(version)
	if merged {
		candidates = s.AllJobs()
	}
	for j := range candidates {
		switch {
		case j.Place == Live:
		case j.Archive == nil && j.Order.Rerun == nil: // A rerun's charges outlast its archive.
		case version == 0 || max(j.Bound, j.Dropped, j.Noted) > version:
			jobs = append(jobs, pastJob(j, 0))
		case merged:
			jobs = append(jobs, pastJob(j, first))
		}
	}
	return jobs
}
