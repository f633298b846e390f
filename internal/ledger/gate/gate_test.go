package gate

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/kernel"
	"capline/internal/kernel/roster"
	"capline/internal/lab/bidtest"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/replica"
	"capline/internal/policy"
	"capline/internal/proto/exchange"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
	"capline/internal/proto/layout"
	"capline/internal/proto/spec"
	"capline/internal/proto/wire"
)

var secret = keys.JobSecret{7}

// A rig is a gate on a group of one, with one job and one link.
type rig struct {
	t         testing.TB
	gate      *Gate
	shard     *Shard
	blobsDown atomic.Bool
	stop      func()

	out      *wire.Sender
	verdicts chan wire.Verdict
	running  chan wire.Unserved
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t testing.TB) *rig { return newRigOf(t, spec.Spec{Format: spec.Current}) }

func newRigOf(t testing.TB, function spec.Spec) *rig {
	r := &rig{t: t, verdicts: make(chan wire.Verdict, 1<<18), running: make(chan wire.Unserved, 16)}
	quiet, dir, members := slog.New(slog.DiscardHandler), t.TempDir(), []replica.Member{{Node: 1, Addr: "alone:1"}}
	r.gate = New(Config{
		Vault: custody.NewVault(custody.Secret{1}, ident.Hash{1}), Logger: quiet,
		Layout: func() layout.Layout { return layout.Layout{} }, BlobsUp: func() bool { return !r.blobsDown.Load() },
		Heartbeat: func(Beat) (exchange.BeatReply, error) { return exchange.BeatReply{}, errors.New("not leading") },
	})
	r.gate.config.Vault.UseStore(must.Get(blob.Open(t.TempDir())))
	check(t, replica.Create(dir, 1, members, nil))
	host, err := replica.NewHost(replica.Config{Node: 1, Dir: dir, Logger: quiet, Marks: replica.Marks{Store: must.Get(blob.Open(t.TempDir())), Name: "test"},
		Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }})
	check(t, err)
	state := new(kernel.Kernel)
	group, err := replica.Open(host, 1, state, members)
	check(t, err)
	r.shard = r.gate.Shard(1, group, state)
	r.shard.muster.End(r.shard.muster.Call())

	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	running.Go(func() { r.shard.Run(ctx) })
	r.stop = func() { cancel(); running.Wait() }
	t.Cleanup(func() { r.stop(); check(t, host.Close()) })
	for leader, changed := group.Leader(); leader.Node == 0; leader, changed = group.Leader() {
		<-changed
	}
	r.openJob(function)
	r.link()
	return r
}

// wholeFleet is what a leader hears first from the directory.
func wholeFleet() feed.Update {
	update := feed.Update{To: 1, Whole: true}
	for e := range ident.Enrollment(50) {
		update.Enrollments = append(update.Enrollments, feed.Enrollment{ID: e + 1, Presence: roster.Reachable})
	}
	return update
}

func (r *rig) openJob(function spec.Spec) {
	update := wholeFleet()
	update.Open = []job.Order{{
		ID: secret.ID(), Terms: job.Terms{Groups: 100, Documents: 100, Function: function, Cap: 20, Checks: 1, Weight: 1}, WrappedSecret: must.Get(r.gate.config.Vault.Wrap(r.t.Context(), secret)),
	}}
	check(r.t, r.shard.Do(r.t.Context(), kernel.Entry(nil).Follow(&update), func(_ *kernel.Kernel, p *policy.Policy) { p.Follow(update) }))
	for dealing := false; !dealing; {
		store := kernel.Entry(nil).Store(secret.ID(), 0, 100, ident.Hash{})
		check(r.t, r.shard.Do(r.t.Context(), store, func(_ *kernel.Kernel, p *policy.Policy) { dealing = p.Offer().Cards > 0 }))
	}
}

func (r *rig) link() {
	near, far := net.Pipe()
	r.out = wire.NewSender(near)
	r.t.Cleanup(r.out.Close)
	go r.gate.ServeLink(far)
	go func() {
		defer close(r.verdicts)
		for in := wire.NewReader(near, wire.LinkBuffer, 1<<20); ; {
			frames, err := in.Next()
			if err != nil {
				return
			}
			for kind, body := range frames.All() {
				if verdict := (wire.Verdict{}); kind == wire.KindVerdict && verdict.Decode(slices.Clone(body)) == nil {
					r.verdicts <- verdict
				}
				if running := (wire.Unserved{}); kind == wire.KindUnserved && running.Decode(body) == nil {
					r.running <- running
				}
			}
		}
	}()
}

// forward and send count in requests, each of which has a stride of numbers.
func (r *rig) forward(machine ident.Machine, request exchange.Request) *wire.Forward {
	request.Seq *= bidtest.Stride
	return new(bidtest.Forward(r.gate.config.Vault.Channel(machine, ident.Enrollment(machine)), machine, ident.Enrollment(machine), 1, request))
}

