package jobdir

import "slices"

// aliasesFile has the names under which repeats of a submit asked for the job. The cluster knows only the first submit's.
const aliasesFile = "aliases"

// Aliases returns the names that AddAlias was given.
func (j *Job) Aliases() (names []string) {
	_ = j.LoadValue(&names, aliasesFile) // Damage loses only the names, which a repeat gives again.
	return names
}

// AddAlias lets a further name stand for the job, wherever its folder is.
func (j *Job) AddAlias(name string) error {
	if slices.Contains(j.Aliases(), name) {
		return nil
	}
	return j.SaveValue(append(j.Aliases(), name), aliasesFile)
}
