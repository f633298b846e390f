package job

import (
	"slices"
	"time"

	"capline/internal/ident"
)

// Lying takes no time, so a few liars can make most of a job's first reports before any of them can be refuted.
// They could then get a sound function held, and sound tasks given up. So hasty reports are no evidence about
// the function, and while they mostly disagree, owners who are far ahead wait for the others to catch up.

const (
	// discordToRein is by how many hasty disagreements must lately have outnumbered hasty agreements.
	discordToRein, mostDiscord = 16, 64
	// reinSlackens is how long cards may lie undealt before even those owners get a hand.
	reinSlackens = 300 * time.Millisecond
)

// outpaces reports whether an enrollment's owner has read more than so many times as much of the job as the mean reader.
func (j *Job) outpaces(e ident.Enrollment, times int64) bool {
	return (int64(j.Exposure(e))-1)*int64(j.readers) > times*j.reads
}

func (j *Job) noteReporter(owner ident.Enrollment) {
	if j.world.Rules >= SecondRules && j.accounts[owner]&hasReported == 0 {
		j.accounts[owner] |= hasReported
		j.health.ReportingOwners++
	}
}

// hasty reports whether a task's reports have come ahead of most owners' first, or from an owner who is ahead of the mean.
func (j *Job) hasty(attempts []attempt) bool {
	return 2*j.health.ReportingOwners <= j.readers ||
		slices.ContainsFunc(attempts, func(a attempt) bool { return j.outpaces(a.enrollment(), 1) })
}

func (h *health) noteHasty(agreed bool) {
	if agreed {
		h.Discord = max(h.Discord, 1) - 1
	} else {
		h.Discord = min(h.Discord+1, mostDiscord)
	}
}

// discordant is a sign that liars are at work, and have yet to be told from the proven machines.
func (h *health) discordant() bool { return h.Discord >= discordToRein }

// Reined reports whether an enrollment should be dealt nothing for now.
func (j *Job) Reined(e ident.Enrollment) bool {
	return j.health.discordant() && !j.tolerated && j.Undealt() < reinSlackens && j.outpaces(e, 2)
}
