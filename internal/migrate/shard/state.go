// Package shard is the state machine of one ledger shard, as release 84cb0bb ran it. It is frozen: see package migrate.
package shard

import (
	"encoding/json"
	"fmt"
	"time"

	"capline/internal/base/codec"
	"capline/internal/migrate/exchange"
	"capline/internal/migrate/job"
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
	market  market
	request exchange.Request
	out     outcomes
}

// New returns a shard with no jobs.
func New() *State { return &State{world: job.World{Rules: job.FirstRules}, byID: map[ident.Job]*run{}} }

// Apply runs one committed command. If wanted, it returns the outcome of each turn in it.
// Only a ledger writes commands, and the log checks their integrity, so a malformed one is a bug and stops the replica.
func (s *State) Apply(command []byte, wanted bool) []Outcome {
	r := codec.NewReader(command)
	if version := codec.Uint[uint8](&r); version != CommandVersion {
		panic(fmt.Sprintf("the log has a command of version %d, and this release reads only version %d", version, CommandVersion))
	}
	s.advance(int64(codec.Uint[uint64](&r)), time.Duration(codec.Uint[uint64](&r))*time.Microsecond)
	s.serving = r.Bool()
	s.out = outcomes{wanted: wanted}
	s.tick()
	for r.More() {
		if op := codec.Uint[uint8](&r); op == opTurn {
			s.readTurn(&r)
		} else {
			s.step(op, &r)
		}
	}
	if err := r.Err(); err != nil {
		panic(fmt.Sprintf("the log has a command that cannot be read: %v", err))
	}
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
		var update Update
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

func (s *State) readTurn(r *codec.Reader) {
	machine, enrollment := codec.Uint[ident.Machine](r), codec.Uint[ident.Enrollment](r)
	s.request.Read(r)
	s.session(machine).enrollment = enrollment
	s.turn(machine, &s.request)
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
