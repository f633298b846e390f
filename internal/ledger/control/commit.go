package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/replica"
)

const (
	// maxWaiting bounds the commands that wait for the directory's next entry.
	maxWaiting = 2 * maxCalls
	// entryBytes closes an entry. With the largest command after it, it is still under replica.MaxCommand.
	entryBytes = 1 << 20
	// Each entry costs a write to the blob store. So the next begins later by spacingPerCommand for each command that
	// shared the last, up to five entries a second. Placers send only so many calls at once, so this also bounds their
	// rate, and must stay below what a call costs the leader anyway.
	spacingPerCommand, mostSpacing = 50 * time.Microsecond, 200 * time.Millisecond
)

// A localDirectory is this node's replica of the directory. It keeps one entry in flight, and whatever
// arrives meanwhile shares the next, so a thousand enrollments cost one fsync.
type localDirectory struct {
	group *replica.Group[[]directory.Outcome]
	state *directory.State
	// urgent has what the shards' feed and the register wait for, which goes before any caller's command.
	urgent, waiting chan *proposal
	view            atomic.Pointer[view]
	presence        atomic.Pointer[presence]
	// registerFault says why this node, as leader, last failed to read or write the register.
	registerFault atomic.Pointer[error]
	// overfull names the ledgers that lack the memory for their shards, while this node leads.
	overfull atomic.Pointer[[]string]
	// purges has the api.Deletion of each job that this node, as leader, is removing. deleted tells it of a new one.
	purges  sync.Map
	deleted chan struct{}
	// keying has, under its context, the job of each submit that may yet bind a key that it has stored.
	keying sync.Map

	backlogs backlogs
}

// A view is how far the directory and its followers were after one of this node's entries.
type view struct {
	pressing, lastFact, saved uint64
	followers                 directory.Followers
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

func newLocalDirectory(group *replica.Group[[]directory.Outcome], state *directory.State) *localDirectory {
	d := &localDirectory{group: group, state: state, urgent: make(chan *proposal, maxWaiting), waiting: make(chan *proposal, maxWaiting), deleted: make(chan struct{}, 1)}
	d.view.Store(&view{stale: make(chan struct{})})
	return d
}

// commit applies a command. If it is not refused, then runs right after its entry, on the apply goroutine.
func (d *localDirectory) commit(ctx context.Context, c directory.Command, then func(*directory.State, directory.Outcome)) (directory.Outcome, error) {
	c.Token = tokenOf(ctx)
	return d.propose(ctx, &proposal{entry: directory.Encode(c), urgent: c.Progress != nil || c.Saved != nil, read: then})
}

// barrier proves that this node leads, and runs read on a state that is therefore current. It writes nothing.
func (d *localDirectory) barrier(ctx context.Context, read func(*directory.State)) error {
	p := &proposal{done: make(chan struct{}), read: func(s *directory.State, _ directory.Outcome) { read(s) }}
	d.group.Read(func(err error) { d.settle([]*proposal{p}, nil, err) })
	_, err := p.wait(ctx)
	return err
}

// drain is a barrier that also waits for every command that was given to this node before it. It takes an entry.
func (d *localDirectory) drain(ctx context.Context, read func(*directory.State)) error {
	_, err := d.propose(ctx, &proposal{read: func(s *directory.State, _ directory.Outcome) { read(s) }})
	return err
}

// inspect reads the local state, which is at least as new as any barrier that has returned.
func (d *localDirectory) inspect(read func(*directory.State)) {
	d.group.Inspect(func() { read(d.state) })
}

func (d *localDirectory) propose(ctx context.Context, p *proposal) (directory.Outcome, error) {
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

// await waits until a view satisfies reached, for as long as this node leads.
func (d *localDirectory) await(ctx context.Context, reached func(*view) bool) error {
	for {
		v := d.view.Load()
		if reached(v) {
			return nil
		}
		_, changed := d.group.Leader()
		if err := leads(d.group); err != nil {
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
func (d *localDirectory) gather(ctx context.Context) (batch []*proposal, entry []byte) {
	entry = directory.Encode()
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

func (d *localDirectory) run(ctx context.Context) {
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

func (d *localDirectory) settle(batch []*proposal, outcomes []directory.Outcome, err error) {
	if err == nil {
		d.publish()
	}
	for _, p := range batch {
		if p.err = err; err == nil && p.entry != nil {
			p.outcome, outcomes = outcomes[0], outcomes[1:]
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

func (d *localDirectory) publish() {
	old, next := d.view.Load(), &view{
		pressing: d.state.LastPressing(), lastFact: d.state.LastFact(), saved: d.state.LastSaved(), followers: d.state.Following(),
	}
	if next.pressing == old.pressing && next.lastFact == old.lastFact && next.saved == old.saved &&
		slices.Equal(next.followers.Applied, old.followers.Applied) && next.followers.Acknowledged == old.followers.Acknowledged {
		return
	}
	next.stale = make(chan struct{})
	d.view.Store(next)
	close(old.stale)
}
