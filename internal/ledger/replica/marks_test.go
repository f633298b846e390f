package replica

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/wire"
)

func TestAMarkThatIsForgedMovedOrGoneIsLost(t *testing.T) {
	c, ctx := newCluster(t, 1, 0, 0), t.Context()
	host := &Host{ctx: ctx, config: Config{Node: 1, Marks: c.marks}}
	cell, mark := host.markCell(1), wire.Mark{Fence: 3, Boot: 5, Position: wire.Position{Term: 3, Index: 9}, Digest: wire.Digest{7}}
	_, err := cell.Swap("", mark)
	c.must(err)
	got, version, err := host.markCell(1).Load()
	if got != mark {
		t.Fatalf("loaded %+v, %v", got, err)
	}
	forger := host.markCell(1)
	forger.Key[0]++
	for name, value := range map[string][]byte{"forged": forger.encode(mark), "another group's": host.markCell(2).encode(mark), "cut short": {markFormat}} {
		next, err := c.marks.Store.Swap(ctx, cell.key, blob.Version(version), value)
		c.must(err)
		if _, _, err := cell.Load(); !errors.Is(err, core.ErrMarkLost) {
			t.Errorf("a mark that is %s gave %v", name, err)
		}
		version = string(next)
	}
	c.must(c.marks.Store.DeletePrefix(ctx, "marks"))
	if _, _, err := host.markCell(1).Load(); !errors.Is(err, core.ErrMarkLost) {
		t.Errorf("a mark that is gone gave %v", err)
	}
}

// unconditional takes every swap.
type unconditional struct{ blob.Store }

func (unconditional) Swap(context.Context, string, blob.Version, []byte) (blob.Version, error) {
	return "1", nil
}

func TestNobodyLeadsOnAStoreThatIgnoresConditions(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	c.marks.Store = unconditional{c.marks.Store}
	c.start(c.nodes...)
	g := c.nodes[0].group(0)
	c.await("the store is named", func() bool { return strings.Contains(g.Status().Waiting, "ignores If-Match") })
	if err := c.propose(); err == nil {
		t.Error("a command was confirmed")
	}
}

// A deafStore takes its time over a swap, and heeds no context, like a folder.
type deafStore struct {
	blob.Store
	takes    time.Duration
	swapping atomic.Int32
}

func (s *deafStore) Swap(context.Context, string, blob.Version, []byte) (blob.Version, error) {
	s.swapping.Add(1)
	defer s.swapping.Add(-1)
	time.Sleep(s.takes)
	return "", errStoreHangs
}

func TestCloseWaitsForWritesToTheStoreUnlessTheyHang(t *testing.T) {
	for name, write := range map[string]func(*markCell){
		"a mark":  func(c *markCell) { _, _ = c.Swap("", wire.Mark{}) },
		"a trial": func(c *markCell) { _, _, _ = c.Load() },
	} {
		for takes, hangs := range map[time.Duration]bool{time.Second: false, time.Hour: true} {
			synctest.Test(t, func(t *testing.T) {
				store := &deafStore{Store: must.Get(blob.Open(t.TempDir())), takes: takes}
				dial := func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }
				host := must.Get(NewHost(Config{Node: 1, Dir: t.TempDir(), Dial: dial, Marks: Marks{Store: store, Name: "test"}}))
				go write(host.markCell(0))
				if synctest.Wait(); store.swapping.Load() == 0 {
					t.Errorf("%s is not being written", name)
				}
				began := time.Now()
				must.Get(0, host.Close())
				if left, took := store.swapping.Load(), time.Since(began); left > 0 != hangs || took > markTimeout+time.Second {
					t.Errorf("with %s that takes %v, Close took %v and left %d writes", name, takes, took, left)
				}
				host.storeCalls.Wait()
			})
		}
	}
}
