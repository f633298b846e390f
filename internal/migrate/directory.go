package migrate

import (
	"capline/internal/base/must"
	"capline/internal/ledger/directory"
)

// lastEarlierDirectoryEntry is the version of release 59ac79b's entries.
const lastEarlierDirectoryEntry = 3

// A Directory is the directory's replicated state, whichever release began its log. Every log must be replayed through it.
type Directory struct{ *directory.State }

// NewDirectory returns an empty one.
func NewDirectory() Directory { return Directory{directory.New()} }

// Apply runs one committed entry. An earlier release's commands are first put so that they do what they did then.
func (d Directory) Apply(entry []byte, wanted bool) []directory.Outcome {
	if entry[0] > lastEarlierDirectoryEntry {
		return d.State.Apply(entry, wanted)
	}
	commands := must.Get(directory.Decode(entry))
	outcomes := make([]directory.Outcome, len(commands))
	for i, c := range commands {
		if c.Inherit != nil {
			d.dropTiedArchives(c.Inherit.Facts)
		}
		outcomes[i] = d.Do(c)
	}
	return outcomes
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
