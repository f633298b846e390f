package ledger_test

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"capline/client"
	"capline/internal/cli/localcluster"
	"capline/internal/proto/api"
	"capline/internal/proto/layout"
)

// A clerk makes decisions one after another, and notes those that are acknowledged.
type clerk struct {
	name string
	// merged counts the owners NAME-0, NAME-1 and so on that are one, each having been merged with the one before.
	merged  int
	revoked []string
	// replaced has the customer NAME's old tokens.
	replaced []string
}

func (c *clerk) work(ctx context.Context, operator *client.Client, rounds *atomic.Int64) error {
	owner := func(i int) string { return fmt.Sprint(c.name, "-", i) }
	customer, err := operator.Invite(ctx, client.Customer, c.name)
	if err != nil {
		return err
	}
	token := customer[0].Token.Encode()
	for i := 0; ; i++ {
		barred := owner(i) + "-barred"
		if _, err := operator.Invite(ctx, client.Owner, owner(i), barred); err != nil {
			return err
		}
		if i > 0 {
			if _, err := operator.Merge(ctx, owner(i-1), owner(i)); err != nil {
				return err
			}
			c.merged = i + 1
		}
		if err := operator.SetStanding(ctx, api.StandingRequest{Standing: api.Revoked, Role: api.Owner, Names: []string{barred}}); err != nil {
			return err
		}
		c.revoked = append(c.revoked, barred)
		next, err := operator.Reissue(ctx, client.Customer, c.name)
		if err != nil {
			return err
		}
		c.replaced, token = append(c.replaced, token), next
		rounds.Add(1)
	}
}

func (c *clerk) check(r *rig, owners map[string]client.Account) {
	for i := 1; i < c.merged; i++ {
		if owner := owners[fmt.Sprint(c.name, "-", i)]; owner.MergedInto != c.name+"-0" {
			r.t.Errorf("%s's merge %d is forgotten: %+v", c.name, i, owner)
		}
	}
	for _, name := range c.revoked {
		if owners[name].Standing != api.Revoked {
			r.t.Errorf("%s is no longer revoked: %+v", name, owners[name])
		}
	}
	for i, token := range c.replaced {
		if _, err := connect(r.t, token).Jobs(r.t.Context()); api.CodeOf(err) != api.Unauthorized {
			r.t.Errorf("%s's replaced token %d gives %v", c.name, i, err)
		}
	}
}

func TestNoAcknowledgedDecisionIsLostThoughLeadersAndThenAllLedgersDie(t *testing.T) {
	r := newRig(t, localcluster.Options{})
	backup := filepath.Join(t.TempDir(), "backup")
	r.capline("backup", backup, "--config", r.Ledgers[0].Config)

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var rounds atomic.Int64
	var working sync.WaitGroup
	clerks := []*clerk{{name: "a"}, {name: "b"}, {name: "c"}, {name: "d"}}
	for _, c := range clerks {
		working.Go(func() {
			if err := c.work(ctx, r.operator, &rounds); ctx.Err() == nil {
				t.Errorf("clerk %s: %v", c.name, err)
			}
		})
	}
	awaitMore := func() {
		goal := rounds.Load() + 8
		r.await("more decisions", func() bool { return rounds.Load() >= goal })
	}
	r.underLoad(func() {
		for range 3 {
			awaitMore()
			leader := r.Ledger(r.whole().Leader(layout.Directory))
			leader.Kill()
			awaitMore()
			check(t, leader.Start())
		}
	})
	// The clerks go on until the old ledgers are killed, which is after `capline restore` has run.
	restored := r.writeRestored(backup)
	awaitMore()
	for _, p := range r.Ledgers {
		p.Kill()
	}
	stop()
	working.Wait()
	r.install(restored)

	accounts, err := r.operator.Accounts(t.Context(), api.Owner)
	check(t, err)
	owners := map[string]client.Account{}
	for _, account := range accounts {
		owners[account.Name] = account
	}
	for _, c := range clerks {
		c.check(r, owners)
	}
	t.Logf("%d rounds of decisions", rounds.Load())
	_, err = r.runJob() // by a fleet that the backup does not know
	check(t, err)
}
