package policy

import (
	"slices"

	"capline/internal/kernel"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// combining is how a job's results are gathered into combines.
type combining struct {
	// pooled has the accepted groups that are in no combine, nor in a command to form one.
	pooled []uint32
	fanIn  int
	// parts has those of split combines, to be formed as they are.
	parts [][]uint32
}

func (r *run) pool(group uint32) {
	if !r.terms().Combine || !r.job.Combinable(group) {
		return
	}
	if s := r.state(ident.GroupTask(group)); !s.pooled {
		s.pooled, r.pooled = true, append(r.pooled, group)
	}
}

// chooseFanIn keeps combines small beside the room that the owners with any have, so that most can afford one,
// and beside their number, so that most have read none of its inputs.
func (r *run) chooseFanIn(owners, room int64) {
	fanIn := min(room/max(1, owners)/3, owners/int64(8*r.terms().Quorum()))
	// Smaller ones would outgrow the memory that the job has reserved.
	if counts, most := r.job.Counts(), r.terms().MaxCombines(); counts.Combines < most {
		fanIn = max(fanIn, int64((r.terms().Groups-counts.Skipped-counts.Covered)/(most-counts.Combines)))
	}
	r.fanIn = int(max(1, min(exchange.MaxFanIn, fanIn)))
}

func (p *Policy) formCombines(r *run) {
	for _, groups := range r.parts {
		p.commands = p.commands.FormCombine(r.id(), groups)
	}
	r.parts = nil
	counts := r.job.Counts()
	// A task that is late or parked may take long yet, and the others need not wait for it.
	coming := int(r.terms().Groups-counts.Skipped-counts.Accepted-counts.GivenUp) - len(r.parked) - len(r.late)
	for formed := 0; r.fanIn > 0 && len(r.pooled) > 0 && (len(r.pooled) >= r.fanIn || coming <= 0) && formed < mostLots; formed++ {
		n := min(r.fanIn, len(r.pooled))
		p.commands, r.pooled = p.commands.FormCombine(r.id(), r.pooled[:n]), r.pooled[n:]
	}
}

// split has a combine cut up, if it can be, and anyone has room for a part.
func (p *Policy) split(r *run, id ident.Task) bool {
	if len(r.job.Inputs(id)) == 1 || r.job.Verdict(id) != kernel.Open || !p.anyoneHasRoom(r) {
		return false
	}
	if s := r.state(id); !s.splitting {
		s.splitting, p.commands = true, p.commands.Split(r.id(), id)
	}
	return true
}

// regroup forms the parts of a combine that was split: halves, or less if owners now have room only for less.
func (r *run) regroup(id ident.Task) {
	if s := r.state(id); !s.pooled {
		groups := r.job.Inputs(id)
		s.pooled, r.parts = true, slices.AppendSeq(r.parts, slices.Chunk(groups, max(1, min(r.fanIn, (len(groups)+1)/2))))
		for _, group := range groups {
			r.state(ident.GroupTask(group)).pooled = true
		}
	}
}
