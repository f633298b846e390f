//go:build linux

package main

import (
	"context"
	"slices"
	"time"

	"capline/client"
	"capline/internal/proto/api"
)

var (
	operator      *client.Client
	operatorToken string
)

func outcome(e M, err error) M {
	if err != nil {
		e["err"], e["code"] = err.Error(), string(client.CodeOf(err))
	}
	return e
}

// lookAfter asks what the live jobs say of an owner, right after a decision about it.
func lookAfter(name string) {
	for _, r := range liveRuns() {
		r.given(name)
		_, _ = r.status()
	}
}

func merge(names ...string) {
	if began := now(); dice.IntN(2) == 0 {
		reply, err := operator.PreviewMerge(bg, names...)
		rec("preview", began, outcome(M{"names": names, "reply": reply}, err))
	}
	began := now()
	rec("merging", began, M{"names": names})
	ctx, cancel := context.WithTimeout(bg, 40*time.Second)
	defer cancel()
	reply, err := operator.Merge(ctx, names...)
	rec("merge", began, outcome(M{"names": names, "all": reply.Names}, err))
	if err == nil {
		lookAfter(names[0])
	}
}

func stand(o *owner, m *machine, to api.Standing) {
	request, e := client.StandingRequest{Standing: to, Role: client.Owner, Names: []string{o.name}}, M{"o": o.name, "to": to}
	if m != nil {
		request, e["m"] = client.StandingRequest{Standing: to, Machines: []client.MachineID{client.MachineID(m.id.Load())}}, m.id.Load()
	}
	began := now()
	rec("standing?", began, e)
	err := operator.SetStanding(bg, request)
	if rec("standing", began, outcome(e, err)); err == nil && to != client.Active {
		lookAfter(o.name)
	}
}

func lists() {
	began := now()
	if accounts, err := operator.Accounts(bg, client.Owner); err == nil {
		rec("owners", began, M{"list": accounts})
	}
	began = now()
	if accounts, err := operator.Accounts(bg, client.Customer); err == nil {
		rec("customers", began, M{"list": accounts})
	}
	began = now()
	if list, err := operator.Machines(bg, ""); err == nil {
		barred := []client.MachineID{}
		for _, m := range list {
			if m.Standing != client.Active {
				barred = append(barred, m.ID)
			}
		}
		rec("machines", began, M{"barred": barred})
	}
	began = now()
	if jobs, err := operator.Jobs(bg); err == nil {
		ids := []string{}
		for _, s := range jobs {
			if ids = append(ids, short(s.ID)); s.Problem == "" && dice.IntN(4) == 0 {
				rec("status", began, M{"j": short(s.ID), "s": s})
			}
		}
		rec("jobs", began, M{"ids": ids})
	}
}

func merger() {
	var chain []string
	for ; !calm.Load(); nap(0, 2**mergeEvery) {
		names := []string{anyOwner().name}
		switch x := dice.IntN(10); {
		case x < 3 && len(chain) > 0:
			names = append(names, pick(chain))
		case x < 5:
			fleetMu.Lock()
			if league := 1 + dice.IntN(leagues+1); league <= leagues {
				names = nil
				for _, o := range owners {
					if o.league == league {
						names = append(names, o.name)
					}
				}
			}
			fleetMu.Unlock()
		case x < 6:
			names = append(names, anyOwner().name, anyOwner().name)
		default:
			names = append(names, anyOwner().name)
		}
		slices.Sort(names)
		if names = slices.Compact(names); len(names) > 1 {
			merge(names...)
			chain = append(chain[max(0, len(chain)-4):], names[0])
			invite(len(names) - 1)
		}
	}
}

// barrer is alone in setting standings, so that its record has one order.
func barrer() {
	type barred struct {
		o *owner
		m *machine
	}
	var suspended []barred
	for ; !calm.Load() || len(suspended) > 0; nap(0, 3) {
		switch x := dice.IntN(20); {
		case len(suspended) > 5 || calm.Load():
			stand(suspended[0].o, suspended[0].m, client.Active)
			suspended = suspended[1:]
		case x == 0:
			stand(anyOwner(), nil, client.Revoked)
			invite(1)
		case x == 1:
			m := anyMachine()
			stand(m.owner, m, client.Revoked)
			join(m.owner)
		case x < 6:
			m := anyMachine()
			stand(m.owner, m, client.Suspended)
			suspended = append(suspended, barred{m.owner, m})
		case x < 12:
			o := anyOwner()
			stand(o, nil, client.Suspended)
			suspended = append(suspended, barred{o, nil})
		case x < 14:
			c := pick(customers)
			setQuota(c, int64(1+dice.IntN(1000)))
			nap(0, 2)
			setQuota(c, ampleQuota())
		case x < 16: // This mends a quota that a failed call or a rewind left small.
			setQuota(pick(customers), ampleQuota())
		default:
			lists()
		}
	}
}

func ampleQuota() int64 { return int64(1<<35 + dice.IntN(1000)) }

func setQuota(c *customer, stored int64) {
	began := now()
	rec("quota?", began, M{"c": c.name, "stored": stored})
	err := operator.SetQuota(bg, client.QuotaRequest{Customer: c.name, Stored: &stored})
	rec("quota", began, outcome(M{"c": c.name, "stored": stored}, err))
}
