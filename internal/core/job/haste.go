package job

import (
	"time"

	"capline/internal/ident"
)

// Lying takes no time, so a few liars can make most of a job's first reports before any of them can be refuted.
// They could then get a sound function held, and sound tasks given up. So what owners say once they have outpaced
// the others is no evidence about the function, and while it mostly disagrees they wait for the others to catch up.

const (
	// discordToRein is by how many the disagreements of such owners must lately have outnumbered their agreements.
	discordToRein, mostDiscord = 16, 64
	// reinSlackens is how long cards may lie undealt before even those owners get a hand.
	reinSlackens = 300 * time.Millisecond
)

// outpacesOthers reports whether an enrollment's owner has read more than twice as much of the job as the mean reader.
func (j *Job) outpacesOthers(e ident.Enrollment) bool {
	return (int64(j.Exposure(e))-1)*int64(j.readers) > 2*j.reads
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
	return j.health.discordant() && !j.tolerated && j.Undealt() < reinSlackens && j.outpacesOthers(e)
}
