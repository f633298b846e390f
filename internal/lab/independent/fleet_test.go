//go:build unix

package independent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"capline/client"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
	"capline/internal/worker/agent"
)

// A habit is a way in which an owner's machines are trouble.
type habit int

const (
	honest habit = iota
	losesReplies
	replays
	reboots
	cloned
	lies
	crashes
)

// A fleet is the machines of a storm.
type fleet struct {
	*recorder
	ctx     context.Context
	running sync.WaitGroup
}

func (f *fleet) start(owners []owner, h habit) []owner {
	for _, o := range owners {
		if h != honest && h != losesReplies && h != replays {
			f.unsteady(o)
		}
		for _, machine := range o.machines {
			f.running.Go(func() { f.run(machine, h) })
			if h == cloned {
				f.running.Go(func() { f.run(machine, h) })
			}
		}
	}
	return owners
}

// run keeps the real agent running on a machine.
func (f *fleet) run(machine agent.Identity, h habit) {
	dice := f.dice(1<<32 + uint64(machine.Machine))
	work, cores := between(dice, 10, 120), []int{1, 1, 1, 4}[dice.IntN(4)]
	for f.ctx.Err() == nil {
		life := patience
		if h == reboots {
			life = between(dice, 300, 3000)
		}
		ctx, powerOff := context.WithTimeout(f.ctx, life)
		var a *agent.Agent
		hooks := f.hooks(machine)
		hooks.Attempt = func(ctx context.Context, id ident.Job, task ident.Task, run func() ([]byte, exchange.Failure)) ([]byte, exchange.Failure, bool) {
			if _, endless := f.endless.Load(id); endless && task == ident.GroupTask(0) {
				return nil, exchange.NoFailure, false
			}
			kept, _ := f.keptOpen.Load(id)
			if until, _ := kept.(map[ident.Task]<-chan struct{}); until[task] != nil {
				select {
				case <-until[task]:
				case <-ctx.Done():
					return nil, exchange.NoFailure, false
				}
			}
			if h == crashes {
				return nil, exchange.Crashed, true
			}
			sleep(ctx, work)
			result, failure := run()
			if h == lies && len(result) > 0 {
				result = lie(result, machine)
			}
			return result, failure, true
		}
		if h == losesReplies {
			hooks.WrapConn = func(conn net.Conn) net.Conn { return &lossyConn{conn, 6 + rand.IntN(12)} }
		}
		if h == replays {
			note := hooks.Sent
			hooks.Sent = func(placer string, request wire.Request) { note(placer, request); f.replay(ctx, a, request) }
		}
		a, err := agent.New(machine, agent.Config{Cores: cores, Loader: &f.loader, Hooks: hooks})
		if err == nil {
			err = a.Run(ctx)
		}
		stopped := ctx.Err() != nil
		if powerOff(); errors.Is(err, agent.ErrRevoked) || !stopped && !f.ok(err) {
			return
		}
	}
}

// lie is the same on many of an owner's machines, so they would confirm each other. Some give it the wrong length.
func lie(result []byte, machine agent.Identity) []byte {
	if machine.Machine%4 == 0 {
		return fmt.Append(result, machine.Enrollment)
	}
	result[len(result)-1] ^= 1 + byte(machine.Enrollment%3)
	return result
}

// replay sends some requests again through any placer, up to a second later.
func (f *fleet) replay(ctx context.Context, a *agent.Agent, request wire.Request) {
	if len(request.Letters) > 0 && rand.IntN(4) == 0 {
		f.running.Go(func() {
			sleep(ctx, rand.N(1+rand.N(time.Second)))
			_ = a.SendVia(ctx, f.cluster.Placers[rand.IntN(len(f.cluster.Placers))].Addr, request) // that placer may be dead
		})
	}
}

// A lossyConn breaks after some reads, and loses what the last one brought.
type lossyConn struct {
	net.Conn
	reads int
}

func (c *lossyConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		if c.reads--; c.reads < 0 {
			return 0, net.ErrClosed
		}
	}
	return n, err
}

func (r *recorder) merge(owners ...owner) bool {
	r.unsteady(owners...)
	merge, names := Merge{}, []string{}
	for _, o := range owners {
		merge.Enrollments, names = append(merge.Enrollments, o.Enrollment), append(names, o.Name)
	}
	sent := r.now()
	err := r.insist(func() error { _, err := r.operator.Merge(r.ctx, names...); return err })
	merge.Span = r.since(sent)
	r.write(func(h *History) { h.Merges = append(h.Merges, merge) })
	return r.ok(err)
}

// barSomehow suspends an owner, revokes it, or revokes one of its machines.
func (r *recorder) barSomehow(o owner, dice *rand.Rand) bool {
	return r.bar([]client.StandingRequest{
		{Standing: client.Suspended},
		{Standing: client.Revoked},
		{Standing: client.Revoked, Machines: []ident.Machine{o.machines[0].Machine}},
	}[dice.IntN(3)], o)
}

// bar bars the owners, or the request's machines if it has any. It lifts a suspension after a while.
func (r *recorder) bar(request client.StandingRequest, owners ...owner) bool {
	r.unsteady(owners...)
	var bars []Bar
	for _, machine := range request.Machines {
		bars = append(bars, Bar{Machine: machine})
	}
	for _, o := range owners {
		if len(request.Machines) == 0 {
			request.Role, request.Names = client.Owner, append(request.Names, o.Name)
			bars = append(bars, Bar{Enrollment: o.Enrollment})
		}
	}
	sent := r.now()
	setStanding := func() error { return r.operator.SetStanding(r.ctx, request) }
	err := r.insist(setStanding)
	span, lifted := r.since(sent), Never
	if err == nil && request.Standing == client.Suspended {
		sleep(r.ctx, time.Second)
		lifted, request.Standing = r.now(), client.Active
		err = r.insist(setStanding)
	}
	for _, bar := range bars {
		bar.Span, bar.Lifted = span, lifted
		r.write(func(h *History) { h.Bars = append(h.Bars, bar) })
	}
	return r.ok(err)
}
