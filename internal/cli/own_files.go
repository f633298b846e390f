package cli

import (
	"context"
	"path"
	"slices"
	"strings"

	"capline/client"
	"capline/internal/customer/intake"
)

// ownFilesIn returns those that a scan left out and that some jobs have as documents, as far as their folders tell.
func ownFilesIn(in *intake.Input, jobs ...*client.Job) (names []string) {
	if len(in.Own) == 0 {
		return nil
	}
	left := map[string]bool{}
	for _, name := range in.Own {
		left[name] = true
	}
	for _, job := range jobs {
		for id, err := range job.IDs() {
			for name := id; err == nil && name != "." && name != "/"; name = path.Dir(name) {
				if left[name] {
					names, left[name] = append(names, name), false
				}
			}
		}
	}
	return names
}

// repeatWithOwnFiles answers the repeat of a submit that took some of Capline's files for documents, as earlier releases did.
// No new job ever gets them. It reports whether the submission now has its job.
func (s *submission) repeatWithOwnFiles(ctx context.Context, past *history, awaiting []earlierJob) (bool, error) {
	if len(s.scanned.Own) == 0 || len(awaiting) == 0 && (past.known < s.scanned.Documents || past.isInAJob()) {
		return false, nil
	}
	var folders []*client.Job
	for _, job := range past.jobs {
		if job.local != nil {
			folders = append(folders, job.local)
		}
	}
	var choices [][]string
	for _, job := range awaiting {
		choices = append(choices, ownFilesIn(s.scanned, job.local))
	}
	// More may have been written since. But the folder of an unfinished upload lacks IDs.
	choices = append(choices, ownFilesIn(s.scanned, folders...), s.scanned.Own)
	for i, own := range choices {
		if len(own) == 0 || slices.ContainsFunc(choices[:i], func(tried []string) bool { return slices.Equal(tried, own) }) {
			continue
		}
		other, err := s.scanned.With(ctx, own)
		if err != nil { // No job was made of what is refused.
			continue
		}
		if found, err := s.repeatAs(ctx, other, false); found || err != nil {
			if found {
				s.notef("That job was made with these among its documents, and keeps them: %s.", strings.Join(own, ", "))
			}
			return found, err
		}
	}
	return false, ctx.Err()
}
