package migrate

import (
	"encoding/json"
	"math"

	"capline/internal/base/codec"
	"capline/internal/base/must"
	"capline/internal/ledger/directory"
)

// The versions of the entries of releases 59ac79b, 73d01d6 and 525c1981.
const lastKeepingTies, lastWithoutPlacers, lastWithRegister = 3, 5, 7

// A Directory is the directory's replicated state, whichever release began its log. Every log must be replayed through it.
type Directory struct{ *directory.State }

// NewDirectory returns an empty one.
func NewDirectory() Directory { return Directory{directory.New()} }

// Apply runs one committed entry. An earlier release's commands are first put so that they do what they did then.
func (d Directory) Apply(entry []byte, wanted bool) []directory.Outcome {
	if entry[0] > lastWithRegister {
		return d.State.Apply(entry, wanted)
	}
	commands := must.Get(directory.Decode(entry))
	outcomes, texts := make([]directory.Outcome, len(commands)), codec.NewReader(entry[1:])
	for i, c := range commands {
		switch text := texts.Bytes(len(entry)); {
		case c.Inherit != nil:
			outcomes[i] = d.inherit(entry[0], text)
			continue
		case c.Bind != nil && c.Bind.Order.Terms.Groups == 0:
			c.Bind.Order.Terms.Checks = 0 // A job with no groups was invalid then, as one with no checks is now.
		case entry[0] > lastWithoutPlacers:
		case c.Invite != nil:
			c.Invite.Role = earlierRole(c.Invite.Role)
		case c.Standing != nil:
			c.Standing.Role = earlierRole(c.Standing.Role)
		}
		outcomes[i] = d.Do(c)
	}
	return outcomes
}

func (d Directory) inherit(version byte, text []byte) directory.Outcome {
	var command struct{ Inherit inherit }
	must.Get(0, json.Unmarshal(text, &command))
	if version <= lastKeepingTies {
		d.dropTiedArchives(command.Inherit.Facts)
	}
	return d.InheritBy(&command.Inherit.Inherit, command.Inherit.steps)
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
