package placer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"capline/internal/base/sleep"
	"capline/internal/placer/bids"
	"capline/internal/proto/pki"
	"capline/internal/proto/wire"
)

const (
	// quietAfter is the silence after which a link is not counted on, and deadAfter that after which it is closed.
	// Failing over waits for neither: a new leader announces itself on its own link.
	quietAfter, deadAfter = 6 * wire.PulseEvery, 12 * wire.PulseEvery
	// A lost link is dialled again after a gap that doubles between these.
	shortestRedial, longestRedial = 20 * time.Millisecond, 200 * time.Millisecond
)

// A link is one connection to a ledger node.
type link struct {
	address, incarnation string
	sender               *wire.Sender
	// endDetour is nil unless the link goes through another ledger.
	endDetour func()
	// ctx ends when the link does.
	ctx   context.Context
	heard atomic.Int64 // a bids.Moment
	// pulse is the number of the last that has been read.
	pulse atomic.Uint64
	// occupied is set while the reader is busy with what it has read. The ledger is not to blame for that time.
	occupied atomic.Bool
	// toldUnserved belongs to the goroutine that pings.
	toldUnserved uint64
}

func (l *link) lively(now bids.Moment) bool {
	return l.occupied.Load() || now-bids.Moment(l.heard.Load()) < quietAfter
}

// A linkSet keeps a link to every ledger node.
type linkSet struct {
	placer     *placer
	allegiance allegiance

	mu sync.Mutex
	// named holds the time at which each address was last named as a member.
	named map[string]bids.Moment
	open  map[string]*link
}

// forgetAfter is how long an address is dialled after the other nodes have stopped naming it.
const forgetAfter = time.Minute

func newLinkSet(p *placer) *linkSet {
	return &linkSet{
		placer: p, allegiance: allegiance{turn: semaphore.NewWeighted(1), askLife: p.relay.askLife},
		named: map[string]bids.Moment{}, open: map[string]*link{},
	}
}

// follow starts linking to any of the addresses that are new.
func (ls *linkSet) follow(addresses []string) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	known := len(ls.named)
	for _, address := range addresses {
		if _, followed := ls.named[address]; !followed {
			ls.placer.tasks.Go(func() { ls.maintain(address) })
		}
		ls.named[address] = ls.placer.now()
	}
	if len(ls.named) != known {
		ls.reportChange()
	}
}

// forget drops an address that does not answer, if it is not a seed and the nodes that do answer no longer name it.
func (ls *linkSet) forget(address string) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	latest := slices.Max(slices.Collect(maps.Values(ls.named)))
	if latest-ls.named[address] < forgetAfter || slices.Contains(ls.placer.config.Ledgers, address) {
		return false
	}
	delete(ls.named, address)
	ls.reportChange()
	return true
}

func (ls *linkSet) reportChange() {
	if tell := ls.placer.config.LedgersChanged; tell != nil {
		tell(slices.Sorted(maps.Keys(ls.named)))
	}
}

// lively returns the links that have been heard from lately, in a random order.
func (ls *linkSet) lively(now bids.Moment) (links []*link) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, l := range ls.open {
		if l.lively(now) {
			links = append(links, l)
		}
	}
	rand.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	return links
}

// together sends all that a round forwards to each ledger node in one write. Offers that are made between rounds
// keep the same gap, since a shard would not look at them sooner.
func (ls *linkSet) together(round func(), gap time.Duration) {
	links := ls.lively(ls.placer.now())
	for _, l := range links {
		l.sender.Space(gap)
		l.sender.Cork()
	}
	round()
	for _, l := range links {
		l.sender.Uncork()
	}
}

func (ls *linkSet) anyHeard(now bids.Moment) bool { return len(ls.lively(now)) > 0 }

func (ls *linkSet) setOpen(address string, l *link) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.open[address] = l
	if l == nil {
		delete(ls.open, address)
	}
}

