package directory

import (
	"slices"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A mergeTable knows which enrollments are one owner, and in which order they became so.
type mergeTable struct {
	mergeTableUses

	// owners is derived from the MergeLog.
	owners   roster.Roster
	MergeLog []MergeRecord
	// Retold has the first RetoldFor records of the MergeLog in the lasting order: see lasting.go.
	Retold    []roster.Merge
	RetoldFor int
	// MergeTags are those of the MergeLog and of Retold.
	MergeTags job.MergeTags
	// MergeCleared has, by job.MergeKey, the jobs that were Cleared for each of them.
	MergeCleared map[ident.Hash][]ident.Job
}

// A MergeRecord is a merge and the version that made it.
type MergeRecord struct {
	Enrollments roster.Merge `json:"enrollments"`
	Version     uint64       `json:"version"`
}

// Merge declares the named enrollments, as of version Seen, to be one owner.
type Merge struct {
	Seen  uint64   `json:"seen"`
	Names []string `json:"names"`
	// Dated has it count the tags that were held when each job ended. Earlier releases' commands lack it.
	Dated bool `json:"dated,omitempty"`
	// ByOwner has it excuse enrollments that were made after a job: see lawful.go. Earlier releases' commands lack it.
	ByOwner bool `json:"by_owner,omitempty"`
}

// Resolve numbers the enrollments of a merge, in order.
func (s *accountTable) Resolve(c Merge) (roster.Merge, error) {
	ids, err := s.Find(Owner, c.Names, c.Seen)
	if err != nil {
		return nil, err
	}
	slices.Sort(ids)
	if ids = slices.Compact(ids); len(ids) < 2 {
		return nil, errorf(ErrInvalid, "a merge needs the names of at least two different enrollments")
	}
	return convert[ident.Enrollment](ids), nil
}

func (s *tagTable) merge(c *Merge) Outcome {
	merge, err := s.Resolve(*c)
	if err != nil {
		return Outcome{Err: err}
	}
	var cleared []ident.Job
	if c.ByOwner {
		cleared = s.Cleared(s.Union(merge))
	} else if c.Dated {
		cleared = s.clearedByEnrollment(s.Union(merge))
	}
	if s.unite(merge) {
		s.setCleared(merge, cleared)
		return Outcome{Version: s.Latest}
	}
	// They are one owner already, and that is in force once the last merge that formed it is.
	var version uint64
	owner := s.owners.Owner(merge[0])
	for _, record := range s.MergeLog {
		if s.owners.Owner(record.Enrollments[0]) == owner {
			version = record.Version
		}
	}
	return Outcome{Version: version}
}

// unite records a merge, unless its enrollments are one owner already.
func (s *mergeTable) unite(merge roster.Merge) (recorded bool) {
	if s.owners.Implies(merge) {
		return false
	}
	s.owners.Merge(merge)
	s.MergeTags.Set(merge, s.CommonTags(s.owners.Members(merge[0])))
	s.MergeLog = append(s.MergeLog, MergeRecord{merge, s.nextPressingVersion()})
	return true
}

func (s *mergeTable) ownersMergedAfter(version uint64) map[ident.Enrollment]bool {
	owners := map[ident.Enrollment]bool{}
	for i := len(s.MergeLog) - 1; i >= 0 && s.MergeLog[i].Version > version; i-- {
		owners[s.owners.Owner(s.MergeLog[i].Enrollments[0])] = true
	}
	return owners
}

// Merges returns every merge so far, in order. They never change.
func (s *mergeTable) Merges() []roster.Merge { return s.owners.Merges() }

// MergeRecords is Merges with their versions.
func (s *mergeTable) MergeRecords() []MergeRecord { return slices.Clip(s.MergeLog) }

// OwnerOf returns the lowest enrollment that is one owner with e.
func (s *mergeTable) OwnerOf(e ident.Enrollment) ident.Enrollment { return s.owners.Owner(e) }

// Union returns, in order, the enrollments that are or would be one owner after the merge.
func (s *mergeTable) Union(merge roster.Merge) []ident.Enrollment { return s.owners.Union(merge) }

func (s *mergeTable) setCleared(merge roster.Merge, jobs []ident.Job) {
	switch key := job.MergeKey(merge); {
	case len(jobs) == 0:
		delete(s.MergeCleared, key)
	case s.MergeCleared == nil:
		s.MergeCleared = map[ident.Hash][]ident.Job{key: jobs}
	default:
		s.MergeCleared[key] = jobs
	}
}

// Census counts the owners, after merges, that may get keys and were seen in the last day, or are reachable now.
func (s *mergeTable) Census() (owners, seen, reachable int) {
	best := make([]roster.Presence, len(s.accounts[Owner])+1)
	for i := range s.accounts[Owner] {
		account, e := &s.accounts[Owner][i], ident.Enrollment(i+1)
		owner := s.owners.Owner(e)
		if owner == e && !account.Vacant() {
			owners++
		}
		if account.Standing == Active {
			best[owner] = max(best[owner], account.Presence)
		}
	}
	var counts [roster.Reachable + 1]int
	for _, presence := range best {
		counts[presence]++
	}
	return owners, counts[roster.Seen] + counts[roster.Reachable], counts[roster.Reachable]
}
