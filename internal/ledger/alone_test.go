package ledger_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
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
	"capline/internal/exchange"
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

	// The window leaves out the start, when hands are still growing, and the end, when shards run dry one by one.
	l.waitFor(ctx, l.total/5, 6*time.Second)
	l.takeWaits()
	start, attempts, cpu := time.Now(), l.attempts.Load(), l.ledgersCPU(b)
	l.waitFor(ctx, l.total*8/5, 8*time.Second)
	took, attempts, cpu := time.Since(start), l.attempts.Load()-attempts, l.ledgersCPU(b)-cpu
	waits := l.takeWaits()
	cancel()
	check(b, links.Wait())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(attempts)/took.Seconds(), "attempts/s")
	b.ReportMetric(cpu*1e6/float64(attempts), "cpu-µs/attempt")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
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

func (l *load) ledgersCPU(b *testing.B) (seconds float64) {
	for _, p := range l.cluster.Ledgers {
		response, err := http.Get("http://" + p.MetricsAddr + "/metrics")
		check(b, err)
		text, err := io.ReadAll(response.Body)
		check(b, err)
		check(b, response.Body.Close())
		var used float64
		_, value, _ := strings.Cut(string(text), "\nprocess_cpu_seconds_total ")
		_, err = fmt.Sscan(value, &used)
		check(b, err)
		seconds += used
	}
	return seconds
}

type machine struct {
	id      ident.Machine
	owner   ident.Enrollment
	channel keys.Channel

	sealed    []byte
	reports   int
	sent, due time.Time
}

// A driver plays a placer and its machines, at one shard.
type driver struct {
	*load
	shard    ident.Shard
	machines []machine
	// waiting holds the machines whose next request is ready, in the order in which they are due.
	waiting []uint64

	request      exchange.Request
	reply        exchange.Reply
	verdict      wire.Verdict
	plain, sends []byte
}

func (d *driver) run(ctx context.Context, conn net.Conn) error {
	out, in := wire.NewSender(conn), wire.NewReader(conn, wire.LinkBuffer, 1<<20)
	defer out.Close()
	for i := range d.machines {
		d.machines[i].due = time.Now().Add(d.interval * time.Duration(i) / time.Duration(len(d.machines)))
		d.prepare(uint64(i))
	}
	for ctx.Err() == nil {
		now := time.Now()
		for d.sends = d.sends[:0]; len(d.waiting) > 0 && !d.machines[d.waiting[0]].due.After(now); d.waiting = d.waiting[1:] {
			m := &d.machines[d.waiting[0]]
			m.sent, m.due = now, m.due.Add(d.interval)
			d.sends = (&wire.Forward{ID: d.waiting[0], Shard: d.shard, Machine: m.id, Enrollment: m.owner, Sealed: m.sealed}).Append(d.sends)
		}
		out.Send(d.sends)
		_ = conn.SetReadDeadline(now.Add(time.Millisecond))
		frames, err := in.Next()
		if err == nil {
			err = d.receive(frames)
		}
		if err != nil && !os.IsTimeout(err) {
			return err
		}
	}
	return nil
}

func (d *driver) receive(frames wire.Batch) (err error) {
	var acknowledged int
	var wait time.Duration
	for kind, body := range frames.All() {
		if kind != wire.KindVerdict {
			continue
		}
		if err := d.verdict.Decode(body); err != nil || d.verdict.Status == wire.Refused {
			return cmp.Or(err, errors.New("a request was refused"))
		}
		if d.verdict.Status == wire.Retry {
			d.waiting = append(d.waiting, d.verdict.ID)
			continue
		}
		m := &d.machines[d.verdict.ID]
		if d.plain, err = m.channel.OpenReply(d.plain[:0], keys.ReceiptOf(m.sealed), d.verdict.Sealed); err != nil {
			return err
		}
		if err := d.reply.Decode(d.plain); err != nil {
			return err
		}
		if acknowledged += m.reports; wait == 0 {
			wait = time.Since(m.sent)
		}
		d.prepare(d.verdict.ID)
	}
	d.attempts.Add(int64(acknowledged))
	if wait > 0 {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.waits = append(d.waits, wait)
	}
	return nil
}

var aloneResult [aloneResultBytes]byte

// prepare seals the request that follows d.reply.
func (d *driver) prepare(index uint64) {
	m := &d.machines[index]
	d.request = exchange.Request{Seq: d.reply.Seq + 1, Want: d.tasks, Cores: d.tasks, Job: d.reply.Job, Reports: d.request.Reports[:0]}
	witnesses := d.witnesses[d.reply.Job]
	for _, grant := range d.reply.Grants {
		d.request.Reports = append(d.request.Reports, exchange.Report{Task: grant.Task, Sealed: aloneResult[:], Witness: witnesses[grant.Task.Index()]})
	}
	d.plain = d.request.Append(d.plain[:0])
	m.sealed, m.reports = m.channel.SealRequest(m.sealed[:0], d.shard, d.plain), len(d.request.Reports)
	d.waiting = append(d.waiting, index)
}
