package admission

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"capline/internal/base/must"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
	"capline/internal/proto/pki"
)

// A ledger's replica is lost at a restart, as a follower's unapplied entries are until a leader is elected.
type ledger struct {
	*Keeper
	down    bool
	disk    pki.AllowList
	version uint64
	tokens  []ident.Hash
}

func (l *ledger) apply(version uint64, tokens ...string) {
	synctest.Wait()
	l.version, l.tokens = version, nil
	for _, token := range tokens {
		l.tokens = append(l.tokens, api.HashPlacerToken(token))
	}
}

type cluster [3]ledger

// restart stops every ledger, and starts those named.
func (c *cluster) restart(up ...int) {
	synctest.Wait()
	addrs := []string{"a:1", "b:1", "c:1"}
	placement := must.Get(layout.New(addrs, 3))
	for i := range c {
		l := &c[i]
		l.down, l.version = !slices.Contains(up, i), 0
		l.Keeper = New(Config{
			Node: placement.Nodes[i].ID, Layout: func() layout.Layout { return placement },
			Post: func(ctx context.Context, addr, _ string, body []byte) ([]byte, error) {
				if peer := &c[slices.Index(addrs, addr)]; !peer.down {
					return peer.Serve(ctx, body)
				}
				<-ctx.Done()
				return nil, ctx.Err()
			},
			Replica: func() (uint64, []ident.Hash) { return l.version, l.tokens },
			Seat: func() Seat {
				return Seat{Index: 1, Voters: []layout.NodeID{1, 2, 3}, Sound: l.disk.Version > 0 || l.version > 0}
			},
			Derive: func(purpose string) [32]byte { return sha256.Sum256([]byte(purpose)) },
			Saved:  l.disk, Save: func(list pki.AllowList) error { l.disk = list; return nil },
		})
	}
}

func TestALedgerThatMissedARevocationNeverAdmitsThePlacer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c cluster
		leader, late := &c[0], &c[2]
		publish := func(acknowledged bool) {
			t.Helper()
			if err := leader.Publish(t.Context()); (err == nil) != acknowledged {
				t.Fatalf("publishing gives %v", err)
			}
		}
		c.restart(0, 1, 2)
		leader.apply(1, "good", "stolen")
		publish(true)
		c.restart(0)
		leader.apply(2, "good")
		publish(false)
		c.restart(0, 1)
		leader.apply(2, "good")
		publish(true)

		c.restart(2)
		if _, err := late.PassFor(t.Context(), "stolen"); err == nil || errors.Is(err, pki.ErrTokenRefused) {
			t.Errorf("alone, the ledger answers %v", err)
		}
		c.restart(1, 2)
		if _, err := late.PassFor(t.Context(), "stolen"); !errors.Is(err, pki.ErrTokenRefused) {
			t.Errorf("with a peer and no leader, it answers %v", err)
		}
		if _, err := late.PassFor(t.Context(), "good"); err != nil {
			t.Errorf("the rightful placer gets %v", err)
		}

		c.restart(0, 1, 2)
		leader.apply(1, "other")
		publish(false) // The directory has gone back, and no ledger would obey it.
	})
}

func TestAWipedLedgerAndALateOneNeverAdmitARevokedPlacer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c cluster
		leader, wiped, late := &c[0], &c[1], &c[2]
		c.restart(0, 1, 2)
		leader.apply(1, "good", "stolen")
		first := leader.Publish(t.Context())
		c.restart(0, 1)
		leader.apply(2, "good")
		if err := errors.Join(first, leader.Publish(t.Context())); err != nil {
			t.Fatal(err)
		}
		wiped.disk = pki.AllowList{}
		for range 2 {
			c.restart(1, 2)
			for _, l := range []*ledger{wiped, wiped, late} {
				if pass, err := l.PassFor(t.Context(), "stolen"); err == nil {
					t.Fatalf("the revoked placer gets the pass %v", pass)
				}
			}
		}

		// With the other disk lost too, nobody is left to wait for. A placer must start, to tell callers why nothing is served.
		leader.disk = pki.AllowList{}
		c.restart(0, 1, 2)
		if _, err := wiped.PassFor(t.Context(), "good"); err != nil {
			t.Errorf("with every ledger up, the rightful placer gets %v", err)
		}
	})
}

func TestALedgerLearnsOfAChangeThatNobodyTellsItOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c cluster
		c.restart(0, 2)
		c[0].apply(2, "good")
		go c[2].Run(t.Context())
		time.Sleep(2 * compareEvery)
		if list := c[2].List(); list.Version != 2 {
			t.Errorf("its list is %v", list)
		}
	})
}
