package jobtext

import (
	"fmt"

	"capline/internal/base/words"
	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

// A Choice is a command that a held job's customer can give, and what it would do.
type Choice struct{ Command, Effect string }

// Choices lists every command that would help a held job.
func Choices(s api.JobStatus) (choices []Choice) {
	id := words.ShortID(s.ID)
	offer := func(effect, command string) { choices = append(choices, Choice{"capline " + command, effect}) }
	resume, finish, cancel := fmt.Sprintf("resume %s --notice %d", id, s.Notice), "finish "+id+" PATH", "cancel "+id
	switch s.Hold {
	case "":
		return nil
	case job.HoldOwners:
		if s.Liftable {
			offer("lets each owner read up to "+words.Count(s.Terms.HighestLimit(), "group"), "resume "+id)
		}
		offer("runs what the job lacks on the customer's own machine", finish)
		// Once owners have read anything, a new job would expose the same documents a second time.
		if s.Reads == 0 && s.Rerun == nil {
			offer("frees the documents to be submitted on other terms, since nobody has read any", cancel)
			return choices
		}
	case job.HoldParked:
		offer("tries the parked tasks again", resume)
		offer("runs them on the customer's own machine", finish)
		offer("ends the job without them", resume+" --give-up")
	case job.HoldFailing:
		offer("goes on regardless", resume)
		offer("runs what the job lacks on the customer's own machine, with a mended function", finish+" --function FILE")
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
