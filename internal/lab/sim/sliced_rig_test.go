package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"capline/client"
	"capline/internal/base/must"
	"capline/internal/base/sleep"
	"capline/internal/customer/audit"
	"capline/internal/lab/drill/fleet"
	"capline/internal/proto/api"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/worker/agent"
)

// A sliced job has three slices of 80 groups, with shares of 20 and limits of 10. Nineteen owners keep its margin.
const sliceCount, slicedGroups, slicedCap, slicedOwners = 3, 240, 60, 24

// A slicedScene is a cluster that cuts small jobs, and machines that keep a record of every key.
type slicedScene struct {
	*world
	names []string
	// readers are those of each new job.
	readers client.Readers
	// stalls keeps the machines from finishing a task, and fails has them say that the function crashed.
	stalls, fails atomic.Bool

	mu   sync.Mutex
	keys []keySeen
}

// A keySeen is of a group of one slice, in the slice's own numbers.
type keySeen struct {
	owner string
	slice ident.Job
	group uint32
	asked time.Time
}

// withSlices takes a cluster that is open.
func (w *world) withSlices(owners int) *slicedScene {
	s := &slicedScene{world: w}
	must.Get(w.operator.SetSlicing(w.ctx, client.Slicing{Groups: slicedGroups / sliceCount, Machines: 1}))
	s.addOwners(owners)
	return s
}

func (s *slicedScene) addOwners(count int) (leave func()) {
	ctx, leave := context.WithCancel(s.ctx)
	for range count {
		name := fmt.Sprint("owner-", len(s.names))
		s.names = append(s.names, name)
		token, _ := s.account(client.Owner, name)
		line := s.visitor("machine")
		identity := must.Get(agent.EnrollVia(s.ctx, line.dial, must.Get(agent.NewIdentity(token.Encode()))))
		hooks := agent.Hooks{Attempt: s.attempt, Granted: func(asked time.Time, slice ident.Job, grants []exchange.Grant) {
			s.mu.Lock()
			defer s.mu.Unlock()
			for _, grant := range grants {
				s.keys = append(s.keys, keySeen{name, slice, grant.Task.Index(), asked})
			}
		}}
		machine := must.Get(agent.New(identity, agent.Config{Cores: 1, Loader: &s.loader, Dial: line.dial, Saved: new(fleet.Disk), Hooks: hooks}))
		go func() { _ = machine.Run(ctx) }()
	}
	return leave
}

func (s *slicedScene) attempt(ctx context.Context, _ ident.Job, _ ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
	for sleep.For(ctx, 500*time.Millisecond) && s.stalls.Load() {
	}
	if s.fails.Load() {
		return nil, exchange.Crashed, true
	}
	result, failure := run()
	return result, failure, true
}

// newJob has no combines, so that each key is one group's.
func (s *slicedScene) newJob() (*client.Job, client.Input) {
	groups := make([][]client.Document, slicedGroups)
	for i := range groups {
		groups[i] = []client.Document{{ID: api.NewSecret().Hash().String(), Bytes: fmt.Append(nil, api.NewSecret().Hash())}}
	}
	input := client.InputOf(groups)
	return must.Get(client.NewJob(s.newFolder(), input, client.JobOptions{Cap: client.Percent(100 * slicedCap / slicedGroups), NoCombine: true, Readers: s.readers})), input
}

func (s *slicedScene) submitSliced() *client.Job {
	j, input := s.newJob()
	_, err := s.customer.Submit(s.ctx, j, input, nil)
	s.demand(err, "submitting")
	if status := s.statusOf(j.ID()); len(status.Slices) != sliceCount || status.Terms.Groups != slicedGroups || status.Terms.Cap != slicedCap {
		s.failf("the job has the terms %+v and the slices %+v", status.Terms, status.Slices)
	}
	return j
}

// submitFirstSlice keeps the ledgers from seeing the packs of the other slices until the rest is called for.
func (s *slicedScene) submitFirstSlice() (_ *client.Job, rest func()) { return s.submitPart(true) }

