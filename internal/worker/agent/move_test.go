package agent_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"capline/internal/base/blob"
	"capline/internal/lab/edgetest"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

func whereabouts(fleet []*edgetest.Machine) (placers []string) {
	for _, m := range fleet {
		placers = append(placers, m.Stats().Placer)
	}
	return placers
}

func awaitFit(c *edgetest.Cluster, fit float64, placers ...*edgetest.Placer) {
	for _, p := range placers {
		c.Await("the placer has judged its own fitness", func() bool { return p.Metric("fit") == fit })
	}
}

func TestMachinesSpreadEvenlyAlsoAfterAPlacerDiesAndComesBack(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	placers := []*edgetest.Placer{c.AddPlacer(), c.AddPlacer(), c.AddPlacer()}
	awaitFit(c, 1, placers...)
	const machines = 360
	var fleet []*edgetest.Machine
	for m := range ident.Machine(machines) {
		fleet = append(fleet, c.AddMachine(m+1, agent.Hasty(agent.Config{})))
	}
	awaitEven := func(when string, placers ...*edgetest.Placer) {
		c.Await("the load is even "+when, func() bool {
			total := 0.0
			for _, p := range placers {
				held := p.Metric("machines")
				if total += held; held < float64(machines/len(placers)-55) { // six standard deviations
					return false
				}
			}
			return total == machines
		})
	}
	awaitEven("at first", placers...)
	job := c.Upload(3000, 100, nil)
	c.Ledger.Open(job)
	placers[0].Stop()
	awaitEven("without one", placers[1:]...)
	placers[0] = c.Revive(placers[0])
	c.Await("machines come back", func() bool { return slices.Contains(whereabouts(fleet), placers[0].Address) })
	awaitEven("again", placers...)
	job.AwaitResults(builtIn)
}

// A stuckStore reads nothing until it is freed.
type stuckStore struct {
	blob.Store
	freed chan struct{}
}

func (s stuckStore) wait(ctx context.Context) {
	select {
	case <-s.freed:
	case <-ctx.Done():
	}
}

func (s stuckStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	s.wait(ctx)
	return s.Store.Get(ctx, key)
}

func (s stuckStore) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	s.wait(ctx)
	return s.Store.ReadAt(ctx, key, p, offset)
}

func TestAMachineGetsItsInputElsewhereWhenOnlyItsPlacersStoreIsSlow(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	job, good := c.Upload(20, 100, nil), c.AddPlacer()
	c.Blobs = stuckStore{Store: c.Blobs}
	slow := c.AddPlacer()
	awaitFit(c, 1, good, slow)
	fleetOn(c, slow.Address, good)
	c.Ledger.Open(job)
	awaitFit(c, 0, slow)
	c.Await("the machine has moved", func() bool { return good.Metric("grants_total") > 0 })
	job.AwaitResults(builtIn)
	if sent := slow.Metric("grants_total"); sent > float64(job.Held) {
		t.Errorf("the slow placer passed on %v grants: the machine waited for it to give up, and asked it again", sent)
	}
}

