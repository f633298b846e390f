package job

import (
	"slices"
	"time"

	"capline/internal/proto/ident"
)

// Lying takes no time, so a few liars can make most of a job's first reports before any of them can be refuted.
// They could then get a sound function held, and sound tasks given up. So hasty reports are no evidence about
// the function, and while they mostly disagree, no fault counts against a task.

// leastDiscord is by how many hasty disagreements must lately have outnumbered hasty agreements.
const leastDiscord, mostDiscord = 16, 64

// awaitFleet is how long after a job's first result the reachable owners are expected to join in. Some may never take work.
const awaitFleet = 2 * time.Minute

// outpaces reports whether an attempt's owner has read more of the job than the mean reader, by over one group and over a third.
// With no such margin, a few slow owners would put all the others ahead.
func (j *Job) outpaces(a attempt) bool {
	read, readers := int64(j.Exposure(a.enrollment())), int64(j.readers)
	return (read-1)*readers > j.reads && 3*read*readers > 4*j.reads
}

// lags reports whether an owner has read under half as much as the mean reader, as the honest have who come after liars.
func (j *Job) lags(e ident.Enrollment) bool { return 2*int64(j.Exposure(e))*int64(j.readers) < j.reads }

func (j *Job) noteReporter(owner ident.Enrollment) {
	if j.world.Rules >= SecondRules && j.accounts[owner]&hasReported == 0 {
		j.accounts[owner] |= hasReported
		if j.health.ReportingOwners++; j.health.ReportingOwners == 1 {
			j.health.AwaitedOwners = min(uint32(len(j.world.Roster.Census().Reachable)/2), j.terms().Groups)
			j.health.AwaitedUntil = j.world.Now + awaitFleet
		}
	}
}

// early reports whether few of the fleet have reported yet. While the others are busy, liars may be a job's only readers.
func (j *Job) early() bool {
	return j.health.ReportingOwners < j.health.AwaitedOwners && j.world.Now < j.health.AwaitedUntil
}

// hasty reports whether a task's reports have come ahead of most owners' first, or from an owner who is ahead of the mean.
func (j *Job) hasty(attempts []attempt) bool {
	return j.early() || 2*j.health.ReportingOwners <= j.readers || slices.ContainsFunc(attempts, j.outpaces) ||
		!slices.ContainsFunc(attempts, func(a attempt) bool { return a.stage() == reported && !a.has(unproven) }) && j.awaits(j.health.ReportingOwners)
}

// awaits reports whether it is too soon to take so many owners' word for the fleet's. Machines that fail or lie are
// the ones that stand idle, so a job that opens while the others are busy hears from them alone, however few they are.
func (j *Job) awaits(heard uint32) bool {
	if j.world.Rules < ThirdRules {
		return false
	}
	if j.health.DoubtedUntil == 0 {
		j.health.DoubtedUntil = j.world.Now + awaitFleet
	}
	return j.world.Now < j.health.DoubtedUntil && 3*int(heard) <= 2*len(j.world.Roster.Census().Online)
}

func (h *health) noteHasty(agreed bool) {
	if agreed {
		h.Discord = max(h.Discord, 1) - 1
	} else {
		h.Discord = min(h.Discord+1, mostDiscord)
	}
}

// discordant is a sign that liars are at work, and have yet to be told from the proven machines.
func (h *health) discordant() bool { return h.Discord >= leastDiscord }

// Corroborated reports whether the job's results so far look like real work.
func (j *Job) Corroborated() bool { return j.acceptedGroups > 0 && !j.health.discordant() }

// LittleKnown reports whether most reachable owners have yet to read any of the job, so that its readers may all be bad ones.
func (j *Job) LittleKnown() bool {
	return 2*int(j.readers) <= len(j.world.Roster.Census().Reachable)
}
