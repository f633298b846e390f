package jobstatus

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"capline/internal/base/words"
	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

// stillAfter is how long a running job gives out nothing before its status says why.
const stillAfter = 5 * time.Second

// finding names all that a resume would accept.
func finding(s *job.Status) (job.Hold, string) {
	const most = 3
	var shown []string
	owners := map[ident.Enrollment]bool{}
	for _, overrun := range s.Overruns {
		if overrun.Acknowledged {
			continue
		}
		read := words.Count(len(overrun.Groups), "group")
		owners[overrun.Owner] = true
		if overrun.Forbidden {
			shown = append(shown, "an owner who is excluded, or lacks a required tag, has read "+read)
		} else {
			shown = append(shown, fmt.Sprintf("one owner has read %s, which is over the cap of %s", read, words.Number(s.Terms.Cap)))
		}
	}
	switch {
	case len(shown) > most:
		shown = append(shown[:most], "there is more, which the status lists")
	case len(shown) > 0:
	case len(s.Disputed) > 0:
		return job.HoldDisputed, fmt.Sprintf("after a merge, independent owners did not confirm %s; cancel the job, or resume it with those marked as disputed", words.Count(len(s.Disputed), "accepted result"))
	default:
		shown = []string{"the owner for whom the job was held is one whom it had gone on without before"}
	}
	reason, whom := "a merge showed that "+strings.Join(shown, ", and that "), "that owner"
	if len(owners) > 1 {
		whom = "those owners"
	}
	if len(s.Disputed) > 0 {
		whom += ", and with " + words.Count(len(s.Disputed), "result") + " marked as disputed"
	}
	return job.HoldOverrun, reason + "; cancel the job, or resume it without " + whom
}

var remedies = map[job.Need]string{
	job.NeedsTime: "a higher --function-time", job.NeedsMemory: "a higher --function-memory", job.NeedsMending: "a mended function", "": "the cause removed",
}

func whyHeld(j *kernel.Job, p *job.Progress) (reason string, ownersMissing int) {
	counts, cause := j.Counts(), "their readers failed, disagreed or never answered"
	if p.Cause != exchange.NoFailure {
		cause = p.Cause.String()
	}
	switch p.Hold {
	case job.HoldFailing:
		if p.Parked <= int(counts.Faulty) {
			cause = "the function crashed on a document, ran past its memory limit, or gave bad output"
		}
		failed := fmt.Sprintf("%d of the first %d groups failed: %s", p.Parked+int(counts.Faulty), p.Parked+int(counts.Accepted), cause)
		return cmp.Or(p.Note.Failing, failed) + "; cancel the job, and then rerun it with " + remedies[needOf(j, p)] + ", or resume it to go on regardless", 0
	case job.HoldParked:
		next := "resume the job to let further owners try them"
		if p.ParkedLack > 0 {
			next = fmt.Sprintf("no other reachable owner may take them, and %d more owners would give them another try", p.ParkedLack)
		}
		if need := needOf(j, p); need != "" {
			next = "they need " + remedies[need] + "; " + next
		}
		return fmt.Sprintf("only %d parked tasks are left: %s; %s; a resume with --give-up ends the job without them", counts.Unsettled, cause, next), p.ParkedLack
	}
	reason = shortage(j, &p.Shortage)
	if p.Recalled > 0 && !p.Shortage.Hopeless {
		reason = fmt.Sprintf("%d tasks wait for owners who have read them and are away, or have yet to begin them; without those ", p.Recalled) + reason
	}
	return reason + whoCounts(j.Order().Terms.Readers), max(p.Shortage.Missing, p.Shortage.MissingAtThatRate)
}

// whoCounts ends the reason of a hold for owners.
func whoCounts(readers job.Readers) (text string) {
	if readers.Require != "" {
		text = fmt.Sprintf("; only owners who are tagged %v count, and the job goes on once the operator has tagged enough", readers.Require)
	}
	if n := readers.Exclude.Len(); n > 0 {
		text += fmt.Sprintf("; the %d whom the job excludes do not count", n)
	}
	return text
}

func shortage(j *kernel.Job, s *job.Shortage) (reason string) {
	terms, which := &j.Order().Terms, "reachable now"
	if plan := terms.Plan(s.Known); s.Hopeless && j.Counts().Reads == 0 && s.Unfit == 0 && plan.OwnersMissing == s.Missing {
		return plan.Shortfall()
	}
	if s.Hopeless {
		which = "seen in the last day"
	}
	reason = fmt.Sprintf("the job needs %d more reads, and the owners %s have room for %d at no more than %s each", s.Reads, which, s.Room, words.Count(s.Limit, "group"))
	switch {
	case s.Room < s.Reads:
	case s.Hopeless && s.KeptBack > 0:
		reason += fmt.Sprintf(", of which %d are kept so that every group finds different readers", s.KeptBack)
	case j.Counts().Grants == 0:
		reason += fmt.Sprintf(", but every group takes %d different readers", terms.ReadsPerGroup())
	default:
		reason += ", but have already read the groups that are left"
	}
	if j.Order().Rerun != nil {
		reason += ", counting what they read in earlier runs"
	}
	reason += fmt.Sprintf("; %d more owners would be enough", max(s.Missing, s.MissingAtThatRate))
	if s.MissingAtThatRate > s.Missing {
		reason += fmt.Sprintf(" if owners go on leaving or losing attempts as they have, which has cost room for %d reads, and %d if none do", s.Lost, s.Missing)
	}
	if s.Unfit > 0 {
		reason += whyUnfit(s.Unfit, terms.Function.Needs)
	}
	if s.Unheard > 0 {
		reason += fmt.Sprintf("; of those, %d have had no bid passed on, which may be the placers' doing", s.Unheard)
	}
	if s.Busy > 0 {
		reason += fmt.Sprintf("; %d owners who could take the work are busy with other jobs, and it goes on when they are free", s.Busy)
	}
	if s.Fetching > 0 {
		reason += fmt.Sprintf("; %d owners are still fetching the function's data", s.Fetching)
	}
	if s.Liftable {
		reason += fmt.Sprintf("; resume the job to let each read up to %d", terms.HighestLimit())
	}
	return reason
}

