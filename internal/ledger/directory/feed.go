package directory

import (
	"math"
	"slices"
	"sort"

	"capline/internal/kernel/roster"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A feeder makes the updates that shards follow, and knows how far each has come.
type feeder struct {
	feederUses

	Followers Followers
}

// Update returns what brings a shard from a version that it has applied to the present one.
// It shares no memory that later commands change.
func (s *feeder) Update(shard ident.Shard, from uint64) feed.Update {
	return s.Portion(shard, from, false, Cursor{}, math.MaxInt).Update
}

// addStandings adds those that changed after a version, and their tags, or else everybody's standing. It begins at one owner's
// place and one machine's. Unless it is done within about so many bytes, it returns the places to go on from.
func (s *feeder) addStandings(update *feed.Update, from uint64, everybody bool, owner, machine, bytes int) (nextOwner, nextMachine int, done bool) {
	// An inherited standing keeps the version that set it, which the shard may have passed without hearing of it.
	news := func(changed uint64) bool { return max(changed, s.Restated) > from || changed > 0 && s.Inherited > from }
	barred, touched := s.Barring > from, from
	if everybody {
		touched = 0
	}
	var retagged []ident.Enrollment
	defer func() { update.Tags = s.byTags(retagged) }()
	alike := map[job.Tags]int{}
	for i := range s.AccountsAfter(Owner, touched) {
		if i < owner {
			continue
		} else if bytes < 0 {
			return i, 0, false
		}
		a := &s.accounts[Owner][i]
		if everybody || barred && news(a.Changed) || a.Attended > from {
			update.Enrollments, bytes = append(update.Enrollments, s.standingAt(i)), bytes-standingBytes
		}
		if a.Tagged > 0 && news(a.Tagged) {
			retagged, bytes = append(retagged, ident.Enrollment(i+1)), bytes-standingBytes
			if alike[a.Tags]++; alike[a.Tags]%mostAlike == 1 {
				bytes -= machineBytes + 3*len(a.Tags)
			}
		}
	}
	for i := range s.MachinesAfter(touched) {
		if i < machine {
			continue
		} else if bytes < 0 {
			return len(s.accounts[Owner]), i, false
		}
		m, id := &s.machines[i], ident.Machine(i+1)
		if barred && news(m.Changed) {
			update.Machines, bytes = append(update.Machines, feed.Machine{ID: id, Barred: m.Standing != Active, Suspended: m.Standing == Suspended}), bytes-machineBytes
		}
		if everybody && m.Standing == Suspended {
			update.SuspendedMachines, bytes = append(update.SuspendedMachines, id), bytes-standingBytes
		}
	}
	return 0, 0, true
}

// addEvents adds the merges, and the shard's jobs to open, finish and drop, in about so many bytes.
func (s *feeder) addEvents(update *feed.Update, shard ident.Shard, bytes int) {
	from := update.From
	update.FirstMerge = sort.Search(len(s.MergeLog), func(i int) bool { return s.MergeLog[i].Version > from })
	update.Merges = s.Merges()[update.FirstMerge:]
	if s.Pressing > from {
		s.addJobs(update, shard)
	}
	s.cutEvents(update, func(j *Job) bool { return j.Shard == shard && onShardsAt(from)(j) }, bytes)
}

func (s *feeder) addJobs(update *feed.Update, shard ident.Shard) {
	from := update.From
	for j := range s.JobsAfter(from) {
		switch {
		case j.Shard != shard:
		case j.Dropped > from:
			update.Drop = append(update.Drop, j.Order.ID)
		case j.Finishing > from:
			update.Finish = append(update.Finish, j.Order.ID)
		case j.Bound > from && j.Order.WrappedSecret != nil:
			update.Open = append(update.Open, j.Order)
		}
	}
}

func (s *feeder) standingAt(i int) feed.Enrollment {
	a := &s.accounts[Owner][i]
	return feed.Enrollment{ID: ident.Enrollment(i + 1), Presence: a.Presence, Barred: a.Standing != Active, Suspended: a.Standing == Suspended}
}

// Shares gives each of a shard's jobs its part of the fleet. Every customer with a job gets one whole,
// which its jobs on all shards divide by weight. The slices of a job that are still on their shards divide its part equally.
func (s *feeder) Shares(shard ident.Shard) map[ident.Job]float64 {
	weights, shares := map[uint32]float64{}, map[ident.Job]float64{}
	var here []*Job
	running := map[ident.Job]float64{}
	for j := range s.openJobs() {
		running[j.Order.WholeID()]++
		if running[j.Order.WholeID()] == 1 {
			weights[j.Customer] += j.Order.Terms.Weight
		}
		if j.Shard == shard {
			here = append(here, j)
		}
	}
	for _, j := range here {
		shares[j.Order.ID] = j.Order.Terms.Weight / weights[j.Customer] / running[j.Order.WholeID()]
	}
	return shares
}

// Followers is how far the shards are known to have followed the directory.
type Followers struct {
	// Applied is indexed by shard.
	Applied []uint64 `json:"applied"`
	// Acknowledged is the highest version that every shard had applied at one time. A shard made later
	// does not lower it, because the update that brings such a shard its first job brings all else too.
	Acknowledged uint64 `json:"acknowledged"`
}

// Has reports whether a shard has applied a version.
func (f Followers) Has(shard ident.Shard, version uint64) bool {
	return version == 0 || int(shard) < len(f.Applied) && f.Applied[shard] >= version
}

// Pending lists those of the shards that keep a version from being acknowledged.
func (f Followers) Pending(shards []ident.Shard, version uint64) []ident.Shard {
	return slices.DeleteFunc(slices.Clone(shards), func(shard ident.Shard) bool {
		return version <= f.Acknowledged || f.Has(shard, version)
	})
}

// Following returns a copy of how far the shards have followed.
func (s *feeder) Following() Followers {
	return Followers{slices.Clone(s.Followers.Applied), s.Followers.Acknowledged}
}

// Acknowledged reports whether every shard has applied a version, so that a merge or revocation made at it is in force.
func (s *feeder) Acknowledged(version uint64) bool { return version <= s.Followers.Acknowledged }

// Progress tells that a shard has committed and applied a version.
type Progress struct {
	Shard   ident.Shard `json:"shard"`
	Version uint64      `json:"version"`
	// Epoch made that version.
	Epoch uint64 `json:"epoch,omitempty"`
}

func (s *feeder) progress(c *Progress) Outcome {
	if c.Shard == 0 || int(c.Shard) >= len(s.Placement.Groups) || c.Version > s.Latest {
		return refuse(ErrInvalid, "shard %d at version %d does not belong with this directory, which is at version %d", c.Shard, c.Version, s.Latest)
	}
	f := &s.Followers
	f.Applied = roster.Grow(f.Applied, ident.Shard(len(s.Placement.Groups)-1))
	before := f.Applied[c.Shard]
	f.Applied[c.Shard] = max(before, c.Version)
	lowest := f.Applied[c.Shard]
	for _, shard := range s.Placement.ReadyShards() {
		lowest = min(lowest, f.Applied[shard])
	}
	f.Acknowledged = max(f.Acknowledged, lowest)
	for i := len(s.Bindings) - 1; i >= 0 && s.Bindings[i].Bound > before; i-- {
		if j := &s.Bindings[i]; j.Shard == c.Shard && j.Bound <= c.Version {
			j.Order.WrappedSecret = nil
		}
	}
	return Outcome{}
}
