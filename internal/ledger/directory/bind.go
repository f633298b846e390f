package directory

import (
	"cmp"
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A binder takes a job through its places, from Bind to Delete.
type binder struct {
	binderUses
}

// Bind gives a new job to a shard.
type Bind struct {
	Customer uint32    `json:"customer"`
	Name     string    `json:"name,omitempty"`
	Order    job.Order `json:"order"`
	// Shard is the leader's choice. Earlier releases' commands lack it, and their jobs go to NextShard.
	Shard ident.Shard `json:"shard,omitempty"`
	// Later has the job's other slices, if Order is its first.
	Later []Seat `json:"later,omitempty"`
	// Registered keeps the job from its shard, and from calls, until the blob store has it. Earlier releases' commands lack it.
	Registered bool `json:"registered,omitempty"`
	// Repeated tells that the customer has offered the job before, perhaps to a history that is lost.
	Repeated bool `json:"repeated,omitempty"`
	// Resends is the SubmitRequest's.
	Resends []ident.Job `json:"resends,omitzero"`
	// Listed tells that the blob store has the list of the job's documents. Compared is nil if they may have been sent before.
	Listed   bool      `json:"listed,omitempty"`
	Compared *Compared `json:"compared,omitempty"`
	// KeptNothing is as in a List.
	KeptNothing bool `json:"kept_nothing,omitempty"`
}

func (s *binder) bind(c *Bind) Outcome {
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
	seats := append([]Seat{{c.Order, cmp.Or(c.Shard, s.NextShard())}}, c.Later...)
	if err := s.checkNew(c, seats); err != nil {
		return Outcome{Err: err}
	}
	if c.Listed {
		s.noteKept(s.ensureList(c.Customer, c.Order.ID), c.KeptNothing)
	}
	var noted uint64
	if c.Registered {
		noted = s.nextVersion()
	}
	for _, seat := range seats {
		j := Job{Order: seat.Order, Customer: c.Customer, Name: c.Name, Repeated: c.Repeated, Resends: c.Resends, Shard: seat.Shard}
		s.countJob(&j)
		if c.Registered {
			s.note(&j, noted)
			s.Unsaved = append(s.Unsaved, j)
		} else {
			s.open(j)
		}
	}
	if !c.Registered {
		return Outcome{Version: s.Latest, New: true}
	}
	return Outcome{Unsaved: noted, New: true}
}

// checkNew reports why a job that is not known cannot be bound to these seats.
func (s *binder) checkNew(c *Bind, seats []Seat) error {
	for i := range seats {
		order := &seats[i].Order
		if err := order.Terms.Validate(); err != nil {
			return errorf(ErrInvalid, "%v", err)
		}
		if reason := order.Terms.Refusal(); reason != "" {
			return errorf(ErrInvalid, "%s", reason)
		}
		if err := s.checkRerun(c.Customer, order); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.checkSlices(seats), s.CheckCompared(c.Customer, c.Compared)); err != nil {
		return err
	}
	coming := map[ident.Shard]uint64{}
	for _, seat := range seats {
		if seat.Shard != 0 && !slices.Contains(s.Placement.ReadyShards(), seat.Shard) {
			return errorf(ErrInvalid, "shard %d is not ready for jobs", seat.Shard)
		}
		if seat.Shard == 0 || s.liveJobs+len(seats) > MaxLiveJobs {
			return errorf(ErrConflict, "the cluster is running %d jobs and has room for no more: submit again when one has ended", s.liveJobs)
		}
		coming[seat.Shard] += uint64(seat.Order.Terms.Groups)
		if room := MaxShardGroups - min(MaxShardGroups, s.shardLoad[seat.Shard]); room < coming[seat.Shard] {
			return errorf(ErrConflict, "the job has %d groups, and no shard has room for more than %d: submit again when other jobs have ended, or ask the operator to add a ledger",
				coming[seat.Shard], room)
		}
	}
	return nil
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
	// Outvoted has those of them that lost a vote, and is not kept either.
	Outvoted Tally `json:"outvoted,omitempty"`
}

func (s *binder) archive(c *Archive) Outcome {
	j := s.job(c.Job)
	switch {
	case j == nil:
		return refuse(ErrNotFound, "there is no job %s", c.Job)
	case j.Place == Live:
		s.move(j, Archived, c.kept())
		s.addOutvoted(c.Outvoted)
		s.addResults(j, c.Tally)
		if s.Begun {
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
	// Later has those two for the job's other slices, which are deleted with it. Each is Purged by itself.
	Later []Delete `json:"later,omitempty"`
	// Registered dates the deletion, so that a restore keeps it. Earlier releases' commands lack it.
	Registered bool `json:"registered,omitempty"`
}

func (s *binder) delete(c *Delete) Outcome {
	j := s.job(c.Job)
	if j == nil {
		return refuse(ErrNotFound, "there is no job %s", c.Job)
	}
	if j.Place.Gone() {
		if c.Purged {
			s.move(j, Deleted, nil)
		}
		return Outcome{Version: j.Dropped}
	}
	all, each := s.Slices(c.Job), append([]Delete{*c}, c.Later...)
	if !slices.EqualFunc(all, each, func(slice Job, d Delete) bool { return slice.Order.ID == d.Job }) {
		return refuse(ErrInvalid, "job %s is deleted with all its slices, or not at all", j.Order.WholeID())
	}
	if err := s.CheckUnneeded(j); err != nil { // A rerun needs the same of every slice.
		return Outcome{Err: err}
	}
	var dropped uint64
	for _, d := range each {
		slice := s.job(d.Job)
		slice.Uploading, slice.Handout = d.Uploading, d.Handout
		s.move(slice, Deleting, nil)
		if c.Registered {
			s.note(slice, s.nextVersion())
		}
		dropped = max(dropped, slice.Dropped)
	}
	return Outcome{Version: dropped}
}

// Abandon deletes a job that was uploaded and never submitted. Taking its ID for good means that no
// submit can slip in while its blobs are being removed.
type Abandon struct {
	Customer uint32    `json:"customer"`
	Job      ident.Job `json:"job"`
}

func (s *binder) abandon(c *Abandon) Outcome {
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

// Saved tells that the blob store has confirmed every fact up to a version.
type Saved struct {
	Version uint64 `json:"version"`
	// Logged adds that it has the log, to which each later commit adds. Earlier releases' commands lack it.
	Logged bool `json:"logged,omitempty"`
}

func (s *binder) saved(c *Saved) Outcome {
	if c.Logged && !s.Logged && s.Begun && !s.Inheriting {
		s.Logged = true
		s.Noting = s.nextVersion() // No piece of a register has come so far.
	}
	s.Registered = max(s.Registered, min(c.Version, s.Latest))
	for len(s.Unsaved) > 0 && s.Unsaved[0].Noted <= s.Registered {
		s.open(s.Unsaved[0])
		s.Unsaved = s.Unsaved[1:]
	}
	return Outcome{}
}

// saveAll follows each command once the blob store has the log.
func (s *binder) saveAll() {
	s.saved(&Saved{Version: s.Latest})
	s.Registered = s.Latest // A job that has just opened took a version.
}

// checkRerun keeps an input's runs in one line, so that each inherits all that was given out before it.
func (s *binder) checkRerun(customer uint32, order *job.Order) error {
	rerun := order.Rerun
	if rerun == nil {
		return nil
	}
	runs := s.Runs(rerun.Input)
	isAtHand := func(id ident.Job) bool {
		return slices.ContainsFunc(runs, func(j Job) bool { return j.Order.ID == id && j.Customer == customer && j.Place == Archived })
	}
	switch {
	case !isAtHand(rerun.Input) || !isAtHand(cmp.Or(rerun.Completes, rerun.Input)):
		return errorf(ErrConflict, "the job to run again has been deleted, or its results were lost in a restore")
	case s.Released(rerun.Input):
		return errorf(ErrRefused, "nobody read job %s, and its documents have since been given to another submit, so it cannot be run again: submit them instead", rerun.Input)
	case !s.KnowsEveryRun(rerun.Input) || rerun.Earlier != uint32(len(runs)) || runs[len(runs)-1].Place == Live:
		return errorf(ErrRefused, "documents have one run at a time, and another has just begun: try again when it has ended")
	case order.Terms.Cap != runs[0].Order.Terms.Cap:
		return errorf(ErrInvalid, "every run of these documents has their cap of %d groups", runs[0].Order.Terms.Cap)
	case !order.Terms.Readers.Within(runs[len(runs)-1].Order.Terms.Readers):
		return errorf(ErrRefused, "a rerun must require every tag and exclude every owner that the run before it did, which is job %s: repeat the command with this release", runs[len(runs)-1].Order.ID)
	}
	return nil
}
