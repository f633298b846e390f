package policy

import (
	"math"

	"capline/internal/proto/ident"
)

// Where the limit binds the quick owners, their reads are worth many of a slow owner's. So they go to long work, and some are kept for the end.

// An owner keeps one read in keptOneIn for the copies of a job's last attempts.
const keptOneIn = 10

func (f *fleet) isFarQuicker(m *machine) bool { return 2*farOff*m.pace <= f.slowPace }

func (j *liveJob) keptRoom() int { return int((j.Limit() + keptOneIn/2) / keptOneIn) }

// keptForCopies is the room that a machine's owner may not spend on fresh cards. Only one far quicker than many keeps any,
// and none in a job that is short of reads, or whose cards nobody draws.
func (r *run) keptForCopies(m *machine) int {
	f := r.fleet
	if !f.isFarQuicker(m) || r.starved || f.now < r.openUntil || r.budget.spare < int64(r.FreshLeft()) {
		return 0
	}
	return r.keptRoom()
}

// slowestNeeded is the pace of the slowest owner that it takes, from the quickest down, to have the allowance for the fresh cards.
func (r *run) slowestNeeded() float32 {
	lacking := r.FreshLeft()
	if lacking == 0 || r.groupTime.Samples == 0 {
		return 0
	}
	toEarn := int(uint64(r.Limit()) * uint64(lacking) / r.freshCards())
	lacking += lacking / 4 // Some will leave, or work for other jobs.
	for _, m := range r.fleet.quickest(r.liveJob) {
		lacking -= max(0, min(int(r.Room(m.owner))-r.keptRoom(), r.window.allowance(m.owner)+toEarn))
		if lacking <= 0 {
			return r.paceOf(r.fleet.at(m.id))
		}
	}
	return math.MaxFloat32
}

// displaced is the share of so many reads that an owner would otherwise spend on fresh cards, if it went on as it has, or keep for copies.
func (j *liveJob) displaced(owner ident.Enrollment, reads int) float32 {
	left := uint64(j.FreshLeft())
	wanted := int(uint64(j.Exposure(owner))*left/max(1, j.freshCards()-left)) + j.keptRoom()
	return float32(min(reads, wanted, max(0, wanted+reads-int(j.Room(owner))))) / float32(reads)
}
