package independent

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/ledger/setup"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
	"capline/internal/worker/function"
)

// patience bounds every wait, so that a cluster that hangs fails the test. It is far above lost_after.
const patience = 6 * time.Minute

// A recorder holds one cluster's clients, and writes down what they see.
type recorder struct {
	t                  *testing.T
	ctx                context.Context
	cluster            *localcluster.Cluster
	operator, stranger *client.Client
	loader             function.Loader
	began              time.Time
	seed               uint64
	// profile keeps the customer's key for all of its clients.
	profile string
	// sharing is set if the placers share their caches.
	sharing bool
	// paddings, if any, are the bytes that a job may add to each of its documents.
	paddings []int

	// endless has the IDs of jobs that must not finish, so no machine reports on their first group.
	endless sync.Map
	// keptOpen has, for jobs that must not finish yet, a map from some of their tasks to channels that are closed when those may be run.
	keptOpen sync.Map
	// refusals counts the calls that were told of a rollback.
	refusals atomic.Int64

	mu      sync.Mutex
	history History
	orders  []*order
	deleted map[ident.Job]*Job
	// rolledBackUntil is when the last rollback of all ledgers was mended, or Never during one.
	rolledBackUntil time.Duration
}

func newRecorder(t *testing.T, cluster *localcluster.Cluster, seed uint64) *recorder {
	r := newBareRecorder(t, seed)
	r.attach(cluster)
	return r
}

// newBareRecorder can record a customer's calls, but has no cluster of its own yet.
func newBareRecorder(t *testing.T, seed uint64) *recorder {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	history := History{Jobs: map[ident.Job]*Job{}, Unsteady: map[ident.Enrollment]bool{}, Enrolled: map[ident.Enrollment]time.Duration{}}
	return &recorder{t: t, ctx: ctx, began: time.Now(), seed: seed, profile: t.TempDir(), history: history, deleted: map[ident.Job]*Job{}}
}

func (r *recorder) attach(cluster *localcluster.Cluster) {
	config, err := setup.LoadPlacer(cluster.Placers[0].Config)
	must(r.t, err)
	if r.sharing = strings.HasPrefix(config.Blobs, "s3:"); r.sharing {
		r.paddings = []int{0, 5000, 5000, 5000}
	}
	r.cluster, r.operator = cluster, r.connect(cluster.OperatorToken, patience)
	invited, err := r.operator.Invite(r.ctx, client.Customer, "stranger")
	must(r.t, err)
	r.stranger = r.connect(invited[0].Token.Encode(), patience)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ok is must for goroutines other than the test's.
func (r *recorder) ok(err error) bool {
	r.t.Helper()
	if err != nil {
		r.t.Error(err)
	}
	return err == nil
}

func (r *recorder) connect(token string, patience time.Duration, placers ...string) *client.Client {
	c, err := client.New(token, client.Options{Placers: placers, Patience: patience, SentDir: r.profile})
	must(r.t, err)
	r.t.Cleanup(c.Close)
	return c
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

// since is the span of a call that was sent then and has just been answered.
func (r *recorder) since(sent time.Duration) Span { return Span{sent, r.now()} }

// dice gives each actor its own stream from the seed.
func (r *recorder) dice(actor uint64) *rand.Rand { return rand.New(rand.NewPCG(r.seed, actor)) }

func (r *recorder) write(change func(*History)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.history)
}

func (r *recorder) note(id ident.Job, change func(*Job)) {
	r.write(func(*History) { change(r.recordOf(id)) })
}

// recordOf needs the lock.
func (r *recorder) recordOf(id ident.Job) *Job {
	if r.history.Jobs[id] == nil && r.deleted[id] == nil { // A rerun may deal before its customer has learned its ID.
		r.history.Jobs[id] = &Job{}
	}
	return cmp.Or(r.history.Jobs[id], r.deleted[id])
}

// blackout records that the cluster must serve nothing from now until end is called.
func (r *recorder) blackout() (end func()) {
	r.write(func(h *History) { h.Blackouts = append(h.Blackouts, Span{r.now(), Never}) })
	return func() { r.write(func(h *History) { h.Blackouts[len(h.Blackouts)-1].Answered = r.now() }) }
}

// insist repeats a call that is refused because the ledgers are rolled back, if they were.
func (r *recorder) insist(call func() error) error {
	for {
		sent, err, excused := r.now(), call(), false
		r.write(func(*History) { excused = sent < r.rolledBackUntil })
		if client.CodeOf(err) != client.RolledBack || !excused || !sleep(r.ctx, 100*time.Millisecond) {
			return err
		}
		r.refusals.Add(1)
	}
}

// sleep reports whether the whole time passed.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func between(dice *rand.Rand, leastMs, mostMs int) time.Duration {
	return time.Duration(leastMs+dice.IntN(mostMs-leastMs)) * time.Millisecond
}

// An owner is one enrollment and its machines.
type owner struct {
	client.Invitation
	machines []agent.Identity
}

