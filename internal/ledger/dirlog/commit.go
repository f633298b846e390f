package dirlog

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/lead"
	"capline/internal/ledger/replica"
)

const (
	// maxWaiting bounds the commands that wait for the directory's next entry, at twice the calls that a ledger takes in.
	maxWaiting = 16384
	// entryBytes closes an entry. With the largest command after it, it is still under replica.MaxCommand.
	entryBytes = 1 << 20
	// Each entry costs a write to the blob store. So the next begins later by spacingPerCommand for each command that
	// shared the last, up to five entries a second. Placers send only so many calls at once, so this also bounds their
	// rate, and must stay below what a call costs the leader anyway.
	spacingPerCommand, mostSpacing = 50 * time.Microsecond, 200 * time.Millisecond
)

// A Log is this node's replica of the directory. It keeps one entry in flight, and whatever
// arrives meanwhile shares the next, so a thousand enrollments cost one fsync.
type Log struct {
	group *replica.Group[[]directory.Outcome]
	state *directory.State
	// epoch begins each of this node's entries.
	epoch uint64
	// urgent has what the shards' feed and the register wait for, which goes before any caller's command.
	urgent, waiting chan *proposal
	latest          atomic.Pointer[View]
	// registerFault says why this node, as leader, last failed to read or write the register.
	registerFault atomic.Pointer[error]
}

// A View is how far the directory and its followers were after one of this node's entries.
type View struct {
	Pressing, LastFact, Saved uint64
	Followers                 directory.Followers
	// stale closes when there is a view that differs.
	stale chan struct{}
}

type proposal struct {
	// entry holds the one command, if there is one.
	entry   []byte
	urgent  bool
	done    chan struct{}
	outcome directory.Outcome
	err     error

	// mu keeps read from running once its caller has given up.
	mu   sync.Mutex
	read func(*directory.State, directory.Outcome)
}

func New(group *replica.Group[[]directory.Outcome], state *directory.State) *Log {
	d := &Log{group: group, state: state, epoch: NewEpoch(), urgent: make(chan *proposal, maxWaiting), waiting: make(chan *proposal, maxWaiting)}
	d.latest.Store(&View{stale: make(chan struct{})})
	return d
}

// Commit applies a command. If it is not refused, then runs right after its entry, on the apply goroutine.
func (d *Log) Commit(ctx context.Context, c directory.Command, then func(*directory.State, directory.Outcome)) (directory.Outcome, error) {
	c.Token = TokenOf(ctx)
	return d.propose(ctx, &proposal{entry: directory.Encode(c), urgent: c.Progress != nil || c.Saved != nil, read: then})
}

// Barrier proves that this node leads, and runs read on a state that is therefore current. It writes nothing.
func (d *Log) Barrier(ctx context.Context, read func(*directory.State)) error {
	p := &proposal{done: make(chan struct{}), read: func(s *directory.State, _ directory.Outcome) { read(s) }}
	d.group.Read(func(err error) { d.settle([]*proposal{p}, nil, err) })
	_, err := p.wait(ctx)
	return err
}

// Drain is a barrier that also waits for every command that was given to this node before it. It takes an entry.
func (d *Log) Drain(ctx context.Context, read func(*directory.State)) error {
	_, err := d.propose(ctx, &proposal{read: func(s *directory.State, _ directory.Outcome) { read(s) }})
	return err
}

// Inspect reads the local state, which is at least as new as any barrier that has returned.
func (d *Log) Inspect(read func(*directory.State)) {
	d.group.Inspect(func() { read(d.state) })
}

func (d *Log) propose(ctx context.Context, p *proposal) (directory.Outcome, error) {
	// A hung mount ignores contexts, so a submit may come here long after its time, when sweepKeys has destroyed its key.
	if err := ctx.Err(); err != nil {
		return directory.Outcome{}, fmt.Errorf("the call ran out of time before the directory had it: %w", err)
	}
	p.done = make(chan struct{})
	line := d.waiting
	if p.urgent {
		line = d.urgent
	}
	select {
	case line <- p:
	default:
		return directory.Outcome{}, replica.ErrOverloaded
	}
	return p.wait(ctx)
}

func (p *proposal) wait(ctx context.Context) (directory.Outcome, error) {
	select {
	case <-p.done:
		return p.outcome, p.err
	case <-ctx.Done():
		p.mu.Lock()
		defer p.mu.Unlock()
		p.read = nil
		return directory.Outcome{}, fmt.Errorf("the directory has not committed the call yet: %w", ctx.Err())
	}
}

// View returns the latest view.
func (d *Log) View() *View { return d.latest.Load() }

// Await waits until a view satisfies reached, for as long as this node leads.
func (d *Log) Await(ctx context.Context, reached func(*View) bool) error {
	for {
		v := d.latest.Load()
		if reached(v) {
			return nil
		}
		_, changed := d.group.Leader()
		if err := lead.Check(d.group); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		case <-v.stale:
		}
	}
}

// gather waits for a command, and returns the next entry's. It returns none once ctx ends.
func (d *Log) gather(ctx context.Context) (batch []*proposal, entry []byte) {
	entry = directory.Encode(directory.Command{Epoch: d.epoch})
	add := func(p *proposal) {
		if batch = append(batch, p); p.entry != nil {
			entry = directory.Join(entry, p.entry)
		}
	}
	select {
	case <-ctx.Done():
		return nil, nil
	case p := <-d.urgent:
		add(p)
	case p := <-d.waiting:
		add(p)
	}
	for len(d.urgent) > 0 {
		add(<-d.urgent)
	}
	for len(d.waiting) > 0 && len(entry) < entryBytes && len(batch) < maxWaiting {
		add(<-d.waiting)
	}
	return batch, entry
}

func (d *Log) Run(ctx context.Context) {
	for {
		batch, entry := d.gather(ctx)
		if batch == nil {
			return
		}
		settled, next := make(chan struct{}), time.Now().Add(min(time.Duration(len(batch)-1)*spacingPerCommand, mostSpacing))
		d.group.Propose(entry, func(applied replica.Applied[[]directory.Outcome], err error) {
			d.settle(batch, applied.Outcome(), err)
			close(settled)
		})
		select {
		case <-ctx.Done():
			return
		case <-settled:
		}
		if len(entry) < entryBytes {
			sleep.For(ctx, time.Until(next))
		}
	}
}

func (d *Log) settle(batch []*proposal, outcomes []directory.Outcome, err error) {
	if err == nil {
		d.publish()
	}
	for _, p := range batch {
		p.err = err
		if err == nil && p.entry != nil {
			p.outcome, outcomes = outcomes[1], outcomes[1:] // The first is the epoch's.
			p.err = p.outcome.Err
		}
		p.mu.Lock()
		if p.err == nil && p.read != nil {
			p.read(d.state, p.outcome)
		}
		p.mu.Unlock()
		close(p.done)
	}
}

func (d *Log) publish() {
	old, next := d.latest.Load(), &View{
		Pressing: d.state.LastPressing(), LastFact: d.state.LastFact(), Saved: d.state.LastSaved(), Followers: d.state.Following(),
	}
	if next.Pressing == old.Pressing && next.LastFact == old.LastFact && next.Saved == old.Saved &&
		slices.Equal(next.Followers.Applied, old.Followers.Applied) && next.Followers.Acknowledged == old.Followers.Acknowledged {
		return
	}
	next.stale = make(chan struct{})
	d.latest.Store(next)
	close(old.stale)
}
