package api

import (
	"context"
	"errors"
	"math/big"
	"math/rand/v2"
	"net/http/httptrace"
	"sync"
	"time"
)

// A placer acknowledges each call as it arrives, so one that is frozen can be told from one that waits for the ledgers.
const (
	// A placer has ackMargin times as long to do so as the last one took, and at least leastAckWait.
	leastAckWait = time.Second
	ackMargin    = 4
)

var errSilent = errors.New("the placer does not answer")

// A route is the placers that calls can go through. All calls stay with one for as long as it works.
type route struct {
	// given are the token's addresses.
	given []string

	mu sync.Mutex
	// addrs are the given ones and the added. changed is nil unless the route follows the news.
	addrs   []string
	known   Added
	changed func(Added)
	// turn moves on by a Stride for each address that is given up on.
	turn    int
	ackWait time.Duration
	// silences counts the attempts since the last that was acknowledged.
	silences int
}

func newRoute(addrs []string) *route {
	return &route{given: addrs, addrs: addrs, turn: rand.N(1 << 16), ackWait: leastAckWait}
}

// Stride is the step from one of so many placers to the next. It meets them all in turn, and is at least a third of the list,
// since placers are often listed zone by zone, and a zone's fail together.
func Stride(placers int) int {
	step := int64(placers+2) / 3
	for placers > 1 && new(big.Int).GCD(nil, nil, big.NewInt(step), big.NewInt(int64(placers))).Int64() != 1 {
		step++
	}
	return int(step)
}

// A hop is one attempt's choice of placer.
type hop struct {
	addr    string
	turn    int
	ackWait time.Duration
}

func (r *route) next() hop {
	r.mu.Lock()
	defer r.mu.Unlock()
	return hop{r.addrs[r.turn%len(r.addrs)], r.turn, r.ackWait}
}

// awaitAck returns a context for a request, which ends with errSilent unless the placer sends something in time.
func (r *route) awaitAck(ctx context.Context, h hop) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	began, alarm := time.Now(), time.AfterFunc(h.ackWait, func() { cancel(errSilent) })
	heard := func() {
		alarm.Stop()
		r.acknowledged(time.Since(began))
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: heard}), func() {
		alarm.Stop()
		cancel(nil)
	}
}

func (r *route) acknowledged(after time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silences, r.ackWait = 0, min(max(leastAckWait, ackMargin*after), firstTimeout)
}

// giveUp moves on from a hop, unless another call has. After two silent placers in a row the link is more likely to be slow.
func (r *route) giveUp(h hop, silent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.turn != h.turn {
		return
	}
	r.turn += Stride(len(r.addrs))
	if silent {
		r.silences++
		if r.silences >= min(2, len(r.addrs)) {
			r.ackWait = min(2*r.ackWait, maxTimeout)
		}
	}
}
