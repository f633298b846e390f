// Package demo sizes and starts a throwaway cluster and simulated fleet for one job.
package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"capline/client"
	"capline/internal/lab/drill/customer"
	"capline/internal/lab/drill/history"
	"capline/internal/lab/drill/scenario"
	"capline/internal/lab/drill/stage"
)

const (
	// MaxOwners is the largest fleet that a demo starts.
	MaxOwners = 20_000
	// sampleGroups makes 0.5% a round hundred groups.
	sampleGroups = 20_000
	// The farms have many times their fair share of machines, so that they meet the limit.
	farms, farmMachines = 2, 60
)

// sampleWorkMs makes the sample job last some seconds, long enough to watch.
var sampleWorkMs = scenario.Range{Low: 50, High: 400}

// Sample returns made-up documents, for a demo that is given none.
func Sample() (in client.Input, documents int) {
	class := scenario.NewJobClass("sample", scenario.Exactly(sampleGroups))
	cast, _ := (&scenario.File{Jobs: []scenario.JobClass{class}}).Draw() // one valid job cannot fail
	corpus := cast.Corpus()
	return client.Input{Groups: sampleGroups, All: func(yield func([]client.Document, error) bool) {
		for group := range uint32(sampleGroups) {
			var docs []client.Document
			for i, text := range corpus.AppendDocs(nil, &cast.Work[0], group) {
				docs = append(docs, client.Document{ID: fmt.Sprintf("sample-%d-%d", group, i), Bytes: text})
			}
			if !yield(docs, nil) {
				return
			}
		}
	}}, sampleGroups * int(class.DocsPerGroup.Low)
}

// OwnersFor returns the size of a fleet that is comfortably enough for the terms, and that keeps the merge margin
// if a demo can. It is zero if no fleet of a demo's size could run the job.
func OwnersFor(terms client.Terms) int {
	plan := terms.Plan(0)
	for _, enough := range []int{plan.OwnersForMargin, plan.OwnersNeeded} {
		if enough > 0 && enough <= MaxOwners {
			return enough + enough/10 + farms
		}
	}
	return 0
}

// Options describe a demo.
type Options struct {
	Input client.Input
	Job   client.JobOptions
	// Paced makes machines take some time over each task, as with a real model.
	Paced bool
	// Enrolling is told how many machines are online, and Failed when a server or part of the fleet is lost.
	Enrolling func(ready, total int64)
	Failed    func(error)
}

// A Demo is a running cluster and fleet, and a job that is ready to submit.
type Demo struct {
	Client *client.Client
	Job    *client.Job
	Cast   *scenario.Cast

	dir   string
	stage *stage.Stage
}

// Start returns once the fleet is online. The caller closes the demo, which removes every trace of it.
func Start(ctx context.Context, options Options) (_ *Demo, err error) {
	d := &Demo{}
	defer func() {
		if err != nil {
			err = errors.Join(err, d.Close())
		}
	}()
	d.dir, err = os.MkdirTemp("", "capline-demo-")
	if err != nil {
		return nil, err
	}
	d.Job, err = client.NewJob(filepath.Join(d.dir, "jobs"), options.Input, options.Job)
	if err != nil {
		return nil, err
	}
	d.Cast, err = castFor(d.Job.Terms())
	if err != nil {
		return nil, err
	}
	d.stage, err = stage.Open(ctx, d.Cast, stage.Options{
		Dir: d.dir, Throttle: options.Job.Module != nil, DataAtHand: options.Job.Data.Path, Records: func(int, history.Log) {}, Failed: options.Failed,
	})
	if err != nil {
		return nil, err
	}
	if options.Paced {
		d.stage.Fleet.Record(customer.SlicesOf(d.Job))
	}
	d.Client, err = d.stage.Customer(ctx, "demo")
	if err != nil {
		return nil, err
	}
	return d, d.stage.EnrollFirst(ctx, options.Enrolling)
}

func castFor(terms client.Terms) (*scenario.Cast, error) {
	owners := OwnersFor(terms)
	if owners == 0 {
		return nil, fmt.Errorf("no fleet of up to %d owners could run the job", MaxOwners)
	}
	homes, large := scenario.NewOwnerClass("home", owners-farms), scenario.NewOwnerClass("farm", farms)
	homes.Speed, large.Machines = scenario.Range{Low: 0.5, High: 2}, scenario.Exactly(farmMachines)
	pace := scenario.NewJobClass("demo", scenario.Exactly(float64(terms.Groups)))
	pace.WorkMs = sampleWorkMs
	file := scenario.File{
		Cluster: scenario.Cluster{Ledgers: 3, Placers: max(2, stage.PlacersFor(owners+farms*farmMachines))},
		Fleet:   []scenario.OwnerClass{homes, large}, Jobs: []scenario.JobClass{pace},
	}
	return file.Draw()
}

// Close ends the servers and the fleet, and removes their folder.
func (d *Demo) Close() error {
	if d.Client != nil {
		d.Client.Close()
	}
	if d.stage != nil {
		d.stage.Close()
	}
	return os.RemoveAll(d.dir)
}
