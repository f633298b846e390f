package directory

import (
	"cmp"
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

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
	// Noted is the last version that gave the register something to keep of it.
	Noted uint64 `json:"noted,omitempty"`
	// Copied is the Work of the job's copy in a backup, until the restored directory opens.
	Copied uint64 `json:"copied,omitempty"`
	// Unheard is set, until a restored directory opens, for a job of its backup that the register has not mentioned.
	Unheard bool `json:"unheard,omitempty"`
	// Earliest is, until then too, a version of the first life that is known to have had the job.
	Earliest uint64 `json:"earliest,omitempty"`
	// EndInDoubt is set, until a restored directory opens or finds its archive, if a salvage cannot tell that its end was committed.
	EndInDoubt bool `json:"end_in_doubt,omitempty"`
	// Uploading is set if the job was deleted while packs of it may have been on their way to the blob store.
	Uploading bool `json:"uploading,omitempty"`
	// Handout is the size of the one that a deleted rerun is known to have left.
	Handout int64 `json:"handout,omitempty"`
	// Repeated is the Bind's.
	Repeated bool `json:"repeated,omitempty"`
	Provenance
	// Archive is set while the job is Archived, and never changes while the directory is open.
	Archive *Archive `json:"archive,omitempty"`
}

// AwaitsRegister reports whether the job is admitted, and does not exist for calls and shards yet.
func (j *Job) AwaitsRegister() bool { return j.Bound == 0 && j.Place == Live }

// Jobs returns every job ever bound, oldest first. They are valid until the next change, and read-only.
func (s *State) Jobs() []Job { return s.Bindings }

// Knows reports whether an ID is taken, even by a job that waits for the register.
func (s *State) Knows(id ident.Job) bool { return s.job(id) != nil || s.unsavedJob(id) != nil }

func (s *State) unsavedJob(id ident.Job) *Job {
	if i := slices.IndexFunc(s.Unsaved, func(j Job) bool { return j.Order.ID == id }); i >= 0 {
		return &s.Unsaved[i]
	}
	return nil
}

// Job finds a job.
func (s *State) Job(id ident.Job) (Job, bool) {
	if j := s.job(id); j != nil {
		return *j, true
	}
	return Job{}, false
}

func (s *State) job(id ident.Job) *Job {
	if i, bound := s.byJob[id]; bound {
		return &s.Bindings[i]
	}
	return nil
}

// Bind gives a new job to a shard.
type Bind struct {
	Customer uint32    `json:"customer"`
	Name     string    `json:"name,omitempty"`
	Order    job.Order `json:"order"`
	// Shard is the leader's choice. Earlier releases' commands lack it, and their jobs go to NextShard.
	Shard ident.Shard `json:"shard,omitempty"`
	// Registered keeps the job from its shard, and from calls, until the register has it. Earlier releases' commands lack it.
	Registered bool `json:"registered,omitempty"`
	// Repeated tells that the customer has offered the job before, perhaps to a history that is lost.
	Repeated bool `json:"repeated,omitempty"`
	// Listed tells that the blob store has the list of the job's documents. Compared is nil if they may have been sent before.
	Listed   bool      `json:"listed,omitempty"`
	Compared *Compared `json:"compared,omitempty"`
	// KeptNothing is as in a List.
	KeptNothing bool `json:"kept_nothing,omitempty"`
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

func (s *State) bind(c *Bind) Outcome {
	if s.IsRolledBack() {
		return refuse(ErrRefused, "the cluster has stopped, since it was rolled back")
	}
	if err := s.Admit(Customer, c.Customer); err != nil {
		return Outcome{Err: err}
	}
	if j := s.job(c.Order.ID); j != nil {
		return Outcome{Err: j.Repeats(c.Customer, c.Order.Manifest), Version: j.Bound}
	}
	if j := s.unsavedJob(c.Order.ID); j != nil {
		return Outcome{Err: j.Repeats(c.Customer, c.Order.Manifest), Unsaved: j.Noted}
	}
	if err := c.Order.Terms.Validate(); err != nil {
		return refuse(ErrInvalid, "%v", err)
	}
	if reason := c.Order.Terms.Refusal(); reason != "" {
		return refuse(ErrInvalid, "%s", reason)
	}
	if err := s.checkRerun(c.Customer, &c.Order); err != nil {
		return Outcome{Err: err}
	}
	if err := s.CheckCompared(c.Customer, c.Compared); err != nil {
		return Outcome{Err: err}
	}
	if c.Shard != 0 && !slices.Contains(s.Placement.ReadyShards(), c.Shard) {
		return refuse(ErrInvalid, "shard %d is not ready for jobs", c.Shard)
	}
	shard := cmp.Or(c.Shard, s.NextShard())
	if shard == 0 || s.liveJobs >= MaxLiveJobs {
		return refuse(ErrConflict, "the cluster is running %d jobs and has room for no more: submit again when one has ended", s.liveJobs)
	}
	if room := MaxShardGroups - min(MaxShardGroups, s.shardLoad[shard]); room < uint64(c.Order.Terms.Groups) {
		return refuse(ErrConflict, "the job has %d groups, and no shard has room for more than %d: submit again when other jobs have ended, or ask the operator to add a ledger",
			c.Order.Terms.Groups, room)
	}
	j := Job{Order: c.Order, Customer: c.Customer, Name: c.Name, Repeated: c.Repeated, Shard: shard}
	s.countJob(&j)
	if c.Listed {
		s.noteKept(s.ensureList(c.Customer, c.Order.ID), c.KeptNothing)
	}
	if !c.Registered {
		s.open(j)
		return Outcome{Version: s.Latest, New: true}
	}
	s.note(&j, s.nextVersion())
	s.Unsaved = append(s.Unsaved, j)
	return Outcome{Unsaved: j.Noted, New: true}
}

// open tells a job's shard of it.
func (s *State) open(j Job) {
	j.Bound = s.nextPressingVersion()
	s.addJob(j)
}

// note gives the register a job's new state to keep.
func (s *State) note(j *Job, version uint64) {
	j.Noted, s.Noting = version, max(s.Noting, version)
	if at, bound := s.byJob[j.Order.ID]; bound {
		s.touch(&s.recent.jobs, at)
	}
}

// NextShard returns the shard that a job would go to now, or zero if none is ready.
// That is the one with the fewest groups, which is what its memory and its work follow.
func (s *State) NextShard() (best ident.Shard) {
	for _, shard := range s.Placement.ReadyShards() {
		if best == 0 || s.shardLoad[shard] < s.shardLoad[best] {
			best = shard
		}
	}
	return best
}

// ShardLoad counts the groups of a shard's live jobs.
func (s *State) ShardLoad(shard ident.Shard) uint64 { return s.shardLoad[shard] }

func (s *State) addJob(j Job) *Job {
	s.Bindings = append(s.Bindings, j)
	s.indexJob(len(s.Bindings) - 1)
	s.touch(&s.recent.jobs, len(s.Bindings)-1)
	return s.job(j.Order.ID)
}

func (s *State) countJob(j *Job) {
	if j.Place == Live {
		s.liveJobs++
		s.shardLoad[j.Shard] += uint64(j.Order.Terms.Groups)
	}
}

// move puts a job in another place, and tells its shard to drop it.
func (s *State) move(j *Job, place Place, archive *Archive) {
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
			j.Order, j.Name, j.Credited = job.Order{ID: j.Order.ID, Terms: kept, Rerun: j.Order.Rerun}, "", nil
		}
		j.Place, j.Archive = place, archive
	})
}

