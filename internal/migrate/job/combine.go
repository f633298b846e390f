package job

import (
	"slices"

	"capline/internal/migrate/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// Splitting waits for this many surveys in a row to find the combines stuck. A combine that has a reader
// waits longer, because that reader has to do its parts again.
const (
	splitPatience     = 2
	splitReadPatience = 8
)

// splitFaults is how many faults split a combine into single inputs. The owners whose machines work may all have
// read one input or another, and if one input is to blame, the rest are spared its fate.
const splitFaults = 4

// combines is how accepted results are gathered into combine tasks.
type combines struct {
	// pooled lists the accepted groups in the order of acceptance, of which the first covered are under a combine.
	pooled  []uint32
	covered uint32
	// spans gives each combine's inputs as a stretch of pooled. Both only grow, so a snapshot need not copy them.
	spans []span
	fanIn uint32
	// faulty lists the combines that get no more cards, and are split at the next tick.
	faulty []ident.Task

	// Since the last survey: draws of combines, and owners with room who could take none.
	combineDraws, refusals int
	// refusedRoom is the most room that any of those owners has had, over stuckSurveys surveys.
	refusedRoom  uint32
	stuckSurveys int
}

type span struct{ start, length uint32 }

func (c *combines) inputs(combine ident.Task) []uint32 {
	s := c.spans[combine.Index()]
	return c.pooled[s.start : s.start+s.length]
}

// chooseFanIn keeps combines small beside the room that an average owner has left, so that most can afford one,
// and beside the number of owners, so that most have read none of its inputs.
func (j *Job) chooseFanIn(owners []ident.Enrollment) {
	room := int64(j.limit) - j.reads/int64(max(1, len(owners)))
	j.fanIn = j.fanInFor(int64(len(owners)), room)
	if j.world.Rules < SecondRules || 2*room >= int64(j.limit) {
		return
	}
	// Late in a tight job most owners are full. The rest will do the combines, and tiny ones would keep their few machines busy for long.
	var roomier, theirRoom int64
	for _, owner := range owners {
		if left := int64(j.room(owner, j.limit)); left > room {
			roomier, theirRoom = roomier+1, theirRoom+left
		}
	}
	j.fanIn = max(j.fanIn, j.fanInFor(roomier, theirRoom/max(1, roomier)))
}

func (j *Job) fanInFor(owners, meanRoom int64) uint32 {
	return uint32(max(1, min(exchange.MaxFanIn, meanRoom/3, owners/int64(8*j.quorum()))))
}

// reservePool makes room for every group at once, since dealing would have to wait while the pool moved.
func (j *Job) reservePool() {
	if groups := int(j.terms().Groups); j.terms().Combine && !j.Ended() && cap(j.pooled) < groups {
		j.pooled = append(make([]uint32, 0, groups), j.pooled...)
	}
}

func (j *Job) pool(group uint32) {
	if !j.terms().Combine {
		return
	}
	j.pooled = append(j.pooled, group)
	j.formCombines()
}

func (j *Job) formCombines() {
	noMore := j.acceptedGroups+j.failedGroups == j.terms().Groups
	for {
		length := min(j.fanIn, uint32(len(j.pooled))-j.covered)
		if length == 0 || length < j.fanIn && !noMore {
			return
		}
		j.settle(j.newCombine(span{j.covered, length}))
		j.covered += length
	}
}

func (j *Job) newCombine(inputs span) ident.Task {
	id := ident.CombineTask(uint32(len(j.spans)))
	j.spans = append(j.spans, inputs)
	j.combineTasks.Append(task{})
	j.unsettled++
	for _, group := range j.inputs(id) {
		j.task(ident.GroupTask(group)).combine = id.Index() + 1
	}
	j.note(transcript.Event{Kind: transcript.Combine, Task: id, List: j.inputs(id)})
	return id
}

func (j *Job) noteRefusal(room uint32) {
	if room > 0 && j.combineDeck.Len() > 0 {
		j.refusals++
		j.refusedRoom = max(j.refusedRoom, room)
	}
}

// splitStuckCombines cuts combines down when the owners who ask are mostly turned away from them.
func (j *Job) splitStuckCombines() {
	refused, drawn := j.refusals, j.combineDraws
	j.refusals, j.combineDraws = 0, 0
	if j.combineDeck.Len() == 0 || drawn > 0 && refused <= 4*drawn || j.refusedRoom == 0 {
		j.stuckSurveys, j.refusedRoom = 0, 0
		return
	}
	if j.stuckSurveys++; j.stuckSurveys < splitPatience {
		return
	}
	for _, id := range j.combineDeck.Tasks(1 << 16) {
		t, length := j.task(id), j.cost(id)
		if t.cards > 0 && t.verdict == open && length > 1 && (t.count == 0 || j.stuckSurveys >= splitReadPatience) {
			j.split(id, min(j.refusedRoom, (length+1)/2))
		}
	}
}

func (j *Job) splitFaultyCombines() {
	for _, id := range j.faulty {
		if j.task(id).verdict == open {
			j.split(id, 1)
		}
	}
	j.faulty = j.faulty[:0]
}

// split replaces a combine with smaller ones. Its readers have paid for every group under it,
// so each part is theirs free, and the split leaves the job needing no more reads than before.
func (j *Job) split(id ident.Task, length uint32) {
	j.setCards(id, 0)
	j.setVerdict(id, split)
	j.note(transcript.Event{Kind: transcript.Split, Task: id})
	readers, whole := slices.Clone(j.attempts(id)), j.spans[id.Index()]
	for start := whole.start; start < whole.start+whole.length; start += length {
		part := j.newCombine(span{start, min(length, whole.start+whole.length-start)})
		for _, a := range readers {
			switch a.stage() {
			case holding, reported:
				j.addAttempt(part, newAttempt(a.enrollment()))
				j.Overdue(a.enrollment(), part)
			case void:
				j.addAttempt(part, attempt{word: a.word, answer: noAnswer})
			case failed:
				// A part that works does not refute the machine that failed the whole, nor does that count against the part.
				if j.world.Rules >= ThirdRules {
					a.word |= unproven
				}
				j.addAttempt(part, attempt{word: a.word, answer: a.answer & 0xff})
			default:
				j.addAttempt(part, a)
			}
		}
		j.settle(part)
	}
}
