package directory

import (
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A Copy is what a backup has of one shard.
type Copy struct {
	Version, Epoch uint64
	// Jobs has the Work of each job.
	Jobs map[ident.Job]uint64
}

// Restart fits a directory from a backup to its shards' copies, which must know no merge or job that it does not.
// A job that its shard's copy lacks is Lost: it may have dealt since, so it must never open again. It returns those.
// What was decided after the backup comes later, by Inherit.
func (s *State) Restart(l layout.Layout, copies map[ident.Shard]Copy) (lost []ident.Job) {
	defer s.forgetTouches()
	s.noteBrought()
	for i := range s.Bindings {
		s.noteEnd(&s.Bindings[i])
	}
	s.Placement, s.Inheriting, s.Begun, s.Rebuffed = l, true, false, false
	s.noteListsLost(s.RolledBack)
	s.WrittenOff.addVerdict(s.RolledBack)
	if s.IsRolledBack() {
		s.dropTags()
	}
	s.Starting = Start{}
	s.RolledBack, s.Doubting, s.Inquiry = 0, Doubt{}, Inquest{}
	s.dropUnsavedReleases()
	for i := range s.Bindings {
		s.Bindings[i].Provenance, s.Bindings[i].Unheard = s.provenance(&s.Bindings[i]), true
	}
	s.Followers.Applied = make([]uint64, len(l.Groups))
	strayed := false
	for shard, copied := range copies {
		s.Followers.Applied[shard], strayed = copied.Version, strayed || s.Lacks(Progress{shard, copied.Version, copied.Epoch})
	}
	if s.Epochs = nil; strayed {
		s.Latest = max(s.Latest, slices.Max(s.Followers.Applied))
		// The next update must overwrite what a shard heard from another directory than this one.
		s.Restated = s.nextPressingVersion()
		s.Barring = s.Restated
	}
	for _, j := range s.Unsaved {
		s.open(j)
	}
	s.Unsaved = nil
	for i := range s.Bindings {
		j := &s.Bindings[i]
		j.existedAt(j.Bound)
		if j.Shard != 0 && len(l.Members(j.Shard)) == 0 { // A restore by release c84e5ac0 could drop a shard.
			s.rehome(j)
		}
		if j.Order.WrappedSecret = nil; j.Place != Live {
			continue
		}
		if j.Copied = copies[j.Shard].Jobs[j.Order.ID]; j.Copied == 0 {
			s.move(j, Lost, nil)
			lost = append(lost, j.Order.ID)
		}
	}
	s.nextPressingVersion()
	return lost
}

// rehome has another shard read the archive of a job whose own is gone.
func (s *State) rehome(j *Job) {
	if j.Place == Live {
		s.move(j, Lost, nil)
	}
	j.Shard = s.readerOf(j.Order.ID)
}

// DoubtEnd notes that a job has ended only in entries that a later leader may have replaced.
func (s *State) DoubtEnd(id ident.Job) {
	if j := s.job(id); j != nil && j.Place == Live {
		j.EndInDoubt = true
	}
}

// WaiveRegister lets a restored directory open with whatever is left of the register, even if that is nothing.
func (s *State) WaiveRegister() { s.Waived = true }