func (r *recorder) enroll(kind string, owners, machinesEach int) []owner {
	names := make([]string, owners)
	for i := range names {
		names[i] = fmt.Sprint(kind, "-", i)
	}
	invitations, err := r.operator.Invite(r.ctx, client.Owner, names...)
	must(r.t, err)
	enrolled := make([]owner, owners)
	var all sync.WaitGroup
	for i, invitation := range invitations {
		enrolled[i] = owner{invitation, make([]agent.Identity, machinesEach)}
		for m := range machinesEach {
			identity, err := agent.NewIdentity(invitation.Token.Encode())
			must(r.t, err)
			all.Go(func() {
				enrolled[i].machines[m], err = agent.Enroll(r.ctx, identity)
				r.ok(err)
			})
		}
	}
	all.Wait()
	for _, o := range enrolled {
		r.write(func(h *History) { h.Enrolled[o.Enrollment] = r.now() })
	}
	return enrolled
}

func (r *recorder) unsteady(owners ...owner) {
	for _, o := range owners {
		r.write(func(h *History) { h.Unsteady[o.Enrollment] = true })
	}
}

func (r *recorder) noteDeal(machine agent.Identity, id ident.Job, deal Deal) {
	grants := slices.Clone(deal.Grants)
	for i := range grants {
		grants[i].Inputs = slices.Clone(grants[i].Inputs)
		for k, input := range grants[i].Inputs {
			grants[i].Inputs[k].Sealed = slices.Clone(input.Sealed)
		}
	}
	deal.Enrollment, deal.Machine, deal.Grants = machine.Enrollment, machine.Machine, grants
	r.note(id, func(j *Job) { j.Deals = append(j.Deals, deal) })
}

// hooks record what one run of a real agent sends and receives.
func (r *recorder) hooks(machine agent.Identity) agent.Hooks {
	type attempt struct {
		ident.Job
		ident.Task
	}
	open := map[attempt]int{}
	granted := func(asked time.Time, id ident.Job, grants []exchange.Grant) {
		r.noteDeal(machine, id, Deal{Span: r.since(asked.Sub(r.began)), Grants: grants})
	}
	return agent.Hooks{
		Granted: granted,
		Unread:  granted,
		Sent: func(_ string, request wire.Request) {
			for _, letter := range request.Letters {
				r.noteEnvelope(machine, letter)
			}
		},
		Reporting: func(id ident.Job, reports []exchange.Report) {
			span := Span{r.now(), Never}
			r.note(id, func(j *Job) {
				for _, report := range reports {
					open[attempt{id, report.Task}] = len(j.Reports)
					j.Reports = append(j.Reports, Report{span, machine.Enrollment, report.Task, string(report.Sealed)})
				}
			})
		},
		Acknowledged: func(id ident.Job, reports []exchange.Report) {
			now := r.now()
			r.note(id, func(j *Job) {
				for _, report := range reports {
					j.Reports[open[attempt{id, report.Task}]].Answered = now
				}
			})
		},
	}
}

// noteEnvelope records the length of a steady machine's request, if that has one group's result.
// It allows a fixed length for each task whose progress is told, since a placer knows what a machine holds.
func (r *recorder) noteEnvelope(machine agent.Identity, request wire.Letter) {
	var inner exchange.Request
	plain, err := channelOf(machine).OpenRequest(nil, request.Shard, request.Sealed)
	if err != nil || !r.ok(inner.Decode(plain)) || len(inner.Reports) != 1 || len(inner.Missed) > 0 { // A restore may give the machine a new secret.
		return
	}
	if report := inner.Reports[0]; report.Failure == exchange.NoFailure && !report.Task.IsCombine() {
		r.note(report.Job, func(j *Job) {
			if !r.history.Unsteady[machine.Enrollment] {
				j.Envelopes = append(j.Envelopes, Envelope{Seq: inner.Seq, Task: report.Task, Bytes: len(request.Sealed) - len(inner.Progress)*exchange.ProgressBytes})
			}
		})
	}
}

func (r *recorder) try(h *History, promises ...string) {
	for _, promise := range promises {
		for _, breach := range h.Check(promise) {
			r.t.Errorf("seed %d breaks %q in job %v: %s", r.seed, breach.Promise, breach.Job, breach.Evidence)
		}
	}
}

// judge fails the test for every breach in the history, and logs how much there was to judge.
func (r *recorder) judge() {
	r.try(&r.history, Promises()...)
	seen := map[string]int{"jobs": len(r.history.Jobs), "merges": len(r.history.Merges), "bars": len(r.history.Bars), "blackouts": len(r.history.Blackouts)}
	for _, turn := range r.history.Turns {
		if seen["turns"]++; turn.Drawn > 0 && !turn.HasLetter {
			seen["draws by a bid alone"]++
		}
		seen["keys asked for by name"] += turn.Named
	}
	for _, j := range r.history.Jobs {
		final := last(j.Statuses)
		for what, n := range map[string]int{
			"deals": len(j.Deals), "envelopes": len(j.Envelopes), "reports": len(j.Reports), "reads": len(j.Reads), "counts": len(j.Counts), "audits": len(j.Audits),
			"copies": len(j.Copies), "cancels": len(j.Cancels), "resumes": len(j.Resumes), "overruns": len(final.Overruns), "dependent": len(final.Dependent),
		} {
			seen[what] += n
		}
		for _, groups := range j.exposure(nil, Never) {
			if len(groups) == int(final.Limit) {
				seen["owners at the limit"]++
			}
		}
		for _, deal := range j.Deals {
			seen["numbered deals"] += int(min(1, deal.Seq))
		}
		if final.Lifted {
			seen["lifted"]++
		}
		if j.Earlier != nil {
			seen["reruns"]++
		}
	}
	r.t.Logf("seed %d: %v", r.seed, seen)
}
