// Package scribe writes into a shard's log what others have said: the directory's news, and machines' requests.
//
// The promises rest on both being put down as they were said, so the policy has no hand in either.
package scribe

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// sealOverhead is how much longer a sealed result is than its plaintext.
const sealOverhead = 16

// News returns the commands that tell the kernel what concerns it of an update, or nil if nothing does.
// A revoked customer's job ends in the entry that brings the revocation, or that opens the job, so no key can leave between the two.
// The kernel must have been proved current since the update was made. It has then lost any version that it confirmed and lacks.
func News(k *kernel.Kernel, update feed.Update) (news kernel.Entry) {
	if (update.RolledBack || update.Confirmed > k.Version()) && !k.RolledBack() {
		news = news.Stop()
	}
	var bars []feed.Enrollment
	for _, e := range update.Enrollments {
		if e.Barred != k.Barred(e.ID) {
			bars = append(bars, feed.Enrollment{ID: e.ID, Barred: e.Barred})
		}
	}
	var machines []feed.Machine
	for _, m := range update.Machines {
		machines = append(machines, feed.Machine{ID: m.ID, Barred: m.Barred})
	}
	if update.To > k.Version() || len(bars)+len(update.Tags)+len(update.Machines) > 0 {
		news = news.Follow(&feed.Update{
			From: update.From, To: update.To, Epoch: update.Epoch, Enrollments: bars, Machines: machines, Tags: update.Tags, Finish: update.Finish,
			FirstMerge: update.FirstMerge, Merges: update.Merges, MergeTags: update.MergeTags, Open: update.Open, Drop: update.Drop,
		})
	}
	cancel := func(jobs []ident.Job, reason string) {
		for _, id := range jobs {
			if j := k.Job(id); j == nil || !j.Ended() {
				news = news.Cancel(id, reason)
			}
		}
	}
	cancel(update.Revoked, "the operator revoked the job's customer")
	cancel(update.Unfounded, "a machine has shown that the blob store is an old copy, which may lack an earlier run of these documents")
	return news
}

// A Scribe keeps the requests of one entry while the policy decides what to offer them. The zero value has none.
type Scribe struct {
	// Locate returns where a large result's records are, if they are durable.
	Locate func(ident.Job, ident.Task, []byte) job.Location

	turns   []kernel.Turn
	reports []kernel.Report
}

// Reset forgets the requests.
func (s *Scribe) Reset() {
	clear(s.reports)
	s.turns, s.reports = s.turns[:0], s.reports[:0]
}

// Hear keeps an authenticated request, and takes the results out of it, so that the policy can neither read nor change one.
// It keeps only the first report on each task that the machine holds, so nobody can fill the log with others.
func (s *Scribe) Hear(k *kernel.Kernel, machine ident.Machine, e ident.Enrollment, request *exchange.Request) {
	var holdings []kernel.Held
	if int(machine) < k.Machines() {
		_, holdings = k.Holdings(machine)
	}
	var heard [exchange.MaxHeld]bool
	var j *kernel.Job
	first := len(s.reports)
	for i := range request.Reports {
		report := &request.Reports[i]
		sealed := report.Sealed
		report.Sealed = nil
		if j == nil || j.Order().ID != report.Job {
			if j = k.Job(report.Job); j == nil {
				continue
			}
		}
		held := kernel.Held{Job: j.Number(), Task: report.Task}
		at := slices.Index(holdings, held)
		if at < 0 || heard[at] {
			continue
		}
		heard[at] = true
		if report.Failure == exchange.NoFailure && misshapen(j, report.Task, sealed) {
			report.Failure = exchange.BadOutput
		}
		s.reports = append(s.reports, kernel.Report{Held: held, Failure: report.Failure, Faulty: report.Faulty, Sealed: sealed})
		if j.Order().Terms.Function.Large {
			s.reports[len(s.reports)-1].Location = s.Locate(report.Job, report.Task, sealed)
		}
	}
	s.turns = append(s.turns, kernel.Turn{Machine: machine, Enrollment: e, Seq: request.Seq, Reports: s.reports[first:]})
}

// misshapen reports whether a combine's result lacks the size that was fixed for it. A group's is checked against its input MAC.
func misshapen(j *kernel.Job, task ident.Task, sealed []byte) bool {
	if !task.IsCombine() {
		return false
	}
	size := j.Order().Terms.Function.PartialSize(len(j.Inputs(task)))
	return size != 0 && len(sealed) != size+sealOverhead
}

// Turn appends the nth request that was heard, with what the policy offers it.
// Each task that is offered spends one of its bid's numbers, which are those after bidSeq.
func (s *Scribe) Turn(entry kernel.Entry, n int, bidSeq uint64, offers []kernel.Offer) kernel.Entry {
	turn := s.turns[n]
	for _, offer := range offers {
		turn.Want += offer.N
		turn.Seq = bidSeq + uint64(turn.Want)
	}
	turn.Offers = offers
	return entry.Turn(&turn)
}
