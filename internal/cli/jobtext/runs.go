package jobtext

import (
	"fmt"

	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// CanRerun reports whether a job's documents were uploaded whole, by a release that has reruns, and still have their record of who read them.
func CanRerun(s api.JobStatus) bool {
	return s.Terms.Documents > 0 && (s.Rerun != nil || s.Stored == s.Terms.Groups) && !s.LacksCharges() && !s.Released
}

// Remedy names the commands that can give a job the labels that it lacks.
func Remedy(s api.JobStatus) string {
	if !CanRerun(s) || !s.State.Ended() {
		return RemedyHere(s)
	} else if s.WholeRun != (ident.Job{}) {
		return fmt.Sprintf("%s, and `capline results %s` has the rows of a later run that has done so", RemedyHere(s), words.ShortID(s.WholeRun))
	}
	_, there := changesFor(s.Status)
	text := fmt.Sprintf("%s, and `capline rerun %s --failed` does so under the same cap", RemedyHere(s), words.ShortID(s.ID)+there.flags)
	if s.RerunOwnersMissing > 0 {
		text += ", but " + wouldBeHeld(s)
	}
	return text
}

// RemedyHere is the only one for documents that were never sent.
func RemedyHere(s api.JobStatus) string {
	here, _ := changesFor(s.Status)
	return fmt.Sprintf("`capline finish %s PATH%s` runs what it lacks on this machine", words.ShortID(s.ID), here.flags)
}

// OverRuns ends a sentence on exposure with what it counts, unless that is all of a single run.
func OverRuns(s api.JobStatus) (text string) {
	if s.Runs > 1 {
		text = fmt.Sprintf(", over all %d runs", s.Runs)
	}
	if s.ChargesKept {
		text += "; one run's record is lost, so a forbidden reader of it may be missed"
	} else if s.ExposureIncomplete {
		text += "; part of the record is lost, so an owner may have read more, up to the cap, or past it if it has been merged since"
		if s.ReadersIncomplete {
			text += ", and a forbidden reader may be missed"
		}
	}
	return text
}
