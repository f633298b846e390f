package kernel1

import (
	"crypto/sha256"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/base/paged"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/transcript"
)

// partGroups is how many groups one part of a job's charges covers. It is part of their format.
const partGroups = 4096

func (j *Job) appendReaders(readers []ident.Enrollment, group uint32) []ident.Enrollment {
	if int(group) >= j.groups.Len() {
		return readers
	}
	id := ident.GroupTask(group)
	for _, a := range j.attemptsAt(id) {
		readers = append(readers, a.enrollment())
	}
	if covering := j.peek(id).combine; covering != 0 {
		for _, a := range j.attemptsAt(ident.CombineTask(covering - 1)) {
			readers = append(readers, a.enrollment())
		}
	}
	return readers
}

func chain(sum ident.Hash, part []byte) ident.Hash { return sha256.Sum256(append(sum[:], part...)) }

// Inherited reports whether the job has the charges of every run before it.
func (j *Job) Inherited() bool { return j.order.Rerun == nil || j.counts.Stored > 0 }

// inherit takes the next part of the earlier runs' charges. A rerun has nothing stored, and so no card and no room,
// until the parts add up to the digest in its order. Parts that do not are thrown away.
func (j *Job) inherit(n uint32, part []byte) {
	if j.ended != 0 || j.Inherited() || uint64(n)*partGroups != uint64(j.groups.Len()) {
		return
	}
	j.inherited = chain(j.inherited, part)
	r, end := codec.NewReader(part), min(j.groups.Len()+partGroups, int(j.terms().Groups))
	var readers []ident.Enrollment
	for j.groups.Len() < end {
		id := ident.GroupTask(uint32(j.groups.Len()))
		if j.groups.Append(task{}); r.Bool() {
			j.task(id).verdict = Retired
		}
		readers = codec.List(&r, readers[:0], anyLength)
		for _, e := range readers {
			j.addAttempt(id, e, inherited)
		}
	}
	switch {
	case end < int(j.terms().Groups):
	case j.inherited == j.order.Rerun.Charges:
		j.openInherited()
	default:
		j.groups, j.attempts, j.inherited = paged.List[task]{}, paged.List[attempt]{}, ident.Hash{}
	}
}

// openInherited writes the charges into the transcript, so that the run can be audited after the earlier ones are deleted.
// It counts the accounts under today's merges, of which those runs may have known nothing.
func (j *Job) openInherited() {
	event := transcript.Event{Kind: transcript.Prior}
	for group := range j.terms().Groups {
		event.Task, event.Number, event.List = ident.GroupTask(group), 0, event.List[:0]
		if j.peek(event.Task).verdict == Retired {
			event.Number = 1
			j.counts.Skipped++
		}
		for _, a := range j.attemptsAt(event.Task) {
			event.List = append(event.List, uint32(a.enrollment()))
		}
		if event.Number > 0 || len(event.List) > 0 {
			j.record(event)
		}
	}
	j.record(transcript.Event{Kind: transcript.Inherit, List: transcript.InheritList(j.inherited, j.order.Rerun.After)})
	j.countAccounts()
	for owner, groups := range j.accounts {
		if groups > j.terms().Cap {
			members := j.shard.roster.Members(ident.Enrollment(owner))
			j.checkOverrun(members, j.gather([]roster.Merge{members}).Join(members).Sorted())
		}
	}
	j.counts.Stored, j.counts.Unsettled = j.terms().Groups, j.terms().Groups-j.counts.Skipped
	j.fillWindow()
	j.finishIfDone()
}

// countAccounts fills the accounts of a job that has none, from its attempts.
func (j *Job) countAccounts() {
	var owners []ident.Enrollment
	for group := range j.terms().Groups {
		owners = j.appendReaders(owners[:0], group)
		for i, e := range owners {
			if owners[i] = j.owner(e); !slices.Contains(owners[:i], owners[i]) {
				j.accounts = roster.Grow(j.accounts, owners[i])
				j.accounts[owners[i]]++
				j.counts.Reads++
			}
		}
	}
}
