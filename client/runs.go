package client

import (
	"context"

	"capline/internal/proto/api"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

// A RerunPlan says whether the fleet has room for one more run of some documents.
type RerunPlan = job.RerunPlan

// PlanRerun weighs what [Client.Rerun] would do against the room that the owners seen in the last day have left. It changes nothing.
func (c *Client) PlanRerun(ctx context.Context, j *Job, options RerunOptions) (RerunPlan, error) {
	if err := j.checkRerunnable(); err != nil {
		return RerunPlan{}, err
	}
	record, err := j.rerunRecord(ctx, &options)
	if err != nil {
		return RerunPlan{}, err
	}
	revised := revision{record.Terms.Function, options.Module, options.Data}
	if err := c.checkReading(ctx, j, revised, options.NoFamilies); err != nil {
		return RerunPlan{}, err
	}
	manifest, err := c.rerunManifest(ctx, j, record, options)
	if err != nil {
		return RerunPlan{}, err
	}
	if !revised.function.IsBuiltIn() {
		program, err := c.revisedProgram(ctx, revised)
		if err == nil {
			err = c.checkFunction(ctx, j.Input(), record, program)
		}
		if err != nil {
			return RerunPlan{}, err
		}
	}
	request := api.PlanRerunRequest{Job: j.id, Terms: manifest.Terms}
	for group := range manifest.Terms.Groups {
		if !manifest.Skipped.Has(group) {
			request.Groups++
		}
	}
	return api.PlanRerun.Call(ctx, c.caller, request)
}

func (j *Job) checkRerunnable() error {
	if j.record.Terms.Function.Format < spec.Current {
		return api.Errorf(Refused, "%s was sealed by an earlier capline, in a form that cannot be run again: `capline finish` runs what it lacks on this machine, and `capline try` all of it", j)
	}
	return nil
}

// Mended reports whether groups that were run on this machine have left every document with a sound label.
func (c *Client) Mended(ctx context.Context, j *Job) (bool, error) {
	for run := j; run != nil; run = run.completes {
		if local, err := run.HasLocalResults(); err != nil {
			return false, err
		} else if local {
			lacking, err := c.Tally(ctx, j)
			return err == nil && lacking == Tally{}, err
		}
	}
	return false, nil
}
