package audit_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"sync"
	"testing"
	"time"

	"capline/client"
	"capline/internal/customer/audit"
	"capline/internal/jobstatus"
	"capline/internal/kernel"
	"capline/internal/lab/hostile"
	"capline/internal/migrate"
	"capline/internal/migrate/exchange"
	released "capline/internal/migrate/job"
	"capline/internal/migrate/shard"
	"capline/internal/migrate/shard/shardtest"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/pack"
	"capline/internal/proto/transcript"
)

var signer = hostile.Signer

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A trial is a job of release 84cb0bb on a simulated fleet. It answers as a cluster does.
type trial struct {
	*shardtest.Fleet
	job             *released.Job
	manifest, proof []byte
	// capturing is needed because an audit makes two calls at once.
	capturing sync.Mutex
}

// open starts a job whose manifest has the promised terms. An honest ledger runs it on the same ones.
func open(f *shardtest.Fleet, promised, run job.Terms) *trial {
	manifest := pack.Manifest{Terms: promised}
	for left := promised.Groups; left > 0; left -= min(left, 10_000) {
		manifest.Packs = append(manifest.Packs, pack.Ref{Size: 1 << 20, Groups: min(left, 10_000)})
	}
	binary.BigEndian.PutUint64(manifest.Job[:], f.Rand.Uint64())
	data, hash, err := manifest.Encode()
	if err != nil {
		panic(err)
	}
	seed, proof := signer.Seed(hash)
	return &trial{Fleet: f, job: f.Open(job.Order{ID: manifest.Job, Terms: run, Manifest: hash, Seed: seed}), manifest: data, proof: proof}
}

// calm starts a job on honest owners with a machine each.
func calm(seed uint64, owners int, terms job.Terms) *trial {
	f := shardtest.New(seed)
	f.Enroll(owners, 1)
	return open(f, terms, terms)
}

// stormy starts a job of random terms on a fleet that is barely enough.
func stormy(seed uint64) *trial {
	f := shardtest.New(seed)
	work := time.Duration(50+f.Rand.IntN(1500)) * time.Millisecond
	f.Step, f.Work = 100*time.Millisecond, func(ident.Task) time.Duration { return work }
	groups := 1 + f.Rand.Uint32N(1<<(2+f.Rand.IntN(8)))
	terms := shardtest.Terms(groups, max(1, groups/(1+f.Rand.Uint32N(30))))
	terms.Checks, terms.Combine, terms.MergeMargin = 1+f.Rand.Uint32N(4)/3, f.Rand.IntN(4) > 0, min(f.Rand.Uint32N(3), terms.Cap)
	for range terms.Plan(0).OwnersNeeded + f.Rand.IntN(20) {
		f.Enroll(1, 1+f.Rand.IntN(1<<f.Rand.IntN(5)))
	}
	return open(f, terms, terms)
}

// rough is a history with what a Storm lacks: many owners who tell the same lie, and tasks that always fail.
func rough(seed uint64) *trial {
	tr := stormy(seed)
	for _, m := range tr.Machines {
		lies := tr.Rand.IntN(3) == 0
		m.Misbehave = func(report *exchange.Report) bool {
			if report.Task%13 == 5 {
				report.Failure = exchange.Crashed
			} else if lies {
				report.Sealed = []byte("the same lie")
			}
			return tr.Rand.IntN(30) > 0
		}
	}
	for range 20 {
		tr.RunFor(2 * time.Second)
		tr.Machines[tr.Rand.IntN(len(tr.Machines))].AwayUntil = tr.Now + 20*time.Second
		if tr.Rand.IntN(3) == 0 {
			tr.mergeAtRandom()
		}
		if status := tr.job.Status(); status.Hold == released.HoldOwners {
			tr.Enroll(status.OwnersMissing, 1)
		} else {
			tr.Apply(shard.AppendResume(nil, tr.id(), status.Notice))
		}
	}
	return tr
}

// doomed is a history in which a few tasks fail on every machine, until they are given up.
func doomed(seed uint64) *trial {
	tr := calm(seed, 60, shardtest.Terms(100, 100))
	tr.Step = 100 * time.Millisecond
	for _, m := range tr.Machines {
		m.Misbehave = func(report *exchange.Report) bool {
			if report.Task == ident.GroupTask(7) || report.Task == ident.CombineTask(3) {
				report.Failure = exchange.Crashed
			}
			return true
		}
	}
	tr.RunUntil(10*time.Minute, tr.job.Ended)
	return tr
}

