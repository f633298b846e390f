// Package edgetest runs real placers and real agents against a stand-in ledger, over TLS on loopback.
//
// The stand-in speaks the link protocol and keeps the rule of sequence numbers, and no more: it has one shard,
// deals each group once and in order, and replicates nothing. Tests can make it do what a real one does only by chance.
package edgetest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/lab/porttest"
	"capline/internal/placer"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

// patience only ends a test that hangs. No test passes or fails by how fast it ran.
const patience = time.Minute

var silent = slog.New(slog.DiscardHandler)

// A Cluster is a stand-in ledger of two nodes, a blob store, and the placers that the test has started.
type Cluster struct {
	Ledger *Ledger
	// Blobs is what new placers read. A test may wrap it first.
	Blobs blob.Store
	// OpenFiles, if set, is the limit of new placers.
	OpenFiles int

	t         testing.TB
	authority *pki.Authority
	placers   []string
}

// Start returns a cluster with no placers, which stops when the test ends.
func Start(t testing.TB) *Cluster {
	c := &Cluster{t: t, authority: pki.NewAuthority([32]byte{1})}
	c.Blobs = must.Get(blob.Open(t.TempDir()))
	c.Ledger = startLedger(c)
	return c
}

// spawn runs serve until the test ends or stop is called. stop waits for it.
func (c *Cluster) spawn(serve func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { serve(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// A Placer is a running placer.
type Placer struct {
	Address string
	Stop    func()
	metrics *prometheus.Registry
}

// AddPlacer starts a placer that links to the ledger, or else to the addresses given.
func (c *Cluster) AddPlacer(ledgers ...string) *Placer {
	if len(ledgers) == 0 {
		ledgers = c.Ledger.addresses
	}
	// An ephemeral port could go to another socket before Revive needs it.
	address := porttest.Loopback(porttest.Placers.Reserve(c.t, rand.IntN(porttest.Placers.Blocks), 1))
	p := c.startPlacer(must.Get(net.Listen("tcp", address)), ledgers)
	c.placers = append(c.placers, p.Address)
	return p
}

// Revive starts a new placer at the address of one that has stopped.
func (c *Cluster) Revive(stopped *Placer) *Placer {
	return c.startPlacer(must.Get(net.Listen("tcp", stopped.Address)), c.Ledger.addresses)
}

func (c *Cluster) startPlacer(listener net.Listener, ledgers []string) *Placer {
	p := &Placer{Address: listener.Addr().String(), metrics: prometheus.NewRegistry()}
	config := placer.Config{
		Listener: listener, Credential: must.Get(c.authority.Credential(pki.Placer)),
		Ledgers: ledgers, Blobs: c.Blobs, Logger: silent, Metrics: p.metrics, OpenFiles: c.OpenFiles,
	}
	p.Stop = c.spawn(func(ctx context.Context) {
		if err := placer.Run(ctx, config); err != nil {
			c.t.Errorf("the placer stopped: %v", err)
		}
	})
	return p
}

// AddImpostor starts a server with a placer's certificate, which does with each connection what serve says.
func (c *Cluster) AddImpostor(serve func(*tls.Conn)) (address string) {
	listener := Listen()
	server := pki.Server{
		Credential: must.Get(c.authority.Credential(pki.Placer)), Logger: silent,
		Protocols: map[string]pki.Protocol{wire.MachineProtocol: {Serve: serve}},
	}
	c.spawn(func(ctx context.Context) { _ = server.Serve(ctx, listener) })
	c.placers = append(c.placers, listener.Addr().String())
	return listener.Addr().String()
}

// Metric returns the value of the placer's metric capline_placer_NAME, or -1 if there is none yet.
func (p *Placer) Metric(name string) float64 {
	for _, family := range must.Get(p.metrics.Gather()) {
		if family.GetName() == "capline_placer_"+name {
			metric := family.GetMetric()[0]
			return metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
		}
	}
	return -1
}

// Token returns an invitation that names every placer so far.
func (c *Cluster) Token() api.Token {
	return api.Token{Role: api.Owner, Addrs: c.placers, Cluster: api.Identity{CA: c.authority.Root()}}
}

// Identity returns an enrolled machine, which is the only one of the enrollment with the same number.
func (c *Cluster) Identity(machine ident.Machine) agent.Identity {
	identity := must.Get(agent.NewIdentity(c.Token().Encode()))
	identity.Enrolled = api.Enrolled{Machine: machine, Enrollment: ident.Enrollment(machine), Secret: api.Secret(Secret(machine))}
	return identity
}

// Secret is the secret of a machine's channel.
func Secret(machine ident.Machine) keys.MachineSecret {
	return sha256.Sum256([]byte{byte(machine), byte(machine >> 8), byte(machine >> 16)})
}

// A Machine is a running agent.
type Machine struct {
	*agent.Agent
	// Stop ends it as a crash would.
	Stop func()
	// Ended gets what Run returned.
	Ended chan error
}

// AddMachine starts an agent.
func (c *Cluster) AddMachine(machine ident.Machine, config agent.Config) *Machine {
	m := &Machine{Agent: must.Get(agent.New(c.Identity(machine), config)), Ended: make(chan error, 1)}
	m.Stop = c.spawn(func(ctx context.Context) { m.Ended <- m.Run(ctx) })
	return m
}

// Dial opens a connection in the machines' protocol, for a test that speaks it by hand.
func (c *Cluster) Dial(address string) *tls.Conn { return must.Get(c.TryDial(address)) }

// TryDial is Dial for an impostor, which a machine may still reach as the test ends.
func (c *Cluster) TryDial(address string) (*tls.Conn, error) {
	conn, err := c.authority.Root().Client().Dial(c.t.Context(), address, pki.Placer, wire.MachineProtocol)
	if err != nil {
		return nil, err
	}
	_ = conn.SetDeadline(time.Now().Add(patience))
	c.t.Cleanup(func() { _ = conn.NetConn().Close() })
	return conn, nil
}

// Await waits until the condition holds.
func (c *Cluster) Await(what string, holds func() bool) {
	c.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Since(began) > patience {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Listen listens on a free port of the loopback address.
func Listen() net.Listener { return must.Get(net.Listen("tcp", "127.0.0.1:0")) }

func (c *Cluster) put(key string, data []byte) {
	if err := c.Blobs.Put(c.t.Context(), key, bytes.NewReader(data), int64(len(data))); err != nil {
		c.t.Fatal(err)
	}
}
