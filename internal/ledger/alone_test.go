package ledger_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"capline/client"
	"capline/internal/api"
	"capline/internal/ident"
	"capline/internal/keys"
	"capline/internal/ledger/setup"
	"capline/internal/localcluster"
	"capline/internal/localcluster/clustertest"
	"capline/internal/pki"
	"capline/internal/wire"
)

const (
	aloneJobs        = 50
	aloneGroups      = 8_000_000
	aloneOwners      = 22_000
	aloneMachines    = 40_000
	aloneResultBytes = 100
	linksPerShard    = 2
)

// BenchmarkLedgerAlone measures three ledger processes, with real TLS and fsync, and no placer or input in the way.
// An attempt is a charged grant and a stored 100-byte result, of 50 jobs with Zipf sizes and 40,000 machines.
// In the paced cases a machine waits between requests, so that batches stay small. Run it with -benchtime 1x.
func BenchmarkLedgerAlone(b *testing.B) {
	for _, c := range []struct {
		name     string
		tasks    uint8
		interval time.Duration
		groups   int
	}{
		{"tasks=1", 1, 0, aloneGroups},
		{"tasks=8", 8, 0, aloneGroups},
		{"paced=100000", 1, aloneMachines * time.Second / 100_000, aloneGroups / 8},
		{"paced=8000", 1, aloneMachines * time.Second / 8_000, aloneGroups / 8},
	} {
		b.Run(c.name, func(b *testing.B) {
			l := newLoad(b, c.groups)
			l.tasks, l.interval = c.tasks, c.interval
			l.measure(b)
		})
	}
}

type load struct {
	cluster   *localcluster.Cluster
	config    setup.LedgerConfig
	witnesses map[ident.Job][]keys.Witness
	groups    map[ident.Shard]int
	total     int

	tasks    uint8
	interval time.Duration
	attempts atomic.Int64

	mu    sync.Mutex
	waits []time.Duration
}

func newLoad(b *testing.B, groups int) *load {
	l := &load{cluster: clustertest.Start(b, localcluster.Options{}), witnesses: map[ident.Job][]keys.Witness{}, groups: map[ident.Shard]int{}}
	var err error
	l.config, err = setup.LoadLedger(l.cluster.Ledgers[0].Config)
	check(b, err)
	operator, customer := connect(b, l.cluster.OperatorToken), connect(b, l.cluster.CustomerToken)
	var tasks errgroup.Group
	tasks.SetLimit(64)
	shared := l.config.Vault().Root().Client().HTTP(pki.Placer)
	for _, invitation := range invite(b, operator, aloneOwners) {
		tasks.Go(func() error {
			_, err := api.NewCallerWith(invitation.Token, shared).Enroll(b.Context(), api.NewSecret())
			return err
		})
	}
	check(b, tasks.Wait())
	const harmonic = 4.4992 // the sum of 1/n over the jobs
	for n := range aloneJobs {
		tasks.Go(func() error { return l.submit(b, customer, int(float64(groups)/harmonic/float64(n+1))) })
	}
	check(b, tasks.Wait())
	return l
}

// submit opens a job, and works out a true witness for each of its groups, as a machine would from the record.
func (l *load) submit(b *testing.B, customer *client.Client, groups int) error {
	job, err := client.NewJob(b.TempDir(), documents(groups), client.JobOptions{Cap: client.DefaultCap, NoCombine: true, DiscardIDs: true})
	if err != nil {
		return err
	}
	status, err := customer.Submit(b.Context(), job, documents(groups), nil)
	if err != nil {
		return err
	}
	var saved struct{ Secret api.Secret }
	text, _ := os.ReadFile(filepath.Join(job.Dir(), "job.json"))
	if err := json.Unmarshal(text, &saved); err != nil {
		return err
	}
	schedule, witnesses := keys.JobSecret(saved.Secret).Keys(), make([]keys.Witness, groups)
	for g := range uint32(groups) {
		if _, witnesses[g], err = schedule.Group(g).Open(nil, schedule.SealGroup(nil, g, nil)); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.witnesses[job.ID()] = witnesses
	l.groups[status.Shard] += groups
	l.total += groups
	return nil
}

func (l *load) measure(b *testing.B) {
	ctx, cancel := context.WithCancel(b.Context())
	links, ctx := errgroup.WithContext(ctx)
	l.drive(ctx, b, links)

	// The window leaves out the start, when hands are still growing, and the end, when shards run dry one by one.
	l.waitFor(ctx, l.total/5, 6*time.Second)
	l.takeWaits()
	start, attempts, cpu := time.Now(), l.attempts.Load(), l.sum(b, "process_cpu_seconds_total")
	l.waitFor(ctx, l.total*8/5, 8*time.Second)
	took, attempts, cpu := time.Since(start), l.attempts.Load()-attempts, l.sum(b, "process_cpu_seconds_total")-cpu
	waits := l.takeWaits()
	cancel()
	check(b, links.Wait())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(attempts)/took.Seconds(), "attempts/s")
	b.ReportMetric(cpu*1e6/float64(attempts), "cpu-µs/attempt")
	b.ReportMetric(l.sum(b, "process_resident_memory_bytes")/float64(len(l.cluster.Ledgers)<<20), "MiB/node")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
}

// drive spreads the machines over the shards by their work, and starts them.
func (l *load) drive(ctx context.Context, b *testing.B, links *errgroup.Group) {
	health, random, next := l.cluster.Health(ctx), rand.New(rand.NewPCG(1, 1)), ident.Machine(1)
	owners, vault := rand.NewZipf(random, 1.1, 20, aloneOwners-1), l.config.Vault()
	credential, err := vault.Authority().Credential(pki.Placer)
	check(b, err)
	order := random.Perm(aloneMachines)
	for shard, groups := range l.groups {
		for range linksPerShard {
			conn, err := credential.Client().Dial(ctx, l.cluster.Ledger(health.Leader(shard)).Addr, pki.Ledger, wire.LinkProtocol)
			check(b, err)
			machines := make([]machine, aloneMachines*groups/l.total/linksPerShard)
			for i := range machines {
				owner := ident.Enrollment(order[next-1] + 1)
				if owner > aloneOwners {
					owner = ident.Enrollment(owners.Uint64() + 1)
				}
				machines[i] = machine{id: next, owner: owner, channel: vault.MachineSecret(next, owner).Channel()}
				next++
			}
			links.Go(func() error { return (&driver{load: l, shard: shard, machines: machines}).run(ctx, conn) })
		}
	}
}

func (l *load) waitFor(ctx context.Context, attempts int, limit time.Duration) {
	for start := time.Now(); l.attempts.Load() < int64(attempts) && time.Since(start) < limit && ctx.Err() == nil; {
		time.Sleep(5 * time.Millisecond)
	}
}

func (l *load) takeWaits() (sorted []time.Duration) {
	l.mu.Lock()
	sorted, l.waits = l.waits, nil
	l.mu.Unlock()
	slices.Sort(sorted)
	return sorted
}

// sum adds up one of the ledgers' metrics.
func (l *load) sum(b *testing.B, metric string) (total float64) {
	for _, p := range l.cluster.Ledgers {
		_, metrics := get(p.MetricsAddr, "/metrics")
		_, text, _ := strings.Cut(metrics, "\n"+metric+" ")
		var value float64
		_, err := fmt.Sscan(text, &value)
		check(b, err)
		total += value
	}
	return total
}
