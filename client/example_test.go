package client_test

import (
	"context"
	"fmt"
	"log"
	"os"

	"capline/client"
)

// This runs a job from start to finish, on the cluster that issued the token in CAPLINE_TOKEN.
func Example() {
	ctx := context.Background()
	c, err := client.New(os.Getenv("CAPLINE_TOKEN"), client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	var groups [][]client.Document
	for n := range 2000 {
		groups = append(groups, []client.Document{
			{ID: fmt.Sprint("mail-", n), Bytes: []byte("Privileged: advice from counsel")},
			{ID: fmt.Sprint("mail-", n, ".pdf"), Bytes: []byte("Draft agreement")},
		})
	}
	in := client.InputOf(groups)
	// No owner may read more than half of one percent: 10 of these groups.
	job, err := client.NewJob("jobs", in, client.JobOptions{Cap: client.Percent(0.5)})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("the job's secret is in", job.Dir())
	if _, err := c.Submit(ctx, job, in, nil); err != nil {
		log.Fatal(err)
	}
	if _, err := c.Wait(ctx, job.ID()); err != nil {
		log.Fatal(err)
	}
	for label, err := range c.Labels(ctx, job) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(label.ID, label.State, label.Label)
	}
}

func ExampleJobOptions_Terms() {
	terms, err := client.JobOptions{Cap: client.DefaultCap}.Terms(600_000)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("no owner reads more than %d groups, so the job needs %d owners\n", terms.Cap, terms.Plan(0).OwnersNeeded)
	// Output: no owner reads more than 3000 groups, so the job needs 803 owners
}
