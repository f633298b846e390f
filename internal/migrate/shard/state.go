// Package shard is the state machine of one ledger shard: whole jobs, and the machines that work on them.
//
// It is pure, like package job. Time and presence arrive in commands. Whatever a command charges is in the state
// before its outcomes exist, and those carry no keys: only custody can add them, to the outcome of a committed command.
package shard

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"capline/internal/base/codec"
	"capline/internal/migrate/job"
	"capline/internal/proto/feed"
	"capline/internal/proto/ident"
)

const (
	// LostAfter is how long a silent machine's work is waited for, and how long a silent owner counts as reachable.
	LostAfter = job.LostAfter
	// directorySilence is how long a shard goes on granting without news from the directory.
	directorySilence = 10 * time.Second
)

// A State is one shard.
type State struct {
	world job.World
	// version is how far the shard has followed the directory, and syncedAt when it last heard from it.
	version  uint64
	syncedAt time.Duration
	serving  bool
	// stoppedAt is the clock's reading when it last stood still, as it does in an outage.
	stoppedAt time.Duration

	// runs is in the order of opening.
	runs []*run
	byID map[ident.Job]*run
	// sessions and due are indexed by machine. due is apart so that the sweep reads little memory.
	sessions  []session
	due       []time.Duration
	nextSweep time.Duration

	// lots chooses among jobs, and epoch is the bulletin's.
	lots  uint64
	epoch uint64

	// Derived at each command.
	market market
	window [windowSize]turn
	out    outcomes
}

// New returns a shard with no jobs.
func New() *State { return &State{world: job.World{Rules: job.FirstRules}, byID: map[ident.Job]*run{}} }

// Apply runs one committed command. If wanted, it returns the outcome of each turn in it.
// Only a ledger writes commands, and the log checks their integrity, so a malformed one is a bug and stops the replica.
func (s *State) Apply(command []byte, wanted bool) []Outcome {
	r := codec.NewReader(command)
	if version := codec.Uint[uint8](&r); version != commandVersion {
		panic(fmt.Sprintf("the log has a command of version %d, and this release reads only version %d", version, commandVersion))
	}
	s.advance(int64(codec.Uint[uint64](&r)), time.Duration(codec.Uint[uint64](&r))*time.Microsecond)
	s.serving = r.Bool()
	s.out.reset(wanted)
	s.tick()
	turns := s.window[:0]
	for r.More() {
		op := codec.Uint[uint8](&r)
		if op != opTurn || len(turns) == windowSize {
			s.serve(turns)
			turns = turns[:0]
		}
		if op != opTurn {
			s.step(op, &r)
			continue
		}
		turns = turns[:len(turns)+1]
		turns[len(turns)-1].read(&r)
	}
	if err := r.Err(); err != nil {
		panic(fmt.Sprintf("the log has a command that cannot be read: %v", err))
	}
	s.serve(turns)
	s.benchRefuted()
	return s.out.list
}

func (s *State) advance(wallMs int64, elapsed time.Duration) {
	if s.Rules() >= job.SecondRules && elapsed == 0 && wallMs != s.world.WallMs {
		s.stoppedAt = s.world.Now
	}
	s.world.WallMs, s.world.Now = wallMs, s.world.Now+elapsed
}

func (s *State) step(op uint8, r *codec.Reader) {
	const anyLength = 1 << 30
	switch op {
	case opSync:
		var update feed.Update
		if json.Unmarshal(r.Bytes(anyLength), &update) != nil {
			r.Fail()
			return
		}
		s.sync(&update)
	case opCancel:
		if j, reason := s.readJob(r), r.Bytes(anyLength); j != nil {
			j.Cancel(string(reason))
		}
	case opCancelAll:
		reason := string(r.Bytes(anyLength))
		for _, run := range s.runs {
			run.job.Cancel(reason)
		}
	case opResume:
		if j, notice := s.readJob(r), codec.Uint[uint32](r); j != nil {
			j.Resume(notice)
		}
	case opCheckpoint:
		if j := s.readJob(r); j != nil {
			j.Checkpoint()
		}
	case opAdopt:
		s.adopt(codec.Uint[Rules](r))
	default:
		r.Fail()
	}
	s.openMarket()
}

func (s *State) readJob(r *codec.Reader) *job.Job {
	var id ident.Job
	r.Fill(id[:])
	return s.Job(id)
}

func (s *State) tick() {
	s.sweep()
	for _, run := range s.runs {
		run.job.Tick(s.awaitsGuests(run))
		s.reviewGuests(run)
	}
	s.openMarket()
}

// granting reports whether keys may leave. A shard out of touch with the directory may have missed a merge or a revocation.
func (s *State) granting() bool { return s.world.Now-s.syncedAt <= directorySilence }

// Version is the version of the directory that the shard has applied.
func (s *State) Version() uint64 { return s.version }

// MergeCount is how many of the directory's merges the shard has applied.
func (s *State) MergeCount() int { return len(s.world.Roster.Merges()) }

// Busy reports whether any job is waiting for time to pass in small steps.
func (s *State) Busy() bool {
	return slices.ContainsFunc(s.runs, func(r *run) bool { return r.job.Dealing() })
}

// Job returns one of the shard's jobs, or nil.
func (s *State) Job(id ident.Job) *job.Job {
	if run := s.byID[id]; run != nil {
		return run.job
	}
	return nil
}

// Jobs returns the shard's jobs, oldest first.
func (s *State) Jobs() []*job.Job {
	jobs := make([]*job.Job, len(s.runs))
	for i, run := range s.runs {
		jobs[i] = run.job
	}
	return jobs
}