// cramped is a history in which most owners leave, some with combines in hand, and the rest have room only for parts.
func cramped(seed uint64) *trial {
	f := shardtest.New(seed)
	f.Step = 100 * time.Millisecond
	f.Enroll(120, 2)
	terms := shardtest.Terms(300, 40)
	tr := open(f, terms, terms)
	tr.RunUntil(time.Minute, func() bool { return tr.job.Status().Accepted > 150 })
	for _, m := range tr.Machines[2*(10+tr.Rand.IntN(20)):] {
		m.AwayUntil = tr.Now + 15*time.Second
	}
	tr.RunFor(10 * time.Second)
	tr.Storm(5 * time.Second)
	return tr
}

func (tr *trial) finish(t testing.TB) *trial {
	t.Helper()
	if !tr.RunUntil(time.Hour, tr.job.Ended) {
		t.Fatalf("the job did not end: %+v", tr.job.Status())
	}
	return tr
}

func (tr *trial) id() ident.Job { return tr.job.Order().ID }

// sign makes a bundle of any records, as an operator can.
func sign(id ident.Job, manifest, proof []byte, records [][]byte) *audit.Bundle {
	return &audit.Bundle{Keys: hostile.Keys, Manifest: manifest, Proof: proof, Checkpoint: must(signer.Checkpoint(id, records)), Records: records}
}

func (tr *trial) sign(records [][]byte) *audit.Bundle {
	return sign(tr.id(), tr.manifest, tr.proof, records)
}

// upgraded returns what the trial's shard would become now. The trial goes on as it was.
func (tr *trial) upgraded() *kernel.Kernel {
	tr.capturing.Lock()
	defer tr.capturing.Unlock()
	var stored bytes.Buffer
	k := new(kernel.Kernel)
	m := migrate.Shard(k)
	must(0, tr.Shard.Snapshot()(&stored))
	must(0, m.Restore(&stored))
	m.Convert()
	return k
}

func (tr *trial) status() job.Status { return jobstatus.Of(tr.upgraded().Job(tr.id())) }

func (tr *trial) bundle() *audit.Bundle {
	tr.Apply(shard.AppendCheckpoint(nil, tr.id()))
	return tr.sign(tr.job.Transcript())
}

func (*trial) WhoAmI(context.Context) (client.Who, error) { return client.Who{}, nil }

func (tr *trial) Transcript(context.Context, ident.Job) (client.Transcript, error) {
	return transcriptOf(tr.bundle()), nil
}

func transcriptOf(b *audit.Bundle) client.Transcript {
	head := client.TranscriptHead{Checkpoint: b.Checkpoint, Records: len(b.Records), Proof: b.Proof, Manifest: b.Manifest, Attest: b.Keys}
	return client.Transcript{Head: head, Records: b.Records}
}

func (tr *trial) Status(context.Context, ident.Job) (client.JobStatus, error) {
	return client.JobStatus{Status: tr.status()}, nil
}

func (tr *trial) SliceResults(_ context.Context, _ ident.Job, from ident.Task) iter.Seq2[job.Result, error] {
	return yieldAll(tr.results(from))
}

func (tr *trial) results(from ident.Task) []job.Result {
	return resultsOf(tr.upgraded().Job(tr.id()), from)
}

func resultsOf(j *kernel.Job, from ident.Task) (all []job.Result) {
	for more := true; more; {
		var page []byte
		page, from, more = j.Results(from, 1<<20)
		must(0, job.ReadResults(page, func(r job.Result) error { all = append(all, r); return nil }))
	}
	return all
}

func yieldAll(results []job.Result) iter.Seq2[job.Result, error] {
	return func(yield func(job.Result, error) bool) {
		for _, result := range results {
			if !yield(result, nil) {
				return
			}
		}
	}
}

func (tr *trial) events() []transcript.Event { return eventsOf(tr.bundle()) }

func eventsOf(b *audit.Bundle) (all []transcript.Event) {
	for _, record := range b.Records {
		must(0, transcript.Read(record, func(e transcript.Event) error {
			e.List = slices.Clone(e.List)
			all = append(all, e)
			return nil
		}))
	}
	return all
}

func encode(events []transcript.Event) [][]byte {
	var w transcript.Writer
	for _, e := range events {
		w.Append(e)
	}
	w.CloseRecord()
	return w.Records()
}

func verify(t testing.TB, bundle *audit.Bundle, known audit.Known) *audit.Report {
	t.Helper()
	report, err := audit.Verify(t.Context(), bundle, known)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func wantViolation(t testing.TB, report *audit.Report, rule audit.Rule) {
	t.Helper()
	if report.Verdict != audit.Failed || report.Violation.Rule != rule {
		t.Fatalf("want a failure of the rule %q, have %q: %+v", rule, report.Verdict, report.Violation)
	}
}

func after(earlier *audit.Bundle) audit.Known {
	return audit.Known{Earlier: []audit.Checkpoint{{Source: "the earlier audit", Note: earlier.Checkpoint}}}
}
