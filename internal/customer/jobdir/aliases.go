package jobdir

import "slices"

// aliasesFile has the names under which repeats of a submit asked for the job. The cluster knows only the first submit's.
const aliasesFile = "aliases"

// HasAlias reports whether AddAlias was given a name.
func (j *Job) HasAlias(name string) bool { return slices.Contains(j.aliases(), name) }

func (j *Job) aliases() (names []string) {
	_ = j.LoadValue(&names, aliasesFile) // Damage loses only the names, which a repeat gives again.
	return names
}

// AddAlias lets a further name stand for the job, wherever its folder is.
func (j *Job) AddAlias(name string) error {
	if j.HasAlias(name) {
		return nil
	}
	return j.SaveValue(append(j.aliases(), name), aliasesFile)
}
