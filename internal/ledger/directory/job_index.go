package directory

import (
	"iter"
	"math/bits"
	"slices"

	"capline/internal/proto/ident"
)

// A jobIndex answers questions about jobs without a pass over all that there have ever been. It holds places among the Bindings.
type jobIndex struct {
	byJob      map[ident.Job]int
	reruns     map[ident.Job][]int
	byCustomer map[uint32][]int
	// laterSlices is by the whole job.
	laterSlices map[ident.Job][]int

	live, deleting rowSet
	// archived is by the number of bits in an archive's size.
	archived [65]rowSet
	// stored has, by customer, the bytes of the jobs that have left the ledgers.
	stored map[uint32]int64

	// These two also count the jobs that wait for the register.
	liveJobs  int
	shardLoad map[ident.Shard]uint64
}

// A rowSet is in order.
type rowSet []int

func (set *rowSet) put(row int, member bool) {
	if i, found := slices.BinarySearch(*set, row); member && !found {
		*set = slices.Insert(*set, i, row)
	} else if !member && found {
		*set = slices.Delete(*set, i, i+1)
	}
}

func (s *jobTable) indexJobs() {
	s.jobIndex = jobIndex{
		byJob: make(map[ident.Job]int, len(s.Bindings)), reruns: map[ident.Job][]int{}, byCustomer: map[uint32][]int{},
		laterSlices: map[ident.Job][]int{}, stored: map[uint32]int64{}, shardLoad: map[ident.Shard]uint64{},
	}
	for i := range s.Bindings {
		s.indexJob(i)
	}
	for j := range s.AllJobs() {
		s.countJob(j)
	}
}

func (s *jobTable) indexJob(at int) {
	j := &s.Bindings[at]
	s.byJob[j.Order.ID], s.byCustomer[j.Customer] = at, append(s.byCustomer[j.Customer], at)
	if rerun := j.Order.Rerun; rerun != nil {
		s.reruns[rerun.Input] = append(s.reruns[rerun.Input], at)
	}
	if slice := j.Order.Slice; slice.Index > 0 {
		s.laterSlices[slice.Job] = append(s.laterSlices[slice.Job], at)
	}
	s.indexPlace(at, 1)
}

// indexPlace adds a job to what goes by its place, order and archive, or with times -1 takes it out.
func (s *jobTable) indexPlace(at int, times int64) {
	j := &s.Bindings[at]
	if j.Place == Live {
		s.live.put(at, times > 0)
		return
	}
	s.stored[j.Customer] += times * j.Order.UploadedBytes()
	if j.Place == Deleting {
		s.deleting.put(at, times > 0)
	}
	if a := j.Archive; a != nil {
		s.stored[j.Customer] += times * (a.Bytes + a.Results)
		s.archived[bits.Len64(uint64(a.Bytes))].put(at, times > 0)
	}
}

// changeJob is the one way to change a bound job's place, order or archive.
func (s *jobTable) changeJob(j *Job, change func()) {
	at := s.byJob[j.Order.ID]
	s.indexPlace(at, -1)
	change()
	s.indexPlace(at, 1)
	s.touch(&s.recent.jobs, at)
}

func (s *jobTable) jobsAt(rows iter.Seq[int]) iter.Seq[*Job] {
	return func(yield func(*Job) bool) {
		rows(func(at int) bool { return yield(&s.Bindings[at]) })
	}
}

func (s *jobTable) withUnsaved(bound iter.Seq[*Job]) iter.Seq[*Job] {
	return func(yield func(*Job) bool) {
		for j := range bound {
			if !yield(j) {
				return
			}
		}
		for i := 0; i < len(s.Unsaved) && yield(&s.Unsaved[i]); i++ {
		}
	}
}

// AllJobs yields the Jobs, and then those that wait for the register. They are read-only, as are all that this file yields.
func (s *jobTable) AllJobs() iter.Seq[*Job] { return s.JobsAfter(0) }

// LiveJobs yields those of AllJobs that are Live, oldest first.
func (s *jobTable) LiveJobs() iter.Seq[*Job] { return s.withUnsaved(s.openJobs()) }

// openJobs yields the Live jobs that their shards may hear of.
func (s *jobTable) openJobs() iter.Seq[*Job] { return s.jobsAt(slices.Values(s.live)) }

// DeletingJobs yields the jobs that are Deleting.
func (s *jobTable) DeletingJobs() iter.Seq[*Job] { return s.jobsAt(slices.Values(s.deleting)) }

// ArchivedOver yields the jobs whose archives have more than so many bytes.
func (s *jobTable) ArchivedOver(bytes int64) iter.Seq[*Job] {
	return func(yield func(*Job) bool) {
		for _, rows := range s.archived[bits.Len64(uint64(max(0, bytes))):] {
			for j := range s.jobsAt(slices.Values(rows)) {
				if j.Archive.Bytes > bytes && !yield(j) {
					return
				}
			}
		}
	}
}

// JobsBy yields those of AllJobs that are a customer's.
func (s *jobTable) JobsBy(customer uint32) iter.Seq[*Job] {
	return func(yield func(*Job) bool) {
		s.withUnsaved(s.jobsAt(slices.Values(s.byCustomer[customer])))(func(j *Job) bool { return j.Customer != customer || yield(j) })
	}
}

// StoredBy returns the bytes in the blob store of those of a customer's jobs that are no longer Live.
func (s *jobTable) StoredBy(customer uint32) int64 { return s.stored[customer] }
