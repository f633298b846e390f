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
func (s *restorer) Restart(l layout.Layout, copies map[ident.Shard]Copy) (lost []ident.Job) {
	defer s.forgetTouches()
	s.noteBrought()
	if s.Logged { // The store must have the backup's last decision, and need not have its last word of presence.
		s.Registered = s.LastFact()
		s.Logged = false
	}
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
	s.Proving = Proof{}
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
	s.Epochs = nil
	if strayed {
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
		j.Order.WrappedSecret = nil
		if j.Place != Live {
			continue
		}
		j.Copied = copies[j.Shard].Jobs[j.Order.ID]
		if j.Copied == 0 {
			s.move(j, Lost, nil)
			lost = append(lost, j.Order.ID)
		}
	}
	s.nextPressingVersion()
	return lost
}

// rehome has another shard read the archive of a job whose own is gone.
func (s *restorer) rehome(j *Job) {
	if j.Place == Live {
		s.move(j, Lost, nil)
	}
	j.Shard = s.readerOf(j.Order.ID)
}

// Begin starts the life that the blob store has given this incarnation. Earlier releases' logs lack it, so it also
// marks where the rules that they did not have begin to apply.
type Begin struct {
	Life uint32 `json:"life"`
	// Ended names every incarnation that had a tombstone in the store before this one claimed its life. None may serve again.
	Ended []ident.Hash `json:"ended,omitempty"`
}

func (s *restorer) begin(c *Begin) Outcome {
	if s.Begun || s.Rebuffed {
		return Outcome{}
	}
	s.Begun, s.Life, s.Ended = true, c.Life, c.Ended
	s.Latest = max(s.Latest, s.firstVersion())
	if !s.Inheriting {
		s.renewRulings()
	}
	return Outcome{Version: s.Latest}
}

// renewRulings makes all that is in force this life's. The directory may have come by way of an earlier release's restore,
// which passed over the register, and so count from lower versions than a history that was abandoned.
func (s *restorer) renewRulings() {
	version := s.nextPressingVersion()
	s.Barring, s.Noting, s.PlacersChanged = version, version, version
	renew := func(changed *uint64) {
		if *changed > 0 {
			*changed = version
		}
	}
	for role := range roleCount {
		for i := range s.accounts[role] {
			if a := &s.accounts[role][i]; !a.Vacant() {
				a.Named = version
				renew(&a.Changed)
				renew(&a.Reissued)
			}
		}
	}
	for i := range s.machines {
		renew(&s.machines[i].Changed)
	}
	for i := range s.Quotas {
		renew(&s.Quotas[i].Changed)
	}
	s.renewAttendance(version)
	s.voidOutrunReleases()
}
