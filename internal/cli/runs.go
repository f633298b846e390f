package cli

import (
	"context"
	"errors"

	"capline/client"
	"capline/internal/base/words"
	"capline/internal/customer/results"
	"capline/internal/proto/job"
)

func roomText(runs int) string {
	if runs == job.Unlimited {
		return "any number of runs"
	}
	return words.Count(runs, "run")
}

// printRuns says how far a fleet goes for documents that are run again, since all their runs share the cap.
func printRuns(p *page, plan job.RunsPlan) {
	switch {
	case plan.Runs > 1 && plan.OwnersMissing > 0:
		p.linef("%s take %s, so the fleet is %s short. It has room for %s.",
			words.Count(plan.Runs, "run"), words.Count(plan.OwnersNeeded, "owner"), words.Number(plan.OwnersMissing), roomText(plan.RoomFor))
	case plan.Runs > 1:
		p.linef("%s take %s. The fleet has room for %s.", words.Count(plan.Runs, "run"), words.Count(plan.OwnersNeeded, "owner"), roomText(plan.RoomFor))
	case plan.RoomFor > 0:
		p.linef("All runs of these documents share the cap, and the fleet has room for %s. --runs says what more would take.", roomText(plan.RoomFor))
	}
}

// planRerun says what a rerun needs, and opens nothing.
func (a *submitCommands) planRerun(ctx context.Context, c *client.Client, id client.JobID, flags rerunFlags) error {
	local, err := a.fetchJob(ctx, c, id)
	if err != nil {
		return err
	}
	options, err := flags.optionsFor(ctx, local)
	if err != nil {
		return err
	}
	plan, err := c.Engine().PlanRerun(ctx, local, options)
	if errors.Is(err, results.ErrNothingFailed) {
		return a.emit(plan, func(p *page) { p.linef("Nothing would be run: %v.", err) })
	} else if err != nil {
		return err
	}
	err = a.emit(plan, func(p *page) {
		p.row("Reads", words.Number(plan.Reads)+", for "+words.Count(plan.Groups, "group"))
		p.row("Owners", words.Number(plan.Owners)+", who may make "+words.Count(plan.Room, "more read")+" under the cap")
		switch {
		case plan.OwnersMissing > 0:
			p.linef("The fleet is %s short. The rerun would be held, with nothing dealt, until they join.", words.Count(plan.OwnersMissing, "owner"))
		case plan.NeedsOffline:
			p.linef("The fleet is enough only with owners who are offline now, %s of its %s. The rerun would wait for those.", words.Number(plan.OwnersOffline), words.Number(plan.Owners))
		default:
			p.linef("The fleet is enough. It has room for %s like this one.", roomText(plan.RoomFor))
		}
		printLending(p, plan.Lending)
	})
	if err == nil && plan.OwnersMissing > 0 {
		return exitErrorf(exitHeld, "the rerun would be held")
	}
	return err
}