// submitPart is that for the first slice, or else for the later ones.
func (s *slicedScene) submitPart(first bool) (_ *client.Job, rest func()) {
	j, input := s.newJob()
	released, submitted := make(chan struct{}), make(chan error)
	s.bucket.watch(func(_ *host, a access) {
		if !a.writes && strings.Contains(a.key, "/packs/") && strings.Contains(a.key, j.ID().String()) != first {
			<-released
		}
	})
	go func() {
		_, err := s.customer.Submit(s.ctx, j, input, nil)
		submitted <- err
	}()
	for _, err := s.customer.Status(s.ctx, j.ID()); err != nil; _, err = s.customer.Status(s.ctx, j.ID()) {
		time.Sleep(100 * time.Millisecond)
	}
	return j, func() {
		close(released)
		s.demand(<-submitted, "submitting")
	}
}

func (s *slicedScene) statusOf(id ident.Job) client.JobStatus {
	status, err := s.customer.Status(s.ctx, id)
	s.demand(err, "asking for a status")
	return status
}

// until returns the first status that is as wanted.
func (s *slicedScene) until(id ident.Job, what string, wanted func(client.JobStatus) bool) client.JobStatus {
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		status := s.statusOf(id)
		if wanted(status) {
			return status
		} else if time.Since(began) > calmLimit {
			s.failf("progress: the job is never %s: %+v", what, status)
		}
	}
}

func (s *slicedScene) untilArchived(id ident.Job) client.JobStatus {
	return s.until(id, "archived", func(status client.JobStatus) bool { return status.Archived })
}

// readBy returns the groups of the whole job that some owners' machines have keys to, in any of some runs.
func (s *slicedScene) readBy(owners []string, runs ...client.JobStatus) []uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	groups := map[uint32]bool{}
	for _, run := range runs {
		for _, slice := range run.Slices {
			for _, key := range s.keys {
				if key.slice == slice.ID && slices.Contains(owners, key.owner) {
					groups[slice.First+key.group] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(groups))
}

// fewestOver returns the first owners who between them have read more than so many groups.
func (s *slicedScene) fewestOver(groups int, run client.JobStatus) []string {
	for n := 2; n < len(s.names); n++ {
		if len(s.readBy(s.names[:n], run)) > groups {
			return slices.Clone(s.names[:n])
		}
	}
	s.failf("all owners together have not read %d groups", groups)
	return nil
}

// expectNoKeys demands that none came for a request that some owners made after their merge was acknowledged.
func (s *slicedScene) expectNoKeys(owners []string, since time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range s.keys {
		if slices.Contains(owners, key.owner) && key.asked.After(since) {
			s.failf("cap: %s got a key of %v %v after its merge", key.owner, key.slice, key.asked.Sub(since))
		}
	}
}

// mergeOwners returns when the merge was acknowledged.
func (s *slicedScene) mergeOwners(owners []string) time.Time {
	reply, err := s.operator.Merge(s.ctx, owners...)
	if s.demand(err, "merging"); !reply.Acknowledged {
		s.failf("the merge is not acknowledged")
	}
	return time.Now()
}

// expectSound demands that a job has finished with every row, and that its audit and its exposures agree with the machines' record.
func (s *slicedScene) expectSound(j *client.Job, runs ...client.JobStatus) {
	status := s.untilArchived(j.ID())
	if tally, err := s.customer.Tally(s.ctx, j); status.State != client.Finished || status.Accepted+status.Skipped != slicedGroups || err != nil || tally.Missing > 0 {
		s.failf("the job is %+v, with the rows %+v and the error %v", status, tally, err)
	}
	report, _, err := audit.Job(s.ctx, s.customer, audit.Known{Job: j.ID(), Manifests: j.Manifests()})
	if s.demand(err, "auditing"); report.Verdict == audit.Failed {
		s.failf("audit: %v", report.Violation)
	} else if len(report.Overruns) != len(status.Overruns) {
		s.failf("audit: it finds %d overruns, and the status has %d", len(report.Overruns), len(status.Overruns))
	}
	for _, name := range s.names {
		given := must.Get(s.customer.GivenTo(s.ctx, j.ID(), name))
		isCharged := func(group uint32) bool { return slices.Contains(given.Groups, group) }
		if read := s.readBy([]string{name}, append(runs, status)...); slices.ContainsFunc(read, func(group uint32) bool { return !isCharged(group) }) {
			s.failf("cap: %s has read %v, and is charged for %v", name, read, given.Groups)
		}
		if len(given.Groups) > int(status.LargestExposure) || given.Cap != slicedCap {
			s.failf("%s was given %d groups of %d, and the largest exposure is %d", name, len(given.Groups), given.Cap, status.LargestExposure)
		}
	}
}
