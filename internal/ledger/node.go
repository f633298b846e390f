// Package ledger is the ledger process. It hosts the replicas that the layout assigns to it, and joins
// them to the gate (machines' requests), to control (all other calls) and to its peers, on one TLS port.
package ledger

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"capline/internal/base/codec"
	"capline/internal/base/monitor"
	"capline/internal/ledger/admission"
	"capline/internal/ledger/clock"
	"capline/internal/ledger/control"
	"capline/internal/ledger/custody"
	"capline/internal/ledger/depot"
	"capline/internal/ledger/escrow"
	"capline/internal/ledger/gate"
	"capline/internal/ledger/mesh"
	"capline/internal/ledger/releases"
	"capline/internal/ledger/replica"
	"capline/internal/ledger/restore"
	"capline/internal/ledger/setup"
	"capline/internal/ledger/witness"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
	"capline/internal/proto/rollcall"
	"capline/internal/proto/wire"
)

const replicaProtocol = "capline-replica/1"

// A node is one running ledger.
type node struct {
	config     setup.LedgerConfig
	log        *slog.Logger
	vault      *custody.Vault
	credential *pki.Credential
	store      *setup.Store
	clock      *clock.Clock
	blobs      *blobProbe
	writes     writeWatch
	line       storeLine
	escrow     *escrow.Store
	depot      *depot.Depot
	mesh       *mesh.Mesh
	host       *replica.Host
	witness    *witness.Keeper
	gate       *gate.Gate
	control    *control.Server
	attendance *rollcall.Attendance

	admission *admission.Keeper
	// yielding says why the node opens no replica, if it does not.
	yielding atomic.Pointer[string]
	// unreached is set while placers reach other ledgers and not this one.
	unreached atomic.Bool
	// overwritten is set once a snapshot of another history has replaced a replica's state.
	overwritten atomic.Bool
	// peersReach has the placers of each ledger that answered the last comparison.
	peersReach atomic.Pointer[reachByNode]
	// tooSmall belongs to followLayout: see lacksMemory.
	tooSmall bool
	// So does storedLayout.
	storedLayout storedLayout

	mu     sync.Mutex
	hosted map[ident.Shard]*hosted
}

// Run runs a ledger until ctx ends, the node is removed from the cluster, or its disk fails.
// It hands the groups that it leads to other nodes before it returns.
func Run(ctx context.Context, config setup.LedgerConfig, log *slog.Logger) error {
	store, err := config.OpenStore()
	if err != nil {
		return err
	}
	return RunIn(ctx, config, Surroundings{Store: store, Listen: net.Listen}, log)
}

// Surroundings are a ledger's blob store, network, disk and clock.
type Surroundings struct {
	Store  *setup.Store
	Listen func(network, addr string) (net.Listener, error)
	// These may be nil.
	Dial       pki.Dialer
	WrapFolder func(replica.GroupID, replica.FS) replica.FS
	Wall       func() time.Time
}

// RunIn is Run in the given surroundings.
func RunIn(ctx context.Context, config setup.LedgerConfig, around Surroundings, log *slog.Logger) error {
	if err := config.CheckData(); err != nil {
		return err
	}
	registry := monitor.NewRegistry()
	n, err := newNode(config, around, log.With("ledger", config.Node), registry)
	if err != nil {
		return err
	}
	if err = n.run(ctx, around, registry); errors.Is(err, replica.ErrMoved) {
		err = n.bequeath(ctx)
	}
	return errors.Join(err, n.host.Close())
}