func (r *rig) send(f *wire.Forward) (verdict wire.Verdict, reply exchange.Reply) {
	r.out.Send(f.Append(nil))
	if verdict = <-r.verdicts; len(verdict.Sealed) > 0 {
		request, sealed := f.Letter, verdict.Sealed
		if len(request) == 0 {
			request, sealed = f.Bid, sealed[len(keys.Receipt{}):]
		}
		plain, err := r.gate.config.Vault.Channel(f.Machine, f.Enrollment).OpenReply(nil, keys.ReceiptOf(request), sealed)
		check(r.t, errors.Join(err, reply.Decode(plain)))
		reply.Seq /= bidtest.Stride
	}
	return verdict, reply
}

func (r *rig) reads() (reads uint64) {
	check(r.t, r.shard.Do(r.t.Context(), nil, func(k *kernel.Kernel, _ *policy.Policy) { reads = k.Job(secret.ID()).Counts().Reads }))
	return reads
}

var firstAsk = exchange.Request{Seq: 1, Want: 1, Idle: 1, Cores: 1}

func TestARepeatedRequestGetsTheSameKeyForOneCharge(t *testing.T) {
	r := newRig(t)
	f := r.forward(1, firstAsk)
	verdict, first := r.send(f)
	repeated, again := r.send(f)
	if verdict.Again || !repeated.Again {
		t.Errorf("placers must be told of the repeat alone, and got %+v and %+v", verdict, repeated)
	}
	if len(first.Parts) != 1 || first.Parts[0].Grants[0].Key != secret.Keys().Group(verdict.Parts[0].Groups[0]) {
		t.Fatalf("the reply %+v does not open the groups %v", first, verdict.Parts)
	}
	if again.Parts[0].Grants[0].Key != first.Parts[0].Grants[0].Key || r.reads() != 1 {
		t.Errorf("the repeat got %s, and there are %d reads", again.Parts[0].Grants[0].Task, r.reads())
	}
}

func TestWhatAPlacerAltersIsRefusedAndChargesNobody(t *testing.T) {
	r := newRig(t)
	for name, alter := range map[string]func(*wire.Forward){
		"enrollment":         func(f *wire.Forward) { f.Enrollment++ },
		"machine":            func(f *wire.Forward) { f.Machine++ },
		"shard":              func(f *wire.Forward) { f.Shard = 0 },
		"a bit":              func(f *wire.Forward) { f.Letter[14] ^= 1 },
		"the bid":            func(f *wire.Forward) { f.Bid[50] ^= 1 },
		"a letter for a bid": func(f *wire.Forward) { f.Bid, f.Letter = f.Letter, nil },
		"a bid for a letter": func(f *wire.Forward) { f.Letter = f.Bid },
		"length":             func(f *wire.Forward) { f.Letter = f.Letter[:3] },
	} {
		f := r.forward(1, firstAsk)
		alter(f)
		if verdict, _ := r.send(f); verdict.Status != wire.Refused || r.reads() != 0 {
			t.Errorf("%s: status %d", name, verdict.Status)
		}
	}
}

func TestNothingIsDealtWithoutABidOrWhileTheBlobStoreIsDown(t *testing.T) {
	r := newRig(t)
	f := r.forward(1, firstAsk)
	f.Bid = nil
	_, outOfTurn := r.send(f)
	r.blobsDown.Store(true)
	_, down := r.send(r.forward(2, firstAsk))
	if outOfTurn.Seq != 1 || down.Seq != 1 || r.reads() != 0 {
		t.Errorf("got %+v and %+v, and %d reads", outOfTurn, down, r.reads())
	}
}

func TestAReportOnForgedInputGetsItsTaskAgainFree(t *testing.T) {
	r := newRig(t)
	_, first := r.send(r.forward(1, firstAsk))
	task := first.Parts[0].Grants[0].Task
	verdict, again := r.send(r.forward(1, exchange.Request{Seq: 2, Want: 1, Reports: []exchange.Report{{Job: secret.ID(), Task: task, Sealed: make([]byte, 20)}}}))
	if len(again.Parts) != 1 || again.Parts[0].Grants[0].Task != task || again.Seq != 1 || r.reads() != 1 || !verdict.Again {
		t.Errorf("got %+v in %+v, and %d reads", again, verdict, r.reads())
	}
}

