package directory

import (
	"cmp"
	"slices"

	"capline/internal/ledger/muster"
	"capline/internal/proto/ident"
)

// inquests settles whether the last restore's blob store was an old copy, and applies what that costs.
type inquests struct {
	inquestsUses

	Inquiry Inquest
	// ListsLost is the last version at which the store was found to have gone back. Warned has the customers who were told since, and is never changed in place.
	ListsLost uint64
	Warned    []uint32
	// Warning is the last version that added to Warned.
	Warning uint64
}

// A blob store that is an old copy is just as it once rightly was, so a restored cluster cannot tell it from the latest.
// A witness can. Without one, an upload from before the restore may have had a run that nobody knows of, until the operator vouches.
// Machines' watermarks say how far the directory had come. One can prove a loss, and no number of them can rule it out.

// An Inquest is that of the last restore.
type Inquest struct {
	// Reach has the last version of each earlier life that the store knew of.
	Reach []uint64 `json:"reach,omitempty"`
	// Epochs has the last version of each, as far as the pieces go. It is never changed in place.
	Epochs map[uint64]uint64 `json:"epochs,omitempty"`
	// Needed is how many owners must show a watermark. It is zero once the question is settled.
	Needed int `json:"needed,omitempty"`
	// Heard tells that they have. Only reruns of earlier uploads then still wait.
	Heard bool `json:"heard,omitempty"`
	// Lacking is the version at which a watermark showed that the store was old, if one has.
	Lacking uint64 `json:"lacking,omitempty"`
	// From is the first life whose losses are not written off.
	From uint32 `json:"from,omitempty"`
}

// WrittenOff is what earlier losses have cost already, so that no later restore undoes that or pays it again.
// Each number is that of the first life to which it does not apply.
type WrittenOff struct {
	// Tags that were set before it are void.
	Tags uint32 `json:"tags,omitempty"`
	// Runs from before it count as forgotten, so a watermark of that time has nothing left to prove.
	Runs uint32 `json:"runs,omitempty"`
}

func (w *WrittenOff) add(other WrittenOff) {
	w.Tags, w.Runs = max(w.Tags, other.Tags), max(w.Runs, other.Runs)
}

// addVerdict takes the version of a rollback's, or zero.
func (w *WrittenOff) addVerdict(version uint64) {
	if next := LifeOf(version) + 1; version > 0 {
		w.add(WrittenOff{next, next})
	}
}

// existedAt takes a version, or zero if none is known.
func (j *Job) existedAt(version uint64) {
	j.Earliest = min(cmp.Or(j.Earliest, version), cmp.Or(version, j.Earliest))
}

// writeOffRuns ends a reading of the earlier history. A loss marked only the jobs that were known then,
// and another backup or copy of the store can bring more of that time, for which no watermark will be heard.
func (s *inquests) writeOffRuns() {
	for i := range s.Bindings {
		j := &s.Bindings[i]
		if LifeOf(j.Earliest) < s.WrittenOff.Runs {
			j.RunsForgotten, j.ReadsForgotten = true, true
		}
		j.Earliest = 0
	}
}

// Weigh reports whether the store had come as far as a watermark of an earlier life, or surely had not.
// It knows neither of a life whose pieces were given up at an earlier restore.
func (q Inquest) Weigh(watermark, epoch uint64) (had, lacked bool) {
	if LifeOf(watermark) < q.From {
		return true, false
	}
	lacked = true
	for _, reached := range q.Reach {
		if LifeOf(reached) == LifeOf(watermark) {
			had = reached >= watermark && !q.branched(watermark, epoch)
			return had, !had
		}
		lacked = lacked && reached < watermark
	}
	return false, lacked
}

// branched reports whether the pieces have a version that another epoch made.
func (q Inquest) branched(version, epoch uint64) bool {
	if epoch == 0 || q.Epochs[epoch] >= version {
		return false
	}
	for _, last := range q.Epochs {
		if last >= version && LifeOf(last) == LifeOf(version) {
			return true
		}
	}
	return false
}

// A History is what an incarnation leaves for a later inquest.
type History struct {
	// Epochs has the last version that each made.
	Epochs    map[uint64]uint64 `json:"epochs,omitempty"`
	ListsLost uint64            `json:"lists_lost,omitempty"`
	// Warned has the customers who were told of that loss, by their first tokens. A piece has them only if one was added.
	Warned []ident.Hash `json:"warned,omitempty"`
	// RolledBack is the version of the last verdict of a rollback.
	RolledBack uint64     `json:"rolled_back,omitempty"`
	WrittenOff WrittenOff `json:"written_off,omitzero"`
}

// Add takes in another piece's.
func (h *History) Add(other History) {
	h.WrittenOff.add(other.WrittenOff)
	h.RolledBack = max(h.RolledBack, other.RolledBack)
	h.addStops(other)
	if h.Epochs == nil {
		h.Epochs = map[uint64]uint64{}
	}
	for id, last := range other.Epochs {
		h.Epochs[id] = max(h.Epochs[id], last)
	}
}