func newNode(config setup.LedgerConfig, around Surroundings, log *slog.Logger, registry prometheus.Registerer) (n *node, err error) {
	n = &node{config: config, log: log, vault: config.Vault(), store: around.Store, hosted: map[ident.Shard]*hosted{}}
	store := around.Store
	n.writes.Store, n.writes.suspect, n.writes.suspectSize = store.Store, n.line.suspect, n.line.suspectSize
	n.writes.suspectRead, n.writes.suspectVerb = n.line.suspectRead, n.line.suspectVerb
	n.line.try, n.line.tryPeers, n.line.load = n.tryStore, n.tryPeersStores, &n.writes.load
	if around.Wall == nil {
		around.Wall = time.Now
	}
	n.clock = clock.New(around.Wall)
	n.credential, err = n.authority().Credential(pki.Ledger)
	if err != nil {
		return nil, err
	}
	n.credential.DialVia(around.Dial)
	n.vault.UseStore(&n.writes)
	n.blobs = newBlobProbe(n.proveStore, log)
	n.mesh = mesh.New(n.credential.Client(), config.LatestLayout())
	n.mesh.Caller = config.Node
	n.admission = n.newAdmission()
	n.escrow, err = n.openEscrow(config.Node)
	if err != nil {
		return nil, err
	}
	n.control = control.New(control.Config{Node: config.Node, Vault: n.vault, Blobs: n.escrow, Escrow: n.escrow, Mesh: n.mesh, PublishPlacers: n.admission.Publish, Clock: n.clock, Logger: log, Memory: usableMemory()})
	n.control.OfferUsage()
	n.control.OfferReleases(releases.New(&n.writes, n.vault.Root()))
	n.depot, err = depot.Open(n.escrow, config.UploadsDir(), log)
	if err != nil {
		return nil, err
	}
	n.gate = gate.New(gate.Config{
		Vault: n.vault, Depot: n.depot, Heartbeat: n.heartbeat, Logger: log, Metrics: registry,
		Layout:  func() layout.Layout { return n.mesh.Layout() },
		BlobsUp: func() bool { return n.blobs.problem() == "" },
	})
	n.attendance = n.newAttendance()
	registry.MustRegister(healthCollector{n}, overviewCollector{n}, monitor.Certificate("ledger", n.credential.Expires))
	marks := restore.Marks(&n.writes, n.vault)
	n.witness, marks.Witness, err = witness.New(witness.Config{
		Ledger: config, Store: store, Open: config.OpenWitness, Mesh: n.mesh, Logger: log, Replicas: n.statuses, LogColdStart: n.control.AwaitColdStartLogged,
		IsProven:    n.control.IsProven,
		StopCluster: func(ctx context.Context) error { return n.control.ReportSecondHistory(ctx, config.Generation()) },
	})
	if err != nil {
		return nil, err
	}
	n.control.TakeCallsWhile(n.witness.Covered)
	n.host, err = replica.NewHost(replica.Config{
		Node: replica.NodeID(config.Node), Dir: config.GroupsDir(), Dial: n.dialPeer, WrapFolder: around.WrapFolder, Logger: log,
		Leavers:  func() []replica.Member { return setup.Leavers(n.mesh.Layout()) },
		Handicap: n.handicap, Generation: config.Generation(), CheckUnmoved: func(ctx context.Context) error { return config.CheckUnmoved(ctx, store) },
		Marks: marks,
	})
	n.witness.Serve(n.host)
	n.control.Restore.CurrentWitness = func() replica.Witness { return n.host.Marks().Witness }
	return n, err
}

