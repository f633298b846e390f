package migrate

import (
	"math"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
)

// The versions of the entries of releases 59ac79b and 73d01d6.
const lastKeepingTies, lastWithoutPlacers = 3, 5

// A Directory is the directory's replicated state, whichever release began its log. Every log must be replayed through it.
type Directory struct{ *directory.State }

// NewDirectory returns an empty one.
func NewDirectory() Directory { return Directory{directory.New()} }

// Apply runs one committed entry. An earlier release's commands are first put so that they do what they did then.
func (d Directory) Apply(entry []byte, wanted bool) []directory.Outcome {
	if entry[0] > lastWithoutPlacers {
		return d.State.Apply(entry, wanted)
	}
	commands := must.Get(directory.Decode(entry))
	outcomes := make([]directory.Outcome, len(commands))
	for i, c := range commands {
		switch {
		case c.Inherit != nil && entry[0] <= lastKeepingTies:
			d.dropTiedArchives(c.Inherit.Facts)
		case c.Invite != nil:
			c.Invite.Role = earlierRole(c.Invite.Role)
		case c.Standing != nil:
			c.Standing.Role = earlierRole(c.Standing.Role)
		}
		outcomes[i] = d.Do(c)
	}
	return outcomes
}

// earlierRole keeps a number that was no role from becoming one.
func earlierRole(role directory.Role) directory.Role {
	if role >= directory.Placer {
		return math.MaxUint8
	}
	return role
}

// dropTiedArchives leaves out each archive that has got just as far as the backup's copy of its job, since those releases
// kept the copy. If an earlier fact gives the job an archive, that one has got further, and the tied one loses to it anyway.
func (d Directory) dropTiedArchives(facts []directory.Fact) {
	for _, fact := range facts {
		if fact.Job == nil || fact.Job.Archive == nil {
			continue
		}
		if j, _ := d.Job(fact.Job.Order.ID); j.Archive == nil && j.Copied > 0 && j.Copied == fact.Job.Archive.Work {
			fact.Job.Archive = nil
		}
	}
}
