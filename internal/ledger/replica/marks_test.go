package replica

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/replica/internal/stored"
	"capline/internal/ledger/replica/internal/wire"
)

func TestAMarkThatIsForgedMovedOrGoneIsLost(t *testing.T) {
	c, ctx := newCluster(t, 1, 0, 0), t.Context()
	host := must.Get(NewHost(Config{Node: 1, Dir: t.TempDir(), Dial: c.dial, Marks: c.marks}))
	t.Cleanup(func() { _ = host.Close() })
	mark, key := wire.Mark{Fence: 3, Boot: 5, Position: wire.Position{Term: 3, Index: 9}, Digest: wire.Digest{7}}, c.marks.KeyOf(1)
	load := func() (r stored.Reading) {
		c.await("the store's trial", func() bool {
			var err error
			r, err = host.markCell(1).Load(false)
			return err == nil
		})
		return r
	}
	version := must.Get(host.markCell(1).SwapHead("", mark, stored.Run{})).Version
	if got := load(); got.Head.Mark != mark || got.HeadLost {
		t.Fatalf("loaded %+v", got)
	}
	valueOf := func(key [32]byte, group GroupID) []byte {
		elsewhere := Marks{Store: must.Get(blob.Open(t.TempDir())), Name: c.marks.Name, Key: key}
		must.Get(elsewhere.cell(group).Swap(ctx, "", mark, stored.Run{}))
		value, _, _ := elsewhere.Store.Load(ctx, elsewhere.KeyOf(group))
		return value
	}
	for name, value := range map[string][]byte{"forged": valueOf([32]byte{1}, 1), "another group's": valueOf(c.marks.Key, 2), "cut short": {2}} {
		version = must.Get(c.marks.Store.Swap(ctx, key, version, value))
		if got := load(); !got.HeadLost || got.Head.Mark != (wire.Mark{}) {
			t.Errorf("a mark that is %s gave %+v", name, got)
		}
	}
	c.must(c.marks.Store.DeletePrefix(ctx, "marks"))
	if got := load(); !got.HeadLost {
		t.Errorf("a mark that is gone gave %+v", got)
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
		"a mark":  func(c *markCell) { _, _ = c.SwapHead("", wire.Mark{}, stored.Run{}) },
		"a trial": func(c *markCell) { _, _ = c.Load(false) },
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
