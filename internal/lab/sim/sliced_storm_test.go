package sim

import (
	"context"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"capline/client"
	"capline/internal/base/must"
)

const mostSlicedStorms = 10_000

var slicedStorms = flag.Int("sliced-storms", 1, "how many storms a job in slices goes through")

// A joining is a merge, and whether the keys that had arrived before it put its owner over a share.
type joining struct {
	owners       []string
	over         bool
	acknowledged time.Time
}

// The servers get a seed's faults while a job and its rerun are dealt, and the operator merges owners.
func TestAJobInSlicesKeepsItsCapThroughAStorm(t *testing.T) {
	t.Parallel()
	storms := *slicedStorms
	if os.Getenv(sceneVariable) != "" { // It runs only the one that it is named.
		storms = mostSlicedStorms
	}
	for seed := range uint64(storms) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			playSliced(t, slicedOwners, func(s *slicedScene) { s.weather(seed) })
		})
	}
}

func (s *slicedScene) weather(seed uint64) {
	s.plan.seed, s.plan.ending, s.plan.storm, s.plan.overload = witnessedSeeds+seed, allReturn, 30*time.Second, false
	idle := &program{world: s.world, host: s.visitor("bystander").host, boot: func(*process) func(context.Context) error { return context.Cause }}
	idle.start()
	s.machines = []*machine{{program: idle}} // It takes the faults that are meant for machines.
	j, calm := s.submitSliced(), make(chan struct{})
	first := s.statusOf(j.ID())
	storm := s.newStorm()
	go func() { storm.run(); close(calm) }()

	dice, free := s.plan.dice(streamOperator), slices.Clone(s.names)
	var joinings []joining
	merge := func(runs ...client.JobStatus) {
		time.Sleep(between(dice, 0, 6*time.Second))
		joined := joining{owners: free[:2+dice.IntN(4)]}
		free = free[len(joined.owners):]
		read := s.readBy(joined.owners, runs...)
		for _, slice := range first.Slices {
			own := slices.DeleteFunc(slices.Clone(read), func(group uint32) bool { return group < slice.First || group >= slice.First+slice.Groups })
			joined.over = joined.over || len(own) > int(slice.Cap)
		}
		joined.acknowledged = s.mergeOwners(joined.owners)
		s.say("%v are merged; over a share: %v", joined.owners, joined.over)
		joinings = append(joinings, joined)
	}
	merge(first)
	merge(first)
	s.seeThrough(j)
	rerun := must.Get(s.customer.Rerun(s.ctx, j, client.RerunOptions{Name: "again"})).Job
	merge(first, s.statusOf(rerun.ID()))
	s.seeThrough(rerun)
	<-calm
	for _, joined := range joinings {
		if joined.over {
			s.expectNoKeys(joined.owners, joined.acknowledged)
		}
	}
	s.expectSound(rerun, first)
}

// seeThrough answers a job's holds, with the owners that they ask for, until it is archived.
func (s *slicedScene) seeThrough(j *client.Job) {
	s.until(j.ID(), "archived", func(status client.JobStatus) bool {
		if status.State == client.Held {
			s.say("the job is held: %s", status.Reason)
			s.addOwners(status.OwnersMissing)
			must.Get(s.customer.Resume(s.ctx, j.ID(), status.Notice))
			time.Sleep(answerAfter)
		}
		return status.Archived
	})
}