func TestAStalledShardTurnsAFloodBackAndStillTakesCalls(t *testing.T) {
	r := newRig(t)
	stalled, resume := make(chan struct{}), make(chan struct{})
	go func() {
		_ = r.shard.Do(t.Context(), nil, func(*kernel.Kernel, *policy.Policy) { close(stalled); <-resume })
	}()
	<-stalled
	const flood = 240_000
	f := r.forward(1, firstAsk)
	for f.ID = 0; f.ID < flood; f.ID++ {
		r.out.Send(f.Append(nil))
	}
	first := <-r.verdicts
	if !r.shard.enqueue(func() bool { return r.shard.queue.addCall(&call{done: make(chan error, 1)}) }) || first.Status != wire.Retry {
		t.Errorf("the first verdict has status %d, or a call was turned away", first.Status)
	}
	close(resume)
	answered := map[uint64]bool{first.ID: true}
	for range flood - 1 {
		answered[(<-r.verdicts).ID] = true
	}
	if len(answered) != flood || r.reads() != 1 {
		t.Errorf("%d requests got a verdict, and there are %d reads", len(answered), r.reads())
	}
}

func TestAJobsSecretLeavesMemoryWhenTheJobOrTheTenureEnds(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"job":    func(r *rig) { check(t, r.shard.Do(t.Context(), kernel.Entry(nil).CancelAll("test"), nil)) },
		"tenure": func(r *rig) { r.stop() },
	} {
		r := newRig(t)
		held := func() bool {
			return r.gate.config.Vault.Sift(&exchange.Request{Reports: []exchange.Report{{Job: secret.ID(), Task: ident.CombineTask(0)}}}) == 0
		}
		before := held()
		if end(r); !before || held() {
			t.Errorf("%s: held before %v, after %v", name, before, held())
		}
	}
}

func TestRequestsForAShardThatIsElsewhereAreTurnedBack(t *testing.T) {
	r := newRig(t)
	r.stop()
	if verdict, _ := r.send(r.forward(1, firstAsk)); verdict.Status != wire.Retry {
		t.Errorf("status %d", verdict.Status)
	}
}

// FuzzSealedRequest seals any bytes as an enrolled machine could, and sends them through to the shard.
func FuzzSealedRequest(f *testing.F) {
	f.Add(firstAsk.Append(nil))
	f.Add((&exchange.Request{Seq: 2, Reports: []exchange.Report{{Job: secret.ID(), Task: ident.CombineTask(1 << 30), Sealed: []byte("x")}}}).Append(nil))
	r := newRig(f)
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		channel := r.gate.config.Vault.Channel(1, 1)
		letter := channel.SealRequest(nil, 1, plaintext[:min(len(plaintext), exchange.MaxRequest)])
		bid := channel.SealRequest(nil, wire.AnyShard, plaintext[:min(len(plaintext), 256)])
		r.out.Send((&wire.Forward{Shard: 1, Machine: 1, Enrollment: 1, Letter: letter, Bid: bid}).Append(nil))
		if verdict, open := <-r.verdicts; !open || verdict.Status == wire.Retry {
			t.Errorf("status %d, link open %v", verdict.Status, open)
		}
	})
}

func TestANewLeaderDropsNoReportWhileItFetchesTheJobsSecret(t *testing.T) {
	r := newRig(t)
	r.gate.config.Vault.UseStore(must.Get(blob.Open(t.TempDir()))) // which lacks the job's key
	r.shard.setTerm(0)
	r.shard.followLeadership()
	check(t, r.shard.Do(t.Context(), nil, nil))
	report := exchange.Request{Seq: 1, Reports: []exchange.Report{{Job: secret.ID(), Task: ident.CombineTask(0), Sealed: make([]byte, 100)}}}
	if verdict, _ := r.send(r.forward(1, report)); verdict.Status != wire.Retry {
		t.Errorf("the verdict has status %d", verdict.Status)
	}
}

func TestAShardWithNothingToDealGathersRequestsForItsLongestRound(t *testing.T) {
	r := newRig(t)
	check(t, r.shard.Do(t.Context(), kernel.Entry(nil).Decided(kernel.Commands{}.Cancel(secret.ID(), "")), nil))
	r.reads()
	began := time.Now()
	for machine := range ident.Machine(3) {
		if verdict, _ := r.send(r.forward(machine+1, exchange.Request{Seq: 1, Cores: 1})); verdict.Status != wire.Answered {
			t.Fatalf("got %+v", verdict)
		}
	}
	if took := time.Since(began); took < 2*longestRound {
		t.Errorf("three entries took %v", took)
	}
}

func TestAPulseCountsShardsThatHaveNoLeader(t *testing.T) {
	for groups, want := range map[int]ident.Shard{0: 0, 25: 24} {
		var cluster layout.Layout
		for id := range ident.Shard(groups) {
			cluster.Groups = append(cluster.Groups, layout.Group{ID: id})
		}
		g := &Gate{config: Config{Layout: func() layout.Layout { return cluster }}}
		if got := g.pulseFrame(); !bytes.Equal(got, (&wire.Pulse{Shards: want}).Append(nil)) {
			t.Errorf("with %d groups the pulse is %x", groups, got)
		}
	}
}
