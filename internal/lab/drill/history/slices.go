package history

import "capline/internal/proto/ident"

// A Slice is a range of a job's groups, which machines and transcripts know as a job of its own. Records have the whole job's numbers.
type Slice struct {
	ID ident.Job
	// It is one of Count, and has Groups of the job's Total from First on.
	Index, Count         uint32
	First, Groups, Total uint32
}

// Group returns the whole job's number for one of the slice's groups. For one that the slice lacks, it is one that the job lacks.
func (s Slice) Group(own uint32) uint32 {
	if own >= s.Groups {
		return s.Total + own - s.Groups
	}
	return s.First + own
}

// Task is Group for any task. The slices' combines take turns.
func (s Slice) Task(own ident.Task) ident.Task {
	if own.IsCombine() {
		return ident.CombineTask(own.Index()*s.Count + s.Index)
	}
	return ident.GroupTask(s.Group(own.Index()))
}

// RenumberGroups gives a list of the slice's groups the whole job's numbers.
func (s Slice) RenumberGroups(groups []uint32) []uint32 {
	for i, group := range groups {
		groups[i] = s.Group(group)
	}
	return groups
}

// RenumberKeys does so for keys.
func (s Slice) RenumberKeys(keys []Key) []Key {
	for i, key := range keys {
		keys[i] = Key{s.Task(key.Task), s.RenumberGroups(key.Inputs)}
	}
	return keys
}

// RenumberResults does so for results.
func (s Slice) RenumberResults(results []Result) []Result {
	for i := range results {
		results[i].Task = s.Task(results[i].Task)
	}
	return results
}
