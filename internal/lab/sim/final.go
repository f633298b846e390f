package sim

import (
	"encoding/binary"
	"slices"

	"capline/internal/base/must"
	"capline/internal/migrate/shard"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/transcript"
)

// conclude makes the checks that need the job's last state.
func (c *customer) conclude() {
	c.consult(shard.AppendCheckpoint(nil, c.id), nil, func(v *view) {
		c.checkCharged(v)
		c.audit(v)
		c.checkValues(v)
		if v.status.State == job.Finished {
			c.checkComplete(v)
		}
		c.note("job "+string(v.status.State), "job", c.id)
	})
}

// checkCharged demands that every key which left a ledger is in the transcript.
func (c *customer) checkCharged(v *view) {
	type charge struct {
		enrollment ident.Enrollment
		task       ident.Task
	}
	charged, inputs := map[charge]bool{}, map[ident.Task][]uint32{}
	for _, record := range v.transcript {
		check(transcript.Read(record, func(event transcript.Event) error {
			c.note("transcript: "+event.Kind.String(), "job", c.id, "enrollment", event.Enrollment, "task", event.Task, "number", event.Number, "list", event.List)
			switch event.Kind {
			case transcript.Draw, transcript.Handover:
				charged[charge{event.Enrollment, event.Task}] = true
			case transcript.Combine:
				inputs[event.Task] = slices.Clone(event.List)
			}
			return nil
		}))
	}
	for _, r := range c.record.releases {
		if !charged[charge{r.enrollment, r.task}] || r.task.IsCombine() && !slices.Equal(r.groups, inputs[r.task]) {
			c.Failf("charge: enrollment %d was sent the keys of task %v of job %v, and the transcript does not say so", r.enrollment, r.task, c.id)
		}
	}
}

// checkValues opens the results. Only accomplices can pass a wrong one, and no fault of a server may cost one.
func (c *customer) checkValues(v *view) {
	schedule, values := c.secret.Keys(), map[ident.Task]uint64{}
	for _, result := range v.results {
		if result.Failure != exchange.NoFailure {
			// A combine inherits the attempts of the one that it was split from.
			if !c.poisoned(result.Task) && !c.record.mistreated[result.Task] && (!result.Task.IsCombine() || len(c.record.mistreated) == 0) {
				c.Failf("progress: task %v of job %v was given up, though no machine misbehaved on it: %v", result.Task, c.id, result.Failure)
			}
			continue
		}
		var want uint64
		if !result.Task.IsCombine() {
			want = c.values[result.Task.Index()]
		}
		for _, group := range result.Inputs {
			want += values[ident.GroupTask(group)]
		}
		got := binary.BigEndian.Uint64(must.Get(schedule.Result(result.Task).Open(c.id, result.Task, result.Sealed)))
		if values[result.Task] = got; got != want && got != sharedLie {
			c.Failf("one result: task %v of job %v has a wrong result", result.Task, c.id)
		}
	}
}

// checkComplete demands an outcome for every group, and exactly one combine over each that has a result.
func (c *customer) checkComplete(v *view) {
	var groups uint32
	var accepted, combined []uint32
	for _, result := range v.results {
		combined = append(combined, result.Inputs...)
		if result.Task.IsCombine() {
			continue
		}
		if groups++; result.Failure == exchange.NoFailure && c.terms.Combine {
			accepted = append(accepted, result.Task.Index())
		}
	}
	if slices.Sort(combined); groups != c.terms.Groups || !slices.Equal(accepted, combined) {
		c.Failf("progress: job %v finished with outcomes for %d of %d groups, and combines over %v of %v", c.id, groups, c.terms.Groups, combined, accepted)
	}
}
