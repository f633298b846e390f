package kernel

import (
	"slices"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// Rule tells a slice who is barred from its whole job, as every slice stands after so many merges and with all its earlier charges.
func (e Entry) Rule(id ident.Job, merges int, bars []job.Bar) Entry {
	return codec.AppendList(codec.AppendUint(e.about(opRule, id), uint32(merges)), transcript.RulingList(bars))
}

// rule takes only the ruling that the slice waits for, so one that is late or repeated cannot stand in for a later merge's.
func (j *Job) rule(merges int, list []uint32) {
	bars, wellFormed := transcript.Bars(list)
	if !wellFormed || !j.AwaitsRuling() || merges != j.merges || !j.Inherited() {
		return
	}
	j.nextRuling = merges + 1
	j.record(transcript.Event{Kind: transcript.Ruling, List: list})
	for _, bar := range bars {
		same := func(b job.Bar) bool {
			return j.owner(b.Owner) == j.owner(bar.Owner) && b.Groups == bar.Groups && b.Forbidden == bar.Forbidden
		}
		if slices.ContainsFunc(j.bars, same) {
			continue
		}
		j.bars = append(j.bars, bar)
		if bar.IsFinding(j.order.Slice.Cap) {
			j.findings++
		}
	}
}

// AwaitsRuling reports whether the job is a slice that has had no ruling since it opened, or since the last merge.
func (j *Job) AwaitsRuling() bool { return j.ended == 0 && j.isSlice() && j.nextRuling <= j.merges }

func (j *Job) isSlice() bool { return j.order.Slice.Count > 0 }

// isBarred goes by the owner, so a bar reaches whoever is merged with it later. Only a merge can lead to one.
func (j *Job) isBarred(e ident.Enrollment) bool {
	return len(j.bars) > 0 && j.shard.Merged(e) && slices.ContainsFunc(j.bars, func(bar job.Bar) bool { return j.owner(bar.Owner) == j.owner(e) })
}

// Bars returns a slice's, oldest first. The caller must not change them.
func (j *Job) Bars() []job.Bar { return j.bars }

// BeginInstalment ends a slice's instalments before the nth, unless they have ended. They give the whole job's rows one order.
func (e Entry) BeginInstalment(id ident.Job, n uint32) Entry {
	return codec.AppendUint(e.about(opBeginInstalment, id), n)
}

func (j *Job) beginInstalment(n uint32) {
	if j.ended == 0 && j.isSlice() && n > j.instalment {
		j.instalment, j.settledBefore = n, j.counts.Accepted+j.counts.GivenUp
		j.record(transcript.Event{Kind: transcript.Instalment, Number: n})
	}
}

// Instalment returns a slice's present one, and how many groups were settled before it.
func (j *Job) Instalment() (n, settledBefore uint32) { return j.instalment, j.settledBefore }
