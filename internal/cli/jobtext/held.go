package jobtext

import (
	"cmp"
	"fmt"

	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

// A Choice is a command that a job's customer can give, and what it would do.
type Choice struct{ Command, Effect string }

// Choices lists every command that would help a job that is held, or has finished with some of its labels missing or in doubt.
func Choices(s api.JobStatus) (choices []Choice) {
	id := words.ShortID(s.ID)
	offer := func(effect, command string) { choices = append(choices, Choice{"capline " + command, effect}) }
	resume, finish, cancel := fmt.Sprintf("resume %s --notice %d", id, s.Notice), "finish "+id+" PATH", "cancel "+id
	offerAnotherRun := func() {
		here, there := changesFor(s.Status)
		offer("runs what the job lacks on the customer's own machine"+here.effect, finish+here.flags)
		effect, rerun := "has volunteers run what it lacks under the same cap"+there.effect, "rerun "+id+" --failed"+there.flags
		if s.RerunOwnersMissing > 0 && s.State.Ended() {
			effect = wouldBeHeld(s) + ". It then " + effect
		} else if s.RerunOwnersMissing > 0 {
			effect = wouldBeHeld(s) + ", and a cancel cannot be undone. It then " + effect
		}
		if s.LatestLimit > 0 {
			offer("shows the later run that is under way", "status "+words.ShortID(s.LatestRun))
		} else if CanRerun(s) && s.State.Ended() {
			offer(effect, rerun)
		} else if CanRerun(s) && s.Needs != "" {
			offer(effect, cancel+" && capline "+rerun)
		}
	}
	switch s.Hold {
	case "":
		switch {
		case s.WholeRun != ident.Job{}:
			offer("has the rows that this job lacks, and all the others, from a later run", "results "+words.ShortID(s.WholeRun))
		case IsIncomplete(s.Status):
			if s.Faulty > 0 { // Why a document failed is sealed in its result.
				s.Needs = cmp.Or(s.Needs, job.NeedsMending)
			}
			offer("names the documents that have no label, and why", "results "+id+" --summary")
			offerAnotherRun()
		case s.State.Ended() && HasRowsInDoubt(s.Status):
			results := "results " + id
			if s.State == job.Cancelled {
				results += " --partial"
			}
			offer("marks the rows that are in doubt, in the column \"problem\"", results)
			offerAnotherRun()
		}
		return choices
	case job.HoldOwners:
		if s.Liftable {
			offer("lets each owner read up to "+words.Count(s.Terms.HighestLimit(), "group"), "resume "+id)
		}
		offer("runs what the job lacks on the customer's own machine. Cancel the job after that, or volunteers will still read it once the owners appear", finish)
		// Once owners have read anything, a new job would expose the same documents a second time.
		if s.Reads == 0 && s.Rerun == nil {
			offer("frees the documents to be submitted on other terms, since nobody has read any", cancel)
			return choices
		}
	case job.HoldParked:
		offerAnotherRun()
		if s.OwnersMissing == 0 {
			offer("lets further owners try the parked tasks as they are", resume)
		}
		offer("ends the job without the parked tasks", resume+" --give-up")
	case job.HoldFailing:
		if s.Faulty > 0 {
			offer("names the documents that failed, and why", "results "+id+" --partial --summary")
		}
		offerAnotherRun()
		offer("goes on regardless", resume)
	case job.HoldOverrun:
		offer("lists the documents that the owner could read", "status "+id+" --exposed")
		offer("goes on without that owner", resume)
	case job.HoldDisputed:
		offer("goes on, with those rows marked", resume)
		offer("labels them on the customer's own machine", finish)
	}
	offer("stops the job, and keeps the results so far", cancel)
	return choices
}

func wouldBeHeld(s api.JobStatus) string {
	return "WOULD BE HELD for " + words.Count(s.RerunOwnersMissing, "more owner") + ", since these lack the room"
}

// IsIncomplete reports whether a job has finished without some of its labels.
func IsIncomplete(s job.Status) bool { return s.State == job.Finished && s.Failed+s.Faulty > 0 }

// A change gives a function what it needs. Its flags and its effect each go at the end of others.
type change struct{ flags, effect string }

// changesFor returns the changes for the customer's own machine, where the highest limits cost nothing, and for volunteers'.
// There a high limit on memory leaves machines out, and one on time lets a function that never ends spend that of every reader.
func changesFor(s job.Status) (here, there change) {
	seconds := func(n uint32) change { return change{fmt.Sprintf(" --function-time %ds", n), ", with more time"} }
	memory := func(n uint32) change { return change{fmt.Sprintf(" --function-memory %d", n), ", with more memory"} }
	switch f := s.Terms.Function.WithDefaults(); {
	case s.Needs == "" || f.IsBuiltIn():
		return change{}, change{}
	case s.Needs == job.NeedsTime && f.Seconds < spec.MaxSeconds:
		return seconds(spec.MaxSeconds), seconds(min(max(10*f.Seconds, spec.DefaultSeconds), spec.MaxSeconds))
	case s.Needs == job.NeedsMemory && f.MemoryMiB < spec.MaxMemoryMiB:
		return memory(spec.MaxMemoryMiB), memory(min(2*f.MemoryMiB, spec.MaxMemoryMiB))
	}
	mended := change{" --function FILE", ", with a mended function; add --function-memory if it ran out of that"}
	if IsModel(s.Terms.Function) {
		mended = change{" --model FILE", ", with another model; add --function-memory if it ran out of that"}
	}
	return mended, mended
}
