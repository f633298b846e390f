package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"capline/client"
	"capline/internal/base/blob"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/setup"
	"capline/internal/placer/supply"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/pki"
)

const (
	jobCount     = 50
	machineCount = 40_000
	ownerCount   = 22_000
)

type workload struct {
	customer   *client.Client
	jobs       []*client.Job
	rank       map[ident.Job]uint8
	machines   []*machine
	ledgers    []string
	credential *pki.Credential
	records    *supply.Supply
}

func prepare(ctx context.Context, cluster *localcluster.Cluster, dir string) *workload {
	config := must(setup.LoadPlacer(cluster.Placers[0].Config))
	w := &workload{
		customer: must(client.New(cluster.CustomerToken, client.Options{})), rank: map[ident.Job]uint8{}, ledgers: config.Ledgers,
		credential: must(pki.PlacerCredential(ctx, config.Root, config.Token, func() []string { return config.Ledgers })),
		records:    supply.New(must(blob.Open(config.Blobs)), supply.Options{}),
	}
	w.enroll(ctx, must(client.New(cluster.OperatorToken, client.Options{})))
	var submits errgroup.Group
	for rank := range jobCount {
		size, group := *groups/(rank+1), []client.Document{{}}
		in := client.Input{Groups: size, All: func(yield func([]client.Document, error) bool) {
			for i := 0; i < size && yield(group, nil); i++ {
			}
		}}
		options := client.JobOptions{Cap: client.Percent(0.5), MergeMargin: 1, NoCombine: true, Weight: jobCount / float64(rank+1), DiscardIDs: true}
		job := must(client.NewJob(filepath.Join(dir, "jobs"), in, options))
		submits.Go(func() error {
			_, err := w.customer.Submit(ctx, job, in, nil)
			return err
		})
		w.jobs, w.rank[job.ID()] = append(w.jobs, job), uint8(rank)
	}
	check(submits.Wait())
	return w
}

// enroll gives everyone a machine and ten owners 800, 400, ... 80 more. The rest fall at random.
func (w *workload) enroll(ctx context.Context, operator *client.Client) {
	var ownerOf []int
	var names []string
	for owner := range ownerCount {
		ownerOf, names = append(ownerOf, owner), append(names, fmt.Sprint("owner-", owner))
	}
	for owner := range 10 {
		ownerOf = append(ownerOf, slices.Repeat([]int{owner}, 800/(owner+1))...)
	}
	for r := rand.New(rand.NewPCG(1, 1)); len(ownerOf) < machineCount; {
		ownerOf = append(ownerOf, r.IntN(ownerCount))
	}
	invitations := must(operator.Invite(ctx, client.Owner, names...))
	connections := invitations[0].Token.Cluster.CA.Client().HTTP(pki.Placer)
	w.machines = make([]*machine, machineCount)
	var all errgroup.Group
	all.SetLimit(2048)
	for i, owner := range ownerOf {
		all.Go(func() error {
			enrolled, err := api.NewCallerWith(invitations[owner].Token, connections).Enroll(ctx, api.NewSecret())
			w.machines[i] = &machine{id: enrolled.Machine, enrollment: enrolled.Enrollment, channel: keys.MachineSecret(enrolled.Secret).Channel()}
			return err
		})
	}
	check(all.Wait())
	rand.Shuffle(len(w.machines), func(i, j int) { w.machines[i], w.machines[j] = w.machines[j], w.machines[i] })
}

// A charge is one key that a machine got.
type charge struct {
	rank  uint8
	group uint32
	owner ident.Enrollment
}

// audit recounts the keys that machines got, ignoring the ledger's own counts, and stops on any breach.
func (w *workload) audit(ctx context.Context, charges []charge) string {
	var read [jobCount][ownerCount + 1]uint32
	var holders [jobCount][][2]ident.Enrollment
	for rank, job := range w.jobs {
		holders[rank] = make([][2]ident.Enrollment, job.Terms().Groups)
	}
	var pairs, accepted, atCap uint32
	for _, c := range charges {
		switch h := &holders[c.rank][c.group]; {
		case h[0] == 0:
			h[0] = c.owner
		case h[1] == 0 && h[0] != c.owner:
			h[1] = c.owner
			pairs++
		default:
			log.Panicf("%+v: a third reader, or the same one twice", c)
		}
		read[c.rank][c.owner]++
		if n, limit := read[c.rank][c.owner], w.jobs[c.rank].Terms().Cap; n > limit {
			log.Panicf("%+v: over the cap", c)
		} else if n == limit {
			atCap++
		}
	}
	for _, job := range w.jobs {
		accepted += must(w.customer.Status(ctx, job.ID())).Accepted
	}
	if accepted != pairs {
		log.Panicf("%d accepted for %d pairs", accepted, pairs)
	}
	return fmt.Sprintf("audit ok: charges=%d accepted=%d budgets-at-cap=%d", len(charges), accepted, atCap)
}
