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

// Among returns the most of some enrollments that can be readers.
func (r Readers) Among(enrollments []ident.Enrollment) (most int) {
	for _, e := range enrollments {
		if len(r) == 0 || r[int(e)/8%len(r)]&(1<<(e%8)) != 0 {
			most++
		}
	}
	return most
}

// mostJoined returns the most readers of an archived job that are now one owner, by the merges from a number on.
// Another incarnation counted its merges in another list, and may have had some that are lost, so its archives give no bound.
func (s *tagTable) mostJoined(j *Job, from int) (most int) {
	if j.Dropped <= s.Inherited && from < len(s.MergeLog) {
		return int(ident.MaxEnrollment)
	}
	for _, record := range s.MergeLog[min(max(from, j.Archive.Merges), len(s.MergeLog)):] {
		most = max(most, j.Archive.Readers.Among(s.owners.Members(record.Enrollments[0])))
	}
	return most
}

// KeptStatusStands reports whether no merge has changed the status that was kept with a job's archive.
func (s *tagTable) KeptStatusStands(j *Job) bool {
	return j.Archive != nil && j.Archive.Status != nil && s.mostJoined(j, 0) < 2 && !s.mayBeForbidden(j, 0)
}

func (s *tagTable) mayBeForbidden(j *Job, fromMerge int) bool {
	return !j.Order.Terms.Readers.IsZero() && s.mostJoined(j, fromMerge) > 0
}

// PerhapsOverCap lists the jobs that have left the ledgers, and in which an owner may have passed the cap by what
// happened after a version. It leaves out those whose merged readers, each with the largest exposure, stay within the cap.
func (s *tagTable) PerhapsOverCap(after uint64) (jobs []ident.Job) {
	judge := func(j *Job, fromMerge int) {
		switch a := j.Archive; {
		case j.Place == Live:
		case a == nil && j.Order.Rerun == nil: // A rerun's charges outlast its archive.
		case a == nil, a.Status == nil, s.mayBeForbidden(j, fromMerge), int64(max(1, s.mostJoined(j, fromMerge)))*int64(a.Status.LargestExposure) > int64(a.Status.CapInForce()):
			jobs = append(jobs, j.Order.ID)
		}
	}
	for j := range s.JobsAfter(after) {
		if after == 0 || max(j.Bound, j.Dropped, j.Noted) > after {
			judge(j, 0)
		}
	}
	first := sort.Search(len(s.MergeLog), func(i int) bool { return s.MergeLog[i].Version > after })
	if after > 0 && first < len(s.MergeLog) {
		for j := range s.AllJobs() {
			judge(j, first)
		}
	}
	return jobs
}