// whyUnfit explains the owners who are there and do not count.
func whyUnfit(owners int, needs spec.Abilities) string {
	const others = "keep failing, take no work, or lack the memory or disk: see --function-memory and --data"
	if needs == 0 {
		return fmt.Sprintf(" (the machines of %d others %s)", owners, others)
	}
	return fmt.Sprintf(" (the machines of %d others may have a worker of an earlier release, which cannot run this function until its owner upgrades it; or they %s)", owners, others)
}

// whyStill says why a running job is not moving, if it is not.
func whyStill(j *kernel.Job, p *job.Progress) string {
	switch {
	case p.Suspended:
		return "the job's customer is suspended, so nothing is dealt until the operator unsuspends it"
	case p.Doubted:
		return "the servers have had a cold start or a restore, so nothing is dealt until more of the owners from before it have shown that no record was lost. `capline cluster status` says how many. If they are gone, the operator can end the wait with `capline cluster vouch`"
	case p.NoMemory:
		return "the job has had more retries than its memory allows for, and the ledgers have none to spare, so it waits for another job to end, or for the operator to give them more"
	case p.NoStore:
		return "the ledger cannot reach the blob store, so nothing is dealt"
	case p.NoDirectory:
		return "the job's shard has lost touch with the directory, so nothing is dealt"
	case p.Mustering: // The policy's clock stands still meanwhile, so this comes before any test of it.
		return "the servers have just started or been recovered, or have no placer, so nothing is dealt until half of the owners have shown that no record was lost. " +
			"After a plain restart a job of new documents waits for a minute at most, once every shard has a leader. `capline cluster status` says if the operator must act"
	case p.ResultsWait == job.WaitForStore:
		return "finished results wait to be stored: the blob store is slow or refuses them, or the ledgers have no room for their copies. The log of the shard's leader has any error"
	case p.ResultsWait == job.WaitForDisk:
		return "the disk of the ledger that leads the job's shard cannot take its large results: that ledger's log names the folder"
	case p.NeedData > 0 && !p.NoInput && !p.NoKey:
		return fmt.Sprintf("volunteers with room for the function's data are fetching it: %d owners have it, and dealing starts at %d", p.HaveData, p.NeedData)
	case p.SinceGrant < stillAfter:
		return ""
	case p.NoInput:
		return "a placer cannot read the job's documents, module or data from the blob store: they are damaged or missing there, or the store refuses them. It deals none of them, and its log names the blob"
	case p.NoKey:
		return "the ledger cannot read the job's key from the blob store; if that is lost, repeat the command that submitted the job"
	case p.Shunned:
		return "machines that were dealt the job's tasks cannot open its input or start its function, and take no more for now: its groups may have been sealed under another secret, or changed in the store"
	case p.Unproven:
		return "too few owners have so far shown a machine with the memory that the job needs, so nothing is dealt yet: see --function-memory"
	case !j.Inherited():
		return "the ledger is reading what earlier runs gave to each owner, for which every shard must be serving"
	case j.AwaitsRuling():
		return "nothing is dealt until every slice of the job has the latest merge and, in a rerun, what earlier runs gave out, for which their shards must be serving"
	case j.Counts().Stored < j.Order().Terms.Groups && p.Awaited <= p.Late:
		return partlyUploaded(j)
	case p.Awaited+p.Recalled == 0 && p.Busy:
		return "the owners who may take the job's tasks are busy with other jobs"
	case p.Late >= p.Awaited && hasOnlyTroubled(j, p):
		return fmt.Sprintf("only %d tasks are left, which went wrong and wait for another try: %s", p.Troubled, p.Cause)
	case p.Awaited+p.Recalled == 0:
		return "no machine that may take the job's tasks has asked for work"
	case p.Sending > 0 && 2*(p.Unbegun+p.Sending) > p.Awaited && p.Sending >= p.Unbegun:
		return fmt.Sprintf("the job waits for %d results that their machines are still sending", p.Sending)
	case 2*(p.Unbegun+p.Sending) > p.Awaited:
		return fmt.Sprintf("the job waits for %d tasks that their machines are still downloading, or have queued behind other work", p.Unbegun)
	case p.Late >= p.Awaited:
		return fmt.Sprintf("the job waits for %d tasks on machines that are slow or away", p.Late+p.Recalled)
	}
	return ""
}

// whyNoCards names the upload of a job that has dealt all that it can of that, whatever its attempts are doing.
// None of those may be late for long, since that takes the times of most, and a new leader counts them afresh.
func whyNoCards(j *kernel.Job, p *job.Progress) string {
	if j.Counts().Stored == j.Order().Terms.Groups || j.Cards() > 0 || p.SinceGrant < stillAfter {
		return ""
	}
	return partlyUploaded(j)
}

func partlyUploaded(j *kernel.Job) string {
	return uploadedSoFar(j.Counts().Stored, j.Order().Terms.Groups)
}

func uploadedSoFar(stored, groups uint32) string {
	return fmt.Sprintf("%d of the job's %d groups have been uploaded; if the upload has broken off, run the same submit again", stored, groups)
}
