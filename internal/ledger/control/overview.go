package control

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/rpc"
	"capline/internal/policy"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// An Overview is what an operator who is not watching should be told of.
type Overview struct {
	// These count jobs. Unread ones could not be read in time, and are in no other count.
	Running, Held, Stalled, OverCap, Unread int
	// Excess has, for each job that is over the cap, the groups that its owners have read beyond it.
	Excess map[ident.Job]int
	// Progress has each job that is running or held.
	Progress map[ident.Job]Progress
	// Customers are the active ones, with their quotas.
	Customers []api.Account
	// OwnersSeen have been online in the last day.
	OwnersOnline, OwnersSeen, MachinesOnline int
}

// Progress counts a job's groups, without those that a rerun leaves out. Done ones are accepted or given up.
type Progress struct {
	Groups, Done uint32
	// SecondsLeft is zero while it is not known.
	SecondsLeft float64 `json:",omitempty"`
}

// A brief is all that an Overview takes from a job's status. It is zero for a job that could not be read.
type brief struct {
	State   job.State
	Stalled bool `json:",omitempty"`
	Excess  int  `json:",omitempty"`
	Progress
}

func briefOf(status *job.Status) brief {
	b := brief{State: status.State, Stalled: status.Stalled}
	b.Progress = Progress{status.Terms.Groups - status.Skipped, status.Accepted + status.Failed, status.SecondsLeft}
	for _, overrun := range status.Overruns {
		if overrun.Forbidden {
			b.Excess += len(overrun.Groups)
		} else {
			b.Excess += max(1, len(overrun.Groups)-int(status.CapInForce()))
		}
	}
	return b
}

// briefsRPC describes each of a shard's jobs of which its leader knows whether it is held.
var briefsRPC = rpc.Path[ident.Shard, map[ident.Job]brief]("/v1/control/briefs")

