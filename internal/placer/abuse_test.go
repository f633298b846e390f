package placer_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"

	"capline/internal/lab/bidtest"
	"capline/internal/lab/edgetest"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

func hello(machine ident.Machine) []byte {
	return (&wire.Hello{Machine: machine, Enrollment: ident.Enrollment(machine)}).Append(nil)
}

// ask is a letter, which proves the machine, and a bid.
func ask(machine ident.Machine, seq uint64) []byte {
	request := exchange.Request{Seq: seq * bidtest.Stride, Want: exchange.MaxGrants, Idle: 1, Cores: 1}
	f := bidtest.Forward(edgetest.Secret(machine).Channel(), machine, ident.Enrollment(machine), edgetest.Shard, request)
	return letter(edgetest.Shard, f.Letter, wire.Bid{Want: request.Want, Idle: request.Idle, Sealed: f.Bid})
}

func letter(shard ident.Shard, sealed []byte, bid wire.Bid) []byte {
	return (&wire.Request{Letters: []wire.Letter{{Shard: shard, Sealed: sealed}}, Bid: bid}).Append(nil)
}

func write(t *testing.T, conn net.Conn, frames ...[]byte) {
	t.Helper()
	if _, err := conn.Write(slices.Concat(frames...)); err != nil {
		t.Fatal(err)
	}
}

func TestABreachOfTheProtocolClosesOnlyThatConnection(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	c.Ledger.SetFate(func(machine ident.Machine, _ *exchange.Request) edgetest.Fate {
		if machine == 99 {
			return edgetest.LoseAnswer
		}
		return edgetest.Answer
	})
	startFleet(c, 3)
	var unknownShards []byte
	for shard := range ident.Shard(20) {
		unknownShards = append(unknownShards, letter(100+shard, []byte("sealed"), wire.Bid{})...)
	}
	for name, frames := range map[string][]byte{
		"no hello":            ask(99, 1),
		"two hellos":          slices.Concat(hello(99), hello(98)),
		"a machine too high":  hello(ident.MaxMachine + 1),
		"text":                []byte("GET / HTTP/1.1\r\n\r\n"),
		"an empty frame":      append(hello(99), 0, 0, 0, 0),
		"an oversized frame":  append(hello(99), 0x7f, 0, 0, 0),
		"an unknown frame":    wire.Kind(200).Append(hello(99)),
		"a request cut short": wire.KindRequest.Append(hello(99)),
		"too long to forward": append(hello(99), letter(1, make([]byte, exchange.MaxRequest+1), wire.Bid{})...),
		"two open requests":   slices.Concat(hello(99), ask(99, 1), ask(99, 2)),
		"unknown shards":      append(hello(99), unknownShards...),
		"a record not held":   (&wire.Fetch{Shard: 1, Records: []wire.Rest{{Group: 1}}}).Append(hello(99)),
		"a stranger's module": (&wire.WantModule{}).Append(hello(99)),
	} {
		conn := c.Dial(p.Address)
		write(t, conn, frames)
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: the connection stayed open", name)
		}
	}
	job := c.Upload(200, 100, nil)
	c.Ledger.Open(job)
	job.AwaitResults(builtIn)
	c.Await("nothing is left of the bad connections", func() bool { return p.Metric("machines") == 3 && p.Metric("requests_open") == 0 })
}

// After every server was down, each machine has a letter open at every shard, and the placer has heard from few of their leaders.
func TestLettersForShardsThatHaveHadNoLeaderYetAreKept(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	c.Await("the placer is linked", func() bool { return p.Metric("ledgers_linked") == 2 })
	conn, frames := c.Dial(p.Address), hello(99)
	for shard := range ident.Shard(8) { // as many as twice these ledgers would have left behind
		frames = append(frames, letter(edgetest.Shard+1+shard, []byte("sealed"), wire.Bid{})...)
	}
	write(t, conn, frames)
	c.Await("the letters are read", func() bool { return p.Metric("requests_open") == 8 || p.Metric("machines_dropped_total") > 0 })
	if p.Metric("machines_dropped_total") > 0 {
		t.Error("the machine was dropped")
	}
}

func TestAFloodIsSlowedWhileOthersWork(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	conn := c.Dial(p.Address)
	write(t, conn, hello(99))
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	go func() {
		for pings := bytes.Repeat(wire.KindPing.Append(nil), 1000); ; {
			if _, err := conn.Write(pings); err != nil {
				return
			}
		}
	}()
	c.Await("the flood is slowed", func() bool { return p.Metric("frames_slowed_total") > 0 })
	startFleet(c, 5)
	job := c.Upload(1000, 100, nil)
	c.Ledger.Open(job)
	job.AwaitResults(builtIn)
}

func TestAMachineThatDoesNotReadHoldsUpNobody(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	large := c.Upload(4, 3<<20, nil)
	c.Ledger.Open(large)
	c.Await("the placer is linked", func() bool { return p.Metric("ledgers_linked") == 2 })
	conn := c.Dial(p.Address)
	write(t, conn, hello(99), (&wire.Credit{Bytes: 1 << 40}).Append(nil), ask(99, 1))
	c.Await("its records wait at the placer", func() bool { return large.Dealt() == 4 && p.Metric("outbound_bytes") > 0 })

	startFleet(c, 5)
	small := c.Upload(1000, 100, nil)
	c.Ledger.Open(small)
	small.AwaitResults(builtIn)
	_ = conn.NetConn().Close()
	c.Await("its memory is given back", func() bool { return p.Metric("outbound_bytes") == 0 })
}

func TestAClaimThatTheLedgerHasNotProvedHasNoBid(t *testing.T) {
	c := edgetest.Start(t)
	p := c.AddPlacer()
	honest := c.AddMachine(1, agent.Config{Fresh: true})
	c.Await("the honest machine is parked", func() bool { return p.Metric("machines_waiting") == 1 })
	for machine := range ident.Machine(10) { // the honest machine's number among them
		conn := c.Dial(p.Address)
		write(t, conn, hello(machine+1), letter(0, make([]byte, 40), wire.Bid{Want: 1, Idle: 1, Sealed: make([]byte, 80)}))
		if status := firstAnswer(t, conn).Status; status != wire.Refused {
			t.Fatalf("a forged heartbeat got status %d", status)
		}
	}
	if parked := p.Metric("machines_waiting"); parked != 1 {
		t.Fatalf("%v machines are parked, want only the honest one", parked)
	}
	job := c.Upload(8, 100, nil)
	c.Ledger.Open(job)
	c.Await("the honest machine has done the job", func() bool { return honest.Stats().Tasks == 8 })
}

func firstAnswer(t *testing.T, conn net.Conn) (answer wire.Answer) {
	t.Helper()
	for frames := wire.NewReader(conn, 1024, wire.MaxReplyFrame); ; {
		batch, err := frames.Next()
		if err != nil {
			t.Fatal(err)
		}
		for kind, body := range batch.All() {
			if kind == wire.KindAnswer && answer.Decode(body) == nil {
				return answer
			}
		}
	}
}