func (n *node) run(ctx context.Context, around Surroundings, registry *prometheus.Registry) error {
	listener, err := around.Listen("tcp", n.config.Listen)
	if err != nil {
		return fmt.Errorf("cannot serve: %w", err)
	}
	defer func() { _ = listener.Close() }()
	stopMonitor, err := monitor.Start(n.config.Metrics, registry, n.ready)
	if err != nil {
		return err
	}
	defer stopMonitor()
	if err := n.config.UpgradeData(); err != nil {
		return err
	}
	if err := n.takeOver(ctx); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}

	// Serving outlives ctx, because handing over needs the network.
	serving, stopServing := context.WithCancelCause(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stopServing(nil)
	tasks.Go(func() { n.credential.KeepFresh(serving, n.log) })
	tasks.Go(func() { n.blobs.run(serving) })
	tasks.Go(func() { n.vault.ForgetSilent(serving) })
	tasks.Go(func() {
		n.writes.retryThrottled(serving, restore.Marks(&n.writes, n.vault).BurstKey(replica.NodeID(n.config.Node)))
	})
	tasks.Go(func() { n.line.run(serving) })
	tasks.Go(func() { n.witness.Run(serving) })
	tasks.Go(func() { n.retryFailedUploads(serving) })
	tasks.Go(func() { n.compareClocks(serving) })
	tasks.Go(func() { n.compareReach(serving) })
	tasks.Go(func() { n.seekWarmth(serving) })
	tasks.Go(func() { n.reportSecondHistory(serving) })
	tasks.Go(func() { n.weighLeads(serving) })
	tasks.Go(func() { n.postLedgers(serving) })
	tasks.Go(func() { n.adoptPlacers(serving) })
	tasks.Go(func() { n.admission.Run(serving) })
	tasks.Go(func() { n.escrow.Run(serving) })
	tasks.Go(func() { n.depot.Run(serving) })
	tasks.Go(func() { n.control.Archives.Recheck(serving) })
	tasks.Go(func() { n.control.Archives.Usage.Run(serving) })
	tasks.Go(func() { n.gate.Run(serving) })
	tasks.Go(func() { stopServing(n.server().Serve(serving, listener)) })
	tasks.Go(func() { stopServing(n.followLayout(serving)) })
	n.log.Info("started", "listen", n.config.Listen, "metrics", n.config.Metrics, "data", n.config.Data)

	select {
	case <-ctx.Done():
		n.handOver(serving)
	case <-n.host.Failed():
		if errors.Is(n.host.Err(), replica.ErrRetired) || errors.Is(n.host.Err(), replica.ErrMoved) {
			return n.host.Err()
		}
		return fmt.Errorf("the ledger stopped, to be safe: %w; fix the disk, or start again with an empty data folder", n.host.Err())
	case <-serving.Done():
		if err := context.Cause(serving); !errors.Is(err, errRemoved) {
			return err
		}
		n.log.Info(errRemoved.Error())
	}
	n.log.Info("stopped")
	return nil
}

func (n *node) server() *pki.Server {
	mux := http.NewServeMux()
	n.control.Mount(mux)
	n.mountPeerCalls(mux)
	n.witness.Mount(mux)
	mux.Handle(escrow.Root, pki.Require(n.escrow.Handler(), pki.Ledger))
	n.mountAdmission(mux)
	mux.Handle("POST "+rollcall.Path, pki.Require(rollcall.Handler(), pki.Placer))
	mux.Handle("POST "+rollcall.OutdatedPath, pki.Require(rollcall.OutdatedHandler(n.control.Presence.NoteOutdated), pki.Placer))
	mux.Handle("POST "+rollcall.AttendPath, pki.Require(n.attendance, pki.Placer))
	return &pki.Server{Credential: n.credential, AskCertificates: true, Doorman: &n.admission.Doorman, HTTP: n.logConfigCalls(mux), Logger: n.log, Protocols: map[string]pki.Protocol{
		replicaProtocol:     {Role: pki.Ledger, Serve: func(conn *tls.Conn) { n.host.ServeConn(conn) }},
		wire.LinkProtocol:   {Role: pki.Placer, Serve: func(conn *tls.Conn) { n.gate.ServeLink(conn) }},
		wire.DetourProtocol: {Role: pki.Placer, Serve: n.serveDetour},
	}}
}

func (n *node) dialPeer(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.credential.Client().Dial(ctx, addr, pki.Ledger, replicaProtocol)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

func (n *node) heartbeat(beat gate.Beat) (exchange.BeatReply, error) {
	from, _ := netip.ParseAddr(string(beat.Address)) // only a hint, and may be absent
	n.control.Presence.NoteLending(beat.Machine, beat.MemoryMiB, beat.Cores)
	reply, err := n.control.Presence.Heartbeat(beat.Machine, beat.Enrollment, beat.Plaintext, from)
	if err != nil && !errors.Is(err, control.ErrNotLeading) {
		return reply, codec.ErrMalformed
	}
	return reply, err
}
