package jobtext

import "capline/internal/proto/job"

// CanRerun reports whether an upload that has ended is whole, and has a record of who read it.
func CanRerun(s job.Status) bool {
	return s.Terms.Documents > 0 && s.Stored == s.Terms.Groups && !job.EndedByRestore(s.Reason)
}
