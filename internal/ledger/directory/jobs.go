package directory

import (
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A jobTable has every job that was ever bound, with its slices and reruns.
type jobTable struct {
	jobTableUses

	Bindings []Job
	// Unsaved jobs join the bindings when the blob store has them.
	Unsaved []Job
	jobIndex
}

const (
	// MaxLiveJobs is the most jobs that the shards hold at once.
	MaxLiveJobs = 10_000
	// MaxShardGroups is the most groups that one shard holds at once. Opening a job allocates its tables while a
	// committed entry applies, so one that did not fit would kill every replica, and again at each restart.
	MaxShardGroups = 30_000_000
)

// A Place is where a job's state is.
type Place uint8

// The places. A job starts Live, and never is again once it has left.
const (
	Live Place = iota
	Archived
	// Lost jobs were not in the backup that the cluster was restored from.
	Lost
	// Deleting jobs may still have blobs. Deleted ones are only an ID that cannot be used again.
	Deleting
	Deleted
)

// Gone reports whether the customer has deleted the job.
func (p Place) Gone() bool { return p >= Deleting }

// A Job binds an ID, and so a secret, to one budget for good.
type Job struct {
	// Order has the wrapped secret only until the shard has opened the job.
	Order    job.Order   `json:"order"`
	Customer uint32      `json:"customer"`
	Name     string      `json:"name,omitempty"`
	Shard    ident.Shard `json:"shard"`
	Place    Place       `json:"place"`
	// Bound is the version that made the job, and Dropped the one at which it stopped being Live.
	Bound   uint64 `json:"bound"`
	Dropped uint64 `json:"dropped,omitempty"`
	// Ended is a version by which it had stopped dealing, where Dropped does not tell that: see former_tags.go.
	Ended uint64 `json:"ended,omitempty"`
	// Finishing is the version at which a slice was told to finish: see finish.go.
	Finishing uint64 `json:"finishing,omitempty"`
	// Noted is the last version that changed something that a restore must keep of it.
	Noted uint64 `json:"noted,omitempty"`
	// Copied is the Work of the job's copy in a backup, until the restored directory opens.
	Copied uint64 `json:"copied,omitempty"`
	// Unheard is set, until a restored directory opens, for a job of its backup that the earlier history has not mentioned.
	Unheard bool `json:"unheard,omitempty"`
	// Earliest is, until then too, a version of the first life that is known to have had the job.
	Earliest uint64 `json:"earliest,omitempty"`
	// EndInDoubt is set, until a restored directory opens or finds its archive, if an earlier release's salvage could not tell that its end was committed.
	EndInDoubt bool `json:"end_in_doubt,omitempty"`
	// Uploading is set if the job was deleted while packs of it may have been on their way to the blob store.
	Uploading bool `json:"uploading,omitempty"`
	// Handout is the size of the one that a deleted rerun is known to have left.
	Handout int64 `json:"handout,omitempty"`
	// Repeated and Resends are the Bind's.
	Repeated bool        `json:"repeated,omitempty"`
	Resends  []ident.Job `json:"resends,omitzero"`
	Provenance
	// Archive is set while the job is Archived, and never changes while the directory is open.
	Archive *Archive `json:"archive,omitempty"`
}

// AwaitsRegister reports whether the job is admitted, and does not exist for calls and shards yet.
func (j *Job) AwaitsRegister() bool { return j.Bound == 0 && j.Place == Live }

// Jobs returns every job ever bound, oldest first. They are valid until the next change, and read-only.
func (s *jobTable) Jobs() []Job { return s.Bindings }

// Knows reports whether an ID is taken, even by a job that waits for the blob store.
func (s *jobTable) Knows(id ident.Job) bool { return s.job(id) != nil || s.unsavedJob(id) != nil }

func (s *jobTable) unsavedJob(id ident.Job) *Job {
	if i := slices.IndexFunc(s.Unsaved, func(j Job) bool { return j.Order.ID == id }); i >= 0 {
		return &s.Unsaved[i]
	}
	return nil
}

// Job finds a job.
func (s *jobTable) Job(id ident.Job) (Job, bool) {
	if j := s.job(id); j != nil {
		return *j, true
	}
	return Job{}, false
}

func (s *jobTable) job(id ident.Job) *Job {
	if i, bound := s.byJob[id]; bound {
		return &s.Bindings[i]
	}
	return nil
}

// Reusable reports why a customer who shows this job's secret may not carry on with it.
func (j *Job) Reusable(customer uint32) error {
	switch {
	case j.Customer != customer:
		return errorf(ErrConflict, "this job's secret is another customer's")
	case j.Place.Gone():
		return errorf(ErrConflict, "job %s was deleted, or left unsubmitted for too long, and its secret cannot open another", j.Order.ID)
	}
	return nil
}

// Repeats reports why a submit with this job's secret is not a repeat of the one that made it.
func (j *Job) Repeats(customer uint32, manifest ident.Hash) error {
	if err := j.Reusable(customer); err != nil {
		return err
	}
	if j.Order.Manifest != manifest {
		return errorf(ErrConflict, "job %s was submitted with other input or terms, which cannot change", j.Order.ID)
	}
	return nil
}

// open tells a job's shard of it.
func (s *jobTable) open(j Job) {
	j.Bound = s.nextPressingVersion()
	s.addJob(j)
}

// note dates a job's new state, which a restore must keep.
func (s *jobTable) note(j *Job, version uint64) {
	j.Noted, s.Noting = version, max(s.Noting, version)
	if at, bound := s.byJob[j.Order.ID]; bound {
		s.touch(&s.recent.jobs, at)
	}
}

// NextShard returns the shard that a job would go to now, or zero if none is ready.
// That is the one with the fewest groups, which is what its memory and its work follow.
func (s *jobTable) NextShard() (best ident.Shard) {
	for _, shard := range s.Placement.ReadyShards() {
		if best == 0 || s.shardLoad[shard] < s.shardLoad[best] {
			best = shard
		}
	}
	return best
}

// ShardLoad counts the groups of a shard's live jobs.
func (s *jobTable) ShardLoad(shard ident.Shard) uint64 { return s.shardLoad[shard] }

func (s *jobTable) addJob(j Job) *Job {
	s.Bindings = append(s.Bindings, j)
	s.indexJob(len(s.Bindings) - 1)
	s.touch(&s.recent.jobs, len(s.Bindings)-1)
	return s.job(j.Order.ID)
}

func (s *jobTable) countJob(j *Job) {
	if j.Place == Live {
		s.liveJobs++
		s.shardLoad[j.Shard] += uint64(j.Order.Terms.Groups)
	}
}

// move puts a job in another place, and tells its shard to drop it.
func (s *jobTable) move(j *Job, place Place, archive *Archive) {
	s.changeJob(j, func() {
		if j.Place == Live {
			s.liveJobs--
			s.shardLoad[j.Shard] -= uint64(j.Order.Terms.Groups)
			j.Dropped, j.Order.WrappedSecret = s.nextPressingVersion(), nil
		}
		if place.Gone() {
			var kept job.Terms
			if j.Order.Rerun != nil { // To delete a run must not widen the next.
				kept.Readers = j.Order.Terms.Readers
			}
			j.Order, j.Name, j.Credited = job.Order{ID: j.Order.ID, Terms: kept, Rerun: j.Order.Rerun, Slice: j.Order.Slice}, "", nil
		}
		j.Place, j.Archive = place, archive
	})
}

// kept returns the part of the record that stays with its job.
func (a Archive) kept() *Archive {
	a.Tally, a.Outvoted = nil, nil
	return &a
}

// JobsOf lists a shard's jobs whose customers have a standing. The list is never nil.
func (s *jobTable) JobsOf(standing Standing, shard ident.Shard) []ident.Job {
	jobs := []ident.Job{}
	for j := range s.openJobs() {
		if j.Shard == shard && s.Account(Customer, j.Customer).Standing == standing {
			jobs = append(jobs, j.Order.ID)
		}
	}
	return jobs
}
