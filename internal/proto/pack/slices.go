package pack

import (
	"errors"
	"fmt"

	"capline/internal/proto/job"
)

// validateSlice checks what one manifest can show. [CheckSlices] does the rest.
func (m *Manifest) validateSlice() error {
	s, later := m.Slice, 0
	if !s.IsZero() && s.Index == 0 {
		later = int(s.Count) - 1
	}
	if len(m.Later) != later || !s.IsZero() && (s.Count < 2 || s.Count > job.MaxSlices || s.Index >= s.Count || (s.Index == 0) != (s.Job == m.Job) || m.ListsHashes()) {
		return errors.New("the manifest is malformed: it does not have a slice's place in a job")
	}
	return nil
}

// CheckSlices reports why some manifests are not those of all a job's slices, in order.
// The caller has read each but the first by the hash that the first has in Later.
func CheckSlices(manifests []*Manifest) error {
	first := manifests[0]
	if first.Slice.IsZero() && len(manifests) == 1 {
		return nil
	}
	if len(manifests) != 1+len(first.Later) {
		return fmt.Errorf("the job has %d slices, and there are manifests of %d", 1+len(first.Later), len(manifests))
	}
	slices, terms := make([]job.Slice, len(manifests)), make([]job.Terms, len(manifests))
	cut := make(job.Cut, len(manifests))
	for i, m := range manifests {
		if i > 0 && m.Job != first.Later[i-1].Job || m.Incarnation != first.Incarnation || (m.Rerun == nil) != (first.Rerun == nil) {
			return fmt.Errorf("the manifest of slice %d does not belong with the job's", i)
		}
		slices[i], terms[i], cut[i] = m.Slice, m.Terms, m.Terms.Groups
	}
	if err := job.CheckSlices(first.Job, slices, terms); err != nil || first.Rerun != nil {
		return err
	}
	return first.Slice.Whole(first.Terms).CheckCut(cut)
}