// Archive records that an ended job is in the blob store, and that another ledger has read it there. The first such record stands.
type Archive struct {
	Job   ident.Job `json:"job"`
	Key   string    `json:"key"`
	Bytes int64     `json:"bytes"`
	// Results is what the job's large results take beside it.
	Results int64 `json:"results,omitempty"`
	// Segments is a digest of the names and sizes of the blobs that they are in, and zero in earlier releases' records.
	Segments uint64 `json:"segments,omitempty"`
	// Status is the job's after the first Merges of its own incarnation's MergeLog: see KeptStatusStands.
	// It is left out if it has lists, which may be long.
	Status *job.Status `json:"status,omitempty"`
	Merges int         `json:"merges"`
	// Work is the job's, and zero in earlier releases' records.
	Work uint64 `json:"work,omitempty"`
	// Readers tells which later merges cannot have changed Status.
	Readers Readers `json:"readers,omitempty"`
	// AtMs is when the directory's leader took the record, in Unix milliseconds.
	AtMs int64 `json:"at_ms,omitempty"`
	// Tally is added to the owners' results, and is not kept.
	Tally Tally `json:"tally,omitempty"`
}

// kept returns the part of the record that stays with its job.
func (a Archive) kept() *Archive {
	a.Tally = nil
	return &a
}

func (s *State) archive(c *Archive) Outcome {
	j := s.job(c.Job)
	switch {
	case j == nil:
		return refuse(ErrNotFound, "there is no job %s", c.Job)
	case j.Place == Live:
		s.move(j, Archived, c.kept())
		if s.addResults(j, c.Tally); s.Begun {
			s.Tallied = j.Dropped
		}
		if c.Work > 0 { // an earlier release's command must replay as it ran
			s.note(j, j.Dropped)
		}
	case j.Archive == nil || j.Archive.Key != c.Key:
		return refuse(ErrConflict, "job %s is already archived or deleted", c.Job)
	}
	return Outcome{Version: j.Dropped}
}

// Delete forgets all of a job but its ID, and its place among its input's runs. It is given again with Purged once the job's blobs are gone.
type Delete struct {
	Job    ident.Job `json:"job"`
	Purged bool      `json:"purged,omitempty"`
	// Uploading and Handout become the job's.
	Uploading bool  `json:"uploading,omitempty"`
	Handout   int64 `json:"handout,omitempty"`
	// Registered has the register keep the deletion. Earlier releases' commands lack it.
	Registered bool `json:"registered,omitempty"`
}

func (s *State) delete(c *Delete) Outcome {
	j := s.job(c.Job)
	if j == nil {
		return refuse(ErrNotFound, "there is no job %s", c.Job)
	}
	if !j.Place.Gone() {
		if err := s.CheckUnneeded(j); err != nil {
			return Outcome{Err: err}
		}
		j.Uploading, j.Handout = c.Uploading, c.Handout
		s.move(j, Deleting, nil)
		if c.Registered {
			s.note(j, s.nextVersion())
		}
	} else if c.Purged {
		s.move(j, Deleted, nil)
	}
	return Outcome{Version: j.Dropped}
}

// Abandon deletes a job that was uploaded and never submitted. Taking its ID for good means that no
// submit can slip in while its blobs are being removed.
type Abandon struct {
	Customer uint32    `json:"customer"`
	Job      ident.Job `json:"job"`
}

func (s *State) abandon(c *Abandon) Outcome {
	if s.account(Customer, c.Customer) == nil {
		return refuse(ErrNotFound, "there is no customer %d", c.Customer)
	}
	if s.Knows(c.Job) {
		return refuse(ErrConflict, "job %s has been submitted or deleted", c.Job)
	}
	// No shard hears of it, so it needs no version of its own. Bound only keeps the bindings in order.
	s.addJob(Job{Order: job.Order{ID: c.Job}, Customer: c.Customer, Place: Deleting, Bound: s.Latest})
	return Outcome{New: true}
}
