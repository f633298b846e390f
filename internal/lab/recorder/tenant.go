//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/client"
	"capline/internal/proto/api"
)

// Tenants are short-lived customers whom the operator suspends, gives new tokens and revokes while a job of theirs runs.
type pass struct {
	c      string
	n      int
	client *client.Client
}

var (
	passesMu sync.Mutex
	passes   []pass
	tenants  atomic.Int64
)

func addPass(name string, n int, token string) pass {
	c, err := client.New(token, client.Options{Patience: 8 * time.Second})
	must(err)
	passesMu.Lock()
	defer passesMu.Unlock()
	passes = append(passes, pass{name, n, c})
	return passes[len(passes)-1]
}

func (p pass) try() {
	began := now()
	_, err := p.client.WhoAmI(bg)
	rec("token", began, outcome(M{"c": p.c, "n": p.n}, err))
}

func everyPass() []pass { passesMu.Lock(); defer passesMu.Unlock(); return slices.Clone(passes) }

func prober() {
	for ; !calm.Load(); nap(0, 0.3) {
		if all := everyPass(); len(all) > 0 {
			pick(all).try()
		}
	}
}

func standCustomer(name string, to api.Standing) bool {
	for range 8 {
		began, e := now(), M{"c": name, "to": to}
		rec("cstanding?", began, e)
		err := operator.SetStanding(bg, client.StandingRequest{Standing: to, Role: client.Customer, Names: []string{name}})
		if rec("cstanding", began, outcome(e, err)); err == nil {
			return true
		}
	}
	return false
}

func tenant() {
	name, began := fmt.Sprint("ten", tenants.Add(1)), now()
	made, err := operator.Invite(bg, client.Customer, name)
	if rec("cinvited", began, outcome(M{"c": name}, err)); err != nil {
		return
	}
	p, home := addPass(name, 0, made[0].Token.Encode()), dir+"/"+name
	must(os.MkdirAll(home, 0o700))
	docs := documents{seed: dice.Uint64(), groups: 2500, size: 120}
	if dice.IntN(3) == 0 {
		docs.size, docs.delay = 2000, 12*time.Millisecond
	}
	j, err := client.NewJob(home, docs.input(), client.JobOptions{Cap: client.Percent(min(100, 2000/float64(*ownerCount))), Function: client.Function{Cost: 1}})
	must(err)
	rec("job", now(), M{"j": short(j.ID()), "in": short(j.ID()), "terms": j.Terms(), "c": name, "text": fmt.Sprint(docs.seed), "completes": ""})
	ctx, stop := context.WithCancel(bg)
	defer stop()
	go func(c *client.Client) { _, _ = c.Submit(ctx, j, docs.input(), nil) }(p.client)
	watch := func(times int) {
		for range times {
			began := now()
			if s, err := operator.Status(bg, j.ID()); err == nil {
				rec("status", began, M{"j": short(j.ID()), "s": s, "via": "operator"})
			}
			nap(0.1, 0.6)
		}
	}
	for steps := 2 + dice.IntN(5); steps > 0 && !calm.Load(); steps-- {
		if watch(1 + dice.IntN(6)); dice.IntN(3) > 0 {
			standCustomer(name, client.Suspended)
			watch(3 + dice.IntN(20))
			if dice.IntN(6) == 0 {
				return // It stays suspended, so that restores can forget that.
			}
			standCustomer(name, client.Active)
			continue
		}
		old, began := p, now()
		rec("reissue?", began, M{"c": name, "n": old.n + 1})
		token, err := operator.Reissue(bg, client.Customer, name)
		if rec("reissue", began, outcome(M{"c": name, "n": old.n + 1}, err)); err != nil {
			break
		}
		p = addPass(name, old.n+1, token)
		old.try()
		p.try()
	}
	if dice.IntN(3) == 0 {
		rec("cancel?", now(), M{"j": short(j.ID())})
		_, _ = operator.Cancel(bg, j.ID())
	} else {
		standCustomer(name, client.Revoked)
	}
	watch(3)
}