func TestNoMachineMovesWhenTheStoreIsSlowForAll(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	job, store := c.Upload(400, 100, nil), stuckStore{Store: c.Blobs, freed: make(chan struct{})}
	c.Blobs = store
	placers := []*edgetest.Placer{c.AddPlacer(), c.AddPlacer()}
	awaitFit(c, 1, placers...)

	// Dials after the job opens are held until both placers know, so that the test does not race them.
	const machines = 30
	var opened atomic.Bool
	var refused atomic.Int32
	known := make(chan struct{})
	var fleet []*edgetest.Machine
	for m := range ident.Machine(machines) {
		fleet = append(fleet, c.AddMachine(m+1, agent.Config{Fresh: true, Hooks: agent.Hooks{WrapConn: func(conn net.Conn) net.Conn {
			if !opened.Load() {
				return conn
			}
			select {
			case <-known:
			case <-t.Context().Done():
			}
			return closeCounter{conn, &refused}
		}}}))
	}
	total := func(metric string) float64 { return placers[0].Metric(metric) + placers[1].Metric(metric) }
	c.Await("all are parked", func() bool { return total("machines_waiting") == machines })
	before := whereabouts(fleet)
	opened.Store(true)
	c.Ledger.Open(job)
	awaitFit(c, 0, placers...)
	close(known)
	c.Await("they have looked elsewhere", func() bool { return refused.Load() >= machines })
	if after := whereabouts(fleet); !slices.Equal(before, after) || total("grants_total") > float64(machines*job.Held) {
		t.Errorf("machines went from %v to %v, and got %v grants", before, after, total("grants_total"))
	}
	close(store.freed)
	job.AwaitResults(builtIn)
}

func TestInputThatIsSlowAtPlacersThatSeemFitStillArrives(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	real := c.AddPlacer()
	dawdle := func(kind wire.Kind, frame []byte) []byte {
		if kind == wire.KindPiece {
			time.Sleep(2 * time.Second)
		}
		return frame
	}
	placers := []string{meddle(c, real.Address, dawdle), meddle(c, real.Address, dawdle)}
	c.AddMachine(1, agent.Hasty(agent.Config{Placers: placers}))
	job := c.Upload(1, 100, nil)
	c.Ledger.Open(job)
	job.AwaitResults(builtIn)
}

func TestAMachineThatIsTurnedAwayTriesAnotherPlacerOfTheSameName(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	other := c.AddPlacer()
	c.OpenFiles = 4 // room for three connections
	full := c.AddPlacer()
	for m := range ident.Machine(10) {
		c.AddMachine(m+1, agent.SharingAName(agent.Config{Placers: []string{full.Address}}, other.Address))
	}
	c.Await("all have a placer", func() bool { return full.Metric("machines_waiting")+other.Metric("machines_waiting") == 10 })
}

type closeCounter struct {
	net.Conn
	closed *atomic.Int32
}

func (c closeCounter) Close() error {
	c.closed.Add(1)
	return c.Conn.Close()
}

// An endCounter tells a connection that was used from one that never got through its handshake, as a first may not on a busy host.
type endCounter struct {
	net.Conn
	hungUp, refused *atomic.Int32
	writes          atomic.Int32
}

func (c *endCounter) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func (c *endCounter) Close() error {
	const handshakeWrites = 2
	if c.writes.Load() > handshakeWrites {
		c.hungUp.Add(1)
	} else {
		c.refused.Add(1)
	}
	return c.Conn.Close()
}

func TestMachinesKeepTheirConnectionsWhileNoPlacerIsAnyBetter(t *testing.T) {
	t.Parallel()
	c, nobody := edgetest.Start(t), edgetest.Listen()
	defer func() { _ = nobody.Close() }()
	placers := []*edgetest.Placer{c.AddPlacer(nobody.Addr().String()), c.AddPlacer(nobody.Addr().String())}
	const machines = 20
	var hungUp, refused atomic.Int32
	for m := range ident.Machine(machines) {
		c.AddMachine(m+1, agent.Config{Hooks: agent.Hooks{WrapConn: func(conn net.Conn) net.Conn {
			return &endCounter{Conn: conn, hungUp: &hungUp, refused: &refused}
		}}})
	}
	held := func() float64 { return placers[0].Metric("machines") + placers[1].Metric("machines") }
	c.Await("all have a placer", func() bool { return held() == machines || hungUp.Load() > 0 })
	before := refused.Load()
	c.Await("they have looked elsewhere", func() bool { return refused.Load()+hungUp.Load() >= before+2*machines })
	if held := held(); hungUp.Load() > 0 || held != machines {
		t.Errorf("%d machines hung up, and the placers hold %v", hungUp.Load(), held)
	}
}
