package replica

import (
	"context"
	"errors"
	"strings"
	"testing"

	"capline/internal/base/blob"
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