func (s *Server) serveBriefs(ctx context.Context, id ident.Shard) (map[ident.Job]brief, error) {
	sh, err := s.shards.Leading(id)
	if err != nil {
		return nil, err
	}
	briefs := map[ident.Job]brief{}
	err = sh.Do(ctx, nil, func(k *kernel.Kernel, p *policy.Policy) {
		for _, j := range k.Jobs() {
			if p.Knows(j.View()) {
				briefs[j.Order().ID] = briefOf(new(jobstatus.Live(p, j)))
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return briefs, nil
}

// suspects are the uploads with a run that has left the ledgers and may be over the cap, as of a version of the directory.
type suspects struct {
	version uint64
	inputs  map[ident.Job]bool
}

// siftWithin is a scrape's time for ruling ended jobs out. Those that it does not reach are read, by this scrape or a later one.
const siftWithin = rpc.AnswerWithin / 5

// briefs describes the live jobs, and any that may be over the cap. It asks each shard once, and reads a job by itself
// only if its shard had no word on it, or the exposure of other slices, other runs or later merges may count.
func (c *caller) briefs(ctx context.Context) map[ident.Job]brief {
	earlier := cmp.Or(c.suspects.Load(), new(suspects))
	now := &suspects{inputs: map[ident.Job]bool{}}
	maps.Copy(now.inputs, earlier.inputs)
	live, inputOf := map[ident.Shard][]ident.Job{}, map[ident.Job]ident.Job{}
	var past []directory.PastJob
	var owners *directory.MergedOwners
	c.directory.Inspect(func(state *directory.State) {
		now.version, past, owners = state.Version(), state.PastJobsAfter(earlier.version), c.mergedOwners(state)
		for j := range state.LiveJobs() {
			if j.Order.Rerun != nil || !j.Order.Slice.IsZero() {
				now.inputs[state.WholeID(j.Order.Input())] = true
			} else if !j.AwaitsRegister() {
				live[j.Shard] = append(live[j.Shard], j.Order.ID)
			}
		}
	})
	sifting, cancel := context.WithTimeout(ctx, siftWithin)
	defer cancel()
	past = slices.DeleteFunc(past, func(j directory.PastJob) bool { return sifting.Err() == nil && !owners.PerhapsOverCap(j) })

	c.directory.Inspect(func(state *directory.State) {
		for _, suspect := range past {
			j, _ := state.Job(suspect.ID)
			now.inputs[state.WholeID(j.Order.Input())] = true
		}
		for input := range now.inputs {
			for _, run := range state.Runs(input) {
				if !run.Place.Gone() && !run.AwaitsRegister() {
					inputOf[run.Order.ID] = input
				}
			}
		}
	})

	briefs, untold := c.askForBriefs(ctx, live)
	ids := slices.AppendSeq(untold, maps.Keys(inputOf))
	read, _ := eachJob(ctx, ids, func(ctx context.Context, id ident.Job) (brief, error) {
		status, err := c.statusAfter(ctx, id, nil)
		if err != nil {
			return brief{Excess: briefOf(&status.Status).Excess}, nil //nolint:nilerr // It counts as unread.
		}
		return briefOf(&status.Status), nil
	})
	clear(now.inputs) // Those that were found within the cap stay so until the directory changes.
	for i, id := range ids {
		briefs[id] = read[i]
		if input, suspected := inputOf[id]; suspected && (read[i].Excess > 0 || read[i].State == "") {
			now.inputs[input] = true
		}
	}
	c.suspects.Store(now)
	return briefs
}

// askForBriefs also returns the jobs of which a shard that answered said nothing.
// It leaves half of the scrape's time, so that a shard that is down hides no other's overrun.
func (c *caller) askForBriefs(ctx context.Context, live map[ident.Shard][]ident.Job) (briefs map[ident.Job]brief, untold []ident.Job) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin/2)
	defer cancel()
	briefs = map[ident.Job]brief{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for shard, ids := range live {
		wg.Go(func() {
			told, err := briefsRPC.Call(ctx, c.Mesh, shard, shard)
			mu.Lock()
			defer mu.Unlock()
			for _, id := range ids {
				briefs[id] = told[id]
				if err == nil && told[id].State == "" {
					untold = append(untold, id)
				}
			}
		})
	}
	wg.Wait()
	return briefs, untold
}

// Overview sums up the jobs as an operator's list of them would. It returns false unless this node leads the directory,
// and that is open.
func (s *Server) Overview(ctx context.Context) (o Overview, leading bool) {
	d, err := s.hosted.Leading()
	if err != nil || d.Closed() {
		return o, false
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerWithin)
	defer cancel()
	c := &caller{Server: s, directory: d, role: directory.Operator, seen: math.MaxUint64}
	d.Inspect(func(state *directory.State) { c.version = state.Version() })
	count := func(n *int, is bool) {
		if is {
			*n++
		}
	}
	o.Excess, o.Progress = map[ident.Job]int{}, map[ident.Job]Progress{}
	for id, j := range c.briefs(ctx) {
		if j.Excess > 0 {
			o.Excess[id] = j.Excess
		}
		if j.State == job.Running || j.State == job.Held {
			o.Progress[id] = j.Progress
		}
		count(&o.Running, j.State == job.Running)
		count(&o.Held, j.State == job.Held)
		count(&o.Stalled, j.Stalled)
		count(&o.OverCap, j.Excess > 0)
		count(&o.Unread, j.State == "")
	}
	heard := s.Presence.Sightings()
	d.Inspect(func(state *directory.State) {
		owners := s.Presence.Census(state)
		o.OwnersOnline, o.OwnersSeen = owners.Reachable, owners.Seen
		for i := range state.Machines() {
			count(&o.MachinesOnline, heard.Online(ident.Machine(i+1)))
		}
		for i, account := range state.Accounts(directory.Customer) {
			if !account.Vacant() && account.Standing == directory.Active {
				o.Customers = append(o.Customers, api.Account{ID: uint32(i + 1), Name: account.Name})
			}
		}
	})
	c.Room.AddQuotas(c.directory, o.Customers)
	return o, true
}
