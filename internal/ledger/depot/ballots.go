package depot

import (
	"crypto/sha256"
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A ballot is the last result that an enrollment has sent whole for a task, which the kernel may not have heard yet.
type ballot struct {
	enrollment ident.Enrollment
	stub       ident.Hash
	// segment has its records at offset, if this ballot was the one to store them. It then never changes,
	// so an enrollment can have at most one result of a task stored.
	segment *segment
	offset  uint32
}

// ballots has those of the open tasks, and of some that have closed since.
type ballots struct {
	byTask map[ident.Task][]ballot
	// round lists the keys of byTask, in the order in which they are looked at again.
	round []ident.Task
}

// prune looks at two tasks for each ballot, so that the closed ones never outnumber the open for long.
func (b *ballots) prune(j *kernel.Job) {
	for range min(2, len(b.round)) {
		task := b.round[0]
		b.round = b.round[1:]
		if j.Verdict(task) == kernel.Open {
			b.round = append(b.round, task)
		} else {
			delete(b.byTask, task)
		}
	}
}

// cast returns the enrollment's ballot, or nil if another of its results is stored.
func (b *ballots) cast(task ident.Task, e ident.Enrollment, stub ident.Hash) *ballot {
	cast := b.byTask[task]
	if cast == nil {
		b.round = append(b.round, task)
	}
	at := slices.IndexFunc(cast, func(other ballot) bool { return other.enrollment == e })
	if at < 0 {
		at, cast = len(cast), append(cast, ballot{enrollment: e})
		b.byTask[task] = cast
	}
	if cast[at].segment != nil && cast[at].stub != stub {
		return nil
	}
	cast[at].stub = stub
	return &cast[at]
}

// storing returns the ballot that has a stub's records stored, or a zero one.
func (b *ballots) storing(task ident.Task, stub ident.Hash) ballot {
	for _, other := range b.byTask[task] {
		if other.stub == stub && other.segment != nil {
			return other
		}
	}
	return ballot{}
}

// count takes a report whose records are checked, and has them stored if it completes a quorum.
//
// Of the owners who make one, the last to come here finds each of the others in the kernel or among the ballots.
// Its report is proposed only once the records are durable, and so the one that decides, being no earlier, is located.
func (in *Intake) count(k *kernel.Kernel, j *kernel.Job, e ident.Enrollment, a *arrival) {
	lacking, open := j.Lacking(&kernel.Report{Held: kernel.Held{Task: a.Task}, Faulty: a.Faulty, Sealed: a.Sealed})
	if !open || !j.Votes(e, a.Task) {
		return
	}
	in.ballots.prune(j)
	stub := ident.Hash(sha256.Sum256(a.Sealed))
	own := in.ballots.cast(a.Task, e, stub)
	var owners []ident.Enrollment
	for _, b := range in.ballots.byTask[a.Task] {
		if owner := k.Owner(b.enrollment); b.stub == stub && j.Votes(owner, a.Task) && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	a.segment = in.ballots.storing(a.Task, stub).segment
	if a.segment != nil || len(owners) < lacking || own == nil {
		return
	}
	switch {
	case a.upload != nil:
		own.segment = in.storeUpload(a.upload)
	case a.isWhole():
		own.segment, own.offset = in.storeBytes(a.Chunk.Bytes)
	}
	a.segment = own.segment
	if a.segment == nil {
		a.state = refused
	}
}

// hasChecked reports whether the enrollment has sent all of a report's records already, and the machine is not sending them again.
func (in *Intake) hasChecked(machine ident.Machine, e ident.Enrollment, report *exchange.Report) bool {
	stub := sha256.Sum256(report.Sealed)
	in.mu.Lock()
	defer in.mu.Unlock()
	if u := in.uploads[machine]; u != nil && u.isOf(report) {
		return false
	}
	return slices.ContainsFunc(in.ballots.byTask[report.Task], func(b ballot) bool { return b.enrollment == e && b.stub == stub })
}

// Locate returns where a stub's records are, if the store and two ledgers have them.
func (in *Intake) Locate(task ident.Task, stub []byte) (location job.Location) {
	sum := sha256.Sum256(stub)
	in.mu.Lock()
	defer in.mu.Unlock()
	if b := in.ballots.storing(task, sum); b.segment != nil && b.segment.isDurable() {
		location = b.segment.name.At(b.offset)
	}
	return location
}
