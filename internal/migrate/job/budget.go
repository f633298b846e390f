package job

import (
	"fmt"

	"capline/internal/migrate/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// budget is how much each owner has read. Nothing lowers a count but a merge, which replaces a sum with a union.
type budget struct {
	// accounts is indexed by owner.
	accounts []account
	// limit is the most that an owner is dealt. It never passes the cap.
	limit uint32

	grants          uint64
	reads           int64
	readers         uint32
	largestExposure uint32
}

// An account is an owner's count of distinct groups, under four flags.
type account uint32

const (
	// mayRetake is set once the owner has left an attempt unanswered, so that it is worth a draw even when full.
	mayRetake account = 1 << (31 - iota)
	hasFailed
	hasReported
	unfit
	accountFlags = mayRetake | hasFailed | hasReported | unfit
)

func (a account) reads() uint32 { return uint32(a &^ accountFlags) }

func (b *budget) account(owner ident.Enrollment) account {
	if int(owner) < len(b.accounts) {
		return b.accounts[owner]
	}
	return 0
}

func (b *budget) room(owner ident.Enrollment, limit uint32) uint32 {
	return limit - min(limit, b.account(owner).reads())
}

// headroom is how many more groups these owners could read under a limit.
// It is exact when under want. Otherwise it may be low, which spares all but tight jobs a pass over the owners.
func (b *budget) headroom(owners []ident.Enrollment, limit uint32, want int64) int64 {
	if atLeast := int64(len(owners))*int64(limit) - b.reads; atLeast >= want {
		return atLeast
	}
	var sum int64
	for _, owner := range owners {
		sum += int64(b.room(owner, limit))
	}
	return sum
}

// charge is the only way that a count goes up.
func (j *Job) charge(owner ident.Enrollment, groups uint32) {
	j.accounts = roster.Grow(j.accounts, owner)
	before := j.accounts[owner].reads()
	if before+groups > min(j.limit, j.terms().Cap) {
		panic(fmt.Sprintf("job %v: charging owner %d for %d groups on top of %d would pass the limit of %d",
			j.order.ID, owner, groups, before, j.limit))
	}
	if before == 0 {
		j.readers++
	}
	j.accounts[owner] += account(groups)
	j.reads += int64(groups)
	j.largestExposure = max(j.largestExposure, before+groups)
}

func (j *Job) setLimit(limit uint32) {
	j.limit = limit
	j.note(transcript.Event{Kind: transcript.Limit, Number: limit})
}

// Limit is the most that an owner is dealt.
func (j *Job) Limit() uint32 { return j.limit }

// Exposure is how many distinct groups the enrollment's owner has been given keys to.
func (j *Job) Exposure(e ident.Enrollment) uint32 { return j.account(j.owner(e)).reads() }

// Spent reports whether the enrollment's owner can be dealt nothing more under the present limit.
func (j *Job) Spent(e ident.Enrollment) bool {
	owner := j.owner(e)
	return j.overCap(owner) || j.room(owner, j.limit) == 0 && j.account(owner)&mayRetake == 0
}

// overCap owners, whom only a merge can make, get no key again, not even one that they had.
func (j *Job) overCap(owner ident.Enrollment) bool { return j.account(owner).reads() > j.terms().Cap }

// Exposures lists every owner that has read anything.
func (j *Job) Exposures() []Exposure {
	exposures := make([]Exposure, 0, j.readers)
	for owner, a := range j.accounts {
		if a.reads() > 0 {
			exposures = append(exposures, Exposure{Owner: ident.Enrollment(owner), Groups: a.reads()})
		}
	}
	return exposures
}
