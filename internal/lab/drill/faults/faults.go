// Package faults kills, pauses, starves, isolates, wipes and rolls back the servers of a local cluster, from outside them.
package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"capline/internal/base/sleep"
	"capline/internal/cli/localcluster"
	"capline/internal/lab/drill/latch"
	"capline/internal/lab/drill/scenario"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// An Injector makes the server faults of one drill. Faults may overlap: a server recovers from each kind
// when the last of that kind is undone. It is safe for concurrent use.
type Injector struct {
	cluster *localcluster.Cluster
	network *Network
	events  []scenario.Event
	servers map[*localcluster.Process]*server

	// mu guards the servers' counts and all below.
	mu sync.Mutex
	// leaders has the last known leader of each shard.
	leaders map[ident.Shard]leadership
	layout  layout.Layout
}

type server struct {
	*localcluster.Process
	kills, pauses, cuts, starvations int

	diskMu sync.Mutex
	album  album
}

// New returns the injector for a drill's events. network may be nil if none isolates. Copies of disks go in dir.
func New(cluster *localcluster.Cluster, network *Network, events []scenario.Event, dir string) *Injector {
	in := &Injector{
		cluster: cluster, network: network, events: events,
		servers: map[*localcluster.Process]*server{}, leaders: map[ident.Shard]leadership{},
	}
	for _, p := range cluster.Processes() {
		in.servers[p] = &server{Process: p, album: album{source: p.DataDir, dir: filepath.Join(dir, p.Name)}}
	}
	return in
}

// Supported reports an event that this system cannot make happen.
func Supported(event scenario.Event) error {
	if (event.Do == scenario.Pause || event.Target.HasStore()) && stopSignal == nil {
		return fmt.Errorf("%s: this system cannot pause a process", event)
	}
	if event.Do == scenario.Starve && !canConfine {
		return fmt.Errorf("%s: only Linux can keep a process to one core", event)
	}
	return nil
}

// KeepCopies takes rolling copies of every ledger's folder until ctx ends, if any event will want one.
// It cannot know which ledger a rollback will hit, nor when.
func (in *Injector) KeepCopies(ctx context.Context) error {
	every, oldest, wanted := time.Second, time.Duration(0), false
	for _, event := range in.events {
		if event.Do == scenario.Rollback && !event.Target.HasStore() {
			age := event.Age.Duration()
			every, oldest, wanted = min(every, max(age/20, 100*time.Millisecond)), max(oldest, age), true
		}
	}
	for wanted {
		for _, p := range in.cluster.Ledgers {
			s := in.servers[p]
			s.diskMu.Lock()
			err := s.album.take(oldest)
			s.diskMu.Unlock()
			if err != nil {
				return fmt.Errorf("copying the folder of %s: %w", p.Name, err)
			}
		}
		wanted = sleep.For(ctx, every)
	}
	return nil
}

// A Fault is in force on some servers.
type Fault struct {
	// Detail says what was hit.
	Detail string
	undo   []func() error
}

// Undo ends the fault.
func (f Fault) Undo() (err error) {
	for _, undo := range f.undo {
		err = errors.Join(err, undo())
	}
	return err
}

// Inflict makes an event happen. shard holds the job with most work left, and dice breaks ties between targets.
func (in *Injector) Inflict(ctx context.Context, event scenario.Event, shard ident.Shard, dice scenario.Dice) (Fault, error) {
	if event.Target.GoesByLeader() {
		if err := in.awaitLeader(ctx, shard); err != nil {
			return Fault{}, err
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	var fault Fault
	targets := in.aim(event.Target, shard, &dice)
	if event.Do == scenario.Starve {
		names := make([]string, len(targets))
		for i, s := range targets {
			names[i] = s.Name
		}
		return Fault{strings.Join(names, " "), []func() error{in.starve(ctx, targets, event)}}, nil
	}
	for _, s := range targets {
		note, undo, err := in.hit(s, event)
		if err != nil {
			return fault, fmt.Errorf("%s: %w", s.Name, err)
		}
		fault.Detail += " " + s.Name + note
		fault.undo = append(fault.undo, in.locked(undo))
	}
	fault.Detail = fault.Detail[1:]
	return fault, nil
}

func (in *Injector) locked(do func() error) func() error {
	return func() error {
		in.mu.Lock()
		defer in.mu.Unlock()
		return do()
	}
}

func (in *Injector) hit(s *server, event scenario.Event) (note string, undo func() error, err error) {
	switch event.Do {
	case scenario.Pause:
		return "", s.resume, s.pause()
	case scenario.Isolate:
		return "", in.isolate(s, event.Target), nil
	}
	// A kill can take a while, and the copy that a rollback needs must not be dropped as too old meanwhile.
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	struck := time.Now()
	s.kills++
	s.Kill()
	switch {
	case s.DataDir == "": // a placer keeps nothing
	case event.Do == scenario.Wipe:
		err = errors.Join(os.RemoveAll(s.DataDir), os.Mkdir(s.DataDir, 0o700))
	case event.Do == scenario.Rollback:
		var taken time.Time
		taken, err = s.album.restore(struck.Add(-event.Age.Duration()))
		note = fmt.Sprintf(", to its folder of %.1f s earlier", struck.Sub(taken).Seconds())
	}
	return note, s.revive, err
}

// isolate silences the links between a ledger and the other ledgers, or from a placer to every ledger.
// A server whose zone is the target loses every server of the other zones.
func (in *Injector) isolate(s *server, target scenario.Target) (undo func() error) {
	others := slices.DeleteFunc(in.cluster.Processes(), func(p *localcluster.Process) bool {
		if target == scenario.Zone {
			return p.Zone == s.Zone
		}
		return p == s.Process || p.DataDir == ""
	})
	var links []*latch.Latch
	for _, other := range others {
		links = append(links, in.network.link(s.Name, other.Addr), in.network.link(other.Name, s.Addr))
	}
	s.cuts++
	for _, link := range links {
		link.Hold()
	}
	return func() error {
		s.cuts--
		for _, link := range links {
			link.Release()
		}
		return nil
	}
}

func (s *server) signal(signal os.Signal) error {
	if s.kills > 0 {
		return nil
	}
	return s.Signal(signal)
}

func (s *server) pause() error {
	s.pauses++
	return s.signal(stopSignal)
}

func (s *server) resume() error {
	s.pauses--
	if s.pauses > 0 {
		return nil
	}
	return s.signal(continueSignal)
}

func (s *server) revive() error {
	s.kills--
	if s.kills > 0 {
		return nil
	}
	if err := s.Start(); err != nil || s.pauses == 0 {
		return err
	}
	return s.signal(stopSignal)
}
