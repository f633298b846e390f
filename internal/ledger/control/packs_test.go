package control_test

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"capline/client"
	"capline/internal/lab/clustertest"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
	"capline/internal/proto/pack"
)

// A gatedInput has groups of one small document, and holds back the cluster's last group until open is closed.
type gatedInput struct {
	job  *client.Job
	open chan struct{}
}

// gatedGroups fill two packs, and leave a few for a third.
const gatedGroups = 2*16384 + 10

func (g *gatedInput) input() client.Input {
	return client.Input{Groups: gatedGroups, Index: g, Fingerprint: [32]byte{1}}
}

func (g *gatedInput) Measure(int) (int, int64) { return 1, 6 }

func (g *gatedInput) Reader(ctx context.Context) func(int) ([]client.Document, error) {
	return func(group int) ([]client.Document, error) {
		if g.job.Offered() && g.job.InputGroup(gatedGroups-1) == uint32(group) { // Before that, Submit reads every group for the record.
			select {
			case <-g.open:
			case <-ctx.Done():
			}
		}
		return []client.Document{{ID: fmt.Sprint(group), Bytes: fmt.Appendf(nil, "%06d", group)}}, ctx.Err()
	}
}

// breakOff interrupts a submit when all packs but the last are recorded.
func (s *site) breakOff() (*client.Job, client.Input) {
	gate := &gatedInput{open: make(chan struct{})}
	defer close(gate.open)
	input := gate.input()
	gate.job = must(client.NewJob(s.t.TempDir(), input, client.JobOptions{Cap: client.Percent(50), NoCombine: true, FreshBudget: true}))
	ctx, interrupt := context.WithCancel(s.ctx)
	defer interrupt()
	_, err := s.customer.Submit(ctx, gate.job, input, func(p client.Progress) {
		if p.Groups == gatedGroups-10 {
			interrupt()
		}
	})
	if !errors.Is(err, context.Canceled) {
		s.t.Fatalf("the interrupted submit gave %v", err)
	}
	return gate.job, input
}

func aJobIsDealtAsFarAsItIsUploaded(s *site) {
	s.startFleet(10, 0)
	job, input := s.breakOff()
	status := s.await(job, func(status client.JobStatus) bool { return status.Accepted > 100 })
	if status.Stored != gatedGroups-10 || status.State != client.Running {
		s.t.Fatalf("the job is %s, with %d groups stored", status.State, status.Stored)
	}
	if e := must(s.operator.PreviewMerge(s.ctx, ownerNames(10)...)).Effects; len(e) != 1 || e[0].Cap != status.Terms.Cap ||
		e[0].CapSoFar == nil || *e[0].CapSoFar != status.Terms.CapOfStored(status.Stored) {
		s.t.Errorf("a merge's dry run gave %+v", e)
	}

	store := func(c *client.Client, packs ...api.StoredPack) (client.JobStatus, error) {
		return api.Store.Call(s.ctx, c.Caller(), api.StoreRequest{Job: job.ID(), Packs: packs})
	}
	last, other := api.StoredPack{First: status.Stored, Groups: 10}, s.connect(s.invite(api.Customer, "other")[0].Token.Encode())
	s.expect(api.Incomplete, "recording a pack that is not stored", errOf(store(s.customer, last)))
	s.expect(api.Incomplete, "recording more groups than a pack has", errOf(store(s.customer, api.StoredPack{Groups: gatedGroups})))
	s.expect(api.NotFound, "recording another customer's pack", errOf(store(other, last)))
	s.expect(api.Invalid, "recording too many packs", errOf(store(s.customer, make([]api.StoredPack, api.MaxStoredPacks+1)...)))
	if again := must(store(s.customer, api.StoredPack{Groups: 16384})); again.Stored != status.Stored {
		s.t.Errorf("a repeat took the job from %d groups to %d", status.Stored, again.Stored)
	}

	clustertest.Leader(s.t, s.Cluster, status.Shard).Kill()
	if resumed := must(s.customer.Submit(s.ctx, job, input, nil)); resumed.Stored != gatedGroups || resumed.Manifest != status.Manifest {
		s.t.Errorf("the same submit left %d groups stored", resumed.Stored)
	}
	s.await(job, func(status client.JobStatus) bool { return status.State == client.Finished })
	next := 0
	for label, err := range s.customer.Labels(s.ctx, job) {
		if s.check(err); label.ID != fmt.Sprint(next) || label.State != client.Accepted {
			s.t.Fatalf("document %d has the row %+v", next, label)
		}
		next++
	}
	uploads, _ := s.blobsOf(job)
	if next != gatedGroups || strings.Count(fmt.Sprint(uploads), string(pack.Packs)+"/") != 3 {
		s.t.Errorf("there are %d rows, and the store has %q", next, uploads)
	}
}

func anUploadThatStaysBrokenOffEndsItsJob(s *site) {
	stale, _ := s.breakOff()
	recent, _ := s.breakOff()
	s.backdate(stale, 8)
	s.backdate(recent, 6)
	clustertest.Leader(s.t, s.Cluster, layout.Directory).Kill() // A new leader sweeps at once.
	if status := s.await(stale, archived); status.State != client.Cancelled || !strings.Contains(status.Reason, "upload broke off") {
		s.t.Errorf("the job is %s: %s", status.State, status.Reason)
	}
	if status := must(s.customer.Status(s.ctx, recent.ID())); status.State.Ended() || len(s.notesOf(recent)) == 0 {
		s.t.Errorf("one that broke off six days ago is %s, with the notes %q", status.State, s.notesOf(recent))
	}
}