func (ls *linkSet) maintain(address string) {
	p, refused := ls.placer, false
	ctx, cancel := context.WithCancel(p.ctx)
	defer cancel()
	p.tasks.Go(func() { ls.detour(ctx, address) })
	for gap, worthLogging := shortestRedial, true; !ls.forget(address); gap = min(2*gap, longestRedial) {
		linked, err := ls.connect(address)
		if linked {
			gap, worthLogging = shortestRedial, true
		}
		if wasRefused := refused; !linked {
			refused = errors.Is(err, errOtherIncarnation)
			worthLogging = worthLogging || refused && !wasRefused
		}
		if worthLogging && p.ctx.Err() == nil {
			p.log.Warn("no link to a ledger; still trying", "ledger", address, "reason", err)
			worthLogging = false
		}
		if errors.Is(err, errOtherIncarnation) {
			gap = settleFor
		}
		if !sleep.For(p.ctx, gap) {
			return
		}
	}
}

func (ls *linkSet) dial(ctx context.Context, address string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, deadAfter)
	defer cancel()
	client := ls.placer.config.Credential.Client()
	raw, err := client.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	return client.Handshake(ctx, raw, pki.Ledger, wire.LinkProtocol)
}

// connect runs one link until it fails, and reports whether the node was ever heard on it.
func (ls *linkSet) connect(address string) (linked bool, err error) {
	p := ls.placer
	conn, err := ls.dial(p.ctx, address)
	if err != nil {
		return false, err
	}
	ctx, err := ls.admit(address, pki.PeerIncarnation(conn))
	if err != nil {
		_ = conn.NetConn().Close()
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &link{address: address, incarnation: pki.PeerIncarnation(conn), ctx: ctx}
	defer ls.setOpen(address, nil)
	return ls.run(l, conn, func() {
		ls.setOpen(address, l)
		p.tasks.Go(func() { p.relay.attend(l) })
	})
}

// run reads a link until it fails, and calls opened when it first hears the node.
func (ls *linkSet) run(l *link, conn *tls.Conn, opened func()) (linked bool, err error) {
	p := ls.placer
	l.sender = wire.NewSender(conn)
	defer func() { p.board.unplug(l, p.now()) }()
	l.heard.Store(int64(p.now()))
	p.tasks.Go(func() {
		ls.watch(l)
		_ = conn.NetConn().Close()
		l.sender.Close()
	})
	heard := func() { l.heard.Store(int64(p.now())) }
	for frames := wire.NewReader(wire.Hearing(conn, heard), wire.LinkBuffer, wire.MaxReplyFrame); ; linked = true {
		batch, err := frames.Next()
		if err == nil {
			err = ls.receive(l, batch)
		}
		if err != nil {
			return linked, err
		}
		if !linked {
			opened()
		}
	}
}

// watch pings a link until it ends or falls silent. It counts ticks and not time,
// so that a placer that was itself paused does not blame the ledger.
func (ls *linkSet) watch(l *link) {
	for last, silence := int64(0), time.Duration(0); silence < deadAfter && l.sender.Send(ls.placer.ping(l)); silence += wire.PulseEvery {
		if !sleep.For(l.ctx, sleep.ToBeat(wire.PulseEvery)) {
			return
		}
		if heard := l.heard.Load(); heard != last || l.occupied.Load() {
			last, silence = heard, 0
		}
	}
}

func (ls *linkSet) receive(l *link, batch wire.Batch) error {
	p, verdicts := ls.placer, 0
	now := p.now()
	l.occupied.Store(true)
	defer func() {
		l.heard.Store(int64(p.now()))
		l.occupied.Store(false)
	}()
	for kind, body := range batch.All() {
		switch kind {
		case wire.KindVerdict:
			verdicts++
		case wire.KindBulletin:
			var bulletin wire.Bulletin
			if err := bulletin.Decode(body); err != nil {
				return err
			}
			p.board.post(l, &bulletin, now)
		case wire.KindSummons:
			var summons wire.Summons
			if err := summons.Decode(body); err != nil {
				return err
			}
			p.board.summon(&summons, now)
		case wire.KindUnserved:
			var running wire.Unserved
			if err := running.Decode(body); err != nil {
				return err
			}
			p.unserved.noteRunning(running)
		case wire.KindPulse:
			var pulse wire.Pulse
			if err := pulse.Decode(body); err != nil {
				return err
			}
			l.pulse.Store(pulse.Number)
			p.board.setPlacers(int(pulse.Placers))
			p.board.expectShards(pulse.Shards)
			ls.follow(pulse.Ledgers)
		default:
			return fmt.Errorf("unknown frame %d: the ledger runs another version of capline", kind)
		}
	}
	if verdicts > 0 {
		p.dispatch(l, batch, verdicts)
	}
	return nil
}