// HistoryFact goes with the Facts after a version. Release c84e5ac0 takes it for one about placers that changes nothing.
func (s *inquests) HistoryFact(since uint64) Fact {
	h := &History{Epochs: map[uint64]uint64{}, ListsLost: max(s.ListsLost, s.RolledBack), RolledBack: s.RolledBack, WrittenOff: s.WrittenOff}
	if s.Warning > since && h.ListsLost == s.ListsLost {
		for _, customer := range s.Warned {
			h.Warned = append(h.Warned, s.account(Customer, customer).first())
		}
	}
	for i, last := len(s.Epochs)-1, s.Latest; i >= 0 && last > since; i-- {
		if e := s.Epochs[i]; e.After < last {
			h.Epochs[e.ID], last = max(h.Epochs[e.ID], last), e.After
		}
	}
	return Fact{History: h, Placers: new(PlacersFact)}
}

// LifeOf returns the life that made a version.
func LifeOf(version uint64) uint32 { return uint32(version >> lifeShift) }

// Inquest returns the last restore's.
func (s *inquests) Inquest() Inquest { return s.Inquiry }

// AwaitsMachines reports whether more owners are to show their watermarks.
func (q Inquest) AwaitsMachines() bool { return q.Needed > 0 && !q.Heard }

func (s *inquests) openInquest(reach []uint64, history History) {
	s.inheritStops(history)
	_, seen, _ := s.Census()
	s.Inquiry = Inquest{Reach: reach, Epochs: history.Epochs, Needed: max(1, muster.Enough(seen)), From: s.WrittenOff.Runs}
}

// Finding is what machines' watermarks have shown of the store that the cluster was restored on.
type Finding struct {
	Old bool `json:"old,omitempty"`
	// Heard tells that enough have shown nothing. In earlier releases' commands that is a Finding with no field, and settles the question.
	Heard bool `json:"heard,omitempty"`
}

// find takes proof that the store was old at any time, even after the operator's word.
func (s *inquests) find(c *Finding) Outcome {
	if s.Inquiry.Lacking > 0 || !c.Old && s.Inquiry.Needed == 0 {
		return Outcome{}
	}
	s.Noting = s.nextPressingVersion()
	if c.Heard {
		s.Inquiry.Heard = true
		return Outcome{}
	}
	s.Inquiry.Needed = 0
	if !c.Old {
		return Outcome{}
	}
	s.Inquiry.Lacking = s.Noting
	for j := range s.AllJobs() {
		if s.isInherited(j.Order.Input()) {
			j.RunsForgotten, j.ReadsForgotten, j.Noted = true, true, s.Noting
		}
	}
	s.voidOutrunReleases()
	s.dropTags()
	s.WrittenOff.add(WrittenOff{s.Life, s.Life})
	s.noteListsLost(s.Inquiry.Lacking)
	return Outcome{}
}

func (s *inquests) isInherited(id ident.Job) bool {
	j := s.job(id)
	return j != nil && j.Bound <= s.Inherited
}

// AwaitsInquest reports whether it is too early to say that an upload has had no run but those on record.
func (s *inquests) AwaitsInquest(upload ident.Job) bool {
	return s.Inquiry.Needed > 0 && s.isInherited(upload)
}

// StoreMayBeOld reports whether the last restore's store has not been found to be the latest.
func (s *inquests) StoreMayBeOld() bool { return s.Inquiry.Needed > 0 || s.Inquiry.Lacking > 0 }

// Unfounded lists a shard's reruns that began before a late machine showed that their charges may be too few.
func (s *inquests) Unfounded(shard ident.Shard) (jobs []ident.Job) {
	if s.Inquiry.Lacking == 0 {
		return nil
	}
	for j := range s.openJobs() {
		if j.Shard == shard && j.Order.Rerun != nil && s.isInherited(j.Order.Input()) {
			jobs = append(jobs, j.Order.ID)
		}
	}
	return jobs
}

// Follows reports whether a directory has every decision of an earlier one, from its own incarnation or from one before.
func (s *inquests) Follows(earlier *State) bool {
	last := earlier.LastFact()
	if earlier.Inherited == s.Inherited { // No restore lies between them.
		return !s.Lacks(Progress{Version: earlier.Latest, Epoch: earlier.EpochOf(earlier.Latest)}) && (s.IsRolledBack() || !earlier.IsRolledBack())
	}
	return !earlier.IsRolledBack() && slices.ContainsFunc(s.Inquiry.Reach, func(reached uint64) bool {
		return LifeOf(reached) == LifeOf(last) && reached >= last && !s.Inquiry.branched(last, earlier.EpochOf(last))
	})
}

// Watermark returns how far machines may be told that the stored directory has come, or zero.
// It is an interim one while their own are needed, or the store lacks what those showed.
// So it is during a doubt, which no restore keeps: whoever has known only the doubted history must not speak for it afterwards.
func (s *doubts) Watermark() (version uint64, interim bool) {
	if !s.HasSavedLife() || s.Closed() {
		return 0, false
	}
	return min(s.LastFact(), s.Registered), s.Inquiry.AwaitsMachines() || s.Registered < s.Inquiry.Lacking || s.Doubting.Open()
}
