package replay

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/migrate"
	"capline/internal/migrate/job"
	"capline/internal/migrate/kernel1"
	"capline/internal/migrate/shard"
	"capline/internal/proto/ident"
)

// The recordings hold these words, so they must stay as they are. They name each field, so that a new one changes nothing,
// and leave out what is only advice to placers.

type shardMachine struct{ *shard.State }

func newShard() shardMachine { return shardMachine{shard.New()} }

func (s shardMachine) apply(command []byte) string {
	var text strings.Builder
	before := s.standings()
	for _, o := range s.Apply(command, true) {
		if len(o.Grants) == 0 {
			continue
		}
		fmt.Fprintf(&text, "machine %d, charged %d in job %x, gets", o.Machine, o.Exposure, o.Order.ID[:1])
		for _, grant := range o.Grants {
			text.WriteString(" " + taskName(grant.Task))
			for _, input := range grant.Inputs {
				fmt.Fprintf(&text, "+%d", input)
			}
		}
		text.WriteString("\n")
	}
	if after := s.standings(); after != before {
		text.WriteString(after)
	}
	return text.String()
}

func taskName(id ident.Task) string {
	if id.IsCombine() {
		return fmt.Sprint("c", id.Index())
	}
	return fmt.Sprint("g", id.Index())
}

func (s shardMachine) standings() (text string) {
	for _, j := range s.Jobs() {
		status := j.Status()
		text += fmt.Sprintf("job %x is %s, hold %q, notice %d, limit %d\n", j.Order().ID[:1], status.State, status.Hold, status.Notice, status.Limit)
	}
	return text
}

func (s shardMachine) summary() string {
	text := s.standings()
	for _, j := range s.Jobs() {
		status, charges := j.Status(), sha256.New()
		for _, e := range j.Exposures() {
			charges.Write(fmt.Appendln(nil, uint32(e.Owner), e.Groups))
		}
		text += fmt.Sprintf("%d accepted, %d failed, %d grants, %d reads, %d overruns, %d dependent, %d disputed\n",
			status.Accepted, status.Failed, status.Grants, status.Reads, len(status.Overruns), len(status.Dependent), len(status.Disputed))
		// Customers hold signed checkpoints over the transcript's records, so there the bytes are the meaning.
		j.Checkpoint()
		text += fmt.Sprintf("charges %.8x\nresults %.8x\ntranscript %.8x\n",
			charges.Sum(nil), resultsDigest(j), sha256.Sum256(fmt.Appendf(nil, "%x", j.Transcript())))
	}
	return text
}

func resultsDigest(j *job.Job) []byte {
	digest := sha256.New()
	for r := range j.Results() {
		digest.Write(fmt.Appendf(nil, "%s %x %d %t %d\n", taskName(r.Task), r.Sealed, r.Failure, r.Disputed, r.Inputs))
	}
	return digest.Sum(nil)
}

// A kernelMachine is a shard as a ledger runs it today.
type kernelMachine struct {
	*migrate.Machine
	kernel *kernel.Kernel
}

func newKernel() kernelMachine {
	k := new(kernel.Kernel)
	return kernelMachine{migrate.Shard(k), k}
}

func (m kernelMachine) apply(entry []byte) (text string) {
	granted := func(to ident.Machine, task ident.Task, job uint32) {
		text += fmt.Sprintf("machine %d gets %s of job %d\n", to, taskName(task), job)
	}
	if entry[0] == kernel1.EntryVersion {
		m.Kernel1().Granted = func(to ident.Machine, held kernel1.Held) { granted(to, held.Task, held.Job) }
	}
	for _, reply := range m.Apply(entry, true).Replies {
		for _, grant := range reply.Grants {
			granted(reply.Machine, grant.Held().Task, grant.Held().Job)
		}
	}
	return text
}

// jobs returns them with their transcripts closed, under the rules that the log has come to.
func (m kernelMachine) jobs() (jobs []*kernel.Job) {
	for _, j := range m.kernel.Jobs() {
		m.Apply(kernel.NewEntry(nil).Checkpoint(j.Order().ID), false)
		jobs = append(jobs, j)
	}
	for _, old := range m.Kernel1().Jobs() {
		old.Checkpoint()
		j, err := migrate.Show(old)
		if err != nil {
			panic(err)
		}
		jobs = append(jobs, j)
	}
	return jobs
}

func (m kernelMachine) summary() (text string) {
	for _, j := range m.jobs() {
		charges := sha256.New()
		for e := range j.Exposures() {
			charges.Write(fmt.Appendln(nil, uint32(e.Owner), e.Groups))
		}
		groups, _, _ := j.Results(ident.GroupTask(0), 1<<30)
		combines, _, _ := j.Results(ident.CombineTask(0), 1<<30)
		text += fmt.Sprintf("job %d\ncharges %.8x\nresults %.8x\ntranscript %.8x\n",
			j.Number(), charges.Sum(nil), sha256.Sum256(append(groups, combines...)), sha256.Sum256(fmt.Appendf(nil, "%x", j.Transcript())))
	}
	return text
}

type directoryMachine struct{ migrate.Directory }

func newDirectory() directoryMachine { return directoryMachine{migrate.NewDirectory()} }

func (d directoryMachine) apply(entry []byte) (text string) {
	for _, o := range d.Apply(entry, true) {
		verdict := "done"
		if o.Err != nil {
			verdict = errors.Unwrap(o.Err).Error()
		}
		text += fmt.Sprintf("%s: version %d, accounts %d, machine %d, new %t\n", verdict, o.Version, o.IDs, o.Machine, o.New)
	}
	return text
}

func (d directoryMachine) summary() string {
	text := fmt.Sprintf("version %d, followed to %d, acknowledged to %d, merges %d, ledgers %s\n",
		d.Version(), d.Following().Applied, d.Following().Acknowledged, d.Merges(), d.Layout().Addrs())
	// Apply enforces these too, but a log that reached them would be too large to keep.
	text += fmt.Sprintf("at most %d live jobs, %d enrollments, %d machines, %d for an enrollment\n",
		directory.MaxLiveJobs, ident.MaxEnrollment, ident.MaxMachine, directory.MaxMachinesPerEnrollment)
	for _, role := range []directory.Role{directory.Owner, directory.Customer, directory.Operator} {
		for _, a := range d.Accounts(role) {
			text += fmt.Sprintf("account %s, token %x, standing %d, presence %d, %d machines\n", a.Name, a.Hash[:4], a.Standing, a.Presence, a.Machines)
		}
	}
	for _, m := range d.Machines() {
		text += fmt.Sprintf("machine %x of %d, standing %d\n", m.Key[:4], m.Enrollment, m.Standing)
	}
	for _, j := range d.Jobs() {
		text += fmt.Sprintf("job %x of %d, cap %d, shard %d, place %d, secret %q\n",
			j.Order.ID[:1], j.Customer, j.Order.Terms.Cap, j.Shard, j.Place, j.Order.WrappedSecret)
	}
	return text
}
