package gate

import (
	"context"
	"sync/atomic"
	"time"

	"capline/internal/ledger/replica"
	"capline/internal/migrate/shard"
	"capline/internal/proto/ident"
)

const (
	// Entries are spaced. An entry costs a write and an fsync on every replica,
	// however small it is, so requests that come close together share one. A lone request waits for nothing.
	// Machines whose hands take long lose nothing by a wider spacing, so it grows with the quickest of them.
	leastSpacing, mostSpacing = 2 * time.Millisecond, 8 * time.Millisecond
	workPerSpacing            = 200
	// maxInFlight lets entries overlap on a slow disk or a long link.
	maxInFlight = 4

	busyTick   = 20 * time.Millisecond
	idleTick   = time.Second
	maxElapsed = time.Second
)

// A Group is a shard's replica on this node.
type Group = replica.Group[[]shard.Outcome]

// A Shard is the one way in which this node proposes to a shard.
type Shard struct {
	gate  *Gate
	id    ident.Shard
	group *Group
	state *shard.State

	queue    queue
	wake     chan struct{}
	inFlight chan struct{}
	// open is true while this node leads the shard and holds the secrets of its jobs.
	open   atomic.Bool
	busy   atomic.Bool
	tenure tenure

	passes    *passes
	screening screening

	// These belong to Run.
	command  []byte
	proposed time.Time
}

// Shard returns the way in to a replica. It takes requests while its Run runs.
func (g *Gate) Shard(id ident.Shard, group *Group, state *shard.State) *Shard {
	return &Shard{
		gate: g, id: id, group: group, state: state, wake: make(chan struct{}, 1), inFlight: make(chan struct{}, maxInFlight),
		passes: new(passes), screening: screening{sizes: map[ident.Machine]int{}},
	}
}

// ID returns the shard's number.
func (s *Shard) ID() ident.Shard { return s.id }

// Leader returns the shard's leader, and a channel that closes when that changes.
func (s *Shard) Leader() (replica.Member, <-chan struct{}) { return s.group.Leader() }

// IsLeader reports whether this node believes that it leads the shard.
func (s *Shard) IsLeader() bool { return s.group.IsLeader() }

// Do adds steps, which must hold no turn, to the shard's next entry, and runs read right after that entry applies.
// Either may be nil. read runs on the apply goroutine, so it is linearizable and must be quick.
// It never runs after Do has returned. The errors are those of replica.Group.Propose, and ctx's.
func (s *Shard) Do(ctx context.Context, steps []byte, read func(*shard.State)) error {
	if !s.IsLeader() {
		leader, _ := s.Leader()
		return &replica.NotLeaderError{Leader: leader}
	}
	c := &call{read: read, done: make(chan error, 1)}
	if !s.enqueue(&batch{steps: steps, calls: []*call{c}}) {
		return replica.ErrOverloaded
	}
	select {
	case err := <-c.done:
		return err
	case <-ctx.Done():
		c.finish(nil, ctx.Err())
		return <-c.done
	}
}

func (s *Shard) enqueue(more *batch) bool {
	if !s.queue.add(more) {
		return false
	}
	s.nudge()
	return true
}

func (s *Shard) nudge() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Run proposes the shard's entries, whenever this node leads it, until ctx ends.
func (s *Shard) Run(ctx context.Context) {
	s.gate.shards[s.id].Store(s)
	defer s.stop()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for changed := s.followLeadership(); ; {
		due := true
		select {
		case <-ctx.Done():
			return
		case <-changed:
			changed = s.followLeadership()
		case <-timer.C:
		case <-s.wake:
			due = false
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
			changed = s.followLeadership()
			s.nudge()
			timer.Reset(0)
			continue
		case s.inFlight <- struct{}{}:
		}
		s.proposeNext(due)
		timer.Reset(s.tick())
	}
}

func (s *Shard) tick() time.Duration {
	if s.busy.Load() || s.IsLeader() && !s.open.Load() {
		return busyTick
	}
	return idleTick
}

// proposeNext uses or returns the slot that the caller took in inFlight. If due, it proposes even an empty entry.
func (s *Shard) proposeNext(due bool) {
	b, backlog := s.queue.take()
	if b == nil && due && s.IsLeader() {
		b = batches.Get().(*batch)
	}
	if b == nil {
		<-s.inFlight
		return
	}
	now, serving := time.Now(), s.gate.config.BlobsUp()
	var elapsed time.Duration
	if serving && s.open.Load() && s.gate.Placers() > 0 {
		elapsed = min(now.Sub(s.proposed), maxElapsed)
	}
	s.proposed = now
	spacing := b.spacing()
	s.command = append(shard.NewCommand(s.command, now, elapsed, serving), b.steps...)
	s.group.Propose(s.command, func(applied replica.Applied[[]shard.Outcome], err error) {
		if err == nil {
			s.gate.metrics.commit.Observe(time.Since(now).Seconds())
			s.observe(now, serving)
		}
		s.finish(b, applied, err)
		<-s.inFlight
	})
	if backlog {
		s.nudge()
	} else {
		time.Sleep(spacing - time.Since(now))
	}
}

func (s *Shard) finish(b *batch, applied replica.Applied[[]shard.Outcome], err error) {
	for _, c := range b.calls {
		c.finish(s.state, err)
	}
	for _, machine := range b.screened {
		s.screening.end(machine)
	}
	for i := range b.suspects {
		s.screen(&b.suspects[i], err == nil)
	}
	if len(b.turns) == 0 {
		b.reset()
		batches.Put(b)
		return
	}
	// This blocks only when sealing has fallen behind applying, which then should wait.
	s.gate.answering <- struct{}{}
	go func() {
		s.issuePasses(applied.Outcome())
		s.gate.answer(b.turns, applied)
		b.reset()
		batches.Put(b)
		<-s.gate.answering
	}()
}

func (s *Shard) issuePasses(outcomes []shard.Outcome) {
	for i := range outcomes {
		if o := &outcomes[i]; len(o.Grants) > 0 {
			s.passes.issue(o.Machine, o.Seq, len(o.Grants))
		}
	}
}

func (s *Shard) stop() {
	s.gate.shards[s.id].CompareAndSwap(s, nil)
	s.queue.close()
	s.setTerm(0)
	for b, _ := s.queue.take(); b != nil; b, _ = s.queue.take() {
		s.finish(b, replica.Applied[[]shard.Outcome]{}, &replica.NotLeaderError{})
	}
}
