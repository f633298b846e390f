package placer_test

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/lab/edgetest"
	"capline/internal/proto/pack"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
)

// startCircle starts a placer on each store, and waits until they share their caches.
func startCircle(c *edgetest.Cluster, stores ...blob.Store) (all []*edgetest.Placer) {
	files := c.Blobs
	for _, c.Blobs = range stores {
		all = append(all, c.AddPlacer())
	}
	c.Blobs = files
	for _, p := range all {
		c.Await("the placers have met", func() bool { return int(p.Metric("peers")) == len(all)-1 })
	}
	return all
}

func total(all []*edgetest.Placer, metric string) (sum int) {
	for _, p := range all {
		sum += int(p.Metric(metric))
	}
	return sum
}

// A farStore is not a folder. Its packs can be made to hang, or to hold forged records with sound checksums.
type farStore struct {
	blob.Store
	hangs, forges bool
	loaded        atomic.Bool
}

func (s *farStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, err := s.Store.Get(ctx, key)
	if err != nil || !strings.Contains(key, string(pack.Packs)) {
		return body, err
	}
	defer func() { _ = body.Close() }()
	if s.loaded.Store(true); s.hangs {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	data, err := io.ReadAll(body)
	if layout, _ := pack.Verify(data); s.forges {
		data = pack.Build(nil, layout.Job, layout.First, layout.Groups, func(dst []byte, group uint32) []byte {
			entry, _ := layout.Entry(layout.Offsets(group).Of(data))
			return append(dst, make([]byte, entry.RecordLen())...)
		})
	}
	return io.NopCloser(bytes.NewReader(data)), err
}

func TestPlacersTogetherLoadAJobOnce(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	far := &farStore{Store: c.Blobs}
	all := startCircle(c, far, far, far, far, far, far, far, far)
	startFleet(c, 64)
	job := c.Upload(80, 100<<10, nil)
	job.Held = 1
	c.Ledger.Open(job)
	job.AwaitResults(builtIn)
	if loads, borrowed := total(all, "pack_loads_total"), total(all, "borrowed_records_total"); loads != 2 || borrowed == 0 {
		t.Errorf("a job of two packs took %d loads, and %d records were borrowed", loads, borrowed)
	}
}

// The bad placer has no machines of its own, so it loads a pack only as its keeper. Jobs are run until it has been one.
func TestABadKeeperCostsOnlyTime(t *testing.T) {
	for name, fault := range map[string]struct {
		bad    *farStore
		record int
	}{
		"forges": {&farStore{forges: true}, 100 << 10}, "forges small records": {&farStore{forges: true}, 500},
		"hangs": {&farStore{hangs: true}, 100 << 10}, "hangs on small records": {&farStore{hangs: true}, 500},
	} {
		bad := fault.bad
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := edgetest.Start(t)
			far := &farStore{Store: c.Blobs}
			bad.Store = c.Blobs
			all := startCircle(c, far, far)
			startFleet(c, 4)
			c.Blobs = bad
			c.AddPlacer()
			c.Await("the bad placer is a peer", func() bool { return total(all, "peers") == 4 })
			for !bad.loaded.Load() {
				job := c.Upload(8, fault.record, nil)
				c.Ledger.Open(job)
				job.AwaitResults(builtIn)
			}
			if missing := total(all, "inputs_missing_total"); missing > 0 {
				t.Errorf("%d records were given up on", missing)
			}
		})
	}
}

func TestThePacksOfAPlacerThatStopsGoToTheOthersUntilItIsBack(t *testing.T) {
	t.Parallel()
	c := edgetest.Start(t)
	far := &farStore{Store: c.Blobs}
	all := startCircle(c, far, far, far)
	startFleet(c, 12)
	all[0].Stop()
	for i := range 16 {
		job := c.Upload(12, []int{100 << 10, 500}[i%2], nil)
		c.Ledger.Open(job)
		job.AwaitResults(builtIn)
	}
	c.Await("the others have noticed", func() bool { return total(all[1:], "peers") == 2 })
	c.Blobs = far
	c.Revive(all[0])
	c.Await("they have it back", func() bool { return total(all[1:], "peers") == 4 })
}

func TestOnlyPlacersMayBorrow(t *testing.T) {
	c := edgetest.Start(t)
	conn, err := c.Token().Cluster.CA.Client().Dial(t.Context(), c.AddPlacer().Address, pki.Placer, wire.PeerProtocol)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	_, _ = conn.Write(new(wire.Borrow).Append(nil)) // it may be closed already
	if n, err := conn.Read(make([]byte, 1)); err == nil {
		t.Errorf("a caller with no certificate was sent %d bytes", n)
	}
}
